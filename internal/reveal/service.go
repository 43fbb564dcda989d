package reveal

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/background"
	"tallyglass.example/tallyglass/internal/curve"
	"tallyglass.example/tallyglass/internal/dealing"
	"tallyglass.example/tallyglass/internal/inbox"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/wire"
)

const (
	unwritten = 4096                   // rounds that may wait for the disk
	maxSleep  = 500 * time.Millisecond // so that a clock that jumps is noticed
)

// Config is what a Service needs.
type Config struct {
	Chain *beacon.Chain
	Self  int
	Key   *curve.Secret // for decryption
	Store *store.Store
	Net   wire.Network
	Now   func() time.Time
	// Caught, if set, is told of a member that sent a wrong share or opening.
	Caught func(member int)
}

// A Service runs a Machine. Preparing epochs, writing rounds and answering
// from history each have their own goroutine, so releasing waits for none.
type Service struct {
	Config
	messages, requests *inbox.Inbox
	wanted             chan uint64
	prepared           chan Epoch
	opened             chan beacon.Opening
	level              atomic.Int64 // the newest round when last caught up, or -1
}

// New returns a service that does nothing until it is run.
func New(cfg Config) *Service {
	s := &Service{
		Config: cfg, messages: inbox.New(cfg.Chain.Size()), requests: inbox.New(cfg.Chain.Size()),
		wanted: make(chan uint64, 1), prepared: make(chan Epoch, 1), opened: make(chan beacon.Opening, unwritten),
	}
	s.level.Store(-1)
	return s
}

// Deliver queues a peer's message of the given size. It blocks a peer that is over budget.
func (s *Service) Deliver(ctx context.Context, from int, m wire.Message, size int) {
	if _, ok := m.(*wire.WantRounds); ok {
		s.requests.Put(ctx, from, m, size)
	}
	s.messages.Put(ctx, from, m, size)
}

// CaughtUp is [Machine.CaughtUp], once those rounds are in the store.
func (s *Service) CaughtUp() bool {
	level := s.level.Load()
	return level >= 0 && s.Store.Head().Round >= uint64(level)
}

// Run returns nil when ctx ends, or the store's error.
func (s *Service) Run(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	for _, task := range []func(context.Context) error{s.step, s.prepare, s.write, s.answer} {
		g.Go(func() error { return task(ctx) })
	}
	return g.Wait()
}

func (s *Service) step(ctx context.Context) error {
	m := NewMachine(s.Chain, s.Self, s.Store.Head().Round, s.Net, rand.New(rand.NewPCG(rand.Uint64(), 0)))
	m.caught = s.Caught
	receive := func(from int, message wire.Message) error { m.Receive(from, message); return nil }
	timer, preparing := time.NewTimer(0), false
	for {
		if epoch, ok := m.Wants(); ok && !preparing {
			s.wanted <- epoch
			preparing = true
		}
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case ticket := <-s.messages.C:
			_ = s.messages.Drain(ticket, receive) // receive never fails
		case e := <-s.prepared:
			m.Add(e)
			preparing = false
		}
		m.Sealed(s.Chain.RoundsThrough(s.Store.Head().Sealed))
		opened, wake := m.Advance(s.Now())
		if !m.CaughtUp() {
			s.level.Store(-1)
		} else if s.level.Load() < 0 {
			s.level.Store(int64(m.next - 1))
		}
		for _, opening := range opened {
			select {
			case s.opened <- opening:
			case <-ctx.Done():
				return nil
			}
		}
		timer.Reset(min(wake.Sub(s.Now()), maxSleep))
	}
}

func (s *Service) prepare(ctx context.Context) error {
	for {
		var number uint64
		select {
		case number = <-s.wanted:
		case <-ctx.Done():
			return nil
		}
		for head := s.Store.Head(); head.Sealed < s.Chain.HeightOf(number); head = s.Store.Head() {
			select {
			case <-head.Changed:
			case <-ctx.Done():
				return nil
			}
		}
		e, err := s.loadInTime(number)
		if err != nil {
			return fmt.Errorf("preparing epoch %d: %w", number, err)
		}
		s.prepared <- e
	}
}

// loadInTime works in the background, unless the epoch is already due: it must
// not then queue behind the check of a block.
func (s *Service) loadInTime(number uint64) (e Epoch, err error) {
	if s.Chain.FirstRound(number) <= s.Chain.RoundAt(s.Now())+1 {
		return s.load(number)
	}
	err = background.Each(1, func(int) (err error) {
		e, err = s.load(number)
		return err
	})
	return e, err
}

func (s *Service) load(number uint64) (Epoch, error) {
	sealed, err := s.Store.Epoch(number)
	if err != nil {
		return nil, err
	}
	shares, err := s.Store.Shares(number)
	if err != nil {
		return nil, err
	}
	return Prepare(s.Chain, sealed, dealing.Set{Commitments: shares.Commitments, Shares: shares.Encrypted}, s.Self, s.Key, s.Store.Head().Round)
}

func (s *Service) write(ctx context.Context) error {
	for {
		select {
		case first := <-s.opened:
			openings := []beacon.Opening{first}
			for range len(s.opened) {
				openings = append(openings, <-s.opened)
			}
			if err := s.Store.PutOpenings(s.Store.Head().Round+1, openings...); err != nil {
				return fmt.Errorf("storing a round: %w", err)
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *Service) answer(ctx context.Context) error {
	for {
		select {
		case ticket := <-s.requests.C:
			if err := s.requests.Handle(ticket, s.sendOpenings); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *Service) sendOpenings(to int, request wire.Message) error {
	reply := &wire.Openings{First: max(1, request.(*wire.WantRounds).First)}
	for r, newest := reply.First, s.Store.Head().Round; r <= newest && r-reply.First < batch; r++ {
		opening, err := s.Store.Opening(r)
		if err != nil {
			return fmt.Errorf("reading round %d: %w", r, err)
		}
		reply.Points = append(reply.Points, opening[:]...)
	}
	// Say "no more" only when caught up, or when stopped at the very same round.
	if len(reply.Points) > 0 || s.CaughtUp() || s.Store.Head().Round+1 == reply.First && reply.First > 1 {
		s.Net.Send(reply, to)
	}
	return nil
}
