package store

import (
	"errors"
	"math/rand/v2"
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
