package postmark

import (
	"maps"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/multisig"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/slips"
	"tallyglass.example/tallyglass/internal/spec"
)

const (
	// liarPenalty is how long a wrong signer is ignored. Finding it costs a pairing for each signer.
	liarPenalty = 10 * time.Minute
	// perMessage bounds the work that one message asks for, which no due time interrupts.
	perMessage = 16
)

// A Request is a slip that this member has signed, and is to sponsor.
type Request struct {
	Seat   *roster.Seat
	Slip   spec.SignedSlip
	Listed bool
	Own    Signature
	Done   func(spec.Postmark) // is called at most once
}

// A Sponsor gathers signatures. Its numbers are those of peers. It is not safe for concurrent use.
type Sponsor struct {
	net       wire.Network
	open      map[spec.Hash]*gathering // by the slip's hash
	unsent    []*gathering
	ready     []*gathering // those that may have a quorum, the listed first
	liarUntil map[string]time.Time
	onLiar    func(name string)
}

type gathering struct {
	Request
	hash   spec.Hash
	endsAt time.Time
	heard  map[int]Signature // by member; each has one try
	wrong  int               // how many of those are known to be wrong
	sum    *multisig.Collector
}

// NewSponsor returns a sponsor that tells onLiar of each wrong signer that it finds.
func NewSponsor(net wire.Network, onLiar func(name string)) *Sponsor {
	return &Sponsor{net: net, open: map[spec.Hash]*gathering{}, liarUntil: map[string]time.Time{}, onLiar: onLiar}
}

// Begin takes up a request, which [Sponsor.Step] then sends.
func (s *Sponsor) Begin(r Request, now time.Time) {
	maps.DeleteFunc(s.open, func(_ spec.Hash, g *gathering) bool { return now.After(g.endsAt) })
	g := &gathering{
		Request: r, hash: r.Slip.Hash(r.Seat.Chain().Hash()), endsAt: now.Add(slips.Patience),
		heard: map[int]Signature{},
		sum:   r.Seat.SigningKeys().NewCollector(spec.PostmarkTag, r.Seat.PostmarkMessage(r.Slip.Slip)),
	}
	s.open[g.hash], s.unsent = g, append(s.unsent, g)
	s.take(g, r.Seat.Self, r.Own)
}

// Receive takes a peer's signatures, and leaves all arithmetic to [Sponsor.Step].
func (s *Sponsor) Receive(from int, m *wire.SlipSignatures) {
	for _, signed := range m.Signatures {
		if g := s.open[signed.Slip]; g != nil {
			if member, ok := g.Seat.Member(from); ok {
				s.take(g, member, signed.Signature)
			}
		}
	}
}

func (s *Sponsor) take(g *gathering, member int, signature Signature) {
	if _, again := g.heard[member]; again {
		return
	}
	g.heard[member] = signature
	if len(g.heard)-g.wrong < g.Seat.Quorum() || slices.Contains(s.ready, g) {
		return
	}
	place := len(s.ready)
	for g.Listed && place > 0 && !s.ready[place-1].Listed {
		place--
	}
	s.ready = slices.Insert(s.ready, place, g)
}

// Busy reports whether Step has anything to do.
func (s *Sponsor) Busy() bool { return len(s.unsent)+len(s.ready) > 0 }

// Step sends the slips that have begun, many to a message, and then tries to make one postmark.
func (s *Sponsor) Step(now time.Time) {
	for len(s.unsent) > 0 {
		first := s.unsent[0]
		want := &wire.WantSignatures{Listed: first.Listed}
		s.unsent = slices.DeleteFunc(s.unsent, func(g *gathering) bool {
			fits := g.Seat == first.Seat && g.Listed == first.Listed && len(want.Slips) < perMessage*spec.SignedSlipSize
			if fits {
				want.Slips = append(want.Slips, g.Slip.Bytes()...)
			}
			return fits
		})
		net := first.Seat.Network(s.net)
		net.Send(want, net.Peers()...)
	}
	if len(s.ready) == 0 {
		return
	}
	g := s.ready[0]
	s.ready = slices.Delete(s.ready, 0, 1)
	if s.open[g.hash] != g {
		return
	}
	if sum := s.add(g, now); sum != nil {
		delete(s.open, g.hash)
		g.Done(g.Seat.NewPostmark(sum))
	}
}

// add sums what a gathering holds. Liars are left out only now, so that one search serves all the slips that wait.
func (s *Sponsor) add(g *gathering, now time.Time) []byte {
	isLiar := func(member int) bool { return now.Before(s.liarUntil[g.Seat.Members[member].Name]) }
	for member, signature := range g.heard {
		if isLiar(member) {
			g.sum.Drop(member)
		} else {
			g.sum.Add(member, signature[:])
		}
	}
	sum, wrong := g.sum.Sum(), g.sum.Wrong()
	g.wrong = len(wrong)
	for _, member := range slices.DeleteFunc(wrong, isLiar) {
		name := g.Seat.Members[member].Name
		s.liarUntil[name] = now.Add(liarPenalty)
		s.onLiar(name)
	}
	return sum
}
