package client_test

import (
	"context"
	"net/http"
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

func TestMirrorsThatRestartBetweenTwoRoundsDelayNoLease(t *testing.T) {
	if known.Bug(t, "CL3", `round \d+ came [\d.]+ms late`) {
		return
	}
	onFakeClock(t, func(t *testing.T) {
		l := &lessors{head: current}
		c, _ := onLeases(t, l)
		for first := uint64(11); first < 300; first += 5 { // a renewal may by luck come just after a restart
			time.Sleep(period - 4*step)
			l.started.Add(1)
			watch(t, c, first, first+4, 250*time.Millisecond)
		}
	})
}

func TestAVeryDistantClientThatLosesItsDatagramsKeepsThePromise(t *testing.T) {
	if known.Bug(t, "UC2b", `round \d+ came [\d.]+s late`) {
		return
	}
	loseDatagrams(t, 700*time.Millisecond)
}

func TestAFeedThatIsSilentFailsNoSlowRead(t *testing.T) {
	if known.Bug(t, "UC6", `no answer in time`) {
		return
	}
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1)
		c := startMirrors(t, 1, func(r *http.Request) (*http.Response, error) {
			if isStream(r) {
				return silent(r)
			} else if isSeal(r) || isLineage(r) {
				return honest(r)
			}
			return slow(4500*time.Millisecond, honest)(r)
		}, offeringHTTP2).client()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		time.AfterFunc(step, func() { c.Wait(ctx, 2) })
		if _, err := c.Get(ctx, 1); err != nil {
			t.Error(err)
		}
	})
}

func TestABurstAtADistantMirrorIsAnsweredInTime(t *testing.T) {
	if known.Bug(t, "G7", `it took [34]\d`) {
		return
	}
	onFakeClock(t, func(t *testing.T) {
		if took := burstAtADistantMirror(t); took > promised {
			t.Errorf("it took %v", took)
		}
	})
}

func TestHalfOfTheMirrorsCostAFirstReadLessThanASecond(t *testing.T) {
	if known.Bug(t, "KB25", `it took 2\.5s`) {
		return
	}
	onFakeClock(t, func(t *testing.T) {
		advanceTo(9)
		began := time.Now()
		r, err := newFleet(silent, honest).client().Get(t.Context(), 9)
		if wantRound(t, 9, r, err); time.Since(began) >= time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestOneGoodMirrorOfTwoGivesADraw(t *testing.T) {
	if known.Bug(t, "KB13", `1 of 2 servers have`) {
		return
	}
	onFakeClock(t, func(t *testing.T) {
		_, id := claimOn(registrar(), "lotto", registrar().Due(1))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := newFleet(lookingUp(), dead).clientOf(genesisOf(registrar())).Stamp(ctx, id); err != nil {
			t.Error(err)
		}
	})
}

func TestABurstAtAProxyThatQueuesIsAnsweredOverHTTP2(t *testing.T) {
	if known.Bug(t, "YC2", `no answer in time`) {
		return
	}
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1000)
		wantSealsAnswered(t, startMirrors(t, 1, queueing(), offeringHTTP2).client())
	})
}
