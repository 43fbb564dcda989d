package api

import (
	"errors"
	"fmt"
	"net/http"

	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

// errMissing is for what exists, but lies in one of this server's holes.
var errMissing = httpd.Later(http.StatusServiceUnavailable, "this server is still fetching that; ask another")

// SealedRounds returns the rounds whose seals a store holds.
func SealedRounds(c *spec.Chain, s *store.Store) []store.Span {
	spans := s.Held(store.Seals)
	for i, heights := range spans {
		spans[i] = store.Span{First: c.RoundsThrough(heights.First-1) + 1, End: c.RoundsThrough(heights.End-1) + 1}
	}
	return spans
}

// heldRounds returns the rounds that have both their opening and their seal.
func (s *server) heldRounds() []store.Span {
	return store.Intersect(s.Store.Held(store.Openings), SealedRounds(s.Chain, s.Store))
}

// clip cuts a range short at the first number that is not held. Only a whole
// range is final.
func clip(first, last uint64, held []store.Span) (end uint64, whole bool, err error) {
	for _, span := range held {
		if span.Has(first) {
			return min(last, span.End-1), span.Has(last), nil
		}
	}
	return 0, false, errMissing
}

// clipToOneSize also ends a range where a committee of another size begins, so that its reader can
// cut it up. It goes by what is held, since only there is the lineage sure to be known.
func clipToOneSize(
	first, last uint64, held []store.Span, size func(uint64) int,
) (end uint64, whole bool, err error) {
	end, whole, err = clip(first, last, held)
	for number := first + 1; number <= end; number++ {
		if size(number) != size(first) {
			return clip(first, number-1, held)
		}
	}
	return end, whole, err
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
	if !s.knowsLatest() {
		return errCatchingUp
	}
	head := s.Store.Head().Round
	if !OnTime(s.Chain, head, s.Now()) {
		return httpd.Later(http.StatusServiceUnavailable, fmt.Sprintf("round %d is late", head+1))
	}
	held := store.Intersect(s.heldRounds(), []store.Span{{First: 1, End: head + 1}})
	if head > 0 && (len(held) == 0 || !held[len(held)-1].Has(head)) {
		return errMissing
	}
	lacking := head - store.Count(held)
	if s.Past != nil {
		lacking = store.Count(s.Store.Missing(store.Openings))
	}
	body := fmt.Appendf(nil, `{"round":%d,"missing":{"rounds":%d,"commitments":%d,"shares":%d,"claims":%d}}`+"\n", head,
		lacking, store.Count(s.Store.Missing(store.Commitments)), store.Count(s.Store.Missing(store.Shares)),
		store.Count(s.Store.Missing(store.Claims)))
	req.conn.Reply(http.StatusOK, body, req.caching(false), httpd.Content(typeJSON, len(body)))
	return nil
}
