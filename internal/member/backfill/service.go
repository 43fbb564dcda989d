package backfill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/inbox"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/background"
)

const (
	busyTick = 100 * time.Millisecond
	idleTick = 500 * time.Millisecond
)

// Config is what a Service needs.
type Config struct {
	Chain *spec.Chain
	Store Store
	Net   wire.Network // of peers, from all the live committees
	// Next returns the round that the member will open next.
	Next func() uint64
	// Superseded, if set, reports whether a peer's keys are not those of the newest committee.
	Superseded func(peer int) bool
	// Seed picks which peers are asked first.
	Seed uint64
	// Verified is told the size of each answer that has been found true and stored.
	Verified func(peer, size int)
	// OnFalseRecord, if set, is told of a member that sent false records.
	OnFalseRecord func(member int)
}

// A Service runs a Machine. Answering peers and saving each priority's records
// have their own goroutines, so that nothing urgent waits for the past.
type Service struct {
	Config
	messages, requests *inbox.Inbox
	// Each peer has at most one answer of each priority on its way through these.
	unsaved [priorities]chan delivery
	saved   chan delivery
	ready   atomic.Bool
}

type delivery struct {
	from      int
	priority  Priority
	history   *wire.History
	genuine   bool
	unchecked bool // it is of a committee that this member does not know yet
}

// New returns a service that does nothing until it is run.
func New(cfg Config) *Service {
	n := cfg.Chain.Newest().Size()
	s := &Service{Config: cfg, messages: inbox.New(account.Rest), requests: inbox.New(account.Rest)}
	s.saved = make(chan delivery, n)
	for priority := range s.unsaved {
		s.unsaved[priority] = make(chan delivery, spec.MaxMembers)
	}
	return s
}

// Deliver queues a peer's message of the given size. It blocks a peer that is over budget.
func (s *Service) Deliver(ctx context.Context, from int, m wire.Message, size int) {
	if _, ok := m.(*wire.WantHistory); ok {
		s.requests.Put(ctx, from, m, size)
	} else {
		s.messages.Put(ctx, from, m, size)
	}
}

// Ready is [Machine.Ready].
func (s *Service) Ready() bool { return s.ready.Load() }

// Run returns nil when ctx ends, or the error of a disk that has failed.
func (s *Service) Run(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return s.step(ctx) })
	g.Go(func() error { return s.answerRequests(ctx) })
	for priority := range priorities {
		g.Go(func() error { return s.saveAnswers(ctx, priority) })
	}
	return g.Wait()
}

func (s *Service) step(ctx context.Context) error {
	m := NewMachine(s.Chain, s.Net, rand.New(rand.NewPCG(s.Seed, 0)))
	if s.Superseded != nil {
		m.superseded = s.Superseded
	}
	timer := time.NewTimer(idleTick)
	for ctx.Err() == nil {
		changed := s.Store.Head().Changed
		view, err := ViewOf(s.Store, s.Next())
		if err != nil {
			return fmt.Errorf("reading the newest block: %w", err)
		}
		m.Observe(view)
		timer.Reset(offpeak.UntilBeat(s.Chain.Params, time.Now(), idleTick))
		if m.Advance(time.Now()) {
			timer.Reset(busyTick)
		}
		s.ready.Store(m.Ready())
		s.await(ctx, m, timer, changed)
	}
	return nil
}

// await passes messages to the machine until there is reason to advance it.
// What peers send unasked is no such reason, or they could keep a core busy.
func (s *Service) await(ctx context.Context, m *Machine, timer *time.Timer, changed <-chan struct{}) {
	refused := false
	receive := func(from int, message wire.Message) error {
		switch message := message.(type) {
		case *wire.HeightClaim:
			m.ReceiveHeightClaim(from, message, time.Now())
		case *wire.History:
			priority, outcome := m.ReceiveHistory(from, message, time.Now())
			switch outcome {
			case Delivered:
				select {
				case s.unsaved[priority] <- delivery{from: from, priority: priority, history: message}:
				default:
					m.Unchecked(from, priority)
				}
			case Refused:
				refused = true
			}
		}
		return nil
	}
	for !refused {
		select {
		case ticket := <-s.messages.C:
			_ = s.messages.Drain(ticket, receive) // receive never fails
		case d := <-s.saved:
			if d.unchecked {
				m.Unchecked(d.from, d.priority)
			} else {
				m.Saved(d.from, d.priority, d.genuine, time.Now())
			}
			return
		case <-timer.C:
			return
		case <-changed:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (s *Service) saveAnswers(ctx context.Context, priority Priority) error {
	for {
		var d delivery
		select {
		case <-ctx.Done():
			return nil
		case d = <-s.unsaved[priority]:
		}
		err := s.save(d)
		d.genuine, d.unchecked = !errors.Is(err, errFalse), errors.Is(err, spec.ErrUnknownCommittee)
		switch {
		case !d.genuine && s.OnFalseRecord != nil:
			s.OnFalseRecord(d.from)
		case !d.genuine, lacking(err): // what the records were to be checked against has been found damaged
		case err != nil:
			return fmt.Errorf("storing fetched history: %w", err)
		default:
			s.Verified(d.from, len(d.history.Records))
		}
		select {
		case s.saved <- d:
		case <-ctx.Done():
		}
	}
}

// save checks the past at low priority. The write is left out of that, since it holds the store's locks.
func (s *Service) save(d delivery) (err error) {
	var put func() error
	work := func(int) (err error) {
		put, err = check(s.Chain, s.Store, d.history)
		return err
	}
	if d.priority == Urgent {
		err = work(0)
	} else {
		err = background.Each(1, work)
	}
	if err != nil {
		return err
	}
	return put()
}

func (s *Service) answerRequests(ctx context.Context) error {
	reply := func(from int, request wire.Message) error {
		history, err := answer(s.Chain, s.Store, *request.(*wire.WantHistory))
		if err == nil {
			s.Net.Send(history, from)
		}
		return err
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case ticket := <-s.requests.C:
			if err := s.requests.Handle(ticket, reply); err != nil {
				return err
			}
		}
	}
}
