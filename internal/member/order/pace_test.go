package order

import (
	"fmt"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/schedule"
)

// The first two proposers are dead, so that a timeout falls on a peak in some runs, and messages do in all.
func TestAVoteStandsStillWhileARoundIsDueUnlessItsHeightIsLate(t *testing.T) {
	for phase := time.Duration(0); phase < 2*time.Second; phase += 300 * time.Millisecond {
		for _, late := range []bool{false, true} {
			if late && phase != 1800*time.Millisecond {
				continue
			}
			t.Run(fmt.Sprint(phase, " late ", late), func(t *testing.T) {
				scenario(t, 7, func(c *cluster) {
					plan, height, inPeak := schedule.Of(c.Chain), uint64(1), 0
					if !late {
						height = uint64((time.Since(plan.Start(1)) + time.Minute) / plan.Span())
					}
					c.scale = scale{pauses: true, largestWhole: 1 << 20}
					c.settle(2, 3, 4, 5, 6)
					time.Sleep(phase)
					c.dropWhen(func(_, _ int, m wire.Message) bool {
						if offpeak.Delay(plan.Params, time.Now()) > 0 && isStraight(m) {
							inPeak++
						}
						return false
					})
					c.decide(height, 3*plan.WorstTurn(0))
					c.locked(func() {
						if (inPeak > 0) != late {
							t.Errorf("%d messages were sent in a peak", inPeak)
						}
					})
				})
			})
		}
	}
}
