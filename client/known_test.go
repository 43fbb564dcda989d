package client_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// These tests show bugs that are still open. journal/bugs has a file for each.

// repeat plays a case until it fails, since each client picks its moments at random.
func repeat(t *testing.T, most int, play func(*testing.T)) {
	for i := 0; i < most && t.Run(fmt.Sprint(i), play); i++ {
	}
}

func TestMirrorsThatHoldRoundsBackDelayNoRoundByFiveSeconds(t *testing.T) {
	if known.Bug(t, "G8", `round 6 came \S+ late`) {
		return
	}
	onFakeClock(t, func(t *testing.T) {
		advanceTo(2)
		c := newFleet(append(slices.Repeat([]server{stuckAt(5)}, 7), honest)...).client()
		watch(t, c, 3, 6, promised-period)
	})
}

// Two mirrors of ten, which have the client's streams, do not go on when a halt of 30 s is over.
func TestMirrorsThatTurnInAHaltDelayNoRoundByFiveSeconds(t *testing.T) {
	if known.Bug(t, "G8", `round 6 came \S+ after the halt`) {
		return
	}
	repeat(t, 30, func(t *testing.T) {
		onFakeClock(t, func(t *testing.T) {
			advanceTo(2)
			resumes := network().Due(6).Add(30 * time.Second)
			good := upTo(func() uint64 {
				if time.Now().Before(resumes) {
					return min(5, current())
				}
				return current()
			})
			c := newFleet(append([]server{stuckAt(5), stuckAt(5)}, slices.Repeat([]server{good}, 8)...)...).client()
			watch(t, c, 3, 6, time.Hour)
			if late := time.Since(resumes); late > promised {
				t.Errorf("round 6 came %v after the halt", late)
			}
		})
	})
}

func TestAWatchIsNeverASecondLateWhileAServerIsGood(t *testing.T) {
	if known.Bug(t, "G8", `round \d+ came \S+ late`) {
		return
	}
	repeat(t, 100, func(t *testing.T) { watchThroughFaults(t, time.Second) })
}

// The honest mirrors are 20 ms away, so the liars always win the race that
// they seldom win in TestAnHonestMirrorThatWasFoundIsKept.
func TestAnHonestMirrorThatWasFoundIsNeverLost(t *testing.T) {
	if known.Bug(t, "L2", `it had the waits`) {
		return
	}
	for _, c := range []struct{ hostile, good int }{{3, 1}, {3, 7}, {9, 1}, {39, 1}} {
		bubble(t, fmt.Sprint(c), func(t *testing.T) {
			if waits := longWaitsAmongLiars(t, c.hostile, c.good, 2*step, client.Seeded(2)); len(waits) > 1 {
				t.Errorf("in 5 minutes, it had the waits %v", waits)
			}
		})
	}
}

// All eight mirrors are honest. A first round needs six round trips: TCP, TLS, the lineage, two seals and the stream.
func TestTheFirstRoundOnASlowLinkTakesOnlyItsRoundTrips(t *testing.T) {
	if known.Bug(t, "R7", `the first round took`) {
		return
	}
	onFakeClock(t, func(t *testing.T) {
		const trip = time.Second
		advanceTo(2)
		all := startMirrors(t, 8, func(r *http.Request) (*http.Response, error) {
			if err := pause(r, trip); err != nil {
				return nil, err
			}
			return honest(r)
		})
		all.cut(2 * trip)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began := time.Now()
		r, err := all.clientOf(reader()).Wait(ctx, 3)
		if wantRound(t, 3, r, err); time.Since(began) > 6*trip+promised {
			t.Errorf("the first round took %v", time.Since(began))
		}
		time.Sleep(time.Minute)
	})
}

func TestASlowHonestMirrorPreventsAForgery(t *testing.T) {
	if known.Bug(t, "G3", `the forgery was not caught: <nil>`) {
		return
	}
	onFakeClock(t, func(t *testing.T) {
		f := newFleet(serving(retired(), 0), slow(time.Second, serving(changing(), 3)))
		wantConflict(t, errorOf(newClientOf(changing(), f).Get(t.Context(), 25)))
	})
}

// The client knows of every handover. The first committee's keys certify another block 1, which no lineage contradicts.
func TestRetiredKeysForgeNoRoundOfTheirOwnTime(t *testing.T) {
	if known.Bug(t, "Q6", `it gave a forged round`) {
		return
	}
	forged := chaintest.New(3, 7, changingParams)
	forged.Register(1, chaintest.Claim(forged.Hash(), "mallory", "lotto", forged.Due(1), "a list"))
	onFakeClock(t, func(t *testing.T) {
		f := newFleet(serving(forged, 0), serving(changing(), 3))
		r, err := newClientOf(changing(), f).Get(t.Context(), 1)
		if err == nil && !slices.Equal(r.JSON(), changing().Open(1).JSON()) {
			t.Error("it gave a forged round")
		}
	})
}
