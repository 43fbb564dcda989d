package client_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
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

func TestASlowHonestMirrorPreventsAForgeryOfThePast(t *testing.T) {
	if known.Bug(t, "Q6", `the forgery was not caught: <nil>`) {
		return
	}
	onFakeClock(t, func(t *testing.T) {
		f := newFleet(serving(otherValues(), 0), slow(time.Second, serving(changing(), 3)))
		wantConflict(t, errorOf(newClientOf(changing(), f).Get(t.Context(), 1)))
	})
}

func TestASlowMirrorDoesNotHoldUpHundredsOfOldBlocks(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes a long chain")
	}
	if known.Bug(t, "Q6", `the burst took`) {
		return
	}
	const blocks = 300
	n := chaintest.New(5, 4, longPastParams)
	n.Change(blocks+1, spec.Changes{Renewals: n.Renew(blocks+1, 0)})
	onFakeClock(t, func(t *testing.T) {
		start := time.Now()
		readAtOnce(t, newClientOf(n, newFleet(archiveOf(n, 1), slow(740*time.Millisecond, always(503, nil)))), blocks)
		if took := time.Since(start); took > promised {
			t.Errorf("the burst took %v", took)
		}
	})
}

// The third mirror hangs, but for its lineage. It gives that just before a round is due, and before the others do.
func TestNewsOfAHandoverFromAHangingMirrorDelaysNoRound(t *testing.T) {
	if known.Bug(t, "FL2", `round 3 came 7\d\dms late`) {
		return
	}
	onFakeClock(t, func(t *testing.T) {
		n := handingOver()
		newsAt := genesisOf(n).Due(3).Add(-step)
		telling := func(r *http.Request) (*http.Response, error) {
			return slow(time.Until(newsAt), archiveOf(n, 1))(r)
		}
		c := newClientOf(n, newFleet(onTime(0), onTime(0), onLineage(telling, silent)))
		for number := uint64(1); number <= 5; number++ {
			r := chaintest.Must(c.Wait(t.Context(), number))
			if late := time.Since(r.Due); late > 250*time.Millisecond {
				t.Errorf("round %d came %v late", number, late)
			}
		}
	})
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
