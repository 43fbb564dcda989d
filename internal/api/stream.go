package api

import (
	"cmp"
	"math"
	"time"

	"tallyglass.example/tallyglass/internal/httpd"
)

const (
	// longestSilence keeps proxies from closing the stream of a chain with a long period.
	longestSilence = 15 * time.Second
	// secondsWithin is how long after the first streams all second streams have a round.
	secondsWithin = 200 * time.Millisecond
)

var (
	// greeting leaves with the head, so that a reader knows at once that nothing buffers its stream.
	greeting = httpd.NewPiece([]byte("retry: 1000\n\n"))
	// heartbeat lets a reader tell a late beacon from a dead server.
	heartbeat = httpd.NewPiece([]byte(":\n\n"))
)

// A stream is one answer to /v1/stream. Its events are rounds and heartbeats.
type stream struct {
	*server
	req  *request
	next uint64 // the round to send
	left uint64 // how many events are still to be sent
}

func (s *server) getStream(req *request) error {
	next, err := s.streamStart(req)
	if err != nil {
		return err
	}
	// A proxy that compresses would hold each round back until its buffer was full.
	const headers = "Content-Type: text/event-stream\r\nX-Accel-Buffering: no\r\n" +
		"Cache-Control: no-store, no-transform\r\n"
	count := req.query.count
	if req.conn.BeginStream(count > 0, greeting, headers) {
		(&stream{s, req, next, cmp.Or(count, math.MaxUint64)}).advance()
	}
	return nil
}

// advance sends the next round if it is stored, and waits for the one after. That wait is over at once if
// that round is stored too, but ends the connection's turn, so a long replay holds up no other reader.
// If the stream ends early, its reader resumes from the last round that it got.
func (s *stream) advance() {
	conn := s.req.conn
	s.OnReader()
	if s.left > 0 && s.next <= s.Store.Head().Round && !s.replay() {
		conn.EndStream()
		return
	} else if s.left == 0 {
		return
	}
	conn.WaitAs(s.req.query.role, s.next, formEvent+int(s.framing()), heartbeatAfter(s.Chain.Period()), s.resume)
}

// heartbeatAfter has an extra quarter, so that a round which is a little late causes no heartbeat.
func heartbeatAfter(period time.Duration) time.Duration { return min(period*5/4, longestSilence) }

// resume follows a wait.
func (s *stream) resume(served bool) *httpd.Problem {
	conn := s.req.conn
	switch {
	case served:
		s.next, s.left = s.next+1, s.left-1
	case s.next <= s.Store.Head().Round:
	// A server that has fallen behind lets its readers go elsewhere.
	case conn.Abandoned() || !s.CaughtUp() || !s.send(heartbeat):
		conn.EndStream()
		return nil
	}
	s.advance()
	return nil
}

// replay sends a stored round, which costs what reading it does.
func (s *stream) replay() bool {
	if !s.req.conn.Throttle() {
		return false
	}
	r, err := s.round(s.req, s.next)
	s.next++
	return err == nil && s.send(r.event)
}

func (s *stream) send(event httpd.Piece) bool {
	framed := event[s.framing()]
	s.left--
	return s.req.conn.Write(framed)
}

// framing returns that of the next event.
func (s *stream) framing() httpd.Framing { return s.req.conn.Framing(s.left == 1) }

// streamStart returns the round after Last-Event-ID, or else from, or else the newest.
func (s *server) streamStart(req *request) (next uint64, err error) {
	q, ready := req.query, s.CaughtUp
	if id := req.conn.Header("Last-Event-ID"); len(id) > 0 {
		next, err = parseNumber("Last-Event-ID", id, 0, s.Chain.LastRound())
		next++
	} else if q.from > s.Chain.LastRound() {
		err = badRequest("from must be a whole number from 1 to %d", s.Chain.LastRound())
	} else if q.from > 0 {
		next = q.from
	} else {
		ready = s.knowsLatest // since it begins with the latest
	}
	if err == nil && !ready() {
		err = errCatchingUp // even from a stored round, or the client would count on a stream that then falls silent
	}
	head := s.Store.Head().Round // only now, since a head that was read before ready might be an old one
	next = cmp.Or(next, max(1, head))
	if err == nil && next <= head {
		_, _, err = req.clip(next, next, s.heldRounds())
	}
	return next, err
}
