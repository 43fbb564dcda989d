package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// These tests show bugs that are still open. journal/bugs has a file for each.

// repeat plays a case until it fails, since each client picks its moments at random.
func repeat(t *testing.T, most int, play func(*testing.T)) {
	for i := 0; i < most && t.Run(fmt.Sprint(i), play); i++ {
	}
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
