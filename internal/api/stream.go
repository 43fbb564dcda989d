package api

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/spec"
)

const (
	// longestSilence keeps proxies from closing the stream of a chain with a long period.
	longestSilence = 15 * time.Second
	// secondsWithin is how long after the first streams all second streams have a round.
	secondsWithin = 200 * time.Millisecond
	// rankStep lets rank 1 make up for a bad server within 150 ms, and the last rank begin before a round seems late.
	rankStep = 55 * time.Millisecond
)

var (
	// greeting leaves with the head, so that a reader knows at once that nothing buffers its stream.
	greeting = httpd.NewPiece([]byte("retry: 1000\n\n"))
	// heartbeat lets a reader tell a late beacon from a dead server.
	heartbeat = httpd.NewPiece([]byte(":\n\n"))
)

// A proxy that compresses would hold each round back until its buffer was full.
const streamHeaders = "Content-Type: text/event-stream\r\nX-Accel-Buffering: no\r\n" +
	"Cache-Control: no-store, no-transform\r\n"

// A stream is one answer to /v1/stream. Its events are rounds, and signs of life when there are none.
type stream struct {
	*server
	req  *request
	conn *httpd.Conn // this and rank are req's, which a compact stream thus need not fetch for each round
	rank uint8
	next uint64 // the round to send
	left uint64 // how many events are still to be sent

	told *opener // the last head that was sent; nil unless the stream is compact

	piece spec.PiecePlace // the next to send; zero unless the stream has seals
	seal  *sealEvents     // the one that is being sent
}

// An opener is how every compact stream begins, until there is a newer seal or committee.
type opener struct {
	sealed, committee uint64
	id                spec.Hash // the committee's
	headers           string
	greeting, head    httpd.Piece // the greeting includes the head
}

func (s *server) compactOpener() *opener {
	sealed := s.Store.Head().Sealed
	committee := s.Chain.Newest() // afterwards, so that it is no older than the seal's
	o := s.opener.Load()
	if o != nil && o.sealed == sealed && o.committee == committee.Number {
		return o
	}
	head := spec.StreamHead{Sealed: sealed, Committee: committee.ID()}.Event()
	first := httpd.NewPiece(slices.Concat(greeting[httpd.Bare], head))
	o = &opener{sealed, committee.Number, committee.ID(), streamHeaders, first, httpd.NewPiece(head)}
	if s.LeasePort != 0 {
		o.headers += fmt.Sprintf("%s: %d\r\n", LeasePortHeader, s.LeasePort)
	}
	s.opener.Store(o)
	return o
}

func (s *server) getStream(req *request) error {
	compact, seals := req.query.given&(rankParameter|sealsParameter) != 0, req.query.given&sealsParameter != 0
	if compact && req.query.given&roleParameter != 0 {
		return badRequest("a stream has a role, or else a rank or seals")
	} else if seals && req.query.count > 0 {
		return badRequest("a stream with seals has no end, and so no count")
	}
	next, err := s.streamStart(req, compact)
	if err != nil {
		return refuseStream(req, s.problemOf(err))
	}
	answer := &stream{server: s, req: req, conn: req.conn, rank: uint8(req.query.rank)}
	answer.next, answer.left = next, cmp.Or(req.query.count, math.MaxUint64)
	first, headers := greeting, streamHeaders
	if compact {
		answer.told = s.compactOpener()
		first, headers = answer.told.greeting, answer.told.headers
	}
	if seals { // one that waits for a later round gets the seals of the present meanwhile
		answer.piece.Height = s.Chain.HeightOf(s.Chain.EpochOf(min(next, s.Store.Head().Round+1)))
	}
	if req.conn.BeginStream(req.query.count > 0, first, headers) {
		answer.advance(0)
	}
	return nil
}

// refuseStream gives a browser's EventSource an empty stream in place of "try again", which would end it for good.
func refuseStream(req *request, why *httpd.Problem) error {
	if why.Retry == 0 || string(req.conn.Header("Accept")) != "text/event-stream" {
		return why
	} else if req.conn.BeginStream(req.query.count > 0, greeting, streamHeaders) {
		req.conn.EndStream()
	}
	return nil
}

// advance sends the next round if it is stored, and waits for the one after. That wait is over at once if
// that round is stored too, but ends the connection's turn, so a long replay holds up no other reader.
// If the stream ends early, its reader resumes from the last round that it got.
// wait is what is left of a silence that has begun, or 0.
func (s *stream) advance(wait time.Duration) {
	conn := s.conn
	s.OnReader()
	due, head := s.released.Load(), s.Store.Head() // before the committee is told, which must cover both
	stored, serial := s.next <= head.Round, uint64(1<<serialBits-1)
	var end spec.PiecePlace
	if s.piece.Height > 0 {
		end, serial = due.end, due.serial
		if stored {
			end = s.neededBefore(s.next, head)
		}
	}
	if s.left > 0 && (!s.tellCommittee() || !s.tellSeals(end) || (stored && !s.replay())) {
		conn.EndStream()
		return
	} else if s.left == 0 || (s.piece.Height > 0 && s.park(head, due)) {
		return
	}
	if stored || wait <= 0 {
		wait = s.silence()
	}
	if stored && s.piece.Height > 0 {
		serial = 0 // which ends the wait at once, since pieces may be due after this round
	}
	framing := int(s.framing())
	if s.told == nil {
		conn.WaitAs(s.req.query.role, s.next, formEvent+framing, wait, s.Resume)
	} else {
		conn.WaitInRank(s.rank, newsOf(s.told.committee, serial), s.next, formCopy+framing, wait, s)
	}
}

// silence is over a period, so that a round which is a little late causes no sign of life.
func (s *stream) silence() time.Duration {
	if s.told != nil {
		return RepeatAfter(s.Chain.Period())
	}
	return heartbeatAfter(s.Chain.Period())
}

// RepeatAfter is the silence after which a compact stream repeats its newest round.
func RepeatAfter(period time.Duration) time.Duration { return min(period*9/8, longestSilence) }

func heartbeatAfter(period time.Duration) time.Duration { return min(period*5/4, longestSilence) }

// Resume follows a wait.
func (s *stream) Resume(served bool) *httpd.Problem {
	conn := s.conn
	switch head := s.Store.Head().Round; {
	case served:
		s.next, s.left = s.next+1, s.left-1
	case s.next <= head:
	case !conn.Abandoned() && conn.WaitLeft() > 0: // the committee has changed, or pieces are due
		s.advance(max(1, conn.WaitLeft()))
		return nil
	// A server that has fallen behind lets its readers go elsewhere.
	case conn.Abandoned() || !s.mayStream(s.told != nil) || !s.send(s.signOfLife(head)):
		conn.EndStream()
		return nil
	}
	s.advance(0)
	return nil
}

// tellCommittee sends a compact stream another head if the committee has changed.
func (s *stream) tellCommittee() bool {
	if s.told == nil || s.told.committee == s.Chain.Newest().Number {
		return true
	}
	s.told = s.compactOpener()
	return s.conn.Write(s.told.head[s.conn.Framing(false)])
}

func (s *stream) signOfLife(newest uint64) httpd.Piece {
	if s.told != nil && newest > 0 {
		if r, err := s.round(s.req, newest); err == nil {
			return r.copy
		}
	}
	return heartbeat
}

// replay sends a stored round, which costs what reading it does.
func (s *stream) replay() bool {
	if !s.conn.Throttle() {
		return false
	}
	s.recall(s.req, history.Openings, s.next, s.next)
	r, err := s.round(s.req, s.next)
	s.next++
	if err == nil && s.told != nil {
		return s.send(r.copy)
	}
	return err == nil && s.send(r.event)
}

func (s *stream) send(event httpd.Piece) bool {
	framed := event[s.framing()]
	s.left--
	return s.conn.Write(framed)
}

// framing returns that of the next event.
func (s *stream) framing() httpd.Framing { return s.conn.Framing(s.left == 1) }

func (s *server) mayStream(compact bool) bool {
	if compact {
		return s.KeepsUp()
	}
	return s.CaughtUp()
}

// streamStart returns the round after Last-Event-ID, or else from, or else the newest.
func (s *server) streamStart(req *request, compact bool) (next uint64, err error) {
	q, ready := req.query, func() bool { return s.mayStream(compact) }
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
		s.recall(req, history.Openings, next, next)
		_, _, err = clip(next, next, s.heldRounds())
	}
	return next, err
}
