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
