package client_test

import (
	"fmt"
	"testing"
	"time"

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
