package agree

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// start leaves room before a chain for draws to close, so that its first blocks can hold claims.
const start = 3_600_000

// claimsFor returns an organiser's claims that are timely at a height, in the order that a block needs.
func claimsFor(net *chaintest.Network, height uint64, organiser string, count int) (claims []registry.Signed) {
	closes := net.Due(net.RoundsThrough(height - 1)).Add(-time.Minute)
	for i := range count {
		claims = append(claims, chaintest.Claim(net.Hash(), organiser, fmt.Sprint(i), closes, ""))
	}
	slices.SortFunc(claims, func(a, b registry.Signed) int { return a.ID(net.Hash()).Compare(b.ID(net.Hash())) })
	return claims
}

// giveClaims gives each member so many claims of its own to offer.
func (c *cluster) giveClaims(count int) {
	for _, m := range c.members {
		m.claims = claimsFor(c.Network, 1, fmt.Sprint("seat ", m.id), count)
	}
}

// heard returns the members whose first claim is in the block at a height.
func (c *cluster) heard(height uint64) (members []int) {
	for _, m := range c.members {
		if slices.Contains(c.members[0].records[height].Claims, m.claims[0].Claim) {
			members = append(members, m.id)
		}
	}
	return members
}

// slowDown makes what some members send take a tick longer. Call the function that it returns in place of step.
func (c *cluster) slowDown(members ...int) (step func()) {
	var held []packet
	watch(c, func(from, to int, m wire.Message) wire.Message {
		if !slices.Contains(members, from) {
			return m
		}
		held = append(held, packet{from, to, wire.Encode(m)})
		return nil
	})
	return func() {
		due := held
		held = nil
		c.step()
		c.flying = append(c.flying, due...)
	}
}

// The maker has enough dealings before the far members answer. The others would fill the block by themselves.
func TestEverySeatIsHeardWhetherOrNotTheHeightIsLate(t *testing.T) {
	net := chaintest.New(1, 7, spec.Params{StartMS: start})
	for _, late := range []bool{false, true} {
		c := newCluster(t, net, 1)
		if !late {
			c.now = c.Start(1).Add(-tick)
		}
		c.giveClaims(registry.MaxOffer)
		c.members[1].claims[0].Signature[0] ^= 1
		step := c.slowDown(5, 6)
		for range c.FirstWave() / tick {
			step()
		}
		if got := c.heard(1); !slices.Equal(got, []int{0, 2, 3, 4, 5, 6}) || len(c.refused) > 0 {
			t.Errorf("late: %v: members %v were heard, and the blocks of %v were refused", late, got, c.refused)
		}
		if got := len(c.members[0].records[1].Claims); got != registry.MaxClaims {
			t.Errorf("late: %v: the block has only %d claims", late, got)
		}
	}
}

func TestAMakerWaitsOnlyForLinkedMembersThatMakeNoOfferAndNotForLong(t *testing.T) {
	took := func(change func(*cluster)) time.Duration {
		c := newCluster(t, four(), 1)
		change(c)
		began, makers := c.now, c.makers()
		c.finish(c.Wave())
		return makers[0].Sub(began)
	}
	usual := took(func(*cluster) {})
	if down := took(func(c *cluster) { c.members[3].down = true }); down != usual {
		t.Errorf("with a member down the block came after %v, and usually it does after %v", down, usual)
	}
	silent := took(func(c *cluster) {
		watch(c, func(int, int, *wire.Offer) wire.Message { return nil })
	})
	if most := tick + newCluster(t, four(), 1).OfferWait(); silent <= usual || silent > most {
		t.Errorf("with no offers the block came after %v; want over %v, and at most %v", silent, usual, most)
	}
}

func TestAnOfferThatIsTooLongOrOfAnotherHeightIsNotKept(t *testing.T) {
	c := newCluster(t, four(), 1)
	c.giveClaims(1)
	c.members[1].claims = claimsFor(c.Network, 1, "greedy", registry.MaxOffer+1)
	watch(c, func(from, _ int, m *wire.Offer) wire.Message {
		if from == 2 {
			return &wire.Offer{Height: 2, Claims: m.Claims}
		}
		return m
	})
	if c.finish(c.Wave()); !slices.Equal(c.heard(1), []int{0, 3}) {
		t.Errorf("members %v were heard", c.heard(1))
	}
}

func TestEachBlocksClaimsFollowFromTheBlockBefore(t *testing.T) {
	c := newCluster(t, chaintest.New(1, 4, spec.Params{StartMS: start, EpochsPerBlock: 2}), 1)
	c.giveClaims(1)
	c.last = 2
	c.finish(time.Minute)
	records := c.members[0].records
	if records[1].Before != (spec.Hash{}) || records[2].Before != records[1].Hash(c.Hash()) {
		t.Error("the records are not a chain")
	}
}

// Twins have the same dealer sets, and so the same values.
func TestAVoucherIsForOnlyOneOfTwoBlocksThatDifferInAClaim(t *testing.T) {
	committee := four().Chain.Committee(0)
	_, set := four().Epoch(0)
	var headers []spec.Hash
	for _, list := range []string{"these bets", "those bets"} {
		claim := chaintest.Claim(four().Hash(), "lotto", "one ID", four().Due(0).Add(-time.Minute), list)
		twin := &Block{Sets: []dealing.Set{set}, Claims: []registry.Signed{claim}}
		epochs := chaintest.Must(tip(nil).check(committee, nil, tip(nil).verifiers(committee), twin.Bytes()))
		headers = append(headers, last(epochs).Hash())
	}
	if headers[0] == headers[1] {
		t.Error("both have the header that members vouch for")
	}
}

// The first answers are twins of the decided block. The last has its claims, with worthless signatures.
func TestAMemberThatFetchesTheDecidedBlockGetsItsClaims(t *testing.T) {
	c := newCluster(t, four(), 1)
	c.giveClaims(1)
	lacking := c.members[3]
	watch(c, func(_, to int, m *wire.Candidate) wire.Message {
		if to == lacking.id {
			return nil
		}
		return m
	})
	changes := []func(*Block){
		func(b *Block) { b.Claims = b.Claims[1:] },
		func(b *Block) { b.Claims[0].Root[0] ^= 1 },
		func(b *Block) { slices.Reverse(b.Claims) },
		func(b *Block) { b.Claims[0].Signature = [64]byte{} },
	}
	answers := 0
	watch(c, func(_, _ int, m *wire.Block) wire.Message {
		b := chaintest.Must(ParseBlock(c.Chain.Committee(0), 1, m.Block))
		changes[min(answers, len(changes)-1)](b)
		answers++
		return &wire.Block{Height: 1, Block: b.Bytes()}
	})
	// The others then need its signature, so they stay at the height and can be asked.
	watch(c, func(from, to int, m *wire.Signatures) wire.Message {
		if from <= 1 && to != lacking.id {
			return nil
		}
		return m
	})
	for end := c.now.Add(time.Minute); lacking.height == 1 || lacking.height == 0; c.step() {
		if c.now.After(end) {
			t.Fatal("it did not certify the block")
		}
	}
	if answers < len(changes) || len(lacking.records[1].Claims) != c.Size() {
		t.Errorf("after %d answers it stored %d claims", answers, len(lacking.records[1].Claims))
	}
}

// Every member holds the colluder's block, which has no claims, before the honest maker has begun.
func TestAColluderCannotCensorByBeingQuickerThanAnHonestFirstMaker(t *testing.T) {
	c := newCluster(t, four(), 1)
	c.giveClaims(1)
	_, set := c.Epoch(0)
	c.members[1].down = true
	for range c.Wave() / tick {
		c.step()
		for _, m := range c.members {
			m.machine.Receive(1, &wire.Candidate{Height: 1, Block: (&Block{Sets: []dealing.Set{set}}).Bytes()})
			if h := m.machine.height; h != nil && h.number == 1 && h.checker.verdicts[1] != nil {
				t.Fatalf("member %d checked it", m.id)
			}
		}
	}
	if got := c.heard(1); !slices.Equal(got, []int{0, 2, 3}) {
		t.Errorf("members %v were heard", got)
	}
}

// BenchmarkClaimsAt120Members shows what a full list adds to checking a block, and what choosing it
// costs a maker when 39 seats offer forgeries.
func BenchmarkClaimsAt120Members(b *testing.B) {
	net := chaintest.New(1, 120, spec.Params{StartMS: start})
	committee := net.Chain.Committee(0)
	_, set := net.Epoch(0)
	for _, count := range []int{0, registry.MaxClaims} {
		block := (&Block{Sets: []dealing.Set{set}, Claims: claimsFor(net, 1, "any", count)}).Bytes()
		b.Run(fmt.Sprint("check/claims=", count), func(b *testing.B) {
			for b.Loop() {
				chaintest.Must(tip(nil).check(committee, nil, tip(nil).verifiers(committee), block))
			}
			b.ReportMetric(float64(len(block)), "B/block")
		})
	}
	offers := make([][]registry.Signed, committee.Size())
	for seat := range offers {
		offers[seat] = claimsFor(net, 1, fmt.Sprint(seat), registry.MaxOffer)
		if seat < spec.Faults(committee.Size()) {
			offers[seat][0].Signature[0] ^= 1
		}
	}
	b.Run("select", func(b *testing.B) {
		for b.Loop() {
			registry.Select(net.Chain, 1, offers, registry.MaxClaims)
		}
	})
}
