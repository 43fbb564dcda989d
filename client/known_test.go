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

// A crowd that shares its cores has its first round only when it has paid for the handshakes that it began before.
// Three are what a client that lacks every stream makes while it only hurries.
func TestAClientThatLostAllMirrorsMakesThreeHandshakesBeforeItsNextRound(t *testing.T) {
	if known.Bug(t, "R12", `connections were opened before the round came`) {
		return
	}
	onFakeClock(t, func(t *testing.T) {
		all := startMirrors(t, 6, honest)
		c := all.client()
		watch(t, c, 1, 10, promised)
		before := all.dials()
		all.cut(3 * time.Second)
		watch(t, c, 11, 11, promised)
		if got := all.dials() - before; got > 3 {
			t.Errorf("%d connections were opened before the round came", got)
		}
	})
}
