package api

import (
	"fmt"
	"sync"
	"sync/atomic"

	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/spec"
)

// A rendered round is in every form that a reader can ask for.
type rendered struct {
	number       uint64
	replaced     uint64 // the store's count, from before the round was read
	json, binary *httpd.Document
	event, copy  httpd.Piece // as a full stream and a compact one send it
}

func render(r *spec.Round) *rendered {
	json := r.JSON()
	event := httpd.NewPiece(fmt.Appendf(nil, "id: %d\ndata: %s\n", r.Number, json))
	end := len(event[httpd.Bare]) - len("\n")
	return &rendered{
		number: r.Number,
		json:   httpd.NewDocument(event[httpd.Bare][end-len(json):end], typeJSON),
		binary: httpd.NewDocument(r.Bytes(), Binary),
		event:  event,
		copy:   httpd.NewPiece(spec.Copy{Number: r.Number, Opening: r.Proof.Opening}.Event()),
	}
}

// caches keep rounds rendered. At 120 members each takes 3 KB.
// A member's are tiny, since its few readers would take hours to fill larger ones.
type caches struct {
	recent, old roundCache // apart, so that old reads cannot flush the recent
}

func newCaches(l Limits) caches {
	rounds := max(1, l.CachedRounds)
	return caches{make(roundCache, min(rounds, 1024)), make(roundCache, rounds)}
}

// A roundCache has one slot for all the rounds that are equal modulo its length.
// A hit takes no lock; of many who miss together, one renders.
type roundCache []roundSlot

func (c roundCache) slot(number uint64) *roundSlot { return &c[number%uint64(len(c))] }

type roundSlot struct {
	held atomic.Pointer[rendered]
	mu   sync.Mutex
}

// isCurrent reports whether r is some round, with the certificate that the store now has for it.
func (s *server) isCurrent(r *rendered, number uint64) bool {
	return r != nil && r.number == number && r.replaced == s.Store.Replaced()
}

// round returns a round that the store holds.
func (s *server) round(req *request, number uint64) (*rendered, error) {
	recent := s.Store.Head().Round-number < uint64(len(s.recent))
	slot := s.old.slot(number)
	if recent {
		slot = s.recent.slot(number)
	}
	if r := slot.held.Load(); s.isCurrent(r, number) {
		return r, nil
	}
	req.conn.Detach()
	if recent {
		return s.fill(slot, number)
	}
	var r *rendered
	err := req.queues[costRecord].Run(req.conn, func() (err error) {
		r, err = s.fill(slot, number)
		return err
	})
	return r, err
}

func (s *server) fill(slot *roundSlot, number uint64) (*rendered, error) {
	return s.fillBy(slot, number, s.Store.Round)
}

func (s *server) fillBy(slot *roundSlot, number uint64, read func(uint64) (*spec.Round, error)) (*rendered, error) {
	slot.mu.Lock()
	defer slot.mu.Unlock()
	r := slot.held.Load()
	if s.isCurrent(r, number) {
		return r, nil
	}
	replaced := s.Store.Replaced()
	round, err := read(number)
	if err != nil {
		return nil, err
	}
	r = render(round)
	r.replaced = replaced
	slot.held.Store(r)
	return r, nil
}
