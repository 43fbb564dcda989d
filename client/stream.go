package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/follow"
	"tallyglass.example/tallyglass/internal/sys/delay"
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

	// The feed's lock guards these.
	works   bool          // it has given a round or a heartbeat
	missed  time.Duration // by the feed's clock, at its last heartbeat or else its start
	setUp   time.Duration // how long it took to open, which is about four round trips
	heardAt time.Duration // when its last event came, by the feed's clock, or else when it was dialled
	lacks   uint64        // the round that it owed at its last event, if that was a heartbeat
	heard   chan struct{} // if set, is closed and forgotten at its next event, or its end

	next  uint64 // the round that it must give next
	idle  bool   // whether its last event was a heartbeat
	spoke bool   // whether it has begun to answer the machine's last request
}

func (c *Client) openStream(mirror int, next uint64) *stream {
	s := &stream{Client: c, mirror: mirror, server: c.servers[mirror], asks: make(chan follow.Action, 1), next: next}
	start := c.feed.clock.read()
	s.heardAt, s.missed = start.listened, start.missed
	own := map[origin]*connection{}
	s.ctx, s.cancel = context.WithCancelCause(purpose{own: own}.attach(context.Background()))
	go func() {
		s.cancel(s.run())
		c.feed.hear(s, follow.Event{Kind: follow.Failed})
		for _, conn := range own {
			conn.Close()
		}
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
	<-s.lineage.first // no round is passed on sooner, and the comparison leaves its connections to the streams
	// Asking for the lineage opens the connection, and compares this server's with the others'.
	if err := s.learn(s.ctx, s.server, s.chain, false); err != nil {
		return err
	}
	if _, err := s.prepare(keptRounds); err != nil {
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
	if s.feed.hasWaiters() { // one wait may last for days, but a stream that only lingers must begin nothing
		s.compareIfDue(true)
	}
	s.next, s.spoke = ask.From, false
	for left := ask.Count; left > 0; {
		count, err := s.prepare(left)
		if err != nil {
			return err
		}
		path := fmt.Sprintf("/v1/stream?from=%d&count=%d&role=%s", s.next, count, ask.Role)
		if err := s.listen(path, count); err != nil {
			return err
		}
		left -= count
	}
	return nil
}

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

var errCutShort = errors.New("its stream ended early")

// listen makes one request, and passes on its events.
func (s *stream) listen(path string, count int) error {
	body, err := s.send(s.ctx, http.MethodGet, s.server, path)
	if err != nil {
		return err
	}
	defer body.Close()
	answer := io.LimitReader(body, int64(count+1)*maxRound)
	lines := bufio.NewScanner(answer)
	lines.Buffer(nil, maxRound)
	for count > 0 {
		s.prepareRound(s.next)
		if !lines.Scan() {
			return unavailable(errCutShort)
		}
		if !s.spoke { // a head alone would prove nothing, since some proxies pass it on and hold the rest back
			s.spoke = true
			dueIn := follow.Millis(max(0, s.Due(s.next).Sub(s.now())).Milliseconds())
			s.feed.hear(s, follow.Event{Kind: follow.Spoke, DueIn: dueIn})
		}
		data, isRound := bytes.CutPrefix(lines.Bytes(), []byte("data:"))
		if !isRound && string(data) != ":" {
			continue
		}
		count, s.idle = count-1, !isRound
		ctx := purpose{}.attach(s.ctx) // should the seal be missing after all, it cannot come on this connection
		if count == 0 {
			_, _ = io.Copy(io.Discard, answer) // unless that is free
			ctx = s.ctx
		}
		event := follow.Event{Kind: follow.Heartbeat, Early: s.now().Before(s.Due(s.next))}
		if isRound {
			event, err = s.takeRound(ctx, data)
		}
		if err != nil {
			return err
		}
		s.feed.hear(s, event)
		if !isRound && !event.Early && s.feed.restsOn(s, s.next) {
			go s.checkLateness(s.next)
		}
	}
	return nil
}

var errStuck = errors.New("its stream held back a round that could be read")

// checkLateness reads a round that the last stream calls late. Its request may be stuck at a mirror that is well, as
// when a balancer has passed it to a machine that is behind. No other stream could show that, and the machine never
// gives the last one up on suspicion.
func (s *stream) checkLateness(round uint64) {
	_, err := ask(s.ctx, s.Client, query[*beacon.Round]{
		path: fmt.Sprint("/v1/rounds/", round), limit: maxRound, round: round,
		tolerable: isLack, // no caller hears of it
		screen:    s.screenFor(round), verify: s.verifyRound})
	// The round may have come out only just now, and be on its way in the stream too.
	if err == nil && delay.Sleep(s.ctx, hedge) && s.feed.restsOn(s, round) {
		s.cancel(unavailable(errStuck))
	}
}

func (s *stream) takeRound(ctx context.Context, data []byte) (follow.Event, error) {
	if err := s.screenRound(ctx, s.server, s.next, data); err != nil {
		return follow.Event{}, err
	}
	r, err := s.verifyRound(data)
	if err != nil {
		return follow.Event{}, err
	}
	s.next++
	return follow.Event{Kind: follow.Round, Round: r.Number}, nil
}
