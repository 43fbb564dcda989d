package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/internal/spec"
)

// A server believes any record whose checksum is right, and anybody can compute a checksum. Which records it meets
// depends on more than a start: the scrub finds those that the index hides, and damage makes another copy count.
// So an audit of somebody else's folder must see every seal, opening, tip and handover, wherever it lies.
// Commitments, shares and claims need no such search, since every read holds them to their headers (see belong.go).

// errUncheckable reports a file of which an audit cannot say what a server would make of it.
var errUncheckable = errors.New("it cannot be checked")

// Survey reads every file of a store from [Inspect], before anything else reads from it. If it succeeds, the store
// holds every seal and opening that a server could ever find in those files, no two copies of one disagree, and
// every copy of the lineage is part of the chain's. It returns the block in each copy of the tip, however old.
// The caller must verify those, and the seals and openings through the head.
func (s *Store) Survey(ctx context.Context) (tips [][]spec.Epoch, err error) {
	if err := s.surveyLineage(); err != nil {
		return nil, err
	}
	tips, err = s.surveyTips()
	if err != nil {
		return nil, err
	}
	for _, kind := range []Kind{Seals, Openings} {
		if err := s.tables[kind].survey(ctx); err != nil {
			return nil, err
		}
	}
	return tips, errors.Join(s.surveySealFiles(), s.surveyOpeningFiles())
}

// CheckPlain refuses links, whose targets could change after an audit, and pipes, on which it or a server would hang.
func CheckPlain(dir string) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && entry.Name() == "lost+found" { // it is root's, and no server looks there
			return fs.SkipDir
		}
		if err == nil && !entry.IsDir() && !entry.Type().IsRegular() {
			return fmt.Errorf("%s is neither a plain file nor a folder, so %w", path, errUncheckable)
		}
		return err
	})
}

// survey returns the value of every sound copy in every place. A copy that cannot be read now may be later.
func (f *stateFile) survey() (values [][]byte, err error) {
	for i := range f.copies {
		for _, path := range withSpare(f.copyPath(i)) {
			version, value, err := f.readCopy(path)
			switch {
			case err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF):
				return nil, fmt.Errorf("%w, so %w", err, errUncheckable)
			case version > math.MaxInt64: // later versions would wrap round, and this one would outrank them
				return nil, fmt.Errorf("%w file %s: its version is too high", spec.ErrMalformed, path)
			case value != nil:
				values = append(values, value)
			}
		}
	}
	return values, nil
}

func (s *Store) surveyLineage() error {
	values, err := s.lineageFile.survey()
	if err != nil {
		return err
	}
	handovers := s.chain.Handovers(1)
	if slices.ContainsFunc(handovers, func(h *spec.Handover) bool { return h.Changes == nil }) {
		return fmt.Errorf("%w lineage: a handover lacks its changes", spec.ErrMalformed)
	}
	verified := lineageValue(handovers)
	for _, value := range values {
		if _, err := extend(s.chain, value, s.chain.Extend); err != nil || !bytes.HasPrefix(verified, value) {
			return fmt.Errorf("%w lineage: a copy of it holds something else", spec.ErrInvalid)
		}
	}
	return nil
}

func (s *Store) surveyTips() (blocks [][]spec.Epoch, err error) {
	values, err := s.tipFile.survey()
	if err != nil {
		return nil, err
	}
	for _, value := range values {
		t, seal, err := s.parseTip(value)
		if errors.Is(err, ErrMissing) {
			return nil, fmt.Errorf("a copy of the tip: %w", err)
		} else if err != nil {
			return nil, fmt.Errorf("%w copy of the tip: %w", spec.ErrMalformed, err)
		}
		if len(seal) > 0 {
			s.tables[Seals].holdInMemory(s.tables[Seals].runOf(t.height-1, seal))
		}
		blocks = append(blocks, s.blockOf(t))
	}
	return blocks, nil
}

// runOf returns the slot of one record.
func (t *table) runOf(number uint64, record []byte) run {
	r := t.newRun(Span{number, number + 1})
	r.set(number, record)
	return r
}

// holdInMemory has an inspected store show records as if they had been written.
func (t *table) holdInMemory(r run) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.recovered = append(t.recovered, r)
	t.publish(r.sound(), nil)
}

// recoverInMemory is [table.replayRedo] for an inspected store.
func (t *table) recoverInMemory() error {
	if t.redoFile.copies == 0 {
		return nil
	}
	values, err := t.redoFile.everyValue()
	for _, value := range values {
		if !t.isRedo(value) {
			return fmt.Errorf("%w file %s: it does not hold sectors of one zone", spec.ErrMalformed, t.redoFile.path)
		}
		t.recovered = append(t.recovered, t.parseRedo(value))
	}
	return err
}

// isRedo reports whether a value has the shape that [table.writeShared] gives it.
func (t *table) isRedo(value []byte) bool {
	if len(value) <= 8 || (len(value)-8)%sectorSize != 0 || binary.BigEndian.Uint64(value) > math.MaxInt64 {
		return false
	}
	r := t.parseRedo(value)
	return t.sectorsOf(r.Span) == r.Span && r.End <= t.zoneOf(r.First).End
}

// survey makes the table hold every sound record in every place, whatever its index says.
func (t *table) survey(ctx context.Context) error {
	if _, err := t.redoFile.survey(); err != nil {
		return err
	}
	for _, r := range t.recovered {
		if err := t.adopt(r); err != nil {
			return err
		}
	}
	files, err := t.listFiles()
	if err != nil {
		return fmt.Errorf("%w, so %w", err, errUncheckable)
	}
	lost := parseIndex(t.indexFile.value).held
	for _, slots := range files {
		for _, path := range t.places(slots.First) {
			sound, err := t.surveyFile(ctx, path, slots)
			if err != nil {
				return err
			}
			lost = lost.minus(sound)
		}
	}
	if len(lost) > 0 { // which is damage even if a start would restore them
		return fmt.Errorf("%s from %d: %w: %w", t.kind, lost[0].First, ErrMissing, ErrDamaged)
	}
	indexes, err := t.indexFile.survey()
	for _, value := range indexes {
		// An index can move the head, and so needs the record that proves it.
		if end := parseIndex(value).end; end > t.contents.Load().held.end() {
			return fmt.Errorf("%s at %d: %w: %w", t.kind, end-1, ErrMissing, ErrDamaged)
		}
	}
	return err
}

// surveyFile adopts the sound records of one file, and returns their numbers.
func (t *table) surveyFile(ctx context.Context, path string, slots Span) (sound spans, err error) {
	f, err := t.store.disk.Open(path, os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w, so %w", err, errUncheckable)
	}
	defer f.Close()
	for first, ended := slots.First, false; first < slots.End && !ended; {
		r := t.newRun(t.zoneOf(first))
		_, err := f.ReadAt(r.data, t.offset(first))
		first, ended = r.End, errors.Is(err, io.EOF)
		if err != nil && !ended {
			return nil, fmt.Errorf("%w, so %w", err, errUncheckable)
		}
		if err := errors.Join(t.adopt(r), ctx.Err()); err != nil {
			return nil, err
		}
		sound = sound.union(r.sound())
	}
	return sound, nil
}

// adopt makes the table hold the sound records of one place. They must agree with those that a read gives.
func (t *table) adopt(place run) error {
	shown, err := t.read(place.Span, false)
	if err != nil {
		return err
	}
	sound := place.sound()
	for _, s := range sound {
		if s.First < t.kind.first() {
			return fmt.Errorf("%w store: it holds %s at %d", spec.ErrInvalid, t.kind, s.First)
		}
		for number := s.First; number < s.End; number++ {
			if !t.isAsGood(place.record(number), shown.record(number)) {
				return fmt.Errorf("%w store: two copies of the %s at %d differ", spec.ErrInvalid, t.kind, number)
			}
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.publish(sound, nil)
	return nil
}

// isAsGood reports whether another copy of a record is valid if the one that is shown is. Two honest copies of a
// seal may come from different servers, and then end with different certificates of the same header.
func (t *table) isAsGood(other, shown []byte) bool {
	if same := bytes.Equal(other, shown); same || t.kind != Seals {
		return same
	}
	a, errA := t.chain.ParseSeal(other)
	b, errB := t.chain.ParseSeal(shown)
	return errA == nil && errB == nil && a.NextHeader == b.NextHeader && t.chain.CheckSeal(a) == nil
}

// surveySealFiles refuses files whose slots are not settled. A later handover may begin an era
// at any height above the sealed ones, and a file of that name would then be cut into other seals.
func (s *Store) surveySealFiles() error {
	t := s.tables[Seals]
	for _, dir := range withSpare(t.dir) {
		names, err := s.disk.List(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, name := range names {
			if slots, ok := t.parseName(strings.TrimSuffix(name, spareSuffix)); ok && slots.First <= s.Head().Sealed {
				continue
			}
			path := filepath.Join(dir, name)
			if size, err := sizeOf(s.disk, path); err != nil || size > 0 { // a crash can leave an empty one
				return fmt.Errorf("%s belongs to no sealed block, so %w; remove it", path, errUncheckable)
			}
		}
	}
	return nil
}

// surveyOpeningFiles refuses files whose numbers are too high to be listed. An index could still lead a server to them.
func (s *Store) surveyOpeningFiles() error {
	for _, dir := range withSpare(s.tables[Openings].dir) {
		names, err := s.disk.List(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, name := range names {
			_, err := strconv.ParseUint(strings.TrimSuffix(name, spareSuffix), 10, numberBits)
			if errors.Is(err, strconv.ErrRange) {
				return fmt.Errorf("%s belongs to no round, so %w; remove it", filepath.Join(dir, name), errUncheckable)
			}
		}
	}
	return nil
}
