package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/feeds"
	"tallyglass.example/tallyglass/internal/spec"
)

// readersEvents is the most that a client which reads asks of a stream, so that its connection is soon free when a
// halt begins. Each read must then hear every mirror.
const readersEvents = 3

// A stream carries out the machine's orders for one server. It has one request under way at a time, so it
// needs one connection. It has no timeouts, since the machine closes a stream that is silent or behind.
type stream struct {
	*Client
	mirror int
	server string
	asks   chan feeds.Action
	ctx    context.Context
	cancel context.CancelCauseFunc
	left   atomic.Int64 // events, until its connection is free

	works bool // it has had an event; the feed's lock guards this

	// The hearings' lock guards these.
	question *question // its last
	counts   bool      // whether the answer showed the server's whole lineage

	next  uint64 // the round that it must give next
	idle  bool   // whether its last event was a repeat
	fresh bool   // whether it has had no event yet
	spoke bool   // whether it has begun to answer the machine's last request
}

// errSurplus ends a stream whose handshake the client no longer needs.
var errSurplus = errors.New("another server was quicker")

func isStream(path string) bool { return strings.HasPrefix(path, "/v1/stream") }

func (c *Client) openStream(mirror int, next uint64) *stream {
	s := &stream{Client: c, mirror: mirror, server: c.servers[mirror], asks: make(chan feeds.Action, 1), next: next,
		fresh: true}
	s.ctx, s.cancel = context.WithCancelCause(purpose{kind: feeding}.attach(context.Background()))
	go func() {
		s.cancel(s.run())
		if context.Cause(s.ctx) == errSurplus {
			c.lines[mirror].withdraw()
		}
		c.feed.hear(s, feeds.Event{Kind: feeds.Failed})
	}()
	return s
}

// endsSoon reports whether the stream's request will end within a few seconds, even in a halt.
func (s *stream) endsSoon() bool {
	return s.left.Load() <= readersEvents && s.repeatsAfter() <= stalled
}

// repeatsAfter returns how long a mirror lets a stream be silent.
func (c *Client) repeatsAfter() time.Duration { return min(c.chain.Period()*9/8, 15*time.Second) }

// fault returns why a stream has ended.
func (s *stream) fault() error {
	if err := context.Cause(s.ctx); err != context.DeadlineExceeded {
		return err
	}
	return unavailable(context.DeadlineExceeded)
}

func (s *stream) run() error {
	<-s.hearings.first // no round is passed on sooner, and that hearing leaves its connections to the streams
	// The question opens the connection.
	if err := s.testify(nearRounds); err != nil {
		return err
	}
	if _, err := s.prepare(nearRounds); err != nil {
		return err
	}
	s.feed.hear(s, feeds.Event{Kind: feeds.Connected})
	for {
		select {
		case ask := <-s.asks:
			if err := s.serve(ask); err != nil {
				return err
			}
		case <-s.ctx.Done():
			return nil
		}
	}
}

// serve may split what the machine asks for, so that no request outruns the seals that the client holds.
func (s *stream) serve(ask feeds.Action) error {
	s.next, s.spoke = ask.From, false
	for left := ask.Count; left > 0; {
		count, err := s.prepare(s.mostEvents(left))
		if err != nil {
			return err
		}
		if !s.fresh { // a new stream only gives rounds, since the client may be waiting for it
			_ = s.testify(count) // a server that fails at that only confirms nothing
		}
		path := fmt.Sprintf("/v1/stream?from=%d&count=%d&rank=%d", s.next, count, ask.Rank)
		if err := s.listen(path, count); err != nil {
			return err
		}
		left -= count
	}
	return nil
}

// mostEvents shortens a request, for the connection to be free when reads or a hearing need it. In a halt the present
// moves on, and a question that has fallen behind it would have the overdue rounds wait for a new connection.
func (s *stream) mostEvents(wanted int) int {
	overdue := (s.idle || s.feed.seemsHalted(s.next)) && !s.now().Before(s.Due(s.next))
	switch reads := s.feed.hasReaders.Load(); {
	case overdue && reads:
		return 1
	case overdue && len(s.servers) > 1:
		return min(wanted, max(1, int(s.span()/2/s.repeatsAfter())))
	case reads && s.next >= s.oldestCurrent():
		return min(wanted, readersEvents)
	}
	return wanted
}

// prepare fetches the seals of up to two blocks while the connection is free, and returns how many of the wanted
// events to ask for. Seals exist long before their rounds, except in a halt. It then asks for a single event, which
// leaves the connection free for the seal when the round has come. A seal that a resume could still replace counts
// as missing, so that every mirror is asked for the next one before each of its rounds. So does one that another
// server has given, since that may hide a resume, or feign a stall when the request is under way.
func (s *stream) prepare(wanted int) (count int, err error) {
	perBlock, most := s.chain.RoundsPerBlock(), 2
	if s.fresh && s.now().After(s.Due(s.next)) { // a round that is due must not wait for the next block's seal
		most = 1
	}
	for blocks := 0; blocks < most && count < wanted; blocks++ {
		round := s.next + uint64(count)
		seal, err := s.sealOf(s.ctx, s.server, round)
		if errors.Is(err, ErrNotYet) {
			s.noteNewest(s.server, s.heightOf(round)-1)
			break
		} else if errors.Is(err, ErrUnavailable) {
			break
		} else if err != nil {
			return 0, err
		}
		seal = cmp.Or(s.heldSeal(round), seal) // another server may have been quicker
		isHearsay := seal.server != s.server && !seal.inUse.Load() && !s.fresh
		// If there is a next seal, the round needs no request.
		isDoubted := isHearsay || seal.wasNewest.Load()
		if isDoubted || s.mayBeReplaced(origin{server: s.server}, seal, round) {
			if _, err := s.sealOf(s.ctx, s.server, round+perBlock); err != nil && isDoubted {
				break
			}
		}
		count += int(perBlock - (round-1)%perBlock)
	}
	// The repeats that come before a distant round need no seal.
	if s.idle && s.next > s.feed.newest().Number+1 {
		count += int(min(max(0, s.Due(s.next).Sub(s.now()))/s.repeatsAfter(), time.Duration(wanted)))
	}
	return min(max(count, 1), wanted), nil
}

// prepareSoon prepares a round's check if there is time, but first lets the round before reach those who wait for it.
func (s *stream) prepareSoon(round uint64) {
	if left := s.Due(round).Sub(s.now()); left > 0 {
		time.AfterFunc(min(left, s.chain.Period())/8, func() { s.prepareRound(round) })
	}
}

// listen makes one request, and passes on its events.
func (s *stream) listen(path string, count int) error {
	s.left.Store(int64(count))
	a, err := s.lines[s.mirror].send(s.ctx, http.MethodGet, path, func() {})
	if err != nil {
		return err
	}
	body := io.LimitReader(a, maxRound+int64(count)<<10) // ten times a copy, since a gateway may add to it
	closeAnswer := sync.OnceFunc(a.Close)
	defer closeAnswer()
	if !a.isSuccess() {
		_, err := a.refusal()
		return err
	}
	events := newEventReader(body, func() { s.noteLine(a) })
	for s.left.Load() > 0 {
		s.prepareSoon(s.next)
		e, err := events.next()
		if err != nil {
			return err
		} else if e.name == spec.HeadEvent {
			s.noteNewest(s.server, spec.SealedIn(e.data))
		}
		if e.name != "" && e.name != "message" {
			continue
		}
		if s.left.Add(-1) == 0 { // should the seal be missing, it can then come on this connection
			_, _ = io.Copy(io.Discard, body)
			closeAnswer()
		}
		if err := s.take(e); err != nil {
			return err
		}
	}
	return nil
}

func (s *stream) noteLine(a *answer) {
	if !s.spoke {
		s.spoke = true
		s.feed.hear(s, feeds.Event{Kind: feeds.Spoke, Leases: s.feed.takeOffer(s, a)})
	}
}

// take passes on an event, which must be the next round, an earlier one or a heartbeat.
func (s *stream) take(e event) (err error) {
	var given spec.Copy
	if e.data != nil {
		given, err = spec.ParseCopy(e.id, e.data)
	}
	told := feeds.Event{Kind: feeds.Repeat}
	if given.Number > s.next {
		err = fmt.Errorf("%w answer: it is round %d, not %d", beacon.ErrInvalid, given.Number, s.next)
	} else if given.Number == s.next {
		told = feeds.Event{Kind: feeds.Round, Round: s.next}
		err = s.takeCopy(s.ctx, origin{server: s.server}, s.feed.mirrors[s.mirror].pairing, given)
		s.next++
	}
	if err != nil {
		return err
	}
	s.idle, s.fresh = told.Kind == feeds.Repeat, false
	if s.next <= s.feed.newest().Number+1 {
		s.noteFollowed()
	}
	s.feed.hear(s, told)
	return nil
}
