// Package parts spreads the parts of each committee's mask key, and the convictions of those who deal wrong ones.
// There is no vote: members that hold the same parts have the same key, and the others open rounds without one.
//
// gossip.go holds the rules for one committee, and touches no socket or clock. service.go runs them.
package parts

import (
	"math/rand/v2"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/mask"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

const (
	// bytesPerStep bounds the parts that a member asks for in one step, and those that it sends: 4 Mbit/s each way.
	bytesPerStep = 128 << 10
	// calmSteps must bring no news before the parts are summed, so that a burst of them costs one sum.
	calmSteps = 2
)

// A gossip is one member's state, for one committee. It is not safe for concurrent use.
type gossip struct {
	committee uint64
	self      int
	quorum    int
	perStep   int // questions, and again answers
	ledger    *mask.Ledger
	net       wire.Network
	random    *rand.Rand

	peers  []peer // by member
	askers []int  // who wait for an answer, the longest first
	calm   int    // steps since the last news
	key    *mask.Key
}

type peer struct {
	takesPart bool            // it has spoken of this key on its present link
	asked     bool            // and has shown no news since
	question  *wire.HeldParts // that waits for an answer
}

// newGossip starts from a ledger that holds the member's own part.
func newGossip(number uint64, c *mask.Committee, self int, l *mask.Ledger, net wire.Network, r *rand.Rand) *gossip {
	own, _ := l.Entry(self)
	return &gossip{
		committee: number, self: self, quorum: c.Quorum, perStep: max(1, bytesPerStep/len(own)),
		ledger: l, net: net, random: r, peers: make([]peer, len(c.Dealers)),
	}
}

// linked forgets what a member has said, since it may have restarted with another release or setting.
func (g *gossip) linked(member int) { g.peers[member].takesPart, g.peers[member].asked = false, false }

func (g *gossip) receive(from int, message wire.Message) {
	p := &g.peers[from]
	p.takesPart = true
	switch m := message.(type) {
	case *wire.MaskPart:
		if g.ledger.Add(int(m.Dealer), m.Part, m.Proof) {
			g.calm, p.asked = 0, false
		}
	case *wire.HeldParts:
		if len(m.Summary) != len(g.peers) {
			return
		}
		if len(mask.News(m.Summary, g.ledger.Summary(m.At))) > 0 {
			p.asked = false
		}
		if m.Asks && p.question == nil {
			g.askers = append(g.askers, from)
		}
		if m.Asks {
			p.question = m
		}
	}
}

func (g *gossip) held(asks bool) *wire.HeldParts {
	at := uint8(g.random.Uint32())
	return &wire.HeldParts{Committee: g.committee, Asks: asks, At: at, Summary: g.ledger.Summary(at)}
}

// step answers and asks a few members, and reports whether there is more to do. slowly runs the arithmetic.
func (g *gossip) step(slowly func(work func())) (busy bool) {
	g.answer()
	g.calm++
	switch g.calm {
	case 1:
		slowly(g.ledger.Unpad)
	case calmSteps + 1:
		slowly(func() { g.key = g.ledger.Key() })
		g.net.Send(g.held(false), g.net.Peers()...) // whoever lacks something will ask for it
	}
	unasked := slices.DeleteFunc(g.net.Peers(), func(member int) bool { return g.peers[member].asked })
	g.random.Shuffle(len(unasked), func(i, j int) { unasked[i], unasked[j] = unasked[j], unasked[i] })
	few := unasked[:min(len(unasked), g.perStep)]
	for _, member := range few {
		g.peers[member].asked = true
	}
	g.net.Send(g.held(true), few...)
	return len(unasked) > len(few) || len(g.askers) > 0 || g.calm <= calmSteps
}

// answer gives each asker one thing that it lacks, and first this member's own part, which few others would send.
func (g *gossip) answer() {
	for sent := 0; sent < g.perStep && len(g.askers) > 0; g.askers = g.askers[1:] {
		to := g.askers[0]
		question := g.peers[to].question
		g.peers[to].question = nil
		news := mask.News(g.ledger.Summary(question.At), question.Summary)
		if len(news) == 0 {
			g.net.Send(g.held(false), to)
			continue
		}
		dealer := news[g.random.IntN(len(news))]
		if slices.Contains(news, g.self) {
			dealer = g.self
		}
		part, proof := g.ledger.Entry(dealer)
		g.net.Send(&wire.MaskPart{Committee: g.committee, Dealer: uint16(dealer), Part: part, Proof: proof}, to)
		sent++
	}
}

// doubt has one random member asked again, since any message may be lost.
func (g *gossip) doubt() { g.peers[g.random.IntN(len(g.peers))].asked = false }

// usableKey returns nil unless q linked members take part. Fewer early shares open nothing, and would only help
// colluders. So more than f operators can end the head start for all, and colluders alone cannot.
func (g *gossip) usableKey() *mask.Key {
	others := slices.DeleteFunc(g.net.Peers(), func(member int) bool { return !g.peers[member].takesPart })
	if len(others)+1 < g.quorum {
		return nil
	}
	return g.key
}
