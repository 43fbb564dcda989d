package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

// withLeftovers returns the disk of a store that died before the tip of a block at height 4, which others then replaced.
func withLeftovers(t *testing.T, open func(testing.TB, disk) *Store) *memDisk {
	d := newMemDisk()
	s := open(t, d)
	must(t, grow(s, 2))
	first, last := shares(100), shares(101)
	first.Epoch, last.Epoch = 6, 7
	must(t, errors.Join(s.PutShares(first, last), s.PutClaims(4, claims(101))))
	return d.afterPowerCut(nil)
}

func TestWhatACrashLeftOfOneBlockIsNotTakenForAnothers(t *testing.T) {
	for name, news := range map[string]func(*Store) error{
		"the block":     func(s *Store) error { return certify(s, 4) },
		"a later block": func(s *Store) error { return certify(s, 5) },
		"a seal":        func(s *Store) error { return s.PutSeals(seal(3)) },
		"a round":       func(s *Store) error { return s.PutOpenings(70, openings(Span{70, 71})...) },
	} {
		t.Run(name, func(t *testing.T) {
			forBothRoles(t, func(t *testing.T, open func(testing.TB, disk) *Store) {
				random, d := rand.New(rand.NewPCG(1, 1)), withLeftovers(t, open)
				s := open(t, d)
				finish := func(s *Store) {
					must(t, errors.Join(news(s), s.Scrub(t.Context()), refill(s), refill(s)))
					readAll(t, s)
					if s.pending != nil {
						readAll(t, s.pending)
					}
				}
				atEveryWrite(t, d, s, func() error { return news(s) }, func(view) { finish(open(t, d.afterPowerCut(random))) })
				finish(s)
			})
		})
	}
}

// A restore fills the first copy alone, and an old data folder may come back beside a newer second copy.
func TestLeftoversInOneCopyGiveWayToTheOthersBlock(t *testing.T) {
	for _, dir := range []string{"/data", "/pending"} {
		for _, height := range []uint64{4, 5} {
			d := withLeftovers(t, openMemberOn)
			must(t, certify(openAt(t, d, dir), height))
			s := openMemberOn(t, d)
			must(t, refill(s))
			wantWhole(t, s)
			readAll(t, s.pending)
		}
	}
}

// The first copy was restored, but for the block at height 4. Its openings move the second copy's head as cues.
func TestCuesDoNotCarryTheSecondCopyPastItsLeftovers(t *testing.T) {
	for _, last := range []uint64{8 * blockRounds, 9 * blockRounds} { // the second copy then begins at height 4, or 5
		d := withLeftovers(t, openMemberOn)
		must(t, openOn(t, d).PutOpenings(1, openings(Span{1, last + 1})...))
		for range 2 {
			s := openMemberOn(t, d)
			must(t, s.checkPending(t.Context()))
			wantLeftoversHidden(t, s)
			wantLeftoversHidden(t, s.pending)
		}
		s := openMemberOn(t, d)
		must(t, errors.Join(refill(s), refill(s), s.checkPending(t.Context())))
		readAll(t, s)
		readAll(t, s.pending)
	}
}

// wantLeftoversHidden fails if a store that has no header at height 4 gives anything of that block.
func wantLeftoversHidden(t *testing.T, s *Store) {
	t.Helper()
	for epoch := uint64(6); epoch < 8; epoch++ {
		for _, err := range []error{second(s.Commitments(epoch)), second(s.Encrypted(epoch)), second(s.Claims(4))} {
			if !errors.Is(err, ErrMissing) && !errors.Is(err, ErrPruned) {
				t.Errorf("with no header at height 4, a read there gives %v", err)
			}
		}
	}
}

func TestLeftoversOfTwoCrashesAreNotTakenForOtherBlocks(t *testing.T) {
	d := withLeftovers(t, openOn)
	first, last := shares(102), shares(103)
	first.Epoch, last.Epoch = 8, 9
	must(t, openOn(t, d).PutShares(first, last))
	s := openOn(t, d.afterPowerCut(nil))
	must(t, errors.Join(certify(s, 4), certify(s, 5)))
	readAll(t, s)
}

func TestATipThatAResumeReplacedLeavesNothingBehind(t *testing.T) {
	d := newMemDisk()
	s := openOn(t, d)
	must(t, grow(s, 2))
	first, last := shares(100), shares(101)
	first.Epoch, last.Epoch = 6, 7
	lost := sealOf(4, claims(101), first, last)
	must(t, errors.Join(s.PutShares(first, last), s.PutClaims(4, claims(101)), s.PutTip(lost.Epochs, seal(3))))
	s = openOn(t, d.afterPowerCut(nil))
	must(t, errors.Join(certify(s, 5), refill(s)))
	readAll(t, s)
}

func TestHistoryThatHasLostItsHeadIsNotErased(t *testing.T) {
	d := newMemDisk()
	s := openOn(t, d)
	for epoch := range uint64(20) {
		must(t, s.PutShares(shares(epoch)))
	}
	s = openOn(t, d)
	must(t, s.PutSeals(seal(10)))
	if held := readAll(t, s).held[Shares]; !held.covers(Span{2, 20}) {
		t.Errorf("it holds the shares of epochs %v", held)
	}
}

// Whichever way a wrong record has come to the disk, as from a release that kept it, its header shows it up.
func TestContentsThatTheirHeaderContradictsAreHoles(t *testing.T) {
	d := history(t, 4)
	s := openOn(t, d)
	for kind, number := range map[Kind]uint64{Commitments: 3, Shares: 2, Claims: 2} {
		table := s.tables[kind]
		r := table.newRun(Span{number, number + 1})
		r.set(number, wantedRecord(table, 100))
		must(t, table.write(r, spans{r.Span}, nil))
	}
	s = openOn(t, d)
	must(t, s.Scrub(t.Context()))
	for _, kind := range blockContents {
		if holes := s.Missing(kind); Count(holes) != 1 {
			t.Errorf("the holes in the %s are %v", kind, holes)
		}
	}
	must(t, refill(s))
	wantWhole(t, s)
}

func TestNothingReplacesContentsThatTheirHeaderHolds(t *testing.T) {
	s := openOn(t, history(t, 2))
	other := shares(100)
	for other.Epoch = range uint64(6) { // of two sealed blocks, and of the tip
		must(t, errors.Join(s.PutShares(other), s.PutClaims(chain.HeightOf(other.Epoch), claims(101))))
	}
	wantWhole(t, s)
}

func TestContentsAreNotServedUntilTheirHeaderIsHeld(t *testing.T) {
	s := openOn(t, withLeftovers(t, openOn))
	must(t, certify(s, 6))
	wantLeftoversHidden(t, s)
	if got := s.Servable(Claims); !slices.Equal(got, []Span{{1, 3}, {6, 7}}) {
		t.Errorf("it would serve the claims of %v", got)
	}
}

func TestABlocksRecordsAreHeldToOneReadOfItsSeal(t *testing.T) {
	d := history(t, 3)
	s := openOn(t, d)
	seals, reads := s.tables[Seals].path(1), 0
	d.before = func(op, path string) error {
		if op == "read" && path == seals {
			reads++
		}
		return nil
	}
	if s.checkContents(spans{{1, 2}}); reads > 1 {
		t.Errorf("the seal was read %d times", reads)
	}
}
