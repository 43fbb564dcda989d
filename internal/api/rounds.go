package api

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

// A request for a round on its tick is held although it did not ask to wait,
// so that a client which reads by the clock sees no error.
const tickBefore = 250 * time.Millisecond // allows for the client's clock

// OnTime reports whether a server whose newest round is head is keeping the schedule.
func OnTime(c *spec.Chain, head uint64, now time.Time) bool {
	return now.Before(c.Due(head + 1).Add(spec.LateAfter))
}

func (s *server) getInfo(req *request) error {
	info := s.info
	if req.query.given&briefParameter != 0 {
		info = s.briefInfo
	}
	// A proxy may keep this answer for all its readers, whatever they accept. So compressing it is the proxy's job.
	if req.namesChain && len(req.conn.Header("X-Forwarded-For")) > 0 {
		info.zipped = info.plain
	}
	req.conn.Send(info.chargedTo(req), req.caching(true))
	return nil
}

func (s *server) getRound(req *request) error {
	number, final, err := s.resolve(req)
	if err != nil {
		return err
	}
	if final && s.isPast(history.Openings, number) {
		r, err := s.pastRound(req, number)
		if err == nil {
			r.send(req, req.wantsBinary(), req.caching(true))
		}
		return err
	}
	binary, caching := req.wantsBinary(), req.caching(final && s.keepsCertificate(number))+s.storeLine(req)
	if number <= s.Store.Head().Round {
		if !final && s.NewsAge != nil && !OnTime(s.Chain, number, s.Now()) {
			caching += fmt.Sprintf("%s: %dms\r\n", NewsAgeHeader, s.NewsAge().Milliseconds())
		}
		return s.sendRound(req, number, binary, caching)
	}
	wait, err := s.holdTime(number, req.query)
	if err != nil {
		return err
	}
	// A broadcast has one answer for all, so it suits only a plain request.
	if wait <= 0 || !req.conn.Plain() {
		s.await(req, wait, func(h store.Head) bool { return h.Round >= number })
		return s.sendRound(req, number, binary, caching)
	}
	req.conn.Wait(number, formOf(binary, caching), wait, func(served bool) *httpd.Problem {
		if served {
			s.metrics.Answered(http.StatusOK)
			return nil
		}
		return s.problemOf(s.sendRound(req, number, binary, caching))
	})
	return nil
}

// storeLine comes with refusals too, since members ask before the first round is out.
func (s *server) storeLine(req *request) string {
	if !req.query.held {
		return ""
	}
	return fmt.Sprintf("%s: %s %d %d\r\n",
		StoreHeader, cmp.Or(s.Store.ID(), NoStore), s.Store.Head().Sealed, max(0, s.StoreSince.UnixMilli()))
}

func (s *server) sendRound(req *request, number uint64, binary bool, caching string) error {
	if err := s.roundNotYet(number); err != nil {
		return err
	}
	r, err := s.round(req, number)
	if err == nil {
		r.send(req, binary, caching)
	}
	return err
}

func (r *rendered) send(req *request, binary bool, caching string) {
	if binary {
		req.conn.Send(r.binary, caching)
	} else {
		req.conn.Send(r.json, caching)
	}
}

// resolve returns the round that the path means, which may not exist yet, and
// whether it will always mean that one.
func (s *server) resolve(req *request) (number uint64, final bool, err error) {
	if string(req.name) != "latest" {
		if req.query.held {
			return 0, false, badRequest("the parameter held means something only for the latest round")
		}
		number, err = parseNumber("a round", req.name, 1, s.Chain.LastRound())
		return number, true, err
	}
	ready := s.CaughtUp
	if !req.query.held {
		s.OnReader()
		ready = s.knowsLatest
	}
	if !ready() {
		refusal := *errCatchingUp // a reader can still tell from that round how stale the beacon looks
		refusal.More, refusal.Headers = map[string]any{"held": s.Store.Head().Round}, s.storeLine(req)
		return 0, false, &refusal
	} else if req.query.held && s.Store.Head().Round == 0 {
		refusal := *errNoneHeld
		refusal.Headers = s.storeLine(req)
		return 0, false, &refusal
	}
	return max(1, s.Store.Head().Round), false, nil
}

// holdTime returns how long to hold a request for a round that is not stored.
func (s *server) holdTime(number uint64, q query) (time.Duration, error) {
	if q.role == httpd.First { // a mirror that has other upstreams for speed
		s.OnReader()
	}
	early := s.Chain.Due(number).Sub(s.Now())
	if early < -spec.LateAfter && !s.CaughtUp() {
		return 0, errCatchingUp // at once, so that the client can ask elsewhere
	} else if q.given&waitParameter == 0 && early <= tickBefore {
		return early + spec.LateAfter, nil
	}
	return q.wait, nil
}

// awaitRound returns nil once the store holds a round, or says why it does not.
func (s *server) awaitRound(req *request, number uint64) error {
	if number <= s.Store.Head().Round {
		return nil
	}
	wait, err := s.holdTime(number, req.query)
	if err != nil {
		return err
	}
	s.await(req, wait, func(h store.Head) bool { return h.Round >= number })
	return s.roundNotYet(number)
}

func (s *server) getTranscript(req *request) error {
	number, final, err := s.resolve(req)
	if err == nil {
		err = s.awaitRound(req, number)
	}
	if err != nil {
		return err
	}
	s.recall(req, history.Openings, number, number)
	s.recall(req, history.Commitments, s.Chain.EpochOf(number), s.Chain.EpochOf(number))
	render := func() (*httpd.Document, error) { return s.renderTranscript(number) }
	keeps := s.keepsCertificate(number)
	body := httpd.SharedBody{Kind: "transcript", Number: number, Edition: s.edition(keeps), Keep: true, Render: render}
	return req.conn.SendShared(req.queue(), body, req.caching(final && keeps))
}

func (s *server) renderTranscript(number uint64) (*httpd.Document, error) {
	commitments, err := s.Store.Commitments(s.Chain.EpochOf(number))
	if err != nil {
		return nil, err
	}
	r, err := s.Store.Round(number)
	if err != nil {
		return nil, err
	}
	return httpd.NewDocument(s.Chain.Transcript(r, commitments).JSON(), typeJSON), nil
}

func (s *server) getRange(req *request) error {
	q := req.query
	if q.given&atParameter != 0 {
		return s.redirectByTime(req, q)
	}
	last, err := q.span(s.Chain.LastRound(), 100, MaxRounds)
	if err != nil {
		return err
	}
	if err := s.awaitRound(req, q.from); err != nil {
		return err
	}
	s.recall(req, history.Openings, q.from, last)
	size := func(round uint64) int { return s.Chain.CommitteeOfRound(round).RoundSize() }
	last, whole, err := clipToOneSize(q.from, last, s.heldRounds(), size)
	if err != nil {
		return err
	}
	caching := req.caching(whole && s.keepsCertificate(last))
	rounds := binaryRange(q.from, last, size(q.from), s.appendRounds)
	if !req.wantsBinary() {
		rounds, err = s.listRounds(req, q.from, last)
	}
	if err != nil {
		return err
	}
	// A relay may forget rounds while a slow reader takes those before them.
	rounds.Prepare = func(first, last uint64) { s.recall(req, history.Openings, first, last) }
	return req.conn.SendRange(req.queue(), rounds, caching)
}

// binaryRange is items of one size, end to end.
func binaryRange(first, last uint64, size int, render httpd.RenderItems) httpd.RangeResponse {
	length := int(last-first+1) * size
	return httpd.RangeResponse{First: first, Last: last, Length: length, MediaType: Binary, Render: render}
}

// appendRounds appends rounds' binary forms, end to end.
func (s *server) appendRounds(b []byte, first, last uint64) ([]byte, error) {
	err := s.eachRound(first, last, func(r *spec.Round) { b = append(b, r.Bytes()...) })
	return b, err
}

// listRounds returns a JSON array with a round on each line.
func (s *server) listRounds(req *request, first, last uint64) (httpd.RangeResponse, error) {
	sample, err := s.round(req, first)
	if err != nil {
		return httpd.RangeResponse{}, err
	}
	// Rounds differ in length only by the digits of their number and epoch.
	digits := func(number uint64) int {
		return len(strconv.AppendUint(strconv.AppendUint(make([]byte, 0, 40), number, 10), s.Chain.EpochOf(number), 10))
	}
	length, fixed := len("]\n"), len(",")+len(sample.json.Body)-digits(first)
	for number := first; number <= last; number++ {
		length += fixed + digits(number)
	}
	render := func(b []byte, from, through uint64) ([]byte, error) {
		err := s.eachRound(from, through, func(r *spec.Round) {
			separator := byte(',')
			if r.Number == first {
				separator = '['
			}
			b = append(append(b, separator), r.JSON()...)
			if r.Number == last {
				b = append(b, "]\n"...)
			}
		})
		return b, err
	}
	return httpd.RangeResponse{First: first, Last: last, Length: length, MediaType: typeJSON, Render: render}, nil
}

func (s *server) eachRound(first, last uint64, take func(*spec.Round)) error {
	openings, err := s.Store.Openings(first, last)
	if err != nil {
		return err
	}
	var epoch spec.Epoch
	for i, opening := range openings {
		number := first + uint64(i)
		if e := s.Chain.EpochOf(number); i == 0 || e != epoch.Header.Epoch {
			epoch, err = s.Store.Epoch(e)
			if err != nil {
				return err
			}
		}
		take(s.Chain.Round(epoch, number, opening))
	}
	return nil
}

// redirectByTime points at the newest round that is due at a time.
func (s *server) redirectByTime(req *request, q query) error {
	number := s.Chain.RoundAt(q.at)
	if q.given&(fromParameter|countParameter) != 0 {
		return badRequest("ask by time with at, or for a range with from and count, but not both")
	} else if number < 1 || number > s.Chain.LastRound() {
		return badRequest("no round is due by then; round 1 is due at %s", s.Chain.Due(1).Format(spec.TimeLayout))
	}
	target := "rounds/" + strconv.FormatUint(number, 10) // relative, to suit a proxy that adds a prefix
	if q.given&waitParameter != 0 {
		target += fmt.Sprintf("?wait=%dms", q.wait.Milliseconds())
	}
	req.conn.Reply(http.StatusFound, nil, "Location: "+target+"\r\nContent-Length: 0\r\n", httpd.CacheAsk)
	return nil
}
