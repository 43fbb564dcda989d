package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"net/http"

	"tallyglass.example/tallyglass/internal/api/httpd"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

// errMissing is for what exists, but lies in one of this server's holes.
var errMissing = httpd.Later(http.StatusServiceUnavailable, "this server is still fetching that; ask another")

// Holdings are the records that a server can give, oldest first. They are only
// its word, which tells a follower what is worth asking for.
type Holdings map[store.Kind][]store.Span

// JSON returns the body of /v1/holdings, where a span is its first and last number.
func (h Holdings) JSON() []byte {
	doc := map[string][][2]uint64{}
	for kind, spans := range h {
		pairs := [][2]uint64{}
		for _, s := range spans {
			pairs = append(pairs, [2]uint64{s.First, s.End - 1})
		}
		doc[kind.String()] = pairs
	}
	body, _ := json.Marshal(doc) // numbers cannot fail
	return append(body, '\n')
}

// ParseHoldings decodes the body of /v1/holdings. Its spans are in order, and
// hold only numbers that a record can have.
func ParseHoldings(c *spec.Chain, body []byte) (Holdings, error) {
	malformed := fmt.Errorf("%w holdings", spec.ErrMalformed)
	var doc map[string][][2]uint64
	if json.Unmarshal(body, &doc) != nil {
		return nil, malformed
	}
	h := Holdings{}
	lowest := map[store.Kind]uint64{store.Seals: 1, store.Openings: 1, store.Commitments: 0, store.Shares: 0}
	for kind, next := range lowest {
		for _, pair := range doc[kind.String()] {
			if pair[0] < next || pair[1] < pair[0] || pair[1] > c.LastRound() {
				return nil, malformed
			}
			next = pair[1] + 1
			h[kind] = append(h[kind], store.Span{First: pair[0], End: next})
		}
	}
	return h, nil
}

// Sealed returns the rounds whose seals a store holds, if kind is Openings, or
// otherwise the epochs.
func Sealed(c *spec.Chain, s *store.Store, kind store.Kind) []store.Span {
	spans := s.Held(store.Seals)
	for i, heights := range spans {
		spans[i] = store.Span{First: c.FirstEpoch(heights.First), End: c.FirstEpoch(heights.End)}
		if kind == store.Openings {
			spans[i] = store.Span{First: c.FirstRound(spans[i].First), End: c.FirstRound(spans[i].End)}
		}
	}
	return spans
}

// heldRounds returns the rounds that have both their opening and their seal.
func (s *server) heldRounds() []store.Span {
	return store.Intersect(s.Store.Held(store.Openings), Sealed(s.Chain, s.Store, store.Openings))
}

func (s *server) getHoldings(req *request) error {
	req.conn.Detach() // there may be many holes
	decided := []store.Span{{End: s.Chain.FirstEpoch(s.Store.Head().Certified + 1)}}
	commitments := store.Intersect(s.Store.Held(store.Commitments), decided)
	body := Holdings{
		store.Seals:       s.Store.Held(store.Seals),
		store.Openings:    s.Store.Held(store.Openings),
		store.Commitments: commitments,
		store.Shares:      store.Intersect(s.Store.Held(store.Shares), commitments),
	}.JSON()
	// With many holes this is large, so readers of the same bytes share them.
	name := fnv.New64a()
	name.Write(body)
	render := func() (*httpd.Document, error) { return httpd.NewDocument(body, typeJSON), nil }
	shared := httpd.SharedBody{Kind: "holdings", Number: name.Sum64(), Urgent: true, Render: render}
	return req.conn.SendShared(req.queue(), shared, req.caching(false))
}

// getTip serves the newest certified block and its claims, so that mirrors keep a copy of it.
// Its dealer sets are decided, so it shows nothing that could bias a value.
func (s *server) getTip(req *request) error {
	height := s.Store.Head().Certified
	if height == 0 {
		return s.notYet("no block is certified yet", s.Now())
	}
	render := func() (*httpd.Document, error) {
		tip, err := s.Store.Tip()
		if err != nil {
			return nil, err
		}
		claims, err := s.Store.Claims(s.Chain.HeightOf(tip[0].Header.Epoch))
		if err != nil {
			return nil, err
		}
		var body []byte
		for _, e := range tip {
			body = append(body, e.Bytes()...)
		}
		return httpd.NewDocument(append(body, claims.Bytes()...), Binary), nil
	}
	shared := httpd.SharedBody{Kind: "tip", Number: height, Urgent: true, Render: render}
	return req.conn.SendShared(req.queue(), shared, req.caching(false))
}

// clip cuts a range short at the first number that is not held. Only a whole
// range is final.
func (req *request) clip(first, last uint64, held []store.Span) (end uint64, caching string, err error) {
	for _, span := range held {
		if span.Has(first) {
			return min(last, span.End-1), req.caching(span.Has(last)), nil
		}
	}
	return 0, "", errMissing
}

// clipToOneSize also ends a range where a committee of another size begins, so that its reader can
// cut it up. It goes by what is held, since only there is the lineage sure to be known.
func (req *request) clipToOneSize(
	first, last uint64, held []store.Span, size func(uint64) int,
) (end uint64, caching string, err error) {
	end, caching, err = req.clip(first, last, held)
	for number := first + 1; number <= end; number++ {
		if size(number) != size(first) {
			return req.clip(first, number-1, held)
		}
	}
	return end, caching, err
}

// readProblem says why the store did not give a record.
func (s *server) readProblem(err error) *httpd.Problem {
	switch {
	case errors.Is(err, store.ErrPruned):
		return errPruned
	case errors.Is(err, store.ErrMissing), errors.Is(err, store.ErrNotFound):
		return errMissing
	}
	s.Log.Debug("a read failed", "error", err) // a reader could repeat this at will
	return errUnreadable
}

// getHealth answers 200 only if the newest round is on time and can be read. It
// says how much of the past is missing, which gets 503 meanwhile.
func (s *server) getHealth(req *request) error {
	req.conn.Detach() // there may be many holes
	head := s.Store.Head().Round
	if !s.CaughtUp() {
		return errCatchingUp
	} else if !OnTime(s.Chain, head, s.Now()) {
		return httpd.Later(http.StatusServiceUnavailable, fmt.Sprintf("round %d is late", head+1))
	}
	held := store.Intersect(s.heldRounds(), []store.Span{{First: 1, End: head + 1}})
	if head > 0 && (len(held) == 0 || !held[len(held)-1].Has(head)) {
		return errMissing
	}
	body := fmt.Appendf(nil, `{"round":%d,"missing":{"rounds":%d,"commitments":%d,"shares":%d}}`+"\n", head,
		head-store.Count(held),
		store.Count(s.Store.Missing(store.Commitments)), store.Count(s.Store.Missing(store.Shares)))
	req.conn.Reply(http.StatusOK, body, req.caching(false), httpd.Content(typeJSON, len(body)))
	return nil
}
