package store

import (
	"log/slog"

	"tallyglass.example/tallyglass/internal/spec"
)

// A Window is a store in memory, for a relay. Only its recent records count as [Store.Missing].
// It takes older ones too, and keeps them until it is told to forget them.
type Window struct{ *Store }

// recentTiles is how many whole tiles of the past count as recent.
const recentTiles = 2

// OpenWindow returns an empty window.
func OpenWindow(chain *spec.Chain, log *slog.Logger) (Window, error) {
	const dir = "memory"
	s := newStore(new(memoryDisk), dir, chain, log, historyGeometry)
	s.isWindow = true
	if err := s.load(); err != nil {
		return Window{}, err
	}
	s.background.Go(s.syncOpenings)
	return Window{s}, nil
}

// FirstRecentTile returns the tile with which the recent records begin. All tiles before it are whole.
func (w Window) FirstRecentTile() uint64 {
	head := w.Head()
	present := head.Round
	if present == 0 { // a window may get the newest block first, which was begun at most a lookahead before its rounds
		sealed := w.chain.RoundsThrough(head.Sealed)
		present = max(1, sealed-min(sealed, w.longestLookahead()))
	}
	return max(w.chain.TileOf(present), recentTiles) - recentTiles
}

// longestLookahead is in rounds. Blocks that were begun with a long one outlast a motion that shortens it.
func (w Window) longestLookahead() (rounds uint64) {
	for _, c := range w.chain.Committees() {
		rounds = max(rounds, uint64(c.LookaheadMS/w.chain.PeriodMS))
	}
	return rounds
}

// InTiles returns the numbers that records of a kind have in some tiles.
func (w Window) InTiles(kind Kind, tiles Span) Span {
	blocks := uint64(w.chain.BlocksPerTile())
	heights := Span{tiles.First*blocks + 1, tiles.End*blocks + 1}
	switch kind {
	case Seals:
		return heights
	case Openings:
		return Span{w.chain.RoundsThrough(heights.First-1) + 1, w.chain.RoundsThrough(heights.End-1) + 1}
	}
	return w.numbersIn(kind, heights)
}

// past returns the numbers of the records that are not recent.
func (w Window) past(kind Kind) Span { return w.InTiles(kind, Span{0, w.FirstRecentTile()}) }

// Bytes returns the memory that the records take.
func (w Window) Bytes() int64 { return w.disk.(*memoryDisk).sectors.Load() * sectorSize }

// Forget frees all records that are not recent, except those of some tiles, which must be in order.
func (w Window) Forget(except []uint64) error {
	for _, t := range w.tables {
		var kept spans
		for _, tile := range except {
			kept = kept.push(w.InTiles(t.kind, Span{tile, tile + 1}))
		}
		if err := t.erase(spansOf(w.past(t.kind)).minus(kept)); err != nil {
			return err
		}
	}
	return nil
}

// erase makes holes of some records, and overwrites them with zeros.
func (t *table) erase(numbers spans) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := *t.contents.Load()
	rest := spans(Intersect(c.held, numbers))
	c.held = c.held.minus(rest)
	t.contents.Store(&c)
	for len(rest) > 0 {
		slots := t.zoneOf(rest[0].First).intersect(rest[0])
		blank := part{t.offset(slots.First), t.newRun(slots).data}
		if err := writeParts(t.store.disk, t.places(slots.First), blank); err != nil {
			return err
		}
		rest = rest.minus(spans{slots})
	}
	return nil
}
