package chaos

import (
	"testing"

	"tallyglass.example/tallyglass/internal/member/reveal"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestQuietPauseStopsTheOpenersOfARoundThatIsStillToCome(t *testing.T) {
	for _, members := range []int{7, 31, 120} {
		s := chaintest.Must(schedule.Derive(spec.Params{StartMS: 1_800_000_000_000, PeriodMS: 2000}, members))
		for quietAt := uint64(1); quietAt <= quietWithin; quietAt++ {
			round, victims := planPause(s, spec.Faults(members), s.Due(quietAt))
			spared := Members(reveal.Openers(s, round)).Without(victims)
			if round != max(attackedRound, quietAt+1) || len(spared) > 0 || len(victims) != spec.Faults(members) {
				t.Errorf("with %d members that are quiet at round %d, it pauses %v for round %d", members, quietAt, victims, round)
			}
		}
	}
}
