package parts

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/mask"
	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/inbox"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/background"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	busyStep   = 250 * time.Millisecond // otherwise there is a step at each beat
	doubtEvery = 4 * time.Second
)

// Config is what a Service needs.
type Config struct {
	Chain  *spec.Chain
	Roster *roster.Roster
	Net    wire.Network  // of peers
	Next   func() uint64 // the oldest unopened round
	Now    func() time.Time
	Seed   uint64 // picks whom to ask
	Off    bool   // the member takes no part
}

// A Service keeps the mask keys of the committee that opens rounds now, and of the one after it.
type Service struct {
	Config
	messages *inbox.Inbox
	random   *rand.Rand
	gossips  map[*roster.Seat]*gossip
	keys     sync.Map // *mask.Key by committee, for as long as it has a gossip
	newLinks sync.Map // of peers, until Run has taken note
}

// New returns a service that does nothing until it is run.
func New(cfg Config) *Service {
	return &Service{
		Config: cfg, messages: inbox.New(account.Rest), random: rand.New(rand.NewPCG(cfg.Seed, 0)),
		gossips: map[*roster.Seat]*gossip{},
	}
}

// Committee returns a committee as package mask knows it.
func Committee(c *spec.Committee) *mask.Committee {
	chain, id, scheme := c.Chain().Hash(), c.ID(), c.Scheme()
	return &mask.Committee{
		ID: curve.Hash("mask-committee", chain[:], id[:]), Quorum: c.Quorum(),
		Dealers: scheme.Dealers, Certificate: c.SigningKeys().Members, EKHat: scheme.Committee.EKHat(),
	}
}

// Deliver queues a peer's message, or drops it if that peer is over budget.
func (s *Service) Deliver(ctx context.Context, from int, m wire.Message, size int) {
	if !s.Off {
		s.messages.Offer(ctx, from, m, size)
	}
}

// Linked tells of a new link.
func (s *Service) Linked(peer int) { s.newLinks.Store(peer, nil) }

// Key returns the key for a committee's early shares, or nil if none are to be sent or used.
func (s *Service) Key(committee uint64) *mask.Key {
	stored, _ := s.keys.Load(committee)
	key, _ := stored.(*mask.Key)
	return key
}

// Run returns when ctx ends.
func (s *Service) Run(ctx context.Context) {
	var doubting delay.Pacer
	for wait := time.Duration(0); !s.Off && delay.Sleep(ctx, wait) && s.awaitOffPeak(ctx); {
		// A member that is behind has better things to do, and a halt needs no key.
		onTime := s.Now().Sub(s.Chain.Due(s.Next())) < s.Chain.Period()+offpeak.Beat
		if onTime {
			s.followCommittees()
		}
		s.takeMessages(ctx)
		doubts, busy := doubting.Ready(s.Now(), doubtEvery), false
		for seat, g := range s.gossips {
			if doubts {
				g.doubt()
			}
			if onTime && s.awaitOffPeak(ctx) && g.step(slowly) {
				busy = true
			}
			s.keys.Store(seat.Number, g.usableKey())
		}
		wait = offpeak.UntilBeat(s.Chain.Params, s.Now(), offpeak.Beat)
		if busy {
			wait = busyStep
		}
	}
}

// awaitOffPeak keeps parts and their checks out of the shares' way. It reports whether ctx has lasted.
func (s *Service) awaitOffPeak(ctx context.Context) bool {
	if wait := offpeak.Delay(s.Chain.Params, s.Now()); wait > 0 {
		delay.Sleep(ctx, wait)
	}
	return ctx.Err() == nil
}

func slowly(work func()) {
	_ = background.Each(1, func(int) error { work(); return nil })
}

// followCommittees deals this member's part for each committee that needs one, and forgets those that are over.
func (s *Service) followCommittees() {
	opening := s.Chain.CommitteeOfRound(s.Next())
	for seat := range s.gossips {
		if seat.Number < opening.Number {
			delete(s.gossips, seat)
			s.keys.Delete(seat.Number)
		}
	}
	for _, c := range []*spec.Committee{opening, s.Chain.Committee(opening.Number + 1)} {
		if c == nil {
			continue
		}
		if seat := s.Roster.SeatIn(c); seat != nil && s.gossips[seat] == nil {
			slowly(func() {
				m := Committee(c)
				ledger := m.NewLedger(seat.Self, seat.Keys.Certificate)
				ledger.Add(seat.Self, m.Deal(seat.Self, seat.Keys.Dealing, seat.Keys.MaskStream(m.ID)), nil)
				s.gossips[seat] = newGossip(c.Number, m, seat.Self, ledger, seat.Network(s.Net), s.random)
			})
		}
	}
}

// takeMessages handles those that have come since the last step.
func (s *Service) takeMessages(ctx context.Context) {
	for left := len(s.messages.C); left > 0 && s.awaitOffPeak(ctx); left-- {
		_ = s.messages.Handle(<-s.messages.C, s.receive) // which never fails
	}
	// Afterwards, so that what was said on an old link does not count. Whoever is on a new one is asked again.
	for peer := range s.newLinks.Range {
		s.newLinks.Delete(peer)
		for seat, g := range s.gossips {
			if member, ok := seat.Member(peer.(int)); ok {
				g.linked(member)
			}
		}
	}
}

func (s *Service) receive(from int, message wire.Message) error {
	var committee uint64
	switch m := message.(type) {
	case *wire.HeldParts:
		committee = m.Committee
	case *wire.MaskPart:
		committee = m.Committee
	}
	for seat, g := range s.gossips {
		if member, ok := seat.Member(from); ok && seat.Number == committee {
			g.receive(member, message)
		}
	}
	return nil
}
