package reveal

import (
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Paced rounds fall further behind, so one slow round that started the pacing would keep it going.
func TestOnlyADelayThatTheSlackDoesNotCoverStartsPacing(t *testing.T) {
	params := spec.Params{RoundsPerEpoch: 3, StartMS: 1e12, LookaheadMS: 100_000}
	w := &world{Network: chaintest.New(1, 7, params), answers: map[question]any{}}
	plan := schedule.Of(w.Chain)
	if plan.PaceAfter() < 5*w.Period() {
		t.Fatalf("pacing starts after %v, with a lookahead of %v", plan.PaceAfter(), plan.Lookahead())
	}
	for _, test := range []struct {
		late time.Duration
		want int
	}{{4 * w.Period(), 5}, {plan.PaceAfter() + 2*w.Period(), 1}} {
		s := newSim(t, w, 1)
		s.sealed, s.now = plan.Reserve(), w.Due(1).Add(test.late)
		for i := range s.events {
			s.events[i].at = s.now
		}
		s.runUntil(s.now.Add(time.Second))
		s.wantRounds(0, test.want)
	}
}
