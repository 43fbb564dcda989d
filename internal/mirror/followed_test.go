package mirror

import (
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

func TestOnlyABlockThatWasBegunInSightCountsAsFollowed(t *testing.T) {
	const height = 100
	chain := apitest.Network().Chain
	begun := schedule.OfCommittee(chain.Newest()).Start(height)
	for name, c := range map[string]struct {
		started, looked, arrived time.Duration // after the block was begun
		caughtUp, counts         bool
	}{
		"in touch":      {-time.Second, time.Second, 2 * time.Second, true, true},
		"started later": {time.Second, 2 * time.Second, 3 * time.Second, true, false},
		"cut off":       {-time.Second, time.Second, 2 * time.Second, false, false},
		"paused":        {-2 * time.Second, -time.Second, time.Minute, true, false},
	} {
		var f followed
		f.look(chain, 0, true, begun.Add(c.started))
		f.look(chain, 0, c.caughtUp, begun.Add(c.looked))
		if f.look(chain, height, true, begun.Add(c.arrived)); (f.height.Load() == height) != c.counts {
			t.Errorf("%s: it has followed height %d", name, f.height.Load())
		}
	}
}

// The beacon has halted for a minute, and the mirror is in touch again before the next block is agreed.
func TestABacklogThatIsAgreedInSightCountsAsFollowed(t *testing.T) {
	if known.Bug(t, "UP3", "it has followed height 100 of 110") {
		return
	}
	chain := apitest.Network().Chain
	back := schedule.OfCommittee(chain.Newest()).Start(110).Add(time.Minute)
	var f followed
	f.height.Store(100)
	for i := range uint64(11) {
		f.look(chain, 100+i, true, back.Add(time.Duration(i)*time.Second))
	}
	if f.height.Load() != 110 {
		t.Errorf("it has followed height %d of 110", f.height.Load())
	}
}

// Block 100 was begun a minute before the mirror started, and the mirror's clock is two minutes slow.
func TestASlowClockMakesNoOldBlockCountAsFollowed(t *testing.T) {
	if known.Bug(t, "ZC1", "it has followed height 100") {
		return
	}
	chain := apitest.Network().Chain
	shown := schedule.OfCommittee(chain.Newest()).Start(100).Add(-time.Minute)
	var f followed
	f.look(chain, 3, false, shown)
	if f.look(chain, 100, true, shown.Add(time.Second)) {
		t.Errorf("it has followed height %d, on which it only caught up", f.height.Load())
	}
}

func TestAMirrorFollowsOnceItsFastClockIsSetRight(t *testing.T) {
	if known.Bug(t, "ZC2", "it has followed height 0 of 110") {
		return
	}
	chain := apitest.Network().Chain
	times := schedule.OfCommittee(chain.Newest())
	var f followed
	f.look(chain, 100, true, times.Start(101).Add(2*time.Hour))
	for height := uint64(101); height <= 110; height++ {
		for now := times.Start(height); now.Before(times.Start(height + 1)); now = now.Add(time.Second) {
			f.look(chain, height, true, now)
		}
	}
	if f.height.Load() != 110 {
		t.Errorf("it has followed height %d of 110", f.height.Load())
	}
}
