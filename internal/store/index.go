package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"slices"
	"strings"
	"syscall"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

const (
	maxOpenZones = 4 // the newest records, and a few places where holes are being filled
	newestZones  = 8 // are checked at every start: at 120 members, 40 minutes of shares and hours of the rest
)

// An index says which records a table holds, so that a start need not read them.
// It is saved before the first write to a zone, and not at every write, so a start
// reads the open zones to learn the rest. Without an index, a start believes the
// files' lengths, and reads and the scrub find the holes.
type index struct {
	end       uint64   // the number after the highest that was ever held
	reach     uint64   // the end of the highest zone that was ever open
	scrubNext uint64   // the number at which the scrub goes on
	openZones []uint64 // the first numbers of the zones that may have been written since
	held      spans
	floor     uint64 // records below it were pruned, though their file may remain
}

func (x index) bytes() []byte {
	words := append([]uint64{x.end, x.reach, x.scrubNext, uint64(len(x.openZones))}, x.openZones...)
	for _, s := range x.held {
		words = append(words, s.First, s.End)
	}
	data, _ := binary.Append(nil, binary.BigEndian, append(words, x.floor)) // it fails only for other types
	return data
}

// parseIndex decodes a value whose checksum was right. It takes nil for an empty index.
func parseIndex(data []byte) index {
	words := make([]uint64, len(data)/8)
	_, _ = binary.Decode(data, binary.BigEndian, words) // the length is right
	if len(words) < 4 || words[3] > uint64(len(words)-4) {
		return index{}
	}
	rest := words[4+words[3]:]
	x := index{end: words[0], reach: words[1], scrubNext: words[2], openZones: slices.Clone(words[4:][:words[3]])}
	for ; len(rest) >= 2; rest = rest[2:] {
		x.held = x.held.push(Span{rest[0], rest[1]})
	}
	if len(rest) == 1 {
		x.floor = rest[0]
	}
	return x
}

// saveIndex saves the index if it has changed. The caller holds t.mu.
func (t *table) saveIndex() error {
	if err := t.store.failure(); err != nil {
		return err
	}
	if t.reach == 0 {
		return nil // nothing was ever written
	}
	c := t.contents.Load()
	data := index{c.end, t.reach, t.scrubNext.Load(), t.openZones, c.held, c.floor}.bytes()
	if bytes.Equal(data, t.indexFile.value) {
		return nil
	}
	return t.indexFile.save(data)
}

// openZone makes sure that the next start will read a zone. The caller holds t.mu.
func (t *table) openZone(zone Span) error {
	at := slices.Index(t.openZones, zone.First)
	if at >= 0 {
		t.openZones = append(slices.Delete(t.openZones, at, at+1), zone.First)
		return nil
	}
	t.openZones = append(t.openZones, zone.First)
	t.openZones = t.openZones[max(0, len(t.openZones)-maxOpenZones):]
	t.reach = max(t.reach, zone.End)
	return t.saveIndex()
}

// listFiles returns the slots of each of the table's files, in order. A folder that is missing, or is a file, has none.
func (t *table) listFiles() (files []Span, err error) {
	for _, dir := range withSpare(t.dir) {
		names, listErr := t.store.disk.List(dir)
		if durable.UnlessDamage(listErr) != nil {
			return nil, listErr
		} else if listErr != nil && !errors.Is(listErr, fs.ErrNotExist) && !errors.Is(listErr, syscall.ENOTDIR) {
			err = listErr
		}
		for _, name := range names {
			if slots, ok := t.parseName(strings.TrimSuffix(name, spareSuffix)); ok {
				files = append(files, slots)
			}
		}
	}
	slices.SortFunc(files, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	return slices.Compact(files), err
}

// load finds out what the table holds, from its index and a bounded number of zones.
func (t *table) load() error {
	x := parseIndex(t.indexFile.value)
	if err := t.recoverWrites(x); err != nil {
		return err
	}
	held, err := t.presumeHeld(x)
	if err != nil {
		return err
	}
	check := func(zone Span) error {
		errorsBefore := t.readErrors.Load()
		r, err := t.read(zone, false)
		if t.readErrors.Load() != errorsBefore && !slices.Contains(t.unread, zone.First) {
			t.unread = append(t.unread, zone.First)
		}
		held = held.minus(spans{zone}).union(r.sound())
		return err
	}
	for _, first := range x.openZones {
		if err := check(t.zoneOf(first)); err != nil {
			return err
		}
	}
	// The head must be a record that was really written, so go on until one is found.
	unchecked := uint64(math.MaxUint64)
	for zones := 0; zones < newestZones || (x.end < held.end() && held.end() <= unchecked); zones++ {
		end := held.within(Span{0, unchecked}).end()
		if end == 0 {
			break
		}
		zone := t.zoneOf(end - 1)
		if err := check(zone); err != nil {
			return err
		}
		unchecked = zone.First
	}
	held = held.minus(spansOf(Span{0, x.floor}))
	c := &contents{held: held, damaged: x.held.minus(held), end: max(x.end, held.end())}
	t.contents.Store(c)
	t.reportDamage(c.damaged)
	t.openZones, t.reach, t.lastFloor = x.openZones, x.reach, x.floor
	if c.end > t.reach {
		t.reach = t.zoneOf(c.end - 1).End
	}
	t.scrubNext.Store(x.scrubNext)
	return nil
}

// recoverWrites finishes the writes that the last process may have left half done.
func (t *table) recoverWrites(x index) error {
	if t.store.readOnly {
		return t.recoverInMemory()
	}
	paths := withSpare(t.dir)
	for _, first := range x.openZones {
		paths = append(paths, t.places(first)...)
	}
	slices.Sort(paths)
	if err := flush(t.store.disk, slices.Compact(paths)...); err != nil {
		return err
	}
	return t.replayRedo()
}

// presumeHeld corrects an index by the list of files, without reading a record.
func (t *table) presumeHeld(x index) (spans, error) {
	files, err := t.listFiles()
	if durable.UnlessDamage(err) != nil {
		return nil, err
	}
	held := x.held
	if err == nil { // a list that cannot be read proves nothing
		held = Intersect(held, Union(nil, files))
	}
	// Records beyond its reach show that the index is lost, or older than the files.
	var unlisted spans
	for _, slots := range files {
		if slots.End <= x.end {
			continue
		}
		filled, err := t.filled(slots)
		if err != nil {
			return nil, err
		}
		unlisted = unlisted.push(Span{max(filled.First, x.end, t.kind.first()), filled.End})
	}
	if unlisted.end() <= x.reach {
		return held, nil
	}
	t.store.log.Warn("an index is lost or out of date, so the scrub must find the holes", "folder", t.dir)
	if t.store.readOnly {
		return held.union(unlisted), nil
	}
	return held.union(unlisted), flush(t.store.disk, t.places(unlisted.end()-1)...)
}
