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

	book             *Book
	listed, unlisted line
	answers          *inbox.Inbox
	requests         chan Request
}

// A line is the slips of one kind that wait to be signed: other sponsors', and this member's own.
type line struct {
	asks    *inbox.Inbox
	notices <-chan inbox.Notice
	own     chan func()
}

func newLine() line {
	asks := inbox.New(account.Rest)
	return line{asks, asks.C, make(chan func(), slips.Unlisted)}
}

func (s *Service) lineOf(listed bool) line {
	if listed {
		return s.listed
	}
	return s.unlisted
}

// New returns a service that does nothing until it is run.
func New(cfg Config) *Service {
	s := &Service{
		Config: cfg, book: NewBook(cfg.Chain), requests: make(chan Request, 4*slips.Unlisted),
		listed: newLine(), unlisted: newLine(), answers: inbox.New(account.Rest),
	}
	s.Desk = slips.NewDesk(cfg.Chain.Params, cfg.Listed, cfg.Now, s.gather)
	return s
}

// Deliver queues a peer's message, or drops it if that peer is over budget.
func (s *Service) Deliver(ctx context.Context, from int, m wire.Message, size int) {
	want, ok := m.(*wire.WantSignatures)
	if !ok {
		s.answers.Offer(ctx, from, m, size)
		return
	}
	// Strangers spend an honest sponsor's account, so they must leave its overdraft to the listed.
	payer := account.From(ctx)
	affordable := want.Listed || payer == nil || payer.UntilEarned(account.Rest) == 0
	if affordable && len(want.Slips) <= perMessage*spec.SignedSlipSize {
		s.lineOf(want.Listed).asks.Offer(ctx, from, m, size)
	}
}

// Run returns when ctx ends.
func (s *Service) Run(ctx context.Context) {
	var both sync.WaitGroup
	both.Go(func() { s.signAll(ctx) })
	both.Go(func() { s.sponsor(ctx) })
	both.Wait()
}

func (s *Service) awaitOffPeak(ctx context.Context) {
	if wait := offpeak.Delay(s.Chain.Params, s.Now()); wait > 0 {
		delay.Sleep(ctx, wait)
	}
}

// signAll is the only goroutine that touches the book. It takes nothing unlisted while anything listed waits.
func (s *Service) signAll(ctx context.Context) {
	for ctx.Err() == nil {
		var unlisted line // whose channels are nil
		if len(s.listed.notices)+len(s.listed.own) == 0 {
			unlisted = s.unlisted
		}
		var work func()
		select {
		case <-ctx.Done():
			return
		case work = <-s.listed.own:
		case work = <-unlisted.own:
		case notice := <-s.listed.notices:
			work = func() { _ = s.listed.asks.Handle(notice, s.answer) } // which never fails
		case notice := <-unlisted.notices:
			work = func() { _ = unlisted.asks.Handle(notice, s.answer) }
		}
		s.awaitOffPeak(ctx)
		work()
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
			signed := wire.SlipSignature{Slip: slip.Hash(s.Chain.Hash()), Signature: signature}
			reply.Signatures = append(reply.Signatures, signed)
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
	at := s.Standing() // first, since it says up to which round the committee is sure
	seat = s.Roster.SeatIn(s.Chain.CommitteeOfRound(slip.Round))
	if seat == nil {
		return nil, signature, slips.ErrUnready
	}
	sponsor, ok := sponsorIn(seat)
	if !ok {
		return nil, signature, slips.ErrUnready
	}
	signature, err = s.book.Sign(seat, at, sponsor, listed, slip)
	if err == nil {
		s.Signed.Add(1)
	}
	return seat, signature, err
}

// gather is the desk's source.
func (s *Service) gather(slip spec.SignedSlip, listed bool) (spec.Postmark, error) {
	done, refused := make(chan spec.Postmark, 1), make(chan error, 1)
	begin := func() {
		seat, own, err := s.sign(func(seat *roster.Seat) (int, bool) { return seat.Self, true }, listed, slip)
		if err != nil {
			refused <- err
			return
		}
		select {
		case s.requests <- Request{seat, slip, listed, own, func(p spec.Postmark) { done <- p }}:
		default:
			refused <- slips.ErrFull
		}
	}
	for queue, over := s.lineOf(listed).own, time.After(slips.Patience); ; {
		select {
		case queue <- begin:
			queue = nil
		case postmark := <-done:
			return postmark, nil
		case err := <-refused:
			return nil, err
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
			for range len(s.answers.C) { // so that a listed slip can pass those that are ready
				_ = s.answers.Handle(<-s.answers.C, receive)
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
