package parts

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/mask"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A crowd is seven members, of whom five make a quorum, whose messages arrive at once or never.
type crowd struct {
	*mask.Committee
	chain   *chaintest.Network
	random  *rand.Rand
	parts   [][]byte
	members []*gossip // nil where one is down, or takes no part
	down    map[int]bool
	loss    float64
	sent    map[int]int // parts, by sender
}

func newCrowd(seed uint64) *crowd {
	chain := chaintest.New(1, 7, spec.Params{})
	c := &crowd{
		Committee: Committee(chain.Chain.Committee(0)), chain: chain, random: rand.New(rand.NewPCG(seed, 0)),
		members: make([]*gossip, 7), down: map[int]bool{}, sent: map[int]int{},
	}
	for i, k := range chain.Keys {
		c.parts = append(c.parts, c.Deal(i, k.Dealing, k.MaskStream(c.ID)))
		c.restart(i, true)
	}
	return c
}

func (c *crowd) restart(i int, takesPart bool) {
	c.members[i], c.down[i] = nil, false
	for _, g := range c.members {
		if g != nil {
			g.linked(i)
		}
	}
	if takesPart {
		ledger := c.NewLedger(i, c.chain.Keys[i].Certificate)
		ledger.Add(i, c.parts[i], nil)
		c.members[i] = newGossip(0, c.Committee, i, ledger, end{c, i}, c.random)
	}
}

type end struct {
	*crowd
	self int
}

func (e end) Peers() []int {
	return slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5, 6}, func(i int) bool { return i == e.self || e.down[i] })
}

func (e end) Send(m wire.Message, to ...int) {
	for _, i := range to {
		if _, isPart := m.(*wire.MaskPart); isPart {
			e.sent[e.self]++
		}
		if e.members[i] != nil && e.random.Float64() >= e.loss {
			e.members[i].receive(e.self, chaintest.Must(wire.Parse(wire.Encode(m))))
		}
	}
}

func (c *crowd) run(steps int) (busy bool) {
	for range steps {
		busy = false
		for _, g := range c.members {
			if g == nil {
				continue
			}
			if c.loss > 0 {
				g.doubt()
			}
			busy = g.step(func(work func()) { work() }) || busy
		}
	}
	return busy
}

// wantKey demands that the first five members use the sum of these dealers' parts.
func (c *crowd) wantKey(t *testing.T, dealers ...int) {
	t.Helper()
	l := c.NewLedger(0, c.chain.Keys[0].Certificate)
	for _, dealer := range dealers {
		l.Add(dealer, c.parts[dealer], nil)
	}
	want := l.Key().ID
	for i, g := range c.members[:5] {
		if key := g.usableKey(); key == nil || key.ID != want {
			t.Fatalf("member %d has a key (%v) of %v, want one of %v", i, key != nil, g.ledger.Summary(0), dealers)
		}
	}
}

// spoiled returns a dealer's part with a wrong value for member 0.
func (c *crowd) spoiled(dealer int) []byte {
	body := slices.Clone(c.parts[dealer][:len(c.parts[dealer])-ed25519.SignatureSize])
	body[len(body)-6*curve.ScalarSize-1]++
	return c.Sign(dealer, c.chain.Keys[dealer].Dealing, body)
}

func TestMembersComeToOneKeyAndThenFallSilent(t *testing.T) {
	c := newCrowd(1)
	c.run(6)
	c.wantKey(t, 0, 1, 2, 3, 4, 5, 6)
	c.run(2)
	if clear(c.sent); c.run(1) || len(c.sent) > 0 {
		t.Error("the gossip goes on")
	}
	c.members[6], c.down[6] = nil, true
	c.restart(0, true)
	c.run(8)
	c.wantKey(t, 0, 1, 2, 3, 4, 5, 6) // the dead dealer's part comes from the others
}

func TestCheatsAreDroppedByAllThoughMessagesAreLost(t *testing.T) {
	for seed := range uint64(4) {
		c := newCrowd(seed)
		c.loss, c.parts[5] = 0.1*float64(seed), c.spoiled(5)
		c.restart(5, true)
		c.run(5)
		c.members[3].receive(6, &wire.MaskPart{Dealer: 6, Part: c.parts[6]})
		c.members[3].receive(6, &wire.MaskPart{Dealer: 6, Part: c.spoiled(6)})
		c.run(10 + 10*int(seed))
		c.wantKey(t, 0, 1, 2, 3, 4)
	}
}

func TestMoreThanFOperatorsEndTheHeadStartAndFewerDoNot(t *testing.T) {
	c := newCrowd(1)
	c.run(6)
	c.restart(6, false)
	c.restart(5, false)
	c.run(6)
	c.wantKey(t, 0, 1, 2, 3, 4, 5, 6)
	c.restart(4, false)
	if c.run(6); c.members[0].usableKey() != nil {
		t.Error("early shares leave, though three of seven members have turned them off")
	}
	c.restart(4, true)
	c.run(8)
	c.wantKey(t, 0, 1, 2, 3, 4, 5, 6)
}

func TestAskersWaitTheirTurnHoweverOftenTheyAsk(t *testing.T) {
	c := newCrowd(1)
	c.run(8)
	c.restart(1, true)
	g, nothing := c.members[0], &wire.HeldParts{Asks: true, Summary: make([]byte, 7)}
	g.perStep = 1
	clear(c.sent)
	for step := range 3 {
		for range 50 {
			g.receive(5, nothing)
			g.receive(6, nothing)
			g.receive(6, &wire.HeldParts{Asks: true, Summary: []byte{1}})
			g.receive(6, &wire.MaskPart{Dealer: 9})
		}
		if step == 0 {
			g.receive(1, nothing)
		}
		g.answer()
	}
	if c.sent[0] != 3 || len(g.askers) > 2 || c.members[1].ledger.Summary(0)[0] == 0 {
		t.Errorf("%d parts were sent, %d askers wait, and the honest one holds %v", c.sent[0], len(g.askers), c.members[1].ledger.Summary(0))
	}
}
