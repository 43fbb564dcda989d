package draw

import (
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// A claim's stamp cannot come before the block after its first has been begun.
func TestTheSoonestDrawCanBeStampedWithinFiveShortBlocks(t *testing.T) {
	if known.Bug(t, "UP6", "its stamp takes at least") {
		return
	}
	net := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 3, LookaheadMS: 16_000})
	plan, rules := schedule.Of(net.Chain), Rules{Method: Integers, Count: 1, Range: &Range{Min: 1, Max: 6}}
	for round := uint64(100); round < 130; round++ {
		now := net.Due(round)
		id := chaintest.Must(NewOrganiser().ID(net.Reader(), Terms{Rules: rules, Closes: Soonest(net.Reader(), now)}))
		if wait := plan.Start(registry.ID(id).FirstHeight(net.Params) + 1).Sub(now); wait > time.Minute {
			t.Fatalf("at %v, its stamp takes at least %v", now.Format(time.TimeOnly), wait)
		}
	}
}
