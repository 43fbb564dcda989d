package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/follow"
)

// A stream carries out the machine's orders for one server. It has one request under way at a time, so it
// needs one connection. It has no timeouts, since the machine closes a stream that is silent or behind.
type stream struct {
	*Client
	mirror int
	server string
	asks   chan follow.Action
	ctx    context.Context
	cancel context.CancelCauseFunc
	ended  chan struct{} // is closed when the machine has closed it

	// unaware says that its request was made before the client had readers, and has several events to go.
	// No [check] can then come within one heartbeat.
	unaware atomic.Bool

	// The feed's lock guards these.
	works  bool          // it has given a round or a heartbeat
	missed time.Duration // by the feed's clock, at its last heartbeat or else its start
	lacks  uint64        // the round that it owed at its last event, if that was a heartbeat

	// The hearings' lock guards these.
	question *question // its last
	counts   bool      // whether the answer showed the server's whole lineage

	next  uint64 // the round that it must give next
	idle  bool   // whether its last event was a heartbeat
	fresh bool   // whether it has had no event yet
	spoke bool   // whether it has begun to answer the machine's last request
}

func (c *Client) openStream(mirror int, next uint64) *stream {
	s := &stream{Client: c, mirror: mirror, server: c.servers[mirror], asks: make(chan follow.Action, 1), next: next,
		fresh: true}
	s.ended, s.missed = make(chan struct{}), c.feed.clock.read().missed
	own := map[origin]*connection{}
	s.ctx, s.cancel = context.WithCancelCause(purpose{own: own}.attach(context.Background()))
	go func() {
		err := s.run()
		if s.ctx.Err() == nil {
			c.pool.giveBack(own)
		} else { // it was given up, and HTTP/2 would keep a connection that has gone silent
			for _, conn := range own {
				conn.Close()
			}
		}
		s.cancel(err)
		c.feed.hear(s, follow.Event{Kind: follow.Failed})
	}()
	return s
}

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
	s.feed.hear(s, follow.Event{Kind: follow.Connected})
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
func (s *stream) serve(ask follow.Action) error {
	s.next, s.spoke = ask.From, false
	for left := ask.Count; left > 0; {
		if s.idle || s.fresh {
			s.checkForReads()
		}
		s.unaware.Store(!s.feed.hasReaders.Load())
		count, err := s.prepare(min(left, s.mostEvents(ask)))
		if err != nil {
			return err
		}
		if !s.fresh { // a new stream only gives rounds, since the client may be waiting for it
			_ = s.testify(count) // a server that fails at that only confirms nothing
		}
		path := fmt.Sprintf("/v1/stream?from=%d&count=%d&role=%s", s.next, count, ask.Role)
		if err := s.listen(path, count); err != nil {
			return err
		}
		left -= count
	}
	return nil
}

// mostEvents returns how long a request may be, for the connection to be free when a [check] is wanted.
func (s *stream) mostEvents(ask follow.Action) int {
	switch reads := s.feed.hasReaders.Load(); {
	case reads && (s.isLate() || (s.feed.seemsHalted(s.next) && s.now().After(s.Due(s.next)))):
		return 1
	case reads && ask.Role == follow.Further && s.next >= s.oldestCurrent():
		return readersEvents
	}
	return ask.Count
}

// isLate reports whether the stream's last event was a heartbeat, though its next round is due.
func (s *stream) isLate() bool { return s.idle && !s.now().Before(s.Due(s.next)) }

// prepare fetches the seals of up to two blocks while the connection is free, and returns how many of the wanted
// events to ask for. Seals exist long before their rounds, except in a halt. It then asks for a single event, which
// leaves the connection free for the seal when the round has come.
func (s *stream) prepare(wanted int) (count int, err error) {
	perBlock := s.chain.RoundsPerBlock()
	for blocks := 0; blocks < 2 && count < wanted; blocks++ {
		round := s.next + uint64(count)
		_, err := s.sealOf(s.ctx, s.server, round)
		if errors.Is(err, ErrNotYet) || errors.Is(err, ErrUnavailable) {
			break
		} else if err != nil {
			return 0, err
		}
		count += int(perBlock - (round-1)%perBlock)
	}
	// The heartbeats that come before a distant round need no seal.
	if s.idle && s.next > s.feed.newest().Number+1 {
		count += int(min(max(0, s.Due(s.next).Sub(s.now()))/(s.chain.Period()*5/4), time.Duration(wanted)))
	}
	return min(max(count, 1), wanted), nil
}

// listen makes one request, and passes on its events.
func (s *stream) listen(path string, count int) error {
	body, err := s.send(s.ctx, http.MethodGet, s.server, path)
	if err != nil {
		return err
	}
	defer body.Close()
	answer := io.LimitReader(body, int64(count+1)*maxRound)
	events := newEventReader(answer, s.noteLine)
	for count > 0 {
		if count == 1 {
			s.unaware.Store(false)
		}
		s.prepareRound(s.next)
		data, err := events.next()
		if err != nil {
			return err
		}
		isRound := data != nil
		count, s.idle, s.fresh = count-1, !isRound, false
		ctx := purpose{}.attach(s.ctx) // should the seal be missing after all, it cannot come on this connection
		if count == 0 {
			_, _ = io.Copy(io.Discard, answer) // unless that is free
			ctx = s.ctx
		}
		event := follow.Event{Kind: follow.Heartbeat, Early: s.now().Before(s.Due(s.next))}
		if isRound {
			if err := s.takeIn(ctx, s.next, data); err != nil {
				return err
			}
			event = follow.Event{Kind: follow.Round, Round: s.next}
			s.noteFollowed()
			s.next++
		} else if s.next <= s.feed.newest().Number+1 {
			s.noteFollowed()
		}
		s.feed.hear(s, event)
		if !isRound && !event.Early && s.feed.restsOn(s, s.next) {
			go s.checkLast(s.next)
		}
	}
	return nil
}

func (s *stream) noteLine() {
	if !s.spoke {
		s.spoke = true
		dueIn := follow.Millis(max(0, s.Due(s.next).Sub(s.now())).Milliseconds())
		s.feed.hear(s, follow.Event{Kind: follow.Spoke, DueIn: dueIn})
	}
}

// takeIn verifies a round from the stream's server, and leaves it in the feed.
// Honest servers all send the same text, so each later copy of a round costs only a hash.
func (s *stream) takeIn(ctx context.Context, round uint64, text []byte) error {
	digest := sha256.Sum256(bytes.TrimSpace(text))
	if s.feed.hasHeard(round, digest) {
		return nil
	}
	if err := s.screenRound(ctx, s.server, round, text); err != nil {
		return err
	}
	if _, err := s.verifyRound(text); err != nil {
		return err
	}
	if round > s.RoundAt(s.now())+1 {
		s.feed.clockWasSlow.Store(true)
	}
	s.feed.noteText(round, digest)
	return nil
}
