package postmark

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/inbox"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/slips"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// Config is what a Service needs.
type Config struct {
	Chain    *spec.Chain
	Roster   *roster.Roster
	Net      wire.Network // of peers
	Listed   []spec.Hash  // the organisers who come first
	Standing func() Standing
	Now      func() time.Time
	Log      *slog.Logger
}

// A Service signs on one goroutine and sponsors on another, so that a search for liars delays no other sponsor.
// Both stand still while a round is due.
type Service struct {
	Config
	// Desk takes the slips that this member is to sponsor.
	*slips.Desk
	// Signed counts the signatures that this member has given, and Liars the wrong signers that it has found.
	Signed, Liars atomic.Uint64

	listed, unlisted, answers *inbox.Inbox
	requests                  chan Request

	mu   sync.Mutex
	book *Book
}

// New returns a service that does nothing until it is run.
func New(cfg Config) *Service {
	s := &Service{
		Config: cfg, book: NewBook(cfg.Chain), requests: make(chan Request, slips.Unlisted),
		listed: inbox.New(account.Rest), unlisted: inbox.New(account.Rest), answers: inbox.New(account.Rest),
	}
	s.Desk = slips.NewDesk(cfg.Chain.Params, cfg.Listed, cfg.Now, s.gather)
	return s
}

// Deliver queues a peer's message, or drops it if that peer is over budget.
func (s *Service) Deliver(ctx context.Context, from int, m wire.Message, size int) {
	switch want, ok := m.(*wire.WantSignatures); {
	case !ok:
		s.answers.Offer(ctx, from, m, size)
	case len(want.Slips) > perMessage*spec.SignedSlipSize:
	case want.Listed:
		s.listed.Offer(ctx, from, m, size)
	default:
		s.unlisted.Offer(ctx, from, m, size)
	}
}

// Run returns when ctx ends.
func (s *Service) Run(ctx context.Context) {
	var both sync.WaitGroup
	both.Go(func() { s.answerSponsors(ctx) })
	both.Go(func() { s.sponsor(ctx) })
	both.Wait()
}

func (s *Service) awaitOffPeak(ctx context.Context) {
	if wait := offpeak.Delay(s.Chain.Params, s.Now()); wait > 0 {
		delay.Sleep(ctx, wait)
	}
}

func (s *Service) answerSponsors(ctx context.Context) {
	for ctx.Err() == nil {
		from, others := s.listed, s.unlisted.C
		if len(s.listed.C) > 0 {
			others = nil
		}
		var notice inbox.Notice
		select {
		case <-ctx.Done():
			return
		case notice = <-s.listed.C:
		case notice = <-others:
			from = s.unlisted
		}
		s.awaitOffPeak(ctx)
		_ = from.Handle(notice, s.answer) // which never fails
	}
}

func (s *Service) answer(peer int, m wire.Message) error {
	want, reply := m.(*wire.WantSignatures), new(wire.SlipSignatures)
	for data := range slices.Chunk(want.Slips, spec.SignedSlipSize) {
		slip, err := spec.ParseSignedSlip(data)
		if err != nil {
			break
		}
		member := func(seat *roster.Seat) (int, bool) { return seat.Member(peer) }
		if _, signature, err := s.sign(member, want.Listed, slip); err == nil {
			reply.Signatures = append(reply.Signatures, wire.SlipSignature{Slip: slip.Hash(s.Chain.Hash()), Signature: signature})
		}
	}
	if len(reply.Signatures) > 0 {
		s.Net.Send(reply, peer)
	}
	return nil
}

// sign signs for a sponsor, which is given by its number in the committee of the slip's round.
func (s *Service) sign(
	sponsorIn func(*roster.Seat) (int, bool), listed bool, slip spec.SignedSlip,
) (seat *roster.Seat, signature Signature, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := s.Standing() // first, since it says up to which round the committee is sure
	if seat = s.Roster.SeatIn(s.Chain.CommitteeOfRound(slip.Round)); seat == nil {
		return nil, signature, slips.ErrUnready
	}
	sponsor, ok := sponsorIn(seat)
	if !ok {
		return nil, signature, slips.ErrUnready
	}
	if signature, err = s.book.Sign(seat, at, sponsor, listed, slip); err == nil {
		s.Signed.Add(1)
	}
	return seat, signature, err
}

// gather is the desk's source.
func (s *Service) gather(slip spec.SignedSlip, listed bool) (spec.Postmark, error) {
	seat, own, err := s.sign(func(seat *roster.Seat) (int, bool) { return seat.Self, true }, listed, slip)
	if err != nil {
		return nil, err
	}
	done, requests, over := make(chan spec.Postmark, 1), s.requests, time.After(slips.Patience)
	for {
		select {
		case requests <- Request{seat, slip, listed, own, func(p spec.Postmark) { done <- p }}:
			requests = nil
		case postmark := <-done:
			return postmark, nil
		case <-over:
			return nil, slips.ErrNoQuorum
		}
	}
}

func (s *Service) sponsor(ctx context.Context) {
	m := NewSponsor(s.Net, func(name string) {
		s.Liars.Add(1)
		s.Log.Warn("a member gave a wrong signature on a slip", "member", name)
	})
	receive := func(from int, message wire.Message) error {
		m.Receive(from, message.(*wire.SlipSignatures))
		return nil
	}
	for ctx.Err() == nil {
		if m.Busy() {
			s.awaitOffPeak(ctx)
			for range len(s.requests) {
				m.Begin(<-s.requests, s.Now())
			}
			m.Step(s.Now())
			continue
		}
		select {
		case <-ctx.Done():
		case r := <-s.requests:
			m.Begin(r, s.Now())
		case notice := <-s.answers.C:
			_ = s.answers.Drain(notice, receive) // which never fails
		}
	}
}
