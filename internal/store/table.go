package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A table is the records of one kind. Each has its own files and its own lock,
// so that a round never waits for a megabyte of shares.
type table struct {
	*layout
	store    *Store
	contents atomic.Pointer[contents]

	lastFloor uint64 // of the last run; a new one begins with none, so that a mirror can fetch those records again

	damagedTotal atomic.Uint64
	scrubNext    atomic.Uint64 // the number at which the scrub goes on
	scrubPasses  atomic.Uint64
	readErrors   atomic.Uint64
	unread       []uint64 // the first numbers of the zones in which the start met a read error; then only reread uses it

	mu         sync.Mutex // held to write, and to change contents
	indexFile  stateFile
	openZones  []uint64   // as in index, the most recently written last
	reach      uint64     // as in index
	redoFile   stateFile  // the last write to shared sectors; only openings have those
	newestFile *stateFile // on a member, the redo file of writes that move the head
	lastWrite  written    // to shared sectors, by this process
	unsynced   file       // the table's own file, if the last write to shared sectors is durable only in a redo file
	recovered  []run      // in an inspected store, what a start would write; it is set before any reader comes
}

// contents is what a table holds at one moment. It never changes once published.
type contents struct {
	held       spans  // durable, and sound as far as is known
	damaged    spans  // found damaged by this process, and not yet replaced
	unreadable spans  // damaged, and still so after they were written again
	end        uint64 // the number after the highest that was ever held
	floor      uint64 // records below it are pruned
}

// publish adds and removes records, for all readers to see. The caller holds t.mu.
func (t *table) publish(gained, lost spans) {
	if len(gained)+len(lost) == 0 {
		return
	}
	c := *t.contents.Load()
	c.held = c.held.minus(lost).union(gained)
	c.damaged = c.damaged.union(lost).minus(gained)
	c.unreadable = c.unreadable.minus(gained)
	c.end = max(c.end, gained.end())
	t.contents.Store(&c)
	t.reportDamage(lost)
	t.store.publishHead()
}

func (t *table) reportDamage(lost spans) {
	if len(lost) == 0 {
		return
	}
	t.damagedTotal.Add(lost.count())
	t.store.damageLog.Do(func() {
		t.store.log.Error("stored records are damaged, and must be fetched again; check the disk",
			"kind", t.kind.String(), "first", lost[0].First, "count", lost.count(), "file", t.path(lost[0].First))
	})
}

// read returns slots of one zone. Those that damage keeps it from reading are zeros, as are those of another block.
func (t *table) read(span Span, uncached bool) (run, error) {
	return t.readNoting(span, uncached, func(string, Span) {})
}

// readNoting also tells failed of the slots that a file holds, but did not give.
func (t *table) readNoting(span Span, uncached bool, failed func(path string, slots Span)) (run, error) {
	return t.readUntil(span, uncached, failed, func(run) bool { return false })
}

// readUntil looks in no further place once what it has found is enough.
func (t *table) readUntil(
	span Span, uncached bool, failed func(string, Span), enough func(run) bool,
) (r run, err error) {
	for _, path := range t.places(span.First) {
		found, err := t.readPlace(path, span, uncached, failed)
		if err == nil {
			err = t.dropForeign(found)
		}
		if err != nil {
			return run{}, err
		} else if r.data == nil {
			r = found
		} else if found.data != nil {
			r.fillFrom(found)
		}
		if found.data != nil && enough(r) {
			return r, nil
		}
	}
	if r.data == nil {
		r = t.newRun(span)
	}
	for _, other := range t.recovered {
		if !other.intersect(span).Empty() {
			r.fillFrom(other)
		}
	}
	return r, nil
}

// readPlace returns a run of no slots if there is no such file, or it is too damaged to open.
func (t *table) readPlace(path string, span Span, uncached bool, failed func(string, Span)) (run, error) {
	t.store.readers <- struct{}{}
	defer func() { <-t.store.readers }()
	f, err := t.store.disk.Open(path, os.O_RDONLY)
	if err != nil {
		t.countReadError(path, err)
		if !errors.Is(err, fs.ErrNotExist) {
			failed(path, span)
		}
		return run{}, durable.UnlessDamage(err)
	}
	defer f.Close()
	r := t.newRun(span)
	if uncached {
		f.Uncache(t.offset(span.First), int64(len(r.data)))
		defer f.Uncache(t.offset(span.First), int64(len(r.data)))
	}
	_, err = f.ReadAt(r.data, t.offset(span.First))
	if err == nil || errors.Is(err, io.EOF) {
		return r, nil
	} else if !durable.IsDamage(err) {
		return r, err
	}
	t.countReadError(path, err)
	// One bad sector fails a whole read, so read around it.
	length, unsized := f.Size()
	for rest, offset := r.data, t.offset(span.First); len(rest) > 0; {
		size := min(len(rest), sectorSize-int(offset%sectorSize))
		_, err := f.ReadAt(rest[:size], offset)
		if durable.UnlessDamage(err) != nil {
			return r, err
		} else if done := len(r.data) - len(rest); err != nil && (offset < length || unsized != nil) {
			failed(path, Span{span.First + uint64(done/r.slot), span.First + uint64((done+size-1)/r.slot) + 1})
		}
		rest, offset = rest[size:], offset+int64(size)
	}
	return r, nil
}

func (t *table) countReadError(path string, err error) {
	if durable.IsUnreadable(durable.Judge(path, err)) {
		t.readErrors.Add(1)
	}
}

// get returns records of one zone, all of them sound.
func (t *table) get(span Span) (run, error) {
	if err := t.lacks(span); err != nil {
		return run{}, err
	}
	var whole bool
	r, err := t.readUntil(span, false, func(string, Span) {}, func(r run) bool {
		whole = r.sound().covers(span)
		return whole
	})
	if err != nil || whole || r.sound().covers(span) {
		return r, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.lacks(span); err != nil {
		return run{}, err // another reader was first
	}
	zone, err := t.checkZone(t.zoneOf(span.First))
	if err != nil {
		return run{}, err
	}
	return zone, t.lacks(span)
}

// lacks returns nil if all of a span is held, and otherwise says why not.
func (t *table) lacks(span Span) error {
	expected := t.store.expected(t.kind) // first, so that a record added meanwhile is not taken for a hole
	c := t.contents.Load()
	switch {
	case c.held.covers(span):
		return nil
	case span.First < c.floor:
		return ErrPruned
	case span.intersect(expected) != span:
		return ErrNotFound
	case len(c.damaged.within(span)) > 0:
		return fmt.Errorf("%s from %d: %w: %w", t.kind, span.First, ErrMissing, ErrDamaged)
	}
	return fmt.Errorf("%s from %d: %w", t.kind, span.First, ErrMissing)
}

// checkZone reads a zone, and makes what is held agree with what is sound. It also
// gives up all that lies beyond the end of the zone's file. The caller holds t.mu.
func (t *table) checkZone(zone Span) (run, error) {
	zone = t.zoneOf(zone.First) // a handover may have cut it short
	r, err := t.read(zone, true)
	if err != nil {
		return r, err
	}
	filled, err := t.filled(t.fileOf(zone.First))
	if err != nil {
		return r, err
	}
	c, sound := t.contents.Load(), r.sound()
	beyond := Span{filled.End, t.fileOf(zone.First).End}
	lost := c.held.within(zone).union(c.held.within(beyond)).minus(sound)
	gained := sound.within(Span{c.floor, zone.End}).minus(c.held)
	if t.store.failure() != nil {
		gained = nil // they may be of the write that failed
	}
	t.publish(gained, lost)
	return r, nil
}

// filled returns those of a file's slots that it is long enough to hold.
func (t *table) filled(slots Span) (Span, error) {
	var size int64
	for _, path := range t.places(slots.First) {
		here, err := sizeOf(t.store.disk, path)
		if durable.UnlessDamage(err) != nil {
			return Span{}, err
		}
		size = max(size, here)
	}
	e := t.eraOf(slots.First)
	padding := e.slot - e.size - checksumSize
	if t.kind == Claims {
		padding = e.slot - 1 // a short record ends its file anywhere in its slot
	}
	count := uint64(size+int64(padding)) / uint64(e.slot)
	return Span{slots.First, min(slots.End, slots.First+count)}, nil
}

// put durably stores records by their numbers, as far as [table.toWrite] wants them.
func (t *table) put(numbers spans, record func(number uint64) []byte) error {
	if t.kind == Seals {
		defer t.store.checkContents(numbers.minus(t.contents.Load().held))
	}
	for rest := numbers; len(rest) > 0; {
		zone := t.zoneOf(rest[0].First)
		if err := t.putZone(rest.within(zone), record); err != nil {
			return err
		}
		rest = rest.minus(spans{zone})
	}
	return nil
}

func (t *table) putZone(numbers spans, record func(number uint64) []byte) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.store.failure(); err != nil {
		return err
	}
	c := t.contents.Load()
	numbers = numbers.within(Span{c.floor, numbers.end()})
	if len(numbers) == 0 {
		return nil
	}
	hidden := unseen{}
	r, err := t.readNoting(t.sectorsOf(Span{numbers[0].First, numbers.end()}), false, hidden.add)
	if err != nil {
		return err
	}
	t.publish(nil, c.held.within(r.Span).minus(r.sound()))
	wanted, err := t.toWrite(r, numbers, record)
	if len(wanted) == 0 {
		return err
	}
	for _, s := range wanted {
		for number := s.First; number < s.End; number++ {
			r.set(number, record(number))
		}
	}
	t.fillFromRedo(r)
	if err := t.store.fail(t.write(r, wanted, hidden)); err != nil {
		return err
	}
	damaged := t.contents.Load().damaged
	repaired := Intersect(damaged, r.sound())
	if len(Intersect(wanted, damaged)) > 0 {
		return t.readBack(r.Span, wanted.union(repaired))
	}
	t.publish(wanted, nil) // a new round does not wait until its neighbours can be read
	if len(repaired) == 0 {
		return nil
	}
	return t.readBack(r.Span, repaired)
}

// readBack publishes those records of a repair that the disk gives back. A file may take writes and
// fail every read. If its records counted as repaired, the next read would have them fetched again.
func (t *table) readBack(slots Span, repaired spans) error {
	if err := t.syncShared(); err != nil {
		return err
	}
	r, err := t.read(slots, true)
	if err != nil {
		return err
	}
	failed := repaired.minus(r.sound())
	t.publish(repaired.minus(failed), nil)
	if len(failed) == 0 {
		return nil
	}
	c := *t.contents.Load()
	if len(c.unreadable) == 0 {
		t.store.log.Error("records were written again and still cannot be read; replace the disk",
			"kind", t.kind.String(), "file", t.path(slots.First))
	}
	c.damaged, c.unreadable = c.damaged.union(failed), c.unreadable.union(failed)
	t.contents.Store(&c)
	return nil
}

// write stores some of a run's records durably.
func (t *table) write(r run, wanted spans, hidden unseen) error {
	if err := t.syncShared(); err != nil {
		return err
	}
	if err := t.openZone(t.zoneOf(r.First)); err != nil {
		return err
	}
	if t.perSector > 1 {
		return t.writeShared(r, wanted, hidden)
	}
	var parts []part
	for _, s := range wanted {
		for number := s.First; number < s.End; number++ {
			parts = append(parts, part{t.offset(number), r.used(number)})
		}
	}
	return writeParts(t.store.disk, t.places(r.First), parts...)
}

// prune gives up the records below a number, and deletes the files that hold no others.
func (t *table) prune(before uint64) error {
	if before <= t.contents.Load().floor {
		return nil // without the lock, since every round comes here and must not wait for shares
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	c := *t.contents.Load()
	if before <= c.floor {
		return nil
	}
	freesAFile := t.fileOf(before) != t.fileOf(c.floor)
	dropped := spansOf(Span{0, before})
	c.held, c.damaged, c.floor = c.held.minus(dropped), c.damaged.minus(dropped), before
	c.unreadable = c.unreadable.minus(dropped)
	t.contents.Store(&c)
	if !freesAFile {
		return nil
	}
	// The index goes first, or the next start would take the deleted files for damage.
	if err := t.store.fail(t.saveIndex()); err != nil {
		return err
	}
	files, err := t.listFiles()
	for _, slots := range files {
		if slots.End <= before {
			for _, path := range t.places(slots.First) {
				err = errors.Join(err, durable.UnlessDamage(t.store.disk.Remove(path)))
			}
		}
	}
	return durable.UnlessDamage(err)
}
