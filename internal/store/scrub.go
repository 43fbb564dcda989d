package store

import (
	"context"
	"time"

	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// The scrub reads 5 MiB a second, shared among the tables that are not resting.
// That is five years of seals and openings in three hours, and everything in two days.
const (
	scrubPause = 200 * time.Millisecond // before each zone
	scrubRest  = 5 * time.Minute        // after each pass over a table
	// saveEvery is the most of the scrub's progress that a crash can lose.
	saveEvery = time.Minute
	// rereadEvery is how long damaged records rest before they are read again.
	rereadEvery = 5 * time.Second
)

// scrub reads every record again and again, until the store is closed, so that
// damage is found while others still have a sound copy.
func (s *Store) scrub() {
	for _, t := range s.tables {
		s.background.Go(t.reread)
	}
	var restUntil [len(kindNames)]time.Time
	nextSave := time.Now().Add(saveEvery)
	for {
		resting := true
		for kind, t := range s.tables {
			if time.Now().Before(restUntil[kind]) {
				continue
			}
			resting = false
			if !s.pause(scrubPause) {
				return
			}
			next, finished, _ := t.scrubFrom(t.scrubNext.Load()) // after an error it tries the same zone again
			t.scrubNext.Store(next)
			if finished {
				t.scrubPasses.Add(1)
				restUntil[kind] = time.Now().Add(scrubRest)
			}
		}
		if resting && !s.pause(time.Until(nextSave)) {
			return
		}
		if !time.Now().Before(nextSave) {
			s.checkStateFiles()
			_ = s.checkPending(context.Background()) // if a write failed, the owner's next one reports it
			nextSave = time.Now().Add(saveEvery)
		}
	}
}

// reread reads damaged records again and again, until the store is closed. A disk that has only failed for a
// while then soon gives them back, even if no peer has them, or if fetching them has been put off.
func (t *table) reread() {
	for open := true; open; {
		open = t.store.pause(rereadEvery) && t.rereadUnread() && t.rereadDamaged()
	}
}

// rereadUnread checks each zone that the start could not read, until it can be read. Such a zone may hold records that
// no index names, which count as neither held nor damaged. It reports whether the store is still open.
func (t *table) rereadUnread() (open bool) {
	zones := t.unread
	t.unread = nil
	for _, first := range zones {
		errorsBefore := t.readErrors.Load()
		var pause time.Duration
		if t.checkZoneIfChanged(t.zoneOf(first)) != nil || t.readErrors.Load() != errorsBefore {
			t.unread, pause = append(t.unread, first), scrubPause
		}
		if !t.store.pause(pause) {
			return false
		}
	}
	return true
}

// rereadDamaged checks each zone that has damaged records. It keeps to the scrub's pace,
// except while records are coming back. It reports whether the store is still open.
func (t *table) rereadDamaged() (open bool) {
	for rest := t.contents.Load().damaged; len(rest) > 0; {
		zone := t.zoneOf(rest[0].First)
		_ = t.checkZoneIfChanged(zone) // the next pass tries again
		var pause time.Duration
		if len(t.contents.Load().damaged.within(zone)) > 0 {
			pause = scrubPause
		}
		if !t.store.pause(pause) {
			return false
		}
		rest = t.contents.Load().damaged.within(Span{zone.End, everything.End})
	}
	return true
}

// pause waits for d, and then until the peak of a round is over. It reports whether the store is still open.
func (s *Store) pause(d time.Duration) bool {
	return delay.SleepUnless(s.closing, d+offpeak.Delay(s.chain.Params, time.Now().Add(d)))
}

// Scrub checks every record now, at full speed. Damaged ones become holes.
func (s *Store) Scrub(ctx context.Context) error {
	for _, t := range s.tables {
		for next, finished := uint64(0), false; !finished; {
			if err := ctx.Err(); err != nil {
				return err
			}
			var err error
			next, finished, err = t.scrubFrom(next)
			if err != nil {
				return err
			}
		}
	}
	if s.readOnly {
		return nil
	}
	s.checkStateFiles()
	if err := s.checkPending(ctx); err != nil {
		return err
	}
	return s.failure()
}

// scrubFrom checks the first zone from a number on, and returns where to go on.
func (t *table) scrubFrom(number uint64) (next uint64, finished bool, err error) {
	c := t.contents.Load()
	next = max(number, c.floor)
	if next < c.end && t.isBlank(t.fileOf(next)) {
		next = t.endOfGap(next)
	}
	if next < c.end {
		zone := t.zoneOf(next)
		if err := t.checkZoneIfChanged(zone); err != nil {
			return next, false, err
		}
		next = zone.End
	}
	if next >= c.end {
		return 0, true, nil
	}
	return next, false, nil
}

// endOfGap returns the first number after one in a blank file that is held, or begins a file that is not blank.
// It does not try each name in turn, since somebody else's folder can have a gap of any length.
func (t *table) endOfGap(number uint64) uint64 {
	end := everything.End
	if held := t.contents.Load().held.from(number); len(held) > 0 {
		end = max(number, held[0].First)
	}
	files, _ := t.listFiles() // without a list, what is held is still checked
	for _, slots := range files {
		if number < slots.First && slots.First < end && !t.isBlank(slots) {
			return slots.First
		}
	}
	return end
}

// isBlank reports whether a file holds nothing, and is not meant to.
func (t *table) isBlank(slots Span) bool {
	if len(t.contents.Load().held.within(slots)) > 0 {
		return false
	}
	filled, err := t.filled(slots)
	return err == nil && filled.Empty()
}

// checkZoneIfChanged takes the lock only if a zone is not as expected, so that
// the scrub does not hold up writes.
func (t *table) checkZoneIfChanged(zone Span) error {
	r, err := t.read(zone, true)
	if err != nil {
		return err
	}
	held, sound := t.contents.Load().held.within(zone), r.sound()
	if len(held.minus(sound))+len(sound.minus(held)) == 0 {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	_, err = t.checkZone(zone)
	return err
}

// checkStateFiles saves the indexes, and replaces any bad copy of one, of the tip or
// of the lineage. If a write fails here, the owner's next write reports it.
func (s *Store) checkStateFiles() {
	check := func(f *stateFile) {
		if s.failure() != nil {
			return
		}
		bad, err := f.check()
		s.reportUnread(f)
		if s.fail(err) == nil && bad > 0 {
			s.log.Warn("a damaged copy of a file was written again; check the disk", "file", f.path)
		}
	}
	for _, t := range s.tables {
		t.mu.Lock()
		check(&t.indexFile)
		t.mu.Unlock()
	}
	s.tipMu.Lock()
	check(&s.tipFile)
	s.tipMu.Unlock()
	s.lineageMu.Lock()
	check(&s.lineageFile)
	s.lineageMu.Unlock()
	_ = s.saveIndexes()
}
