package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/known"
)

// These tests show bugs that are still open. journal/bugs has a file for each.

func TestTheNextMirrorSoonTakesASilentOnesRank(t *testing.T) {
	if known.Bug(t, "CK2", `round 54\b.*\b2[01]0ms`) {
		return
	}
	repeat(t, 20, func(t *testing.T) { // a request may happen to end just then
		onFakeClock(t, func(t *testing.T) {
			all := startMirrors(t, 3, honest)
			c := all.client()
			watch(t, c, 1, 50, step)
			time.AfterFunc(time.Until(c.Due(51))-time.Millisecond, func() { all[0].silent.Store(true) })
			watch(t, c, 51, 53, secondsLag+step)
			watch(t, c, 54, 59, step)
		})
	})
}

func TestAMirrorThatDawdlesLosesItsRank(t *testing.T) {
	if known.Bug(t, "CK2", `round 41\b.*\b2[01]0ms`) {
		return
	}
	onFakeClock(t, func(t *testing.T) {
		var lag atomic.Int64
		c := newFleet(lateBy(1, &lag), honest).client()
		for number := uint64(1); number <= 40; number++ {
			lag.Store(int64(number) * int64(15*time.Millisecond))
			watch(t, c, number, number, 250*time.Millisecond)
		}
		watch(t, c, 41, 41, step)
	})
}
