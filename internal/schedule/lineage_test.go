package schedule_test

import (
	"testing"

	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A block is one round. Cues trail their blocks by 2 rounds up to height 6, and by 20 after that.
func TestALongerLookaheadTakesBackNothingThatWasShown(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{PeriodMS: 1000, RoundsPerEpoch: 1, EpochsPerBlock: 1, LookaheadMS: 2000})
	motion := &spec.Motion{Chain: net.Hash(), Number: 1, LastRound: 100, LookaheadMS: 20_000}
	net.Change(6, spec.Changes{Motion: net.Approve(motion)})
	for certified, want := range map[uint64]uint64{0: 4, 6: 4, 7: 4, 24: 4, 25: 5, 100: 80} {
		if got := schedule.Opened(net.Chain, certified); got != want {
			t.Errorf("height %d shows round %d, and not %d", certified, got, want)
		}
	}
	for _, c := range []struct {
		committee, round, certified uint64
		over                        bool
	}{
		{0, 16, 26, true},
		{0, 15, 26, false},
		{0, 99, 25, false}, // a member that wakes with this height could not yet skip the committee
		{0, 0, 36, true},
		{1, 99, 99, false},
	} {
		if got := schedule.Over(net.Committee(c.committee), 10, c.round, c.certified); got != c.over {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
