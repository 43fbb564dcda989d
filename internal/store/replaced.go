package store

import "tallyglass.example/tallyglass/internal/spec"

// A resume may replace a block that is certified and not sealed. A store that holds the old one as its tip learns
// of that from the seal of the new one. But the seal before still names the old block, and may pin other certificates
// than those that all servers now give. So that seal becomes a hole, and is fetched again. No value changes.

// Replaced counts the seals that were dropped so. Whatever was made from a seal is stale once the count has risen.
func (s *Store) Replaced() uint64 { return s.replaced.Load() }

// outdates reports whether the record of a seal shows that the one before it names a block that was replaced.
func (s *Store) outdates(record, before []byte) bool {
	first, err := spec.ParseHeader(record)
	if err != nil {
		return false
	}
	seal, err := s.chain.ParseSeal(before)
	return err == nil && seal.NamesRivalOf(first)
}

// heldSeal returns the record of a seal, or nil if it is not held or cannot be read now.
func (t *table) heldSeal(height uint64) []byte {
	one := Span{height, height + 1}
	if !t.contents.Load().held.covers(one) {
		return nil
	}
	r, err := t.read(one, false)
	if err != nil || !r.sound().covers(one) {
		return nil
	}
	return r.record(height)
}

// displaceSeals is called before new seals are written. It drops the held seals that those outdate, and
// returns the new ones that no held seal outdates. A tip's file still has such a seal. The caller holds t.mu.
func (t *table) displaceSeals(fresh spans, record func(height uint64) []byte) (spans, error) {
	var outdated spans
	for _, s := range fresh {
		if t.store.outdates(t.heldSeal(s.End), record(s.End-1)) {
			outdated = outdated.push(Span{s.End - 1, s.End})
		}
		if before := s.First - 1; t.store.outdates(record(s.First), t.heldSeal(before)) {
			if err := t.store.fail(t.dropSeal(before)); err != nil {
				return nil, err
			}
		}
	}
	return fresh.minus(outdated), nil
}

func (t *table) dropSeal(height uint64) error {
	one := Span{height, height + 1}
	if err := writeParts(t.store.disk, t.places(height), part{t.offset(height), t.newRun(one).data}); err != nil {
		return err
	}
	c := *t.contents.Load()
	c.held = c.held.minus(spansOf(one))
	t.contents.Store(&c)
	t.store.replaced.Add(1)
	t.store.log.Warn("a resume has replaced a block that this store held; the right one will be fetched",
		"height", height+1, "folder", t.store.dir)
	return nil
}
