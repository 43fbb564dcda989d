// Package order has the members decide one block at each height, with up to f
// of them faulty. It knows nothing of what blocks mean.
//
// The deciding is done by CometBFT's consensus state machine, a new one for
// each height (engine.go). This is the only package that imports it. Around it:
//
//	signer.go   guards the key, so that no loss of data makes a member contradict itself
//	rejoin.go   finds out, at every start, whether the signer's record can be trusted
//	voter.go    keeps a member from locking on a block too late to say so
//	preview.go  has the first turn's block sent and checked ahead of time
//	height.go   proposes, feeds the engine, and reports the decision
//	carry.go    carries votes and blocks, and repairs what was lost
//
// What Tendermint calls a round is a turn here, since rounds are the beacon's.
// A polka is q prevotes for the same thing in one turn.
package order

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/inbox"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/wire"
)

const (
	busyTick = 100 * time.Millisecond
	idleTick = time.Second
)

// An Application supplies blocks and takes decisions. Its methods may block briefly.
type Application interface {
	// Wanted tells that this member's turn is near, so it should Offer a block.
	Wanted(ctx context.Context, height uint64)
	// Decided is called once for each height entered, unless it is left first.
	Decided(ctx context.Context, height uint64, block []byte)
}

// Config is what a Service needs.
type Config struct {
	Chain  *beacon.Chain
	Self   int
	Key    ed25519.PrivateKey
	Record string // the path of the signing record
	Dir    string
	Net    wire.Network
	Now    func() time.Time
	Log    *slog.Logger
}

// A Service orders blocks, on one goroutine.
type Service struct {
	Config
	committee *Committee
	schedule  schedule.Schedule
	signer    *signer
	commits   *commits
	messages  *inbox.Inbox
	voting    atomic.Bool
	stopping  sync.WaitGroup // previews, and engines of heights that were left

	mu      sync.Mutex
	request request // the application's newest, so that it never waits for this service
	wake    chan struct{}

	rejoin    rejoin
	lastVotes []wire.Vote // by member, for its Hello
	height    *height
}

type request struct {
	height uint64
	check  func([]byte) error
	offer  []byte
}

// New returns a service that does nothing until it is run.
func New(cfg Config) *Service {
	c := NewCommittee(cfg.Chain)
	return &Service{
		Config: cfg, committee: c, schedule: schedule.Of(cfg.Chain),
		signer:   &signer{committee: c, self: cfg.Self, key: cfg.Key, path: cfg.Record},
		commits:  &commits{path: filepath.Join(cfg.Dir, "commit")},
		messages: inbox.New(cfg.Chain.Size()), wake: make(chan struct{}, 1),
		lastVotes: make([]wire.Vote, cfg.Chain.Size()),
	}
}

// Enter leaves earlier heights for this one. Voting starts when the schedule
// says, and is only for blocks that pass check, which should remember the last that did.
func (s *Service) Enter(height uint64, check func(block []byte) error) {
	s.change(func(r *request) {
		if r.height != height {
			*r = request{height: height, check: check}
		}
	})
}

// Offer supplies the block to propose at the height entered.
func (s *Service) Offer(height uint64, block []byte) {
	s.change(func(r *request) {
		if r.height == height {
			r.offer = block
		}
	})
}

func (s *Service) change(edit func(*request)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	edit(&s.request)
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Deliver queues a peer's message of the given size. It blocks a peer that is over budget.
func (s *Service) Deliver(ctx context.Context, from int, m wire.Message, size int) {
	s.messages.Put(ctx, from, m, size)
}

// Voting reports whether the member would vote at the height it has entered.
// One that started behind does not, until it holds every block that was decided by then.
func (s *Service) Voting() bool { return s.voting.Load() }

// Signed counts the votes signed since the start.
func (s *Service) Signed() uint64 { return s.signer.signed.Load() }

// Run returns nil when ctx ends. It returns an error if the disk fails or the
// engine dies, and the process must then end too.
func (s *Service) Run(ctx context.Context, app Application) error {
	if err := s.signer.load(); err != nil {
		return err
	}
	if err := s.commits.load(s.committee); err != nil {
		return err
	}
	s.rejoin.restart()
	defer s.stopping.Wait()
	defer s.leave()
	timer := time.NewTimer(0)
	for {
		var views <-chan view
		var died <-chan error
		if s.height != nil && s.height.engine != nil {
			views, died = s.height.engine.views, s.height.engine.died
		}
		var err error
		select {
		case <-ctx.Done():
			return nil
		case err = <-died:
		case v := <-views:
			s.height.view = v
		case <-timer.C:
		case <-s.wake:
			err = s.takeRequest()
		case ticket := <-s.messages.C:
			err = s.messages.Drain(ticket, s.receive)
		}
		if err == nil {
			err = s.advance(ctx, app)
		}
		if err != nil {
			return err
		}
		timer.Reset(s.sleep())
	}
}

func (s *Service) takeRequest() (err error) {
	s.mu.Lock()
	r := s.request
	s.mu.Unlock()
	if s.height == nil || s.height.number != r.height {
		s.leave()
		if s.height, err = s.enter(r.height, r.check); err != nil {
			return err
		}
	}
	s.height.offer = r.offer
	return nil
}

func (s *Service) leave() {
	if s.height != nil {
		s.height.stopEngine()
	}
}

func (s *Service) receive(from int, m wire.Message) error {
	if v, ok := m.(*wire.Vote); ok && int(v.Member) == from {
		s.noteVote(*v) // however late; unverified, since only its sender is ever shown it
	}
	switch m := m.(type) {
	case *wire.Hello:
		s.welcome(from, m)
	case *wire.Welcome:
		s.receiveWelcome(from, m)
	default:
		if s.height != nil {
			return s.height.receive(from, m)
		}
	}
	return nil
}

func (s *Service) advance(ctx context.Context, app Application) error {
	s.sayHello()
	r, err := s.signer.state()
	if err != nil || s.height == nil {
		return err
	}
	s.voting.Store(s.rejoin.done && s.height.number > max(r.Abstain, s.rejoin.highest) && s.height.number >= r.Last.Height)
	return s.height.advance(ctx, app)
}

func (s *Service) sleep() time.Duration {
	if s.rejoin.done && s.height != nil {
		if s.height.reported {
			return idleTick
		}
		if wait := s.height.untilNext(); wait > 0 {
			return min(wait, idleTick)
		}
	}
	return busyTick
}

// A pacer spaces out repeats, by the monotonic clock.
type pacer struct{ last time.Time }

func (p *pacer) ready(every time.Duration) bool {
	if time.Since(p.last) < every {
		return false
	}
	p.last = time.Now()
	return true
}
