package store

import (
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// wantRecent fails unless a store has the tip, and every block from a height on.
func wantRecent(t *testing.T, s *Store, from, certified uint64) {
	t.Helper()
	epochs := spansOf(Span{chain.FirstEpoch(from), chain.FirstEpoch(certified + 1)})
	wanted := view{certified: certified, tip: certified}
	wanted.held[Seals], wanted.held[Commitments], wanted.held[Shares] = spansOf(Span{from, certified}), epochs, epochs
	wantKept(t, s, wanted)
}

func TestLosingTheDataFolderLosesNoUnopenedRound(t *testing.T) {
	random, d := rand.New(rand.NewPCG(1, 1)), newMemDisk()
	s := openMemberOn(t, d)
	must(t, grow(s, 8))
	work := func() error { return errors.Join(certify(s, 10), certify(s, 11), grow(s, 10)) }
	atEveryWrite(t, d, s, work, func(seen view) {
		left := d.afterPowerCut(random)
		for range 2 { // the first start, which may know no round, must not empty the second copy
			must(t, left.Remove("/data"))
			after := openMemberOn(t, left)
			opened := max(seen.round, after.Head().Round) // the write that was cut may have lasted
			wantRecent(t, after, chain.HeightOf(chain.EpochOf(opened+1-128)), seen.certified)
		}
	})
}

// Members that all lost their data would otherwise agree on an older round as the
// latest, and deny the rounds after it until they had opened them again.
func TestLosingTheDataFolderDoesNotTakeTheHeadBack(t *testing.T) {
	d := newMemDisk()
	s := openMemberOn(t, d)
	work := func() error {
		return errors.Join(
			s.PutOpenings(200, openings(Span{200, 256})...), s.PutOpenings(256, openings(Span{256, 257})...),
			s.PutOpenings(1, openings(Span{1, 200})...),
		)
	}
	atEveryWrite(t, d, s, work, func(seen view) {
		left := d.afterPowerCut(nil)
		must(t, left.Remove("/data"))
		after := openMemberOn(t, left)
		if round := readAll(t, after).round; round < seen.round || round > 0 && second(after.Opening(round)) != nil {
			t.Fatalf("readers could see round %d, and then the newest was %d", seen.round, round)
		}
	})
}

func TestEachCopyRepairsTheOtherAtAStart(t *testing.T) {
	d := history(t, 10) // as a restore leaves it, without a second copy
	s := openMemberOn(t, d)
	flip(d, s.tables[Shares], 19)
	flip(d, s.pending.tables[Shares], 18)
	wantWhole(t, openMemberOn(t, d))
	must(t, d.Remove("/data"))
	wantRecent(t, openMemberOn(t, d), 6, 11)
}

func TestTheSecondCopyStaysSmall(t *testing.T) {
	for name, work := range map[string]func(*Store) error{
		"a running member": func(s *Store) error { return grow(s, 60) },
		"one that fetches the past before any round": func(s *Store) error {
			return errors.Join(certify(s, 61), refill(s))
		},
	} {
		d := newMemDisk()
		s := openMemberOn(t, d)
		must(t, work(s))
		wantWhole(t, s)
		if files, all := len(d.children("/pending/shares")), len(d.children("/data/shares")); files > all/2 {
			t.Errorf("%s keeps %d of %d files twice", name, files, all)
		}
	}
}

// If every member lost the same unopened block, no peer could help.
func TestTheScrubRepairsTheFirstCopyFromTheSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := history(t, 10)
		s := startScrub(t, openMemberOn(t, d))
		flip(d, s.tables[Seals], 10)
		flip(d, s.tables[Shares], 19)
		time.Sleep(saveEvery + time.Second)
		wantWhole(t, s)
	})
}

func TestTheScrubRepairsTheSecondCopy(t *testing.T) {
	d := history(t, 10)
	s := openMemberOn(t, d)
	flip(d, s.pending.tables[Shares], 18)
	must(t, s.Scrub(t.Context()))
	if metric(t, s, "damaged_records_total", Shares) != 1 {
		t.Error("the damage was not counted")
	}
	must(t, d.Remove("/data"))
	wantRecent(t, openMemberOn(t, d), 6, 11)
}

// A height starts with the opening of its cue, which a motion may put as far back as the longest lookahead.
func TestLosingTheDataFolderLosesNoCue(t *testing.T) {
	const blocks = spec.LookaheadLimit + 12
	random, d := rand.New(rand.NewPCG(1, 1)), newMemDisk()
	s := openMemberOn(t, d)
	must(t, grow(s, blocks))
	check := func(seen view) {
		left := d.afterPowerCut(random)
		must(t, left.Remove("/data"))
		after := openMemberOn(t, left)
		held, oldest := readAll(t, after).held, after.Head().Certified+1-spec.LookaheadLimit
		for round := chain.RoundsThrough(oldest-1) + 1; round <= seen.round; round++ {
			epoch, height := chain.EpochOf(round), chain.HeightOf(chain.EpochOf(round))
			canOpen := held[Shares].covers(Span{epoch, epoch + 1}) && held[Seals].covers(Span{height, height + 1})
			if !canOpen && !held[Openings].covers(Span{round, round + 1}) {
				t.Fatalf("round %d is neither held, nor can it be opened again", round)
			}
		}
	}
	check(viewOf(s))
	if !testing.Short() {
		atEveryWrite(t, d, s, func() error { return grow(s, blocks+1) }, check)
	}
	if kept := s.pending.Held(Openings); spans(kept).count() > spec.LookaheadLimit*blockRounds {
		t.Errorf("the second copy keeps the openings %v", kept)
	}
}

// A power cut can leave the first copy of the first tip unreadable, before there is any other.
func TestOneUnreadableCopyOfATipStopsNoStart(t *testing.T) {
	d := newMemDisk()
	d.files["/pending/tip.0"] = newMemData(make([]byte, sectorSize))
	d.files["/pending/tip.0"].unreadable[0] = true
	must(t, grow(openMemberOn(t, d), 1))
}
