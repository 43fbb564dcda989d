package client_test

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// The client reads the first seal ahead, and the beacon halts. A resume then pins other certificates.
func TestNoRoundIsBuiltFromASealThatAResumeHasReplaced(t *testing.T) {
	for _, hasNext := range []bool{false, true} {
		bubble(t, fmt.Sprint("the next block is sealed: ", hasNext), func(t *testing.T) {
			resumeAfter(t, 20*time.Second, hasNext)
		})
	}
}

func TestAResumeThatMakesNoRoundLateChangesNoBytesEither(t *testing.T) {
	if known.Bug(t, "TG2", `round 1 has the replaced certificate`) {
		return
	}
	onFakeClock(t, func(t *testing.T) { resumeAfter(t, 0, false) })
}

func resumeAfter(t *testing.T, halt time.Duration, hasNext bool) {
	n := chaintest.New(3, 7, spec.Params{StartMS: changingParams.StartMS + 4000, RoundsPerEpoch: 2, EpochsPerBlock: 2})
	resumes := n.Due(1).Add(halt)
	before, after := onSecondSeal(always(404, nil), withOtherFirstSeal(n)), serving(n, 0)
	if !hasNext {
		after = onSecondSeal(always(404, nil), after)
	}
	head := func() uint64 {
		if time.Now().Before(resumes) {
			return 0
		}
		return 4
	}
	c := newClientOf(n, newFleet(func(r *http.Request) (*http.Response, error) {
		switch {
		case isStream(r):
			return streamOf(r, head, func(number uint64) []byte { return n.Open(number).JSON() })
		case head() > 0:
			return after(r)
		case isSeal(r) || isLineage(r):
			return before(r)
		}
		return respond(404, nil)
	}))
	for round := uint64(1); round <= 4; round++ {
		if r := chaintest.Must(c.Wait(t.Context(), round)); !bytes.Equal(r.JSON(), n.Open(round).JSON()) {
			t.Errorf("round %d has the replaced certificate", round)
		}
	}
}
