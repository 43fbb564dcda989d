package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// A block's commitments, shares and claims are stored by number, and before its headers. If operators resume
// past a lost block, another takes its numbers. So a checksum does not say which block such a record is of,
// and only the header does. A record that its header contradicts is damage, like one with a wrong checksum.
// One whose header is not held is kept, but any other may replace it, and it is not served.

var blockContents = []Kind{Commitments, Shares, Claims}

// numbersIn returns the numbers that a kind of a block's contents has at some heights.
func (s *Store) numbersIn(kind Kind, heights Span) Span {
	if kind == Claims {
		return heights
	}
	return Span{s.chain.FirstEpoch(heights.First), s.chain.FirstEpoch(heights.End)}
}

// header returns the header that a record must match, or nil if none is held or its kind has none.
func (t *table) header(number uint64) (*spec.Header, error) {
	if !slices.Contains(blockContents, t.kind) {
		return nil, nil
	}
	s, epoch := t.store, number
	if t.kind == Claims {
		epoch = s.chain.FirstEpoch(number)
	}
	height, tip := s.chain.HeightOf(epoch), s.tip.Load() // first, since a tip is sealed before it is replaced
	block, err := s.sealOfHeaders(height)
	switch {
	case err != nil && !isLack(err):
		return nil, err
	case err != nil && tip.height != height:
		return nil, nil
	case err != nil:
		block = tip.epochs
	}
	committee, err := s.committeeOf(block)
	if err != nil {
		return nil, nil // the lineage is lost, so the block cannot be read
	}
	h, err := spec.ParseHeader(block[int(epoch%uint64(s.chain.EpochsPerBlock))*committee.EpochSize():])
	return &h, err
}

// A readSeal is a seal's record, and what the table of seals held when it was read.
type readSeal struct {
	among  *contents
	height uint64
	record []byte
}

// sealOfHeaders remembers the last seal. Each of a block's records needs one header of it,
// so the work on a block would otherwise grow with the square of its epochs.
func (s *Store) sealOfHeaders(height uint64) ([]byte, error) {
	seals := s.tables[Seals].contents.Load()
	if last := s.lastSeal.Load(); last != nil && last.among == seals && last.height == height {
		return last.record, nil
	}
	record, err := s.get(Seals, height)
	if err == nil {
		s.lastSeal.Store(&readSeal{seals, height, record})
	}
	return record, err
}

func isLack(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrMissing) || errors.Is(err, ErrPruned)
}

func (t *table) matches(h *spec.Header, record []byte) bool {
	switch t.kind {
	case Commitments:
		return spec.HashCommitments(record) == h.Commitments
	case Shares:
		return spec.HashShares(record) == h.Shares
	}
	claims, err := registry.ParseRecord(record)
	return err == nil && claims.Check(*h) == nil
}

// dropForeign blanks the slots of a run whose headers contradict them.
func (t *table) dropForeign(r run) error {
	if !slices.Contains(blockContents, t.kind) {
		return nil
	}
	for number := r.First; number < r.End; number++ {
		if r.isBlank(number) {
			continue
		}
		if h, err := t.header(number); err != nil {
			return err
		} else if h != nil && !t.matches(h, r.record(number)) {
			clear(r.slotOf(number))
		}
	}
	return nil
}

// toWrite returns which of some records are to be written, given what the disk holds in r. The caller holds t.mu.
func (t *table) toWrite(r run, numbers spans, record func(number uint64) []byte) (wanted spans, err error) {
	held := t.contents.Load().held
	if t.kind == Seals {
		return t.displaceSeals(numbers.minus(held), record)
	} else if !slices.Contains(blockContents, t.kind) {
		return numbers.minus(held), nil
	}
	for _, s := range numbers {
		for number := s.First; number < s.End; number++ {
			one := Span{number, number + 1}
			if held.covers(one) && bytes.Equal(r.record(number), record(number)) {
				continue
			}
			if h, err := t.header(number); err != nil {
				return nil, err
			} else if h == nil || t.matches(h, record(number)) {
				wanted = wanted.push(one)
			}
		}
	}
	return wanted, nil
}

// checkContents reads what is held of blocks whose headers have just come, so that whatever
// those contradict is a hole at once. If a read fails here, the next one or the scrub does this work.
func (s *Store) checkContents(heights spans) {
	for _, kind := range blockContents {
		t := s.tables[kind]
		for _, blocks := range heights {
			for _, held := range t.contents.Load().held.within(s.numbersIn(kind, blocks)) {
				for number := held.First; number < held.End; number++ {
					_, _ = t.get(Span{number, number + 1})
				}
			}
		}
	}
}

// Servable is [Store.Held] without the commitments, shares and claims whose headers are not held.
func (s *Store) Servable(kind Kind) []Span {
	if !slices.Contains(blockContents, kind) {
		return s.Held(kind)
	}
	var proved spans
	tip := s.tip.Load().height
	for _, heights := range s.tables[Seals].contents.Load().held.union(spansOf(Span{max(1, tip), tip + 1})) {
		proved = proved.push(s.numbersIn(kind, heights))
	}
	return Intersect(proved, s.tables[kind].contents.Load().held)
}

// getContents returns a record of a block's contents. Up to the head, it does so only if the header is held.
func (s *Store) getContents(kind Kind, number uint64) ([]byte, error) {
	passed := s.expected(kind).Has(number)
	h, err := s.tables[kind].header(number) // first, so that the read is checked against it
	if err != nil {
		return nil, err
	}
	record, err := s.get(kind, number)
	if err == nil && h == nil && passed {
		return nil, fmt.Errorf("the header of the %s at %d: %w", kind, number, ErrMissing)
	}
	return record, err
}
