package agree

import (
	"slices"
	"testing"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/chaintest"
	"tallyglass.example/tallyglass/internal/dealing"
	"tallyglass.example/tallyglass/internal/pvss"
	"tallyglass.example/tallyglass/internal/wire"
)

func TestWhatABlockMustHold(t *testing.T) {
	net := chaintest.New(1, 4, beacon.Params{Cap: 2})
	before := tip(net.Seal(1).Epochs)
	verifiers := before.verifiers(net.Chain)
	for name, c := range map[string]struct {
		change func(*Block)
		valid  bool
	}{
		"as decided":                {func(*Block) {}, true},
		"another valid certificate": {func(b *Block) { b.Certificates[0] = net.Certify(before[0].Header, net.QuorumFrom(3)) }, true},
		"thin":                      {func(b *Block) { b.Sets = b.Sets[:1] }, false},
		"no certificates":           {func(b *Block) { b.Certificates = nil }, false},
		"certificates swapped":      {func(b *Block) { slices.Reverse(b.Certificates) }, false},
		"epochs swapped":            {func(b *Block) { slices.Reverse(b.Sets) }, false},
		"a set replayed":            {func(b *Block) { _, b.Sets[1] = net.Epoch(1) }, false},
		"another epoch's shares":    {func(b *Block) { b.Sets[1].Shares, b.Sets[1].Hints = b.Sets[0].Shares, b.Sets[0].Hints }, false},
		"another epoch's hints":     {func(b *Block) { b.Sets[1].Hints = b.Sets[0].Hints }, false},
		"no hints":                  {func(b *Block) { b.Sets[0].Hints, b.Sets[1].Hints = nil, nil }, false},
	} {
		var b Block
		for i, e := range before {
			_, set := net.Epoch(uint64(2 + i))
			b.Certificates, b.Sets = append(b.Certificates, e.Certificate), append(b.Sets, set)
		}
		c.change(&b)
		if _, err := before.check(net.Chain, verifiers, b.Bytes()); (err == nil) != c.valid {
			t.Errorf("%s: check says %v", name, err)
		}
	}
}

func TestOnlyAValidBlockIsRemembered(t *testing.T) {
	net := chaintest.New(1, 4, beacon.Params{Cap: 1})
	_, set := net.Epoch(0)
	valid := (&Block{Sets: []dealing.Set{set}}).Bytes()
	invalid := slices.Concat(valid[:len(valid)-48], valid[len(valid)-96:][:48])
	m := &Machine{Config: Config{Chain: net.Chain}}
	check := m.checker(nil)
	if check(valid) != nil {
		t.Fatal("a valid block was refused")
	}
	first := m.checked.Load()
	for try := range 2 {
		if check(invalid) == nil {
			t.Errorf("an invalid block was accepted at try %d", try)
		}
	}
	if check(valid) != nil || m.checked.Load() != first {
		t.Error("the valid block was refused, or checked again")
	}
	if m.checker(net.Seal(1).Epochs)(valid) == nil {
		t.Error("it was remembered at the next height")
	}
}

// The dealer signs and proves properly, but one of its shares is wrong.
func TestAProposerLeavesOutABadDealer(t *testing.T) {
	s := newSim(t, four(), 1)
	s.last = 2
	s.tamper = func(m wire.Message) wire.Message {
		d, ok := m.(*wire.Dealings)
		if !ok {
			return m
		}
		epoch := s.FirstEpoch(d.Height)
		sharing, proof := s.Scheme().Committee.Deal(s.Scheme().Context(epoch, 0), chaintest.Random(1))
		sharing.C[2] = pvss.H
		return &wire.Dealings{Height: d.Height, Dealings: s.Scheme().Sign(epoch, 0, s.Keys[0].Dealing, sharing, proof)}
	}
	s.finish()
	for epoch, shares := range s.members[1].shares {
		if dealing.Dealer(shares.Commitments) == 0 {
			t.Errorf("the bad dealer is in epoch %d", epoch)
		}
	}
}

// Member 0 asks all the others for their dealings, and answers the proposer with
// a valid one that would turn a share of the mix into the identity.
func TestADealerCannotSpoilAnHonestProposersBlock(t *testing.T) {
	const proposer = 1
	for _, early := range []int{2, 3} {
		s := newSim(t, four(), 1)
		m, advance := s.members[proposer].machine, func(m *Machine) { s.members[m.Self].survive(m.Advance(s.now)) }
		var dealt [][]byte
		for _, honest := range s.members[1:] {
			honest.survive(honest.machine.Receive(0, &wire.WantDealings{Height: 1}))
			s.flying = nil
			advance(honest.machine)
			dealt = append(dealt, chaintest.Must(wire.Parse(s.flying[0].data)).(*wire.Dealings).Dealings)
		}
		m.Wanted(1)
		advance(m)
		m.receiveDealings(0, &wire.Dealings{Height: 1, Dealings: chaintest.Cancelling(s.Scheme(), 0, 0, s.Keys[0].Dealing, dealt)})
		m.receiveDealings(early, &wire.Dealings{Height: 1, Dealings: dealt[early-1]})
		if advance(m); s.decisions[1] == nil || dealing.Dealer(s.decisions[1]) != 0 {
			t.Error("there is no block, or the cancelling dealing is not in it")
		}
	}
}

func FuzzParseBlock(f *testing.F) {
	f.Add(uint64(2), make([]byte, BlockSize(four().Chain)))
	f.Fuzz(func(t *testing.T, height uint64, data []byte) {
		if b, err := ParseBlock(four().Chain, height, data); err == nil && !slices.Equal(b.Bytes(), data) {
			t.Error("a block has a second encoding")
		}
	})
}
