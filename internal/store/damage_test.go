package store

import (
	"bytes"
	"errors"
	"flag"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var injuries = flag.Int("injuries", 120, "random sets of injuries to try")

const (
	deleted = iota
	truncated
	bitFlipped
	zeroed
	unreadableSector
	unopenable
	misdirected // a sector of another place lands here
	stale       // the file is as it was some blocks ago
	injuryKinds
)

func injure(d, older *memDisk, path string, injury uint8, at uint32) {
	f := d.files[path]
	if f == nil || len(f.cached) == 0 {
		return
	}
	i := int(at/8) % len(f.cached)
	switch injury % injuryKinds {
	case deleted:
		delete(d.files, path)
	case truncated:
		f.cached = f.cached[:i]
	case bitFlipped:
		f.cached[i] ^= 1 << (at % 8)
	case zeroed:
		clear(f.cached[i:min(i+512, len(f.cached))])
	case unreadableSector:
		f.unreadable[i/sectorSize] = true
	case unopenable:
		f.unopenable = true
	case misdirected:
		paths := d.paths()
		copy(sector(f.cached, i/sectorSize), sector(d.files[paths[int(at)%len(paths)]].cached, int(at>>20)%2))
	case stale:
		f.cached = nil
		if old := older.files[path]; old != nil {
			f.cached = bytes.Clone(old.cached)
		}
	}
	f.stored = bytes.Clone(f.cached)
}

// unharmed returns the records whose bytes can still be read as they were.
func unharmed(s *Store, whole, injured *memDisk) (v view) {
	for _, t := range s.tables {
		for _, span := range s.Held(t.kind) {
			for number := span.First; number < span.End; number++ {
				from := int(t.offset(number))
				to := from + t.recordStart() + len(wantedRecord(t, number)) + checksumSize
				f := injured.files[t.path(number)]
				sound := f != nil && !f.unopenable && len(f.cached) >= to &&
					bytes.Equal(f.cached[from:to], whole.files[t.path(number)].cached[from:to])
				for i := from / sectorSize; sound && i*sectorSize < to; i++ {
					sound = !f.unreadable[i]
				}
				if sound {
					v.held[t.kind] = v.held[t.kind].push(Span{number, number + 1})
				}
			}
		}
	}
	return v
}

// A patient is a sound store, to be injured again and again.
type patient struct {
	store        *Store
	whole, older *memDisk
}

func newPatient(t testing.TB) patient {
	whole := history(t, 10)
	return patient{openOn(t, whole), whole, history(t, 8)}
}

// heal checks that damage cost only the records that it hit, and that storing
// those again is the whole repair. It returns what was left before that.
func (p patient) heal(t testing.TB, d *memDisk, s *Store) view {
	t.Helper()
	wanted := unharmed(p.store, p.whole, d)
	if s == nil {
		s = openOrGiveUp(t, d)
	}
	left := readAll(t, s)
	if left.lostFrom(wanted) != "" { // with both copies of an index stale, only the scrub can tell
		must(t, s.Scrub(t.Context()))
	}
	if lost := readAll(t, s).lostFrom(wanted); lost != "" {
		t.Fatalf("sound records were discarded:%s", lost)
	}
	must(t, refill(s))
	must(t, grow(s, 11))
	must(t, s.Scrub(t.Context()))
	must(t, refill(s))
	wantWhole(t, s)
	wantWhole(t, openOn(t, d.afterPowerCut(nil)))
	return left
}

// openOrGiveUp does what an operator does if no copy of the tip can be read. Nothing else may hold up a start.
func openOrGiveUp(t testing.TB, d *memDisk) *Store {
	s := newStore(d, "/data", chain, quiet, small)
	err := s.load()
	if unread, ok := errors.AsType[*durable.UnreadableError](err); ok && s.tipFile.value == nil && strings.Contains(unread.Path, "/tip.") {
		must(t, d.Remove(unread.Path))
		return openOrGiveUp(t, d)
	}
	must(t, err)
	return s
}

func TestOneInjuryToAnyFileCostsOnlyTheRecordsHit(t *testing.T) {
	t.Parallel()
	p, random := newPatient(t), rand.New(rand.NewPCG(1, 1))
	for _, path := range p.whole.paths() {
		if name := path[strings.LastIndex(path, "/")+1:]; name > "000000000009" && name < "000000000020" {
			continue // these files are like their neighbours
		}
		for injury := range uint8(injuryKinds) {
			d := p.whole.afterKill()
			at := random.Uint32()
			if strings.Contains(path, ".") {
				at %= 8 * 100 // the rest of such a file may be padding
			}
			injure(d, p.older, path, injury, at)
			wanted := unharmed(p.store, p.whole, d)
			wanted.round, wanted.certified, wanted.tip = 10*blockRounds, 11, 11
			if lost := p.heal(t, d, nil).lostFrom(wanted); lost != "" {
				t.Errorf("injury %d to %s at %d also lost%s", injury, path, at, lost)
			}
		}
	}
}

func TestAnyDamageIsFoundAndRepaired(t *testing.T) {
	t.Parallel()
	p := newPatient(t)
	for seed := range uint64(*injuries) {
		t.Run("", func(t *testing.T) {
			d, random := p.whole.afterKill(), rand.New(rand.NewPCG(seed, 0))
			var running *Store
			if seed%2 == 0 {
				running = openOn(t, d)
			}
			for range 1 + random.IntN(20) {
				paths := d.paths()
				path, injury, at := paths[random.IntN(len(paths))], uint8(random.IntN(injuryKinds)), random.Uint32()
				t.Logf("seed %d: injury %d to %s at %d", seed, injury, path, at)
				injure(d, p.older, path, injury, at)
			}
			p.heal(t, d, running)
		})
	}
}

func TestARepairThatCannotBeReadBackStaysAHole(t *testing.T) {
	for _, kind := range kinds {
		d := history(t, 10)
		s := openOn(t, d)
		file := s.tables[kind].path(1)
		d.before = func(op, path string) error {
			if op == "read" && path == file {
				return syscall.EIO
			}
			return nil
		}
		must(t, s.Scrub(t.Context()))
		holes := s.Missing(kind)
		must(t, refill(s))
		if len(holes) == 0 || !slices.Equal(s.Missing(kind), holes) || !slices.Equal(s.Unreadable(kind), holes) {
			t.Errorf("of the %s %v, %v are missing and %v unreadable", kind, holes, s.Missing(kind), s.Unreadable(kind))
		}
		d.before = nil
		must(t, s.Scrub(t.Context()))
		if left := s.Unreadable(kind); len(left) > 0 {
			t.Errorf("the %s %v count as unreadable on a disk that has recovered", kind, left)
		}
		wantWhole(t, s)
	}
}

// FuzzDisk reaches every decoder of the bytes on a disk.
func FuzzDisk(f *testing.F) {
	p := newPatient(f)
	f.Add([]byte{3, 2, 0, 99, 20, 1, 7, 7})
	f.Fuzz(func(t *testing.T, plan []byte) {
		d, paths := p.whole.afterKill(), p.whole.paths()
		for ; len(plan) >= 4 && len(d.files) > 0; plan = plan[4:] {
			injure(d, p.older, paths[int(plan[0])%len(paths)], plan[1], uint32(plan[2])<<8|uint32(plan[3]))
		}
		p.heal(t, d, nil)
	})
}

func TestWithoutItsIndexesAStoreStillServesEverything(t *testing.T) {
	p := newPatient(t)
	for _, injury := range []uint8{deleted, bitFlipped, stale} {
		d := p.whole.afterKill()
		for _, path := range d.paths() {
			if strings.Contains(path, ".index") {
				injure(d, p.older, path, injury, 700)
			}
		}
		wantKept(t, openOn(t, d), viewOf(p.store))
	}
}

func TestOneLostIndexHidesNoHole(t *testing.T) {
	for _, lost := range []string{"/data/openings.index.0", "/data/openings.index.1"} {
		d := newMemDisk()
		s := openOn(t, d)
		must(t, errors.Join(s.PutOpenings(200, openings(Span{200, 2000})...), d.Remove(lost)))
		if holes := openOn(t, d).Missing(Openings); !slices.Equal(holes, []Span{{1, 200}}) {
			t.Errorf("without %s, rounds %v are missing", lost, holes)
		}
	}
}

func TestAFolderThatCannotBeListedCostsNothing(t *testing.T) {
	p := newPatient(t)
	p.whole.before = func(op, _ string) error {
		if op == "list" {
			return syscall.EIO
		}
		return nil
	}
	wantKept(t, openOn(t, p.whole), viewOf(p.store))
}

// The index in somebody else's folder can claim any span, and a start or a scrub would go through it zone by zone.
func TestAnIndexHoldsNothingThatHasNoFile(t *testing.T) {
	const far = 1 << 60
	for name, listing := range map[string]error{"no spare folder": fs.ErrNotExist, "a file in its place": syscall.ENOTDIR} {
		for _, end := range []uint64{0, far} {
			d := history(t, 10)
			shares := openOn(t, d).tables[Shares]
			x := parseIndex(shares.indexFile.value)
			x.end, x.held = max(x.end, end), x.held.push(Span{1 << 20, far})
			d.before = func(op, path string) error {
				if op == "list" && strings.HasSuffix(path, spareSuffix) {
					return listing
				}
				return nil
			}
			held, err := shares.presumeHeld(x)
			if must(t, err); held.end() > 1<<20 || !held.covers(Span{0, 1}) {
				t.Errorf("with %s, and an index that ends at %d, it holds %v", name, x.end, held)
			}
		}
	}
}

// A file's name can be damaged too, and must not move the head.
func TestAStrayFileIsIgnored(t *testing.T) {
	d := history(t, 10)
	s := openOn(t, d)
	for _, table := range s.tables {
		for i := range uint64(newestZones) {
			d.files[table.path(1<<30+i*table.eraOf(0).perFile)] = newMemData(d.files[table.path(1)].cached)
		}
	}
	if after, before := viewOf(openOn(t, d)), viewOf(s); after.lostFrom(before)+before.lostFrom(after) != "" {
		t.Errorf("it held %v, and now %v", before, after)
	}
}

func TestARecordIsBoundToItsPlace(t *testing.T) {
	l := newLayout("", chain, Commitments, small)
	r := l.newRun(Span{5, 6})
	r.set(5, shares(5).Commitments)
	otherKind, otherChain := newLayout("", chain, Commitments, small), newLayout("", chain, Commitments, small)
	otherKind.kind, otherChain.chain = Shares, chaintest.New(2, 4, spec.Params{}).Chain
	for name, moved := range map[string]run{
		"number": {l, Span{6, 7}, r.size, r.slot, r.data},
		"kind":   {otherKind, r.Span, r.size, r.slot, r.data},
		"chain":  {otherChain, r.Span, r.size, r.slot, r.data},
	} {
		if len(r.sound()) != 1 || len(moved.sound()) != 0 {
			t.Errorf("a record passes under another %s", name)
		}
	}
}

func flip(d *memDisk, t *table, number uint64) {
	d.change(t.path(number), func(data []byte) []byte { data[t.offset(number)] ^= 1; return data })
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func TestAReadTurnsDamageIntoAHole(t *testing.T) {
	d := history(t, 10)
	s := openOn(t, d)
	for kind, read := range map[Kind]func() error{
		Seals:       func() error { return second(s.Round(3 * blockRounds)) },
		Openings:    func() error { return second(s.Openings(1, 200)) },
		Commitments: func() error { return second(s.Shares(3)) },
		Shares:      func() error { return second(s.Shares(3)) },
	} {
		flip(d, s.tables[kind], 3)
		changed := s.Head().Changed
		if err := read(); !errors.Is(err, ErrMissing) || !errors.Is(err, ErrDamaged) || !isClosed(changed) {
			t.Errorf("damaged %s gave %v", kind, err)
		}
		if holes := s.Missing(kind); !slices.Equal(holes, []Span{{3, 4}}) {
			t.Errorf("%s %v are missing", kind, holes)
		}
		changed = s.Head().Changed
		must(t, refill(s))
		must(t, read())
		if !isClosed(changed) {
			t.Errorf("nobody was told that the hole in %s was filled", kind)
		}
	}
}

func TestAWriteReplacesDamageThatNobodyHasFound(t *testing.T) {
	d := history(t, 2)
	s := openOn(t, d)
	for _, kind := range kinds {
		flip(d, s.tables[kind], 1)
		must(t, fill(s, kind, Span{1, 2}))
	}
	wantWhole(t, s)
}

func TestAPassingFaultCostsNothing(t *testing.T) {
	d := history(t, 2)
	s := openOn(t, d)
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.ENOMEM, syscall.EIO} {
		d.before = func(string, string) error { return errno }
		if err := second(s.Round(1)); err == nil || errors.Is(err, ErrMissing) != (errno == syscall.EIO) {
			t.Errorf("%v gave %v", errno, err)
		}
		d.before = nil
		if errno == syscall.EIO {
			must(t, s.Scrub(t.Context())) // it takes back what reads again
		}
		wantWhole(t, s)
	}
}

func TestAStartFindsRecentDamageAndDeletedFiles(t *testing.T) {
	d := history(t, 30)
	s := openOn(t, d)
	for kind, number := range map[Kind]uint64{Seals: 17, Openings: 5, Commitments: 54, Shares: 54} {
		flip(d, s.tables[kind], number)
		must(t, d.Remove(s.tables[kind].path(number/8+512*uint64(kind%2))))
	}
	after := openOn(t, d)
	claimed := viewOf(after)
	if lost := readAll(t, after).lostFrom(claimed); lost != "" {
		t.Errorf("only reads found the damage to%s", lost)
	}
}

func TestALostTipIsMissingUntilItIsStoredAgain(t *testing.T) {
	d := history(t, 2)
	must(t, errors.Join(d.Remove("/data/tip.0"), d.Remove("/data/tip.1")))
	s := openOn(t, d)
	if err := second(s.Tip()); !errors.Is(err, ErrMissing) || s.Head().Certified != 3 {
		t.Fatalf("at height %d: %v", s.Head().Certified, err)
	}
	must(t, s.PutTip(seal(3).Epochs))
	wantWhole(t, s)
}
