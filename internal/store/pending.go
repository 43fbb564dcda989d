package store

import (
	"context"
	"errors"
	"math"
	"path/filepath"

	"tallyglass.example/tallyglass/internal/spec"
)

// A member's second copy is a store of its own, beside the keys. It gets every
// seal, tip, share and claim before the first does, and keeps only the newest. Mirrors
// can bring back the past, but nobody else is sure to have the rounds to come.

// pendingRounds is how long a block stays in the second copy after its last round.
// Members open at most 64 rounds ahead of each other, so by then enough have them.
const pendingRounds = 128

var (
	pendingKinds = []Kind{Commitments, Shares, Claims, Seals} // what a block holds goes first, as always
	everything   = Span{0, math.MaxUint64}
)

// attachPending gives each copy what only the other has, and joins them.
func (s *Store) attachPending(pending *Store) error {
	err := copyBlocks(s, pending)
	s.pending = pending
	if err != nil {
		return err
	}
	if err := copyRecords(s.tables[Openings], pending.tables[Openings], everything); err != nil {
		return err
	}
	if err := s.attachNewestFile(); err != nil {
		return err
	}
	if err := s.prunePending(); err != nil {
		return err
	}
	return copyBlocks(pending, s)
}

// attachNewestFile has new rounds go through a redo file beside the second copy. That
// costs no further write, and a member that loses its data still has its newest round.
func (s *Store) attachNewestFile() error {
	path := filepath.Join(s.pending.dir, "openings.newest")
	f := &stateFile{disk: s.disk, chain: s.chain.Hash(), path: path, copies: 1}
	if err := errors.Join(f.flush(), f.load()); err != nil {
		return err
	}
	t := s.tables[Openings]
	values, err := f.everyValue()
	if err != nil {
		return err
	}
	for _, value := range values {
		redo := t.parseRedo(value)
		if err := t.put(redo.sound(), redo.record); err != nil {
			return err
		}
	}
	t.newestFile = f // only now, or that write could ruin the one sound copy
	return nil
}

// checkPending scrubs the second copy, which is small, and repairs each copy from the other.
func (s *Store) checkPending(ctx context.Context) error {
	if s.pending == nil {
		return nil
	}
	if err := s.pending.Scrub(ctx); err != nil {
		return err
	}
	for _, kind := range pendingKinds {
		// Only up to the head: a seal that is being stored must not be shown before its tip.
		if err := copyRecords(s.tables[kind], s.pending.tables[kind], Span{0, s.expected(kind).End}); err != nil {
			return err
		}
	}
	return copyBlocks(s.pending, s)
}

// copyBlocks copies all that is sound and not pruned, except for openings and what lies beyond the head.
func copyBlocks(to, from *Store) error {
	for _, kind := range blockContents {
		if err := copyRecords(to.tables[kind], from.tables[kind], Span{0, from.expected(kind).End}); err != nil {
			return err
		}
	}
	if err := copyRecords(to.tables[Seals], from.tables[Seals], everything); err != nil {
		return err
	}
	from.tipMu.Lock()
	value := from.tipFile.value
	from.tipMu.Unlock()
	if value == nil {
		return nil
	}
	return to.saveTip(value)
}

// copyRecords copies the sound records of a span.
func copyRecords(to, from *table, span Span) error {
	rest := from.contents.Load().held.within(Span{max(span.First, to.contents.Load().floor), span.End})
	for len(rest) > 0 {
		zone := from.zoneOf(rest[0].First)
		r, err := from.read(zone.intersect(Span{rest[0].First, rest.end()}), false)
		if err != nil {
			return err
		}
		if err := to.put(r.sound(), r.record); err != nil {
			return err
		}
		rest = rest.minus(spans{zone})
	}
	return nil
}

// prunePending drops from the second copy the blocks that it need not keep.
func (s *Store) prunePending() error {
	if s.pending == nil {
		return nil
	}
	// A member that lacks the rounds must not copy all of history beside its keys. A
	// block is decided only after a round a lookahead before it has been opened, so the
	// seals also show how far the chain has opened. Twice that distance leaves slack.
	head := s.Head()
	lookahead := uint64(s.chain.CommitteeOfHeight(head.Sealed+1).LookaheadMS/s.chain.PeriodMS) + s.chain.RoundsThrough(1)
	sealed := s.chain.RoundsThrough(head.Sealed)
	opened := max(head.Round, sealed-min(sealed, 2*lookahead))
	if opened <= pendingRounds {
		return nil
	}
	height := s.chain.HeightOf(s.chain.EpochOf(opened - pendingRounds + 1))
	if err := s.keepCues(head.Certified, s.chain.RoundsThrough(height-1)); err != nil {
		return err
	}
	epoch, tables := s.chain.FirstEpoch(height), s.pending.tables
	return errors.Join(tables[Seals].prune(height), tables[Claims].prune(height),
		tables[Commitments].prune(epoch), tables[Shares].prune(epoch))
}

// keepCues gives the second copy the openings, up to a round, that a height after the certified one may need
// to start. Without their blocks they could not be opened again, and the chain would halt. A motion can set
// any lookahead, so they reach back as far as the longest.
func (s *Store) keepCues(certified, last uint64) error {
	cues := Span{s.chain.RoundsThrough(certified-min(certified, spec.LookaheadLimit)) + 1, last + 1}
	first, second := s.tables[Openings], s.pending.tables[Openings]
	for _, lacking := range first.contents.Load().held.within(cues).minus(second.contents.Load().held) {
		if err := copyRecords(second, first, lacking); err != nil {
			return err
		}
	}
	return second.prune(cues.First)
}
