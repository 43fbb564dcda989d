package lessor

import (
	"context"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// Clients that lease are on time, so they fetch only what is near the present. The rest is for HTTP.
const (
	recentRounds = 512 // which is more than are ever sealed ahead by default, and so the longest backlog
	nearBlocks   = 18  // on either side of the newest round's
	openingSize  = len(spec.Opening{})
)

// recent is all that asks are answered from. It never changes once it is published.
type recent struct {
	newest    spec.Copy // or zero
	sealed    uint64
	committee spec.Hash
	openings  []byte            // of consecutive rounds, through the newest
	seals     map[uint64][]byte // by height
	replaced  uint64            // the store's count of replaced seals, from before those were read
}

// openingsFrom returns at most count openings, and none if the first is not held.
func (r *recent) openingsFrom(first uint64, count int) []byte {
	if first > r.newest.Number || r.newest.Number-first >= uint64(len(r.openings)/openingSize) {
		return nil
	}
	rest := r.openings[len(r.openings)-int(r.newest.Number-first+1)*openingSize:]
	return rest[:min(len(rest), count*openingSize)]
}

// watch keeps the recent past up to date, from a head that has been loaded.
func (s *server) watch(ctx context.Context, head store.Head) {
	for delay.Until(ctx, head.Changed) {
		head = s.Store.Head()
		s.load(head)
	}
}

// load publishes a head. A new round leaves before the seals are read.
func (s *server) load(head store.Head) {
	old := s.recent.Load()
	r := &recent{sealed: head.Sealed, committee: s.Chain.Newest().ID(), seals: old.seals}
	r.openings = s.loadOpenings(old, head.Round)
	if len(r.openings) > 0 {
		r.newest = spec.Copy{Number: head.Round, Opening: spec.Opening(r.openings[len(r.openings)-openingSize:])}
	}
	s.recent.Store(r)
	if r.newest != old.newest {
		delay.Wake(s.newRound)
	}
	whole := *r
	whole.replaced = s.Store.Replaced()
	if whole.replaced != old.replaced {
		old = new(recent)
	}
	whole.seals = s.loadSeals(old, head)
	s.recent.Store(&whole)
}

// loadOpenings reads back from the newest round to the first hole.
func (s *server) loadOpenings(old *recent, newest uint64) []byte {
	openings := make([]byte, int(min(newest, recentRounds))*openingSize)
	for round, end := newest, len(openings); end > 0; round, end = round-1, end-openingSize {
		if copy(openings[end-openingSize:], old.openingsFrom(round, 1)) > 0 {
			continue
		}
		opening, err := s.Store.Opening(round)
		if err != nil {
			return openings[end:]
		}
		copy(openings[end-openingSize:], opening[:])
	}
	return openings
}

// loadSeals reads the seals near the present that old lacks.
func (s *server) loadSeals(old *recent, head store.Head) map[uint64][]byte {
	seals, present := map[uint64][]byte{}, s.Chain.HeightOf(s.Chain.EpochOf(max(1, head.Round)))
	for height := present - min(present-1, nearBlocks); height <= min(present+nearBlocks, head.Sealed); height++ {
		if old.seals[height] != nil {
			seals[height] = old.seals[height]
		} else if seal, err := s.Store.Seal(height); err == nil {
			seals[height] = seal.Bytes()
		}
	}
	return seals
}
