package client_test

import (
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

// No client can tell an honest mirror beside dead ones from a thief beside silenced ones.
func TestHonestMirrorsThatAreAwayForAWholeHearingLetNoForgeryThrough(t *testing.T) {
	if known.Bug(t, "G3", `forged round \d+ was returned`) {
		return
	}
	besideThieves(t, func(t *testing.T, round uint64, _ int, bound time.Duration, start startBeside) {
		if _, err := start(bound+step).Get(t.Context(), round); err == nil {
			t.Errorf("forged round %d was returned", round)
		}
	})
}
