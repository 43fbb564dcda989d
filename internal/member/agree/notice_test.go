package agree

import (
	"bytes"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestABlockHandsOverExactlyAsTheNoticeBeforeItSays(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{EpochsPerBlock: 1, BlocksPerTerm: 3})
	genesis, before := net.Committee(0), tip(net.Block(1))
	one, other := spec.Changes{Renewals: net.Renew(2, 1)}.Bytes(), spec.Changes{Renewals: net.Renew(2, 2)}.Bytes()
	claimFor := func(changes []byte) []registry.Signed { return registry.WithNotice(net.Chain, 2, nil, changes) }
	signed, later := claimFor(one), registry.WithNotice(net.Chain, 200, nil, one)
	signed[0].Signature[0] = 1
	for name, c := range map[string]struct {
		due   []byte
		block *Block
		valid bool
	}{
		"a notice":                     {nil, secondBlock(net, one, claimFor(one)...), true},
		"a handover that is due":       {one, secondBlock(net, one), true},
		"a handover with no notice":    {nil, secondBlock(net, one), false},
		"a plain block after a notice": {one, secondBlock(net, nil), false},
		"another handover":             {one, secondBlock(net, other), false},
		"the same notice again":        {one, secondBlock(net, one, claimFor(one)...), false},
		"another notice":               {one, secondBlock(net, other, claimFor(other)...), false},
		"a claim for other changes":    {nil, secondBlock(net, one, claimFor(other)...), false},
		"a claim without changes":      {nil, secondBlock(net, nil, claimFor(one)...), false},
		"a claim for no changes":       {nil, secondBlock(net, nil, claimFor(nil)...), false},
		"a claim with a signature":     {nil, secondBlock(net, one, signed...), false},
		"a claim with other terms":     {nil, secondBlock(net, one, later...), false},
		"a second claim":               {nil, secondBlock(net, one, append(claimFor(one), later...)...), false},
	} {
		if _, err := before.check(genesis, c.due, before.verifiers(genesis), c.block.Bytes()); (err == nil) != c.valid {
			t.Errorf("%s: check says %v", name, err)
		}
	}
}

// Height 2 ends a term. A notice there that could not be carried out would end the chain.
func TestANoticeMustBeValidForTheNextHeight(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{EpochsPerBlock: 1, BlocksPerTerm: 2})
	genesis, before := net.Committee(0), tip(net.Block(1))
	for height, valid := range map[uint64]bool{2: false, 3: true} {
		r := spec.Changes{Renewals: net.Renew(height, 1)}.Bytes()
		b := secondBlock(net, r, registry.WithNotice(net.Chain, 2, nil, r)...)
		if _, err := before.check(genesis, nil, before.verifiers(genesis), b.Bytes()); (err == nil) != valid {
			t.Errorf("for a renewal of height %d, check says %v", height, err)
		}
	}
}

// No header hashes the changes themselves, so a colluder could answer with the decided block and other ones.
func TestAFetchedBlockCannotHaveAnotherNotice(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{EpochsPerBlock: 1})
	one, other := spec.Changes{Renewals: net.Renew(2, 1)}.Bytes(), spec.Changes{Renewals: net.Renew(2, 2)}.Bytes()
	for _, changes := range [][]byte{other, nil} {
		b := secondBlock(net, changes, registry.WithNotice(net.Chain, 2, nil, one)...)
		if _, err := tip(net.Block(1)).derive(net.Committee(0), b); err == nil {
			t.Errorf("it took a notice of %d bytes", len(changes))
		}
	}
}

// Only the first maker ever knew of the motion. It is gone, and the newcomer has stopped, when the motion is due.
func TestANoticeIsCarriedOutAfterARestartWhateverHasHappenedSince(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{EpochsPerBlock: 1})
	c := newCluster(t, net, 1)
	c.members[0].motions, c.newcomers = []*spec.Motion{net.Move(nil, []string{"zoe"})}, []string{"zoe"}
	watch(c, func(_, _ int, m *wire.WantDealings) wire.Message {
		return map[bool]wire.Message{true: m}[m.Height <= c.last]
	})
	if c.finish(time.Minute); !c.announced() || net.Newest().Number != 0 {
		t.Fatal("the first block must give notice, and no more")
	}
	c.members[0].down, c.newcomers, c.last = true, nil, 2
	for _, m := range c.members {
		m.restart()
	}
	if c.run(time.Minute); net.Newest().Size() != 5 || net.HandoverHeight() != 2 {
		t.Errorf("the newest committee has %d members, since height %d", net.Newest().Size(), net.HandoverHeight())
	}
}

// The members have upgraded in the midst of a vote on a block that hands over at once.
func TestABlockOfAReleaseWithoutNoticesIsStillCertified(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{EpochsPerBlock: 1})
	c, genesis := newCluster(t, net, 1), net.Committee(0)
	_, set := net.Epoch(0)
	b := &Block{Changes: spec.Changes{Renewals: net.Renew(1, 1)}.Bytes()}
	b.Sets = append(b.Sets, set)
	header := last(chaintest.Must(tip(nil).derive(genesis, b)))
	vouched := Vouched(header, spec.Hash{})
	c.decisions[1] = append(vouched, net.Sign(VouchTag, vouched, net.QuorumFrom(0))...)
	chaintest.Must(0, c.members[2].heights.Put(1, blockName(header.Hash()), b.Bytes()))
	if c.run(time.Minute); net.HandoverHeight() != 1 || !bytes.Equal(net.Newest().Changes().Bytes(), b.Changes) {
		t.Error("its handover was not made")
	}
}

// The members have decided a block that hands over, and have all lost it. A colluder shows its handover.
func TestOnlyMembersThatGaveABlockUpMakeAnotherUnderItsHandover(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{EpochsPerBlock: 1})
	changes := spec.Changes{Renewals: net.Renew(2, 3)}
	notice, c := net.Announce(1, changes), newCluster(t, net, 1)
	lost := net.Change(2, changes)
	for _, m := range c.members {
		m.tip, m.notice = net.Block(1), notice
	}
	c.last = 2
	if c.run(time.Minute); len(c.decisions) != 0 {
		t.Fatal("a block was decided though nobody gave the old one up")
	}
	for _, m := range c.members[:3] {
		chaintest.Must(0, m.heights.MarkGivenUp(2))
		m.machine.GaveUp(2)
	}
	c.run(time.Minute)
	for _, m := range c.members[:3] {
		if h := last(m.tip); m.Head().Certified != 2 || h == lost.Header || h.NextCommittee != lost.Header.NextCommittee {
			t.Errorf("member %d holds height %d, with the header %+v", m.id, m.Head().Certified, h)
		}
	}
}

// A maker that colludes has kept its block from member 3, which would otherwise never vote.
func TestAfterGivingUpAMemberFetchesTheBlockOfAValueBeforeItTakesIt(t *testing.T) {
	c := newCluster(t, chaintest.New(1, 4, spec.Params{EpochsPerBlock: 1}), 1)
	watch(c, func(int, int, *wire.Signatures) wire.Message { return nil })
	last := c.members[3]
	chaintest.Must(0, last.heights.MarkGivenUp(1))
	last.down = true
	c.run(time.Minute)
	value := c.decisions[1]
	clear(c.decisions)
	if last.down = false; !last.machine.lacksBlock(1, value) {
		t.Fatal("it would take a value without its block")
	}
	last.advance()
	chaintest.Must(0, last.machine.Want(1, value))
	c.tamper, c.decisions = nil, map[uint64]Value{}
	for _, m := range c.members[:3] {
		m.machine.height.certifying, m.machine.height.decided = nil, false
	}
	if c.run(10 * time.Second); last.machine.lacksBlock(1, value) || !bytes.Equal(c.decisions[1], value) {
		t.Error("it has not fetched the block, and offered its value")
	}
}

// Member 3 is down. Member 0 has signed another block than the other two, and is then told of their decision.
func TestMembersThatGaveABlockUpCertifyTheDecisionThatTheyMoveTo(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{EpochsPerBlock: 1})
	c := newCluster(t, net, 1)
	c.members[3].down = true
	for _, m := range c.members {
		chaintest.Must(0, m.heights.MarkGivenUp(1))
	}
	_, set := net.Epoch(0)
	old := &Block{Sets: []dealing.Set{set}}
	header := last(chaintest.Must(tip(nil).derive(net.Committee(0), old)))
	vouched, first := Vouched(header, spec.Hash{}), c.members[0]
	watch(c, func(int, int, *wire.Signatures) wire.Message { return nil })
	c.run(time.Minute)
	chaintest.Must(0, first.heights.Put(1, blockName(header.Hash()), old.Bytes()))
	first.decision = append(vouched, net.Sign(VouchTag, vouched, net.QuorumFrom(0))...)
	c.tamper = nil
	clear(c.signed)
	first.restart()
	if c.run(time.Minute); c.members[1].Head().Certified != 0 || !first.machine.height.decided {
		t.Fatal("the members are not split")
	}
	first.decision = nil
	clear(c.signed)
	c.finish(time.Minute)
}
