package agree

import (
	"context"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/inbox"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/sys/background"
)

// A Service runs a Machine on one goroutine, and each of its jobs on another.
type Service struct {
	machine  *Machine
	now      func() time.Time
	messages *inbox.Inbox
	events   chan func() error
}

// New returns a service that does nothing until it is run.
func New(cfg Config, now func() time.Time) *Service {
	return &Service{
		machine: NewMachine(cfg, cfg.Committee.SigningKeys()), now: now,
		messages: inbox.New(account.Agreement), events: make(chan func() error, 16),
	}
}

// Deliver queues a peer's large message. It blocks a peer that is over budget.
func (s *Service) Deliver(ctx context.Context, from int, m wire.Message, size int) {
	s.messages.Put(ctx, from, m, size)
}

// DeliverSmall never blocks, and drops what is over the peer's budget.
func (s *Service) DeliverSmall(ctx context.Context, from int, m wire.Message, size int) {
	s.messages.Offer(ctx, from, m, size)
}

// Close drops the messages that wait, and all later ones. Run must not be running.
func (s *Service) Close() { s.messages.Close() }

// CheckValue is [CheckValue] for this service's committee. Where a block was given up, it also fails until
// the value's block has been fetched. It may be called from any goroutine.
func (s *Service) CheckValue(height uint64, value []byte) error {
	m := s.machine
	if err := CheckValue(m.Committee, m.signers, height, value); err != nil || !m.lacksBlock(height, value) {
		return err
	}
	select {
	case s.events <- func() error { return m.Want(height, value) }:
	default: // the value will be shown again
	}
	return errNoBlock
}

// GaveUp queues a call of [Machine.GaveUp].
func (s *Service) GaveUp(ctx context.Context, height uint64) {
	s.post(ctx, func() error { s.machine.GaveUp(height); return nil })
}

// Holding queues a call of [Machine.Holding].
func (s *Service) Holding(ctx context.Context, height uint64, value []byte) {
	s.post(ctx, func() error { s.machine.Holding(height, value); return nil })
}

// Decided queues a call of [Machine.Decided].
func (s *Service) Decided(ctx context.Context, height uint64, value []byte) {
	s.post(ctx, func() error { s.machine.Decided(height, value); return nil })
}

func (s *Service) post(ctx context.Context, event func() error) {
	select {
	case s.events <- event:
	case <-ctx.Done():
	}
}

// Run returns nil when ctx ends, or the error that stopped the machine.
func (s *Service) Run(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	m := s.machine
	receive := func(from int, message wire.Message) error { m.Receive(from, message); return nil }
	timer := time.NewTimer(0)
	for {
		changed := m.History.Head().Changed
		jobs, err := m.Advance(s.now())
		if err != nil {
			return err
		}
		background.SetUrgent(m.Urgent())
		for _, job := range jobs {
			running.Go(func() { s.post(ctx, job()) })
		}
		timer.Reset(m.Sleep())
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case <-changed:
		case ticket := <-s.messages.C:
			err = s.messages.Drain(ticket, receive)
		case event := <-s.events:
			err = event()
		}
		if err != nil {
			return err
		}
	}
}
