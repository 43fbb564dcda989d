package chaos

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/ops/ceremony"
)

// pendingRounds is how long after its last round a block stays in pending/.
const pendingRounds = 128

var restoreScenarios = []Scenario{
	{
		Name:    "restore",
		Summary: "every data folder is lost in the middle of a block, and restored from a mirror",
		Play: func(r *Run) {
			r.awaitRound(pendingRounds + r.RoundsThrough(2)) // so that only the mirrors have the first rounds
			r.MidBlock()
			loseEverywhere(r, DataFolder, func() { r.Restore(r.All()) })
		},
	},
	{
		Name:    "restore-pending",
		Summary: "every data folder and every pending/ is lost, and restored from a mirror",
		Play: func(r *Run) {
			r.awaitRound(12)
			r.awaitCopiedBlock()
			loseEverywhere(r, DataOnly, func() { r.Restore(r.All()) })
		},
	},
	{
		Name:    "restore-running",
		Summary: "the same, but a few members start at once and restore as they run",
		Setup:   func(r *Run) { r.RiskOldDisks(r.Others()) },
		Play: func(r *Run) {
			r.awaitRound(12)
			r.awaitCopiedBlock()
			loseEverywhere(r, DataOnly, func() {})
		},
	},
}

// loseEverywhere crashes every member and wipes a part of its disk. After the
// repair the chain must go on without a gap, and a new block must be agreed. That
// every old round is back is checked at the end of each scenario.
func loseEverywhere(r *Run, part Part, repair func()) {
	sealed := r.Sealed()
	r.Lapse()
	r.Kill(r.All())
	height := r.NextHeight()
	r.Wipe(r.All(), part)
	r.Wait(2 * RepairTime) // until the mirrors no longer claim to know the latest round
	repair()
	r.ExpectRecovery(sealed, func() { r.Restart(r.All()) })
	r.ExpectBlock(max(height, r.NextHeight()), r.All())
}

// awaitCopiedBlock waits until the next block is agreed, and half a period more.
// The mirrors must have copied it by then.
func (r *Run) awaitCopiedBlock() {
	r.ExpectBlock(r.NextHeight(), r.All())
	r.Wait(r.Period() / 2)
}

// Restore runs "tallyglass restore" for members that are down, from every mirror.
func (r *Run) Restore(m Members) {
	if len(r.Net.Mirrors) == 0 {
		r.Fatalf("there is no mirror to restore from")
	}
	args := []string{"restore", "--genesis", ceremony.GenesisPath(r.Net.Dir)}
	for _, p := range r.Net.Mirrors {
		args = append(args, "--from", p.URL)
	}
	began := time.Now()
	var operators errgroup.Group
	operators.SetLimit(8)
	for _, i := range m {
		operators.Go(func() error {
			_, err := r.operate(slices.Concat(args, []string{"--dir", r.Net.Members[i].Dir})...)
			return err
		})
	}
	r.must(operators.Wait())
	r.Notef("%v were restored in %v", m, time.Since(began).Round(10*time.Millisecond))
}
