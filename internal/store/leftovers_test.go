package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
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
			readAll(t, s)
			readAll(t, s.pending)
		}
	}
}

func TestLeftoversOfTwoCrashesAreNotTakenForOtherBlocks(t *testing.T) {
	if known.Bug(t, "K8", `commitments at 8 are wrong`) {
		return
	}
	d := withLeftovers(t, openOn)
	first, last := shares(102), shares(103)
	first.Epoch, last.Epoch = 8, 9
	must(t, openOn(t, d).PutShares(first, last))
	s := openOn(t, d.afterPowerCut(nil))
	must(t, errors.Join(certify(s, 4), certify(s, 5)))
	readAll(t, s)
}

func TestATipThatAResumeReplacedLeavesNothingBehind(t *testing.T) {
	if known.Bug(t, "K8", `commitments at 6 are wrong`) {
		return
	}
	d := newMemDisk()
	s := openOn(t, d)
	must(t, grow(s, 2))
	first, last := shares(100), shares(101)
	first.Epoch, last.Epoch = 6, 7
	lost := chaintest.ShapedSeal(chain, 4, randomBytes(Seals, 100, chain.SealSizeAt(4)))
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
