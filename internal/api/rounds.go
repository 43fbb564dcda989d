package api

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/store"
)

// A request for a round on its tick is held although it did not ask to wait,
// so that a client which reads by the clock sees no error.
const (
	tickBefore = 250 * time.Millisecond // allows for the client's clock
	tickAfter  = 3 * time.Second        // a round later than this is late
)

// OnTime reports whether a server whose newest round is head is keeping the schedule.
func OnTime(c *beacon.Chain, head uint64, now time.Time) bool {
	return now.Before(c.Due(head + 1).Add(tickAfter))
}

func (d *door) getInfo(ctx *fasthttp.RequestCtx) error {
	if _, err := parseQuery(ctx, 0); err != nil {
		return err
	}
	d.charge(len(d.info.body))
	d.info.send(ctx, cacheAsk) // an address may come to serve another chain
	return nil
}

func (d *door) getHealth(ctx *fasthttp.RequestCtx) error {
	head := d.Store.Head().Round
	if !d.CaughtUp() {
		return errCatchingUp
	} else if !OnTime(d.Chain, head, d.Now()) {
		return &problem{http.StatusServiceUnavailable, fmt.Sprintf("round %d is late", head+1), time.Second}
	}
	ctx.Response.Header.Set("Cache-Control", cacheNever)
	ctx.SetContentType(typeJSON)
	fmt.Fprintf(ctx, "{\"round\":%d}\n", head)
	return nil
}

func (d *door) getRound(ctx *fasthttp.RequestCtx, name []byte) error {
	number, caching, err := d.find(ctx, name)
	if err != nil {
		return err
	}
	r, err := d.round(number)
	if err != nil {
		return err
	}
	if wantsBinary(ctx) {
		r.binary.send(ctx, caching)
	} else {
		r.json.send(ctx, caching)
	}
	return nil
}

// find returns the round that a name means, once the store holds it.
func (d *door) find(ctx *fasthttp.RequestCtx, name []byte) (number uint64, caching string, err error) {
	q, err := parseQuery(ctx, waitParameter)
	if err != nil {
		return 0, "", err
	}
	if string(name) != "latest" {
		if number, err = parseNumber("a round", name, 1, d.Chain.LastRound()); err != nil {
			return 0, "", err
		}
		return number, cacheForever, d.awaitRound(number, q)
	}
	if !d.CaughtUp() {
		return 0, "", errCatchingUp
	}
	err = d.awaitRound(1, q)
	return d.Store.Head().Round, cacheAsk, err
}

// awaitRound returns nil once the store holds a round, or says why it does not.
func (s *server) awaitRound(number uint64, q query) error {
	if number <= s.Store.Head().Round {
		return nil
	}
	early := s.Chain.Due(number).Sub(s.Now())
	if early < -tickAfter && !s.CaughtUp() {
		return errCatchingUp // at once, so that the client can ask elsewhere
	}
	if q.given&waitParameter == 0 && early <= tickBefore {
		q.wait = early + tickAfter
	}
	if s.await(q.wait, func(h store.Head) bool { return h.Round >= number }) {
		return nil
	}
	due := s.Chain.Due(number)
	return s.notYet(fmt.Sprintf("round %d does not exist yet; it is due at %s", number, due.Format(beacon.TimeLayout)), due)
}

func (s *server) notYet(detail string, expected time.Time) error {
	if !s.CaughtUp() {
		return errCatchingUp
	}
	return &problem{http.StatusNotFound, detail, max(time.Second, expected.Sub(s.Now()))}
}

// await reports whether the store's head became ready within a time.
func (s *server) await(wait time.Duration, ready func(store.Head) bool) bool {
	head := s.Store.Head()
	if ready(head) || wait <= 0 {
		return ready(head)
	}
	s.metrics.waiting.Inc()
	defer s.metrics.waiting.Dec()
	timer := time.NewTimer(wait)
	defer timer.Stop()
	for ; !ready(head); head = s.Store.Head() {
		select {
		case <-head.Changed:
		case <-timer.C:
			return ready(s.Store.Head())
		case <-s.stopped:
			return false
		}
	}
	return true
}

func (d *door) getTranscript(ctx *fasthttp.RequestCtx, name []byte) error {
	number, caching, err := d.find(ctx, name)
	if err != nil {
		return err
	}
	return d.sendLarge(ctx, caching, func() (*document, error) {
		slot := &d.transcripts[number%uint64(len(d.transcripts))]
		if t := slot.Load(); t != nil && t.number == number {
			return t.document, nil
		}
		commitments, err := d.Store.Commitments(d.Chain.EpochOf(number))
		if err != nil {
			return nil, lacking(err)
		}
		r, err := d.Store.Round(number)
		if err != nil {
			return nil, err
		}
		doc := newDocument(d.Chain.Transcript(r, commitments).JSON(), typeJSON)
		slot.Store(&transcript{number, doc})
		return doc, nil
	})
}

// lacking explains a missing part of a sealed epoch. Mirrors fetch those last.
func lacking(err error) error {
	switch {
	case errors.Is(err, store.ErrPruned):
		return errPruned
	case errors.Is(err, store.ErrNotFound):
		return errCatchingUp
	}
	return err
}

func (d *door) getRange(ctx *fasthttp.RequestCtx) error {
	q, err := parseQuery(ctx, fromParameter|countParameter|waitParameter|atParameter)
	if err != nil {
		return err
	} else if q.given&atParameter != 0 {
		return d.redirectByTime(ctx, q)
	}
	last, err := q.span(d.Chain.LastRound(), 100, MaxRounds)
	if err != nil {
		return err
	}
	if err := d.awaitRound(q.from, q); err != nil {
		return err
	}
	last, caching := clip(last, d.Store.Head().Round)
	binary := wantsBinary(ctx)
	return d.sendLarge(ctx, caching, func() (*document, error) { return d.renderRange(q.from, last, binary) })
}

// clip cuts a range short at the head. Only a whole range is final.
func clip(last, head uint64) (uint64, string) {
	if last > head {
		return head, cacheAsk
	}
	return last, cacheForever
}

// renderRange returns a JSON array with a round on each line, or the rounds'
// binary forms end to end.
func (s *server) renderRange(first, last uint64, binary bool) (*document, error) {
	openings, err := s.Store.Openings(first, last)
	if err != nil {
		return nil, err
	}
	var body []byte
	var epoch beacon.Epoch
	separator := byte('[')
	for i, opening := range openings {
		number := first + uint64(i)
		if e := s.Chain.EpochOf(number); i == 0 || e != epoch.Header.Epoch {
			if epoch, err = s.Store.Epoch(e); err != nil {
				return nil, err
			}
		}
		if r := s.Chain.Round(epoch, number, opening); binary {
			body = append(body, r.Bytes()...)
		} else {
			body, separator = append(append(body, separator), r.JSON()...), ','
		}
	}
	if binary {
		return newDocument(body, Binary), nil
	}
	return newDocument(append(body, "]\n"...), typeJSON), nil
}

// redirectByTime points at the newest round that is due at a time.
func (d *door) redirectByTime(ctx *fasthttp.RequestCtx, q query) error {
	number := d.Chain.RoundAt(q.at)
	if q.given&(fromParameter|countParameter) != 0 {
		return badRequest("ask by time with at, or for a range with from and count, but not both")
	} else if number < 1 || number > d.Chain.LastRound() {
		return badRequest("no round is due by then; round 1 is due at %s", d.Chain.Due(1).Format(beacon.TimeLayout))
	}
	target := "rounds/" + strconv.FormatUint(number, 10) // relative, to suit a proxy that adds a prefix
	if q.given&waitParameter != 0 {
		target += fmt.Sprintf("?wait=%dms", q.wait.Milliseconds())
	}
	ctx.Response.Header.Set("Location", target)
	ctx.Response.Header.Set("Cache-Control", cacheAsk)
	ctx.SetStatusCode(http.StatusFound)
	return nil
}
