package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

// writeShared writes sectors that also hold older records. A power cut could ruin
// those, and on every member at once, since all write a round at the same moment.
// So the sectors go to the redo file first, from which the next start restores them.
//
// That makes them durable, so their own file is synced later, when nobody is waiting for the disk.
func (t *table) writeShared(r run, wanted spans, hidden unseen) error {
	places, err := t.safePlaces(r, hidden)
	if err != nil {
		return err
	}
	redo := slices.Concat(binary.BigEndian.AppendUint64(nil, r.First), r.data)
	redoFile := &t.redoFile
	if t.newestFile != nil && wanted.end() > t.contents.Load().end {
		redoFile = t.newestFile
	}
	if err := redoFile.save(redo); err != nil {
		return err
	}
	f, path, err := openToWrite(t.store.disk, places)
	if err != nil {
		return err
	}
	if _, err := f.WriteAt(r.data, t.offset(r.First)); err != nil {
		return errors.Join(err, f.Close())
	}
	t.unsynced, t.lastWrite = f, written{path, r.Span}
	delay.Wake(t.store.wroteOpenings)
	return nil
}

// syncShared finishes the last write to shared sectors. Until it has, a redo file may be all
// that holds them, and must not be replaced. The caller holds t.mu.
func (t *table) syncShared() error {
	f := t.unsynced
	if f == nil {
		return nil
	}
	t.unsynced = nil
	return t.store.fail(errors.Join(f.Sync(), f.Close()))
}

// syncOpenings finishes each write of openings before the next round has to, until the store is closed.
func (s *Store) syncOpenings() {
	t := s.tables[Openings]
	for {
		select {
		case <-s.wroteOpenings:
		case <-s.closing:
			return
		}
		if !s.pause(0) {
			return
		}
		t.mu.Lock()
		_ = t.syncShared() // the owner's next write reports a failure
		t.mu.Unlock()
	}
}

func (t *table) parseRedo(value []byte) run {
	first, data := binary.BigEndian.Uint64(value), value[8:]
	e := t.eraOf(first)
	return run{t.layout, Span{first, first + uint64(len(data)/e.slot)}, e.size, e.slot, data}
}

// fillFromRedo gives a run what it lacks of the last writes to shared sectors. If a sector cannot be read just
// as a round is added, the write would otherwise blank the rounds before that one. The caller holds t.mu.
func (t *table) fillFromRedo(r run) {
	for _, f := range []*stateFile{&t.redoFile, t.newestFile} {
		if f != nil && f.value != nil {
			r.fillFrom(t.parseRedo(f.value))
		}
	}
}

// replayRedo restores the records of the last write to shared sectors.
func (t *table) replayRedo() error {
	if t.redoFile.value == nil {
		return nil
	}
	values, err := t.redoFile.everyValue()
	for _, value := range values {
		err = errors.Join(err, t.restore(t.parseRedo(value)))
	}
	return err
}

func (t *table) restore(redo run) error {
	hidden := unseen{}
	r, err := t.readNoting(redo.Span, true, hidden.add)
	if err != nil {
		return err
	}
	if len(redo.sound().minus(r.sound())) == 0 {
		return nil
	}
	r.fillFrom(redo)
	places, err := t.safePlaces(r, hidden)
	if err != nil {
		return err
	}
	return writeParts(t.store.disk, places, part{t.offset(r.First), r.data})
}
