package store

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A failingDisk is a real one on which some look-ups fail.
type failingDisk struct {
	osDisk
	dead   string // a name that cannot be looked up, and so neither can anything below it
	err    error  // with which so many look-ups fail, after so many others
	after  int
	errors int
}

func (d *failingDisk) lookUp(path string) error {
	if d.dead != "" && strings.HasPrefix(path+"/", d.dead+"/") {
		return &fs.PathError{Op: "lookup", Path: path, Err: syscall.EBADMSG}
	}
	if d.after--; d.after < 0 && d.errors > 0 {
		d.errors--
		return &fs.PathError{Op: "lookup", Path: path, Err: d.err}
	}
	return nil
}

func (d *failingDisk) Open(path string, flag int) (file, error) {
	if err := d.lookUp(path); err != nil {
		return nil, err
	}
	f, err := d.osDisk.Open(path, flag)
	return unsynced{f}, err
}

func (d *failingDisk) List(dir string) ([]string, error) {
	if err := d.lookUp(dir); err != nil {
		return nil, err
	}
	return d.osDisk.List(dir)
}

func (d *failingDisk) MkdirAll(dir string) error {
	if err := d.lookUp(dir); err != nil {
		return err
	}
	return os.MkdirAll(dir, 0o700)
}

// An unsynced file saves time where no power is cut.
type unsynced struct{ file }

func (unsynced) Sync() error { return nil }

func putClaims(s *Store, height uint64) error { return s.PutClaims(height, claims(height)) }

// openWide opens a store whose claims lie in one file.
func openWide(t *testing.T, d disk, root string) *Store {
	s := newStore(d, root, chain, quiet, historyGeometry)
	must(t, s.load())
	return s
}

func wantClaims(t *testing.T, s *Store, heights ...uint64) {
	t.Helper()
	must(t, s.Scrub(t.Context()))
	for _, height := range heights {
		if _, err := s.Claims(height); err != nil {
			t.Fatalf("a confirmed write is hidden: the claims at %d: %v", height, err)
		}
	}
	readAll(t, s)
}

var deadNames = []string{"claims/000000000000", "claims"}

// withASpare returns a store that wrote height 1 to a file, and height 2 while that file's name was dead.
func withASpare(t *testing.T, name string) (*Store, *failingDisk) {
	d, root := new(failingDisk), t.TempDir()
	s := openWide(t, d, root)
	must(t, putClaims(s, 1))
	d.dead = filepath.Join(root, name)
	must(t, putClaims(s, 2))
	return s, d
}

func TestANameThatCannotBeLookedUpGetsASpareThatOutlastsFsck(t *testing.T) {
	for _, name := range deadNames {
		s, d := withASpare(t, name)
		wantClaims(t, openWide(t, d, s.dir), 2)
		d.dead = ""
		wantClaims(t, openWide(t, d, s.dir), 1, 2)
	}
}

// No test can damage a real inode, but a file where a folder should be is as unusable.
func TestAStoreWorksThoughTheFolderOfATableIsUnusable(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, Seals.String()), nil, 0o600))
	wantASealKept(t, dir)
}

func TestAStoreWorksThoughTheFolderOfATableCannotBeMade(t *testing.T) {
	dir := t.TempDir()
	must(t, os.Symlink(filepath.Join(dir, "a disk that is gone", "seals"), filepath.Join(dir, Seals.String())))
	wantASealKept(t, dir)
}

func wantASealKept(t *testing.T, dir string) {
	net := chaintest.New(1, 4, spec.Params{})
	for range 2 {
		s := chaintest.Must(Open(dir, net.Chain, slog.New(slog.DiscardHandler)))
		if s.Head().Sealed == 0 {
			must(t, s.PutSeals(net.Seal(1)))
		}
		_, err := s.Seal(1)
		must(t, err)
		must(t, s.Close())
	}
}

// writeWhileLookUpsFail has some look-ups in a row fail, at each step of a write in turn.
// It fails the test unless the next start finds all that was confirmed. Only an error of the machine may fail the write.
func writeWhileLookUpsFail(t *testing.T, err error, inARow int, prepare func() (*Store, *failingDisk), held ...uint64) {
	for step := 0; ; step++ {
		s, d := prepare()
		d.err, d.after, d.errors = err, step, inARow
		confirmed := held
		if putErr := putClaims(s, 3); putErr == nil {
			confirmed = append(confirmed, 3)
		} else if errors.Is(err, syscall.EIO) || !errors.Is(putErr, err) {
			t.Fatalf("with %d errors from step %d on, the write fails: %v", inARow, step, putErr)
		}
		untouched := d.errors == inARow
		d.errors, d.dead = 0, ""
		wantClaims(t, openWide(t, d, s.dir), confirmed...)
		if untouched {
			return
		}
	}
}

func TestAPassingReadErrorHidesNoWrite(t *testing.T) {
	writeWhileLookUpsFail(t, syscall.EIO, 1, func() (*Store, *failingDisk) {
		d := new(failingDisk)
		s := openWide(t, d, t.TempDir())
		must(t, putClaims(s, 1))
		return s, d
	}, 1)
}

func TestPassingReadErrorsInARowHideNoWrite(t *testing.T) {
	for _, name := range deadNames {
		for inARow := 1; inARow <= 3; inARow++ {
			writeWhileLookUpsFail(t, syscall.EIO, inARow, func() (*Store, *failingDisk) {
				s, d := withASpare(t, name)
				d.dead = ""
				return s, d
			}, 1, 2)
		}
	}
}

func TestALackOfDescriptorsNeitherHidesASpareNorSetsItAside(t *testing.T) {
	for _, name := range deadNames {
		for _, mended := range []bool{false, true} {
			writeWhileLookUpsFail(t, syscall.EMFILE, 1, func() (*Store, *failingDisk) {
				s, d := withASpare(t, name)
				if mended {
					d.dead = ""
				}
				return s, d
			}, 1, 2)
		}
	}
}

// A redo file has one copy. If a start cannot read that, the versions in its spare begin again at 1.
func TestAnOldRedoFileThatComesBackHidesNoRound(t *testing.T) {
	d, root := new(failingDisk), t.TempDir()
	put := func(s *Store, round uint64) { must(t, s.PutOpenings(round, openings(Span{round, round + 1})...)) }
	s := openWide(t, d, root)
	put(s, 1)
	put(s, 2)
	d.dead = filepath.Join(root, "openings.redo.0")
	put(openWide(t, d, root), 3)
	d.dead = ""
	must(t, os.Truncate(s.tables[Openings].path(1), 0)) // as a power cut may do
	must(t, second(openWide(t, d, root).Openings(1, 3)))
}

// One bad block of inodes can take both copies of a file. The versions in their spares must not begin again at 1.
func TestOldCopiesThatComeBackHideNoHandoverAndNoTip(t *testing.T) {
	d, net := newMemDisk(), changing()
	open := func() *Store {
		s := newStore(d, "/data", net.AtGenesis(), quiet, historyGeometry)
		must(t, s.load())
		return s
	}
	put := func(s *Store, height uint64) {
		must(t, s.PutHandovers(net.Handovers(1)[:net.CommitteeOfHeight(height+1).Number]...))
		must(t, errors.Join(s.PutClaims(height, net.Record(height)), s.PutTip(net.Block(height))))
	}
	s := open()
	for height := uint64(1); height <= 4; height++ {
		put(s, height)
	}
	for _, damaged := range []bool{true, false} {
		for _, name := range []string{"lineage.0", "lineage.1", "tip.0", "tip.1"} {
			d.files["/data/"+name].unopenable = damaged
		}
		if damaged {
			put(s, 5)
		}
		for _, copy := range []string{"lineage.0", "tip.0"} { // with the other, a start would wait
			d.files["/data/"+copy].unopenable = false
		}
		s = open()
	}
	if handovers, tip := s.chain.Newest().Number, s.Head().Certified; handovers != 3 || tip != 5 {
		t.Errorf("it had 3 handovers and the tip at height 5, and now has %d and %d", handovers, tip)
	}
}

// A new round is written with the rest of its sector, which must not be taken for blank because one read has failed.
func TestAFailedReadAsARoundIsAddedCostsNoEarlierRound(t *testing.T) {
	forBothRoles(t, func(t *testing.T, open func(testing.TB, disk) *Store) {
		d := newMemDisk()
		s := open(t, d)
		must(t, s.PutOpenings(1, openings(Span{1, 10})...))
		failures := 2 // since a read that fails is made again, sector by sector
		d.before = func(op, path string) error {
			if op == "read" && path == s.tables[Openings].path(1) {
				if failures--; failures >= 0 {
					return syscall.EIO
				}
			}
			return nil
		}
		must(t, s.PutOpenings(10, openings(Span{10, 11})...))
		d.before = nil
		must(t, second(s.Openings(1, 10)))
		must(t, second(open(t, d.afterPowerCut(nil)).Openings(1, 10)))
	})
}

// A reader that meets the errors first takes the rounds out of those that are held. The write must keep them all the same.
func TestReadsThatFailForAWhileCostNoRoundAndHoldUpNone(t *testing.T) {
	for _, readerFirst := range []bool{false, true} {
		forBothRoles(t, func(t *testing.T, open func(testing.TB, disk) *Store) {
			d := newMemDisk()
			s := open(t, d)
			must(t, s.PutOpenings(1, openings(Span{1, 10})...))
			d.before = func(op, path string) error {
				if op == "read" && path == s.tables[Openings].path(1) {
					return syscall.EIO
				}
				return nil
			}
			if readerFirst && second(s.Openings(1, 9)) == nil {
				t.Fatal("the read did not fail")
			}
			for round := uint64(10); round <= 12; round++ {
				must(t, s.PutOpenings(round, openings(Span{round, round + 1})...))
				if head := s.Head().Round; head != round {
					t.Errorf("round %d was added, and the head is at %d", round, head)
				}
			}
			d.before = nil
			must(t, s.PutOpenings(13, openings(Span{13, 14})...))
			must(t, second(s.Openings(1, 13)))
			must(t, second(open(t, d.afterPowerCut(nil)).Openings(1, 13)))
		})
	}
}
