// Package changes brings operators' requests to the makers, and new committees to members that missed them.
//
// Requests and handovers prove themselves. So they are taken from anybody: on a link, or in a
// call from a stranger. A member needs calls when it has no link, as when its keys are lost or
// stolen, when it is a newcomer, or when it has slept while the others changed their keys.
package changes

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/inbox"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	// A member that hears of a new committee is probably about to certify its handover by itself.
	askEvery = 200 * time.Millisecond

	pageBytes = 64 << 10 // an answer ends with the handover that passes this
	// MaxMessage bounds this package's messages.
	MaxMessage = pageBytes + spec.MaxHandoverSize + 4<<10
)

var errOvertaken = errors.New("another change of the seat took its place, and it was never carried out; " +
	"draft it again if you still want it, and delete its file")

var errUnreadable = errors.New("it cannot be read; see the member's log")

// A Store is the part of [store.Store] that this package uses.
type Store interface {
	Head() store.Head
	Notice(height uint64) ([]byte, error)
}

// Config is what a Service needs.
type Config struct {
	Chain *spec.Chain
	Store Store
	Net   wire.Network // of peers
	// Call sends a message to the member with a name, with or without a link, and returns its answer.
	Call func(ctx context.Context, name string, m wire.Message) (wire.Message, error)
	// Contacts returns the names that can be called.
	Contacts func() []string
	// Keys returns the node keys that the member holds.
	Keys func() []keys.Set
	// Isolated reports whether the member may have no honest peer in the newest committee that it knows.
	Isolated func() bool
	// Admit stores handovers if a hearing confirms them. It may block, and an error that is no refusal ends the service.
	Admit func(context.Context, []*spec.Handover) error
	// WouldHalt reports whether this member holds a motion back, since it would leave no quorum in reach.
	WouldHalt func(*spec.Motion) bool
	// Awaited is called whenever a member tells this newcomer that a motion waits for it.
	Awaited func()
	// Own returns the requests that the operator has given this member, by the names of their files.
	// It also names the files that cannot be read.
	Own  func() (requests map[string]spec.Changes, unreadable map[string]error)
	Now  func() time.Time
	Seed uint64 // picks whom to ask
	Log  *slog.Logger
}

// A Service is safe for concurrent use.
type Service struct {
	Config
	pool     pool
	messages *inbox.Inbox
	claimed  chan struct{} // signals a new entry in claims

	// Challenges to newcomers are made from these two.
	secret [32]byte
	began  time.Time
	// callsToAll is for a newcomer. It bounds what a liar gains by a challenge for which no motion waits.
	callsToAll *rate.Limiter

	mu     sync.Mutex
	claims map[int]uint64 // by peer: the newest committee that it says it knows, if that was news
	own    map[string]*ownRequest

	heard map[linkKey]time.Time // when each newcomer was given the newest challenge that it has signed
}

// An ownRequest never changes once it is listed.
type ownRequest struct {
	message *wire.Request // nil if its file cannot be read
	what    string
	renews  bool
	height  uint64 // at which it was last checked
	number  uint64 // and the committee that was then the newest
	settled bool
	refusal error
}

// New returns a service that does nothing until it is run.
func New(cfg Config) *Service {
	s := &Service{
		Config: cfg, messages: inbox.New(account.Rest), claims: map[int]uint64{},
		claimed: make(chan struct{}, 1), heard: map[linkKey]time.Time{},
		began: time.Now(), callsToAll: rate.NewLimiter(rate.Every(callAgainAfter), 1),
	}
	cryptorand.Read(s.secret[:]) // it never fails
	s.follow()
	return s
}

// Deliver queues a peer's message. It blocks a peer that is over budget.
func (s *Service) Deliver(ctx context.Context, from int, m wire.Message, size int) {
	s.messages.Put(ctx, from, m, size)
}

// Observe looks in a peer's message for word of a committee that this member does not know.
func (s *Service) Observe(from int, m wire.Message) {
	claim, ok := m.(*wire.HeightClaim)
	if !ok || claim.Committee <= s.Chain.Newest().Number {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.claims[from] = claim.Committee
	delay.Wake(s.claimed)
}

// Requests returns what a maker should try to put in its block.
func (s *Service) Requests() (motions []*spec.Motion, renewals []spec.Renewal) {
	for _, r := range s.pool.all() {
		if r.Motion != nil {
			motions = append(motions, r.Motion)
		}
		renewals = append(renewals, r.Renewals...)
	}
	return motions, renewals
}

// Pending lists the requests that wait for a block, and the operator's own that no block can hold now.
func (s *Service) Pending() (pending []status.Request) {
	notice, _ := s.Store.Notice(s.Store.Head().Certified) // without one, every request only waits
	due, _ := spec.ParseChanges(notice)
	for _, r := range s.pool.all() {
		if !settled(s.Chain.Newest(), r) {
			what := describe(r)
			if isAmong(r, due) {
				what += ", which the next block carries out"
			} else if r.Motion != nil && s.WouldHalt(r.Motion) {
				what += ", which waits until more of the members that it keeps or adds are up"
			}
			pending = append(pending, status.Request{What: what})
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, file := range slices.Sorted(maps.Keys(s.own)) {
		if r := s.own[file]; !r.settled && r.refusal != nil {
			pending = append(pending, status.Request{What: r.what, Refused: r.refusal.Error()})
		}
	}
	return pending
}

// Renewing reports whether the operator has handed in a renewal that the next block could hold.
func (s *Service) Renewing() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.own {
		if r.renews && !r.settled && r.refusal == nil {
			return true
		}
	}
	return false
}

// Run returns nil when ctx ends, or the error of a disk that has failed.
func (s *Service) Run(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return s.receive(ctx) })
	g.Go(func() error { s.askClaimants(ctx); return nil })
	g.Go(func() error {
		random := rand.New(rand.NewPCG(s.Seed, 0))
		for running := true; running; running = delay.Sleep(ctx, offpeak.UntilBeat(s.Chain.Params, s.Now(), offpeak.Beat)) {
			s.follow()
			s.makeCalls(ctx, g, random, s.reviewOwn())
			s.callNewcomers(ctx, g)
			s.callAsNewcomer(ctx, g, random)
		}
		return nil
	})
	return g.Wait()
}

// follow brings the pool up to the height of the next handover.
func (s *Service) follow() {
	height := s.nextHeight()
	s.pool.moveTo(s.Chain.CommitteeOfHeight(height), height)
}

// nextHeight returns the first height that could carry out a request. It follows a block that gives notice.
func (s *Service) nextHeight() uint64 {
	certified := s.Store.Head().Certified
	height := certified + 2
	if notice, _ := s.Store.Notice(certified); len(notice) > 0 {
		height--
	}
	return max(height, s.Chain.HeightOf(s.Chain.Newest().Since)+1)
}

// reviewOwn checks the operator's requests once at each height, and gives
// the valid ones to all peers. It returns those that are still to be handed in.
func (s *Service) reviewOwn() (unsettled []*wire.Request) {
	c, height := s.Chain.Newest(), s.nextHeight()
	s.mu.Lock()
	before := s.own
	s.mu.Unlock()
	reviewed := map[string]*ownRequest{}
	requests, unreadable := s.Own()
	for file, err := range unreadable {
		if r := before[file]; r == nil || !errors.Is(r.refusal, errUnreadable) {
			s.Log.Warn("a request cannot be read", "file", file, "error", err)
		}
		reviewed[file] = &ownRequest{what: "a file of requests", refusal: errUnreadable}
	}
	for file, request := range requests {
		r, encoded := before[file], request.Bytes()
		same := r != nil && r.message != nil && slices.Equal(r.message.Changes, encoded)
		if !same || r.height != height || r.number != c.Number {
			r = &ownRequest{message: &wire.Request{Changes: encoded}, what: describe(request), height: height, number: c.Number}
			s.review(r, c, request)
			s.logReview(file, before[file], r)
		}
		reviewed[file] = r
		if !r.settled && r.refusal == nil {
			unsettled = append(unsettled, r.message)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.own = reviewed
	return unsettled
}

func (s *Service) review(r *ownRequest, c *spec.Committee, request spec.Changes) {
	r.renews, r.settled = request.Motion == nil, settled(c, request)
	if r.settled && r.renews && !wasCarried(c, request.Renewals[0]) {
		r.settled, r.refusal = false, errOvertaken
	}
	if r.settled || r.refusal != nil {
		return
	}
	r.refusal = check(c, r.height, request)
	if r.refusal == nil {
		s.pool.add(request)
		s.Net.Send(r.message, s.Net.Peers()...)
		return
	}
	// A member without links has no blocks, so only its clock can tell it the term.
	if s.Isolated() {
		dealt := c.RoundAt(s.Now()) + uint64(c.LookaheadMS/c.PeriodMS)
		byClock := c.HeightOf(c.EpochOf(dealt+1)) + 1
		r.refusal, r.height = check(c, max(r.height, byClock), request), 0 // so that it is looked at again
	}
}

func (s *Service) logReview(file string, before, r *ownRequest) {
	switch {
	case r.settled && before != nil && !before.settled:
		s.Log.Info("a request is settled", "request", r.what, "file", file)
	case r.refusal != nil && (before == nil || before.refusal == nil):
		s.Log.Warn("no block can hold a request now", "request", r.what, "file", file, "why", r.refusal)
	case !r.settled && r.refusal == nil && (before == nil || before.refusal != nil):
		s.Log.Info("handing in a request", "request", r.what, "file", file)
	}
}

// makeCalls calls one member for each purpose, and does not wait, since it may be dead or silent.
// Requests go by a call even from a member with links, because a thief of its keys can take those over.
func (s *Service) makeCalls(ctx context.Context, g *errgroup.Group, random *rand.Rand, requests []*wire.Request) {
	isolated := s.Isolated()
	if !isolated && len(requests) == 0 {
		return
	}
	names := s.Contacts()
	if len(names) == 0 {
		return
	}
	for _, request := range requests {
		name := names[random.IntN(len(names))]
		g.Go(func() error { _, _ = s.Call(ctx, name, request); return nil }) // it is repeated until it is settled
	}
	if isolated {
		name := names[random.IntN(len(names))]
		g.Go(func() error { return s.callForLineage(ctx, name) })
	}
}

func (s *Service) callForLineage(ctx context.Context, name string) error {
	for {
		answer, _ := s.Call(ctx, name, s.wantLineage()) // another is called in a second
		lineage, ok := answer.(*wire.Lineage)
		if !ok {
			return nil
		}
		learned, err := s.learn(ctx, lineage)
		if !learned {
			return err
		}
	}
}

func (s *Service) wantLineage() *wire.WantLineage {
	return &wire.WantLineage{After: s.Chain.Newest().Number}
}

// askClaimants asks one peer at a time, drawn at random, so that false claims cost little and hide no true one.
func (s *Service) askClaimants(ctx context.Context) {
	random := rand.New(rand.NewPCG(s.Seed, 1))
	for delay.Sleep(ctx, askEvery) {
		s.mu.Lock()
		maps.DeleteFunc(s.claims, func(_ int, claimed uint64) bool { return claimed <= s.Chain.Newest().Number })
		peers := slices.Sorted(maps.Keys(s.claims))
		if len(peers) > 0 {
			peers = peers[random.IntN(len(peers)):][:1]
			delete(s.claims, peers[0])
		}
		s.mu.Unlock()
		if len(peers) > 0 {
			s.Net.Send(s.wantLineage(), peers...)
			continue
		}
		delay.Until(ctx, s.claimed)
	}
}

func (s *Service) receive(ctx context.Context) error {
	handle := func(from int, message wire.Message) error {
		switch m := message.(type) {
		case *wire.Request:
			s.take(m) // and never passed on, or each would be sent n² times
		case *wire.WantLineage:
			s.Net.Send(s.lineage(m.After), from)
		case *wire.Lineage:
			learned, err := s.learn(ctx, m)
			if learned {
				s.Net.Send(s.wantLineage(), from)
			}
			return err
		}
		return nil
	}
	return s.messages.Serve(ctx, handle)
}

// take returns the request if it is valid and new.
func (s *Service) take(m *wire.Request) spec.Changes {
	r, ok := parseRequest(m.Changes)
	if !ok {
		return spec.Changes{}
	}
	s.follow()
	return s.pool.add(r)
}

// Answer answers a stranger's call, or returns nil.
func (s *Service) Answer(message wire.Message) wire.Message {
	switch m := message.(type) {
	case *wire.WantLineage:
		return s.lineage(m.After)
	case *wire.Request:
		if taken := s.take(m); !taken.Empty() {
			s.Net.Send(&wire.Request{Changes: taken.Bytes()}, s.Net.Peers()...)
		}
	case *wire.WantChallenge:
		return s.answerNewcomer(m.Key)
	case *wire.Challenge:
		return s.sign(m, "")
	case *wire.Presence:
		if name := s.ownName(); name != "" {
			s.hear(m, name)
		}
	}
	return nil
}

func (s *Service) lineage(after uint64) *wire.Lineage {
	answer, size := &wire.Lineage{After: after}, 0
	for _, h := range s.Chain.Handovers(min(after, s.Chain.Newest().Number) + 1) {
		if size > pageBytes {
			break
		}
		encoded := h.Bytes()
		answer.Handovers, size = append(answer.Handovers, encoded), size+len(encoded)
	}
	return answer
}

// learn stores the handovers that follow the newest known committee, up to the first false one.
// It stores them together, since the store writes the whole lineage each time.
func (s *Service) learn(ctx context.Context, m *wire.Lineage) (learned bool, err error) {
	newest := s.Chain.Newest()
	var handovers []*spec.Handover
	for i, data := range m.Handovers {
		if m.After+uint64(i) != newest.Number+uint64(len(handovers)) {
			continue
		}
		h, err := spec.ParseHandover(data)
		// A brief handover is valid, but would leave this member without its peers' keys.
		if err != nil || h.Changes == nil {
			break
		}
		handovers = append(handovers, h)
	}
	if len(handovers) == 0 || handovers[0].Header.Committee != newest.ID() {
		return false, nil
	}
	if err := s.Admit(ctx, handovers); err != nil && !isRefusal(err) {
		return false, fmt.Errorf("storing a handover: %w", err)
	}
	return s.Chain.Newest() != newest, nil
}

func isRefusal(err error) bool {
	refusals := []error{spec.ErrMalformed, spec.ErrInvalid, spec.ErrConflict, spec.ErrUnknownCommittee}
	return slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) })
}
