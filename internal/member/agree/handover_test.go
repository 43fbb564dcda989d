package agree

import (
	"slices"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestEveryChangeInABlockIsChecked(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{EpochsPerBlock: 2})
	genesis, before := net.Committee(0), tip(net.Seal(1).Epochs)
	renewal, forged := net.Renew(2, 1), net.Renew(2, 1)
	forged[0].Sign(net.NewOperator())
	for name, c := range map[string]struct {
		changes []byte
		valid   bool
	}{
		"a renewal":              {spec.Changes{Renewals: renewal}.Bytes(), true},
		"a motion":               {spec.Changes{Motion: net.Move(nil, []string{"zoe"})}.Bytes(), true},
		"a forged renewal":       {spec.Changes{Renewals: forged}.Bytes(), false},
		"too many seats at once": {spec.Changes{Renewals: net.Renew(2, 1, 2)}.Bytes(), false},
		"a byte more":            {append(spec.Changes{Renewals: renewal}.Bytes(), 0), false},
		"an empty list":          {make([]byte, 4), false},
	} {
		b := secondBlock(net, c.changes, registry.WithNotice(net.Chain, 2, nil, c.changes)...)
		epochs, err := before.check(genesis, nil, before.verifiers(genesis), b.Bytes())
		if (err == nil) != c.valid || (err == nil && last(epochs).NextCommittee != genesis.ID()) {
			t.Errorf("%s, as a notice: check says %v, or the block hands over", name, err)
		}
		epochs, err = before.check(genesis, c.changes, before.verifiers(genesis), secondBlock(net, c.changes).Bytes())
		if (err == nil) != c.valid {
			t.Errorf("%s: check says %v", name, err)
		}
		if err == nil && (epochs[0].Header.NextCommittee != genesis.ID() || last(epochs).NextCommittee == genesis.ID()) {
			t.Errorf("%s: the last header, and only that, must name the next committee", name)
		}
	}
}

func secondBlock(net *chaintest.Network, changes []byte, claims ...registry.Signed) *Block {
	b := &Block{Claims: claims, Changes: changes}
	for i, e := range net.Block(1) {
		_, set := net.Epoch(net.FirstEpoch(2) + uint64(i))
		b.Certificates, b.Sets = append(b.Certificates, e.Certificate), append(b.Sets, set)
	}
	return b
}

// The block after a handover pins the certificates of a committee of another size.
func TestTheFirstBlockOfALargerCommitteeIsValid(t *testing.T) {
	net := chaintest.Changing(1, spec.Params{EpochsPerBlock: 1})
	before, c := tip(net.Block(3)), net.CommitteeOfHeight(4)
	want, set := net.Epoch(3)
	b := Block{Certificates: []spec.Certificate{before[0].Certificate}}
	b.Sets = append(b.Sets, set)
	epochs, err := before.check(c, nil, before.verifiers(c), b.Bytes())
	if err != nil || last(epochs) != want.Header || c.CertificateSize() == c.Previous().CertificateSize() {
		t.Errorf("check says %v", err)
	}
}

// Only the maker knows of the renewals.
func TestACommitteeStopsAtItsHandover(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{EpochsPerBlock: 1})
	c := newCluster(t, net, 1)
	c.last = 5
	c.members[0].renewals = slices.Concat(net.Renew(1, 2), net.Renew(1, 3))
	c.run(time.Minute)
	if len(c.decisions) != 2 || net.Newest().Number != 1 {
		t.Fatalf("%d heights were decided, and the newest committee is number %d", len(c.decisions), net.Newest().Number)
	}
	if renewed := net.Newest().Changes().Renewals; len(renewed) != 1 || renewed[0].Member.Name != net.Members[2].Name {
		t.Errorf("the block holds %d renewals, and only the older fits", len(renewed))
	}
	for _, m := range c.members {
		m.restart()
		if m.advance(); m.Head().Certified != 2 || m.height != 2 {
			t.Errorf("member %d holds height %d, and has entered %d", m.id, m.Head().Certified, m.height)
		}
	}
}

// Every member holds a handover of height 1, and none its block, as when one returns with it just after a resume.
// Any other block there would be a second one, and the stores would refuse it.
func TestNoBlockIsVouchedForAtAHeightThatAHandoverProves(t *testing.T) {
	for handoverAt := uint64(1); handoverAt <= 2; handoverAt++ {
		net := chaintest.New(1, 4, spec.Params{EpochsPerBlock: 1})
		c := newCluster(t, net, 1)
		net.Change(handoverAt, spec.Changes{Renewals: net.Renew(handoverAt, 3)})
		if c.run(time.Minute); len(c.decisions) != 0 {
			t.Errorf("with a handover of height %d, a block was decided at height 1", handoverAt)
		}
	}
}

func TestNoOtherBlockIsCertifiedOnceAHandoverOfItsHeightIsKnown(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{EpochsPerBlock: 1})
	c := newCluster(t, net, 1)
	watch(c, func(int, int, *wire.Signatures) wire.Message { return nil })
	if c.run(time.Minute); len(c.decisions) != 1 {
		t.Fatal("no block was decided")
	}
	net.Change(1, spec.Changes{Renewals: net.Renew(1, 3)})
	c.tamper = nil
	c.run(time.Minute)
	for _, m := range c.members {
		if m.Head().Certified != 0 {
			t.Errorf("member %d has stored a block that its lineage contradicts", m.id)
		}
	}
}

// The members are given a whole agreement by keys that have retired, and learn of that only when they hear their peers.
func TestNoAgreedBlockIsStoredIfTheHearingShowsThatItsCommitteeHasRetired(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{EpochsPerBlock: 1})
	c := newCluster(t, net, 1)
	hear := sync.OnceValue(func() error { net.Change(3, spec.Changes{Renewals: net.Renew(3, 3)}); return nil })
	for _, m := range c.members {
		m.machine.MayTake = func(spec.Epoch, []int) bool { return hear() == nil }
	}
	if c.run(time.Minute); len(c.decisions) != 1 {
		t.Fatal("no block was decided")
	}
	for _, m := range c.members {
		if m.Head().Certified != 0 {
			t.Errorf("member %d has stored a block of a retired committee", m.id)
		}
	}
}

// withTwoOfSevenDown has every member know of a motion, while members 4 and 5 are down.
func withTwoOfSevenDown(t *testing.T, remove, add []string) *cluster {
	net := chaintest.New(1, 7, spec.Params{EpochsPerBlock: 1})
	c, motion := newCluster(t, net, 1), net.Move(remove, add)
	for _, m := range c.members {
		m.motions = []*spec.Motion{motion}
	}
	c.members[4].down, c.members[5].down = true, true
	return c
}

// announced reports whether any member has stored a block with changes.
func (c *cluster) announced() bool {
	return c.Newest().Number > 0 || slices.ContainsFunc(c.members, func(m *member) bool { return m.notice != nil })
}

// Four of the six members that the motion leaves would work, and five are needed.
func TestAMotionWaitsWhileItWouldLeaveNoQuorum(t *testing.T) {
	c := withTwoOfSevenDown(t, []string{"member-006"}, nil)
	if c.run(time.Minute); len(c.decisions) != 1 || c.announced() {
		t.Fatalf("%d blocks were decided, and the motion is in one: %v", len(c.decisions), c.announced())
	}
	c.members[4].down, c.last = false, 3
	c.fetchNewest()
	for _, m := range c.members {
		m.opened = 1000
	}
	if c.run(2 * time.Minute); c.Newest().Number != 1 {
		t.Error("with a member back, the motion was not carried")
	}
}

// A maker that claims to reach everybody stands for one that cheats.
type reachesAll struct{ *member }

func (reachesAll) Peers() []int { return []int{1, 2, 3, 4, 5, 6} }

func TestNoHonestMemberVouchesForAMotionThatWouldLeaveNoQuorum(t *testing.T) {
	c := withTwoOfSevenDown(t, []string{"member-000"}, nil)
	c.members[0].machine.Net = reachesAll{c.members[0]}
	if c.run(time.Minute); len(c.decisions) != 1 || c.announced() {
		t.Errorf("%d blocks were decided, and the motion is in one: %v", len(c.decisions), c.announced())
	}
}

func TestThoseWhomAMotionRemovesCannotKeepItOutByPlayingDead(t *testing.T) {
	c := withTwoOfSevenDown(t, []string{"member-004", "member-005"}, nil)
	for _, m := range c.members { // an older motion that must wait does not keep it out either
		m.motions = slices.Insert(m.motions, 0, c.Move([]string{"member-006"}, nil))
	}
	c.last = 2
	if c.run(time.Minute); c.Newest().Size() != 5 {
		t.Error("the motion was not carried")
	}
}

// No vouch arrives until every member has made its one block of the height. Only then are two members lost.
func TestAMotionThatBecomesUnsafeDuringAHeightDoesNotStopIt(t *testing.T) {
	c := withTwoOfSevenDown(t, []string{"member-000"}, nil)
	c.members[4].down, c.members[5].down = false, false
	watch(c, func(int, int, *wire.Vouch) wire.Message { return nil })
	c.run(time.Minute)
	c.members[4].down, c.members[5].down, c.tamper = true, true, nil
	if c.run(time.Minute); len(c.decisions) != 1 || c.announced() {
		t.Errorf("%d blocks were decided, and the motion is in one: %v", len(c.decisions), c.announced())
	}
}

// A linkedToAll member keeps its links to the colluders, which say nothing on them.
type linkedToAll struct{ *member }

func (m linkedToAll) Peers() (peers []int) {
	for id := range m.Size() {
		if id != m.id {
			peers = append(peers, id)
		}
	}
	return peers
}

// Colluders make a removal look safe to every honest member but one, without whose vouch there is no quorum.
// They can do that at every height, so it may not take until the wave of the last f + 1 makers, which is wave 3.
func TestColludersCannotUseARemovalToPutEveryHeightOff(t *testing.T) {
	net := chaintest.New(1, 25, spec.Params{EpochsPerBlock: 1})
	c, motion := newCluster(t, net, 1), net.Move([]string{"member-000", "member-001", "member-002"}, nil)
	for _, m := range c.members {
		m.motions, m.down = []*spec.Motion{motion}, m.id >= net.Quorum()
		if m.id != net.Quorum()-1 {
			m.machine.Net = linkedToAll{m}
		}
	}
	if c.finish(c.WaveStart(3, true)); c.announced() {
		t.Error("the motion was carried")
	}
}

// Members 1 and 2 lack their link, and so reach too few. But a quorum of vouches shows enough if nobody is removed.
func TestAMotionThatRemovesNobodyNeverWaits(t *testing.T) {
	c := withTwoOfSevenDown(t, nil, nil)
	motion := c.Approve(&spec.Motion{Chain: c.Hash(), Number: 1, LastRound: c.LastRound(), TimeoutMS: 900})
	c.members[0].motions = []*spec.Motion{motion}
	c.unlinked = func(a, b int) bool { return a*b == 2 }
	c.last = 2
	c.run(time.Minute)
	c.fetchNewest() // those two get too few signatures
	if c.run(time.Minute); c.Newest().Number != 1 {
		t.Error("the motion was not carried")
	}
}

// Five of the eight members would work, and six are needed.
func TestAMotionWaitsForANewcomerThatItsQuorumNeeds(t *testing.T) {
	c := withTwoOfSevenDown(t, nil, []string{"zoe"})
	if c.run(time.Minute); c.announced() {
		t.Error("the motion was carried though its newcomer has never run")
	}
	c = withTwoOfSevenDown(t, nil, []string{"zoe"})
	c.newcomers = []string{"zoe"}
	c.last = 2
	if c.run(time.Minute); c.Newest().Number != 1 {
		t.Error("with its newcomer running, the motion was not carried")
	}
}

// Member 0 alone says that the newcomer runs, and stands for a maker that cheats.
func TestNoHonestMemberVouchesForANeededNewcomerThatItHasNotHeard(t *testing.T) {
	c := withTwoOfSevenDown(t, nil, []string{"zoe"})
	c.members[0].machine.SeemsToRun = func(*spec.Member) bool { return true }
	if c.run(time.Minute); len(c.decisions) != 1 || c.announced() {
		t.Errorf("%d blocks were decided, and the motion is in one: %v", len(c.decisions), c.announced())
	}
}

// The newcomer answers until every member has made its one block of the height.
func TestANewcomerThatStopsDuringAHeightDoesNotStopIt(t *testing.T) {
	c := withTwoOfSevenDown(t, nil, []string{"zoe"})
	c.newcomers = []string{"zoe"}
	watch(c, func(int, int, *wire.Vouch) wire.Message { return nil })
	c.run(time.Minute)
	c.newcomers, c.tamper = nil, nil
	if c.run(time.Minute); len(c.decisions) != 1 || c.announced() {
		t.Errorf("%d blocks were decided, and the motion is in one: %v", len(c.decisions), c.announced())
	}
}

func TestANewcomerThatNoQuorumNeedsIsNotWaitedFor(t *testing.T) {
	c := withTwoOfSevenDown(t, nil, []string{"zoe"})
	c.members[4].down = false
	c.last = 2
	if c.run(time.Minute); c.Newest().Number != 1 {
		t.Error("the motion was not carried")
	}
}
