package mirror

import (
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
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
