package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Every kind of record changes its size at heights 4 and 6, in the middle of a zone.
var changing = sync.OnceValue(func() *chaintest.Network {
	return chaintest.Changing(1, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})
})

const changingHeights = 7

// startOn opens a member's store as a new process does, knowing only the genesis.
func startOn(t *testing.T, d disk) *Store {
	t.Helper()
	c, g := changing().AtGenesis(), geometry{zoneBytes: 8 * sectorSize, zonesPerFile: 2}
	s, pending := newStore(d, "/data", c, quiet, g), newStore(d, "/pending", c, quiet, g)
	must(t, errors.Join(s.load(), pending.load(), s.attachPending(pending)))
	return s
}

// follow stores the blocks that the store lacks, as agreement does.
func follow(s *Store) (err error) {
	net := changing()
	for height := s.Head().Certified + 1; height <= changingHeights && err == nil; height++ {
		err = s.PutShares(net.Shares(2*height-2), net.Shares(2*height-1))
		err = errors.Join(err, s.PutClaims(height, net.Record(height)))
		if next := net.CommitteeOfHeight(height + 1); next != net.CommitteeOfHeight(height) {
			err = errors.Join(err, s.PutHandovers(next.Handover()))
		}
		var seals []*spec.Seal
		if height > 1 {
			seals = append(seals, net.Seal(height-1))
		}
		err = errors.Join(err, s.PutTip(net.Block(height), seals...))
	}
	return err
}

func wantAllOfChanging(t *testing.T, s *Store) {
	t.Helper()
	net := changing()
	for epoch := range net.FirstEpoch(changingHeights) {
		want, _ := net.Epoch(epoch)
		e, errEpoch := s.Epoch(epoch)
		shares, errShares := s.Shares(epoch)
		must(t, errors.Join(errEpoch, errShares, second(s.Seal(net.HeightOf(epoch)))))
		if !bytes.Equal(e.Bytes(), want.Bytes()) || !bytes.Equal(shares.Encrypted, net.Shares(epoch).Encrypted) {
			t.Fatalf("epoch %d is wrong", epoch)
		}
	}
	must(t, s.chain.CheckBlock(chaintest.Must(s.Tip())))
}

func TestAPowerCutAtEveryWriteAcrossHandovers(t *testing.T) {
	d, random := newMemDisk(), rand.New(rand.NewPCG(1, 1))
	s := startOn(t, d)
	atEveryWrite(t, d, s, func() error { return follow(s) }, func(seen view) {
		after := startOn(t, d.afterPowerCut(random))
		if lost := viewOf(after).lostFrom(seen); lost != "" || after.chain.Newest().Number < s.chain.Newest().Number {
			t.Fatalf("at height %d it lost a handover or%s", seen.certified, lost)
		}
		if random.IntN(10) == 0 {
			must(t, follow(after))
			wantAllOfChanging(t, after)
		}
	})
	wantAllOfChanging(t, startOn(t, d))
}

func TestAnyOneCopyOfTheLineageIsEnough(t *testing.T) {
	whole := t.TempDir()
	open := func() *Store {
		data, pending := filepath.Join(whole, "data"), filepath.Join(whole, "pending")
		return chaintest.Must(OpenMember(data, pending, changing().AtGenesis(), quiet))
	}
	s := open()
	must(t, errors.Join(follow(s), s.Close()))
	copies := []string{"data/lineage.0", "data/lineage.1", "pending/lineage.0", "pending/lineage.1"}
	for sound := range copies { // each start must also repair the others, for the next
		for i, name := range copies {
			if i != sound {
				must(t, writeParts(osDisk{}, withSpare(filepath.Join(whole, name)), part{500, []byte("bad")}))
			}
		}
		s = open()
		wantAllOfChanging(t, s)
		if lost := s.tables[Shares].damagedTotal.Load(); lost > 0 {
			t.Errorf("with only %s, %d records were taken for damaged", copies[sound], lost)
		}
		must(t, s.Close())
	}
}

func TestALostLineageHidesWhatRestsOnItUntilItIsBack(t *testing.T) {
	d := newMemDisk()
	must(t, follow(startOn(t, d)))
	for _, path := range []string{"/data/lineage.0", "/data/lineage.1", "/pending/lineage.0", "/pending/lineage.1"} {
		must(t, d.Remove(path))
	}
	s := startOn(t, d)
	for i, err := range []error{second(s.Tip()), second(s.Epoch(4)), second(s.Seal(3)), second(s.Seal(5))} {
		if !errors.Is(err, ErrMissing) {
			t.Errorf("read %d gave %v", i, err)
		}
	}
	must(t, s.PutHandovers(changing().Handovers(1)...))
	must(t, s.Scrub(t.Context()))
	for _, hole := range s.Missing(Shares) { // those written since the index was saved
		for epoch := hole.First; epoch < hole.End; epoch++ {
			must(t, s.PutShares(changing().Shares(epoch)))
		}
	}
	wantAllOfChanging(t, s)
}

func TestOnlyValidHandoversAreStored(t *testing.T) {
	d := newMemDisk()
	s, all := startOn(t, d), changing().Handovers(1)
	forged, changed := *all[1], s.Head().Changed
	forged.Certificate = all[0].Certificate
	for name, err := range map[string]error{
		"a skipped handover":         s.PutHandovers(all[1]),
		"a brief handover":           s.PutHandovers(all[0].Brief()),
		"a tip without its handover": s.PutTip(changing().Block(2)),
		"a forged handover":          s.PutHandovers(all[0], &forged, all[2]),
	} {
		if err == nil {
			t.Errorf("%s was taken", name)
		}
	}
	if known := startOn(t, d.afterPowerCut(nil)).chain.Newest().Number; known != 1 || !isClosed(changed) {
		t.Errorf("%d handovers were kept, or nobody was told", known)
	}
}

// Operators may resume past a block that only an absent member holds. Its handover is certified all the same.
func TestAHandoverThatTheStoredBlocksContradictIsRefused(t *testing.T) {
	net, lost := chaintest.New(1, 7, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2}), changing().Handovers(1)[0]
	for tip := uint64(1); tip <= 3; tip++ { // the handover is at height 2
		d := newMemDisk()
		s := startOn(t, d)
		must(t, errors.Join(s.PutClaims(tip, net.Record(tip)), s.PutTip(net.Block(tip))))
		for _, s := range []*Store{startOn(t, d.afterKill()), s} {
			err := s.PutHandovers(lost)
			if taken := s.chain.Newest().Number > 0; taken != (tip == 1) || taken == errors.Is(err, spec.ErrConflict) {
				t.Errorf("with the tip at height %d, its being taken is %v, and the error is %v", tip, taken, err)
			}
		}
	}
}

func TestSealsContradictAHandoverThoughTheTipIsLost(t *testing.T) {
	net, lost := chaintest.New(1, 7, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2}), changing().Handovers(1)[0]
	for sealed := uint64(1); sealed <= 4; sealed++ { // the handover is at height 2
		s := startOn(t, newMemDisk())
		must(t, s.PutSeals(net.Seal(sealed)))
		err := s.PutHandovers(lost)
		if taken := s.chain.Newest().Number > 0; taken != (sealed == 1) || taken == errors.Is(err, spec.ErrConflict) {
			t.Errorf("with the seal of height %d, its being taken is %v, and the error is %v", sealed, taken, err)
		}
	}
}

// A renewal changes no record's size, so the seal of its block can be read without it.
func TestSealsContradictNoHandoverOfTheirOwn(t *testing.T) {
	net := chaintest.New(1, 7, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})
	handover := net.Change(2, spec.Changes{Renewals: net.Renew(2, 1)})
	for sealed := uint64(1); sealed <= 3; sealed++ {
		s := startOn(t, newMemDisk())
		must(t, s.PutSeals(net.Seal(sealed)))
		must(t, s.PutHandovers(handover))
	}
}
