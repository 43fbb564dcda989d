package chaos

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// Scenarios returns every scenario, in the order in which they are played. The long ones, about draws and
// handovers, come early, so that a run of them all does not end by waiting for a few.
func Scenarios() []Scenario {
	return slices.Concat(drawScenarios, crashScenarios, networkScenarios, handoverScenarios, []Scenario{siege, upgrade, fromRelease}, diskScenarios, damageScenarios,
		recordScenarios, restoreScenarios, forkScenarios, clockScenarios, byzantineScenarios, maskScenarios, postmarkScenarios, linkScenarios, quietScenarios, upstreamScenarios, []Scenario{mixture})
}

// Sequence plays scenarios one after another on one cluster, with the same
// victims. That saves a start-up for each, and gives later ones a past.
func Sequence(parts ...Scenario) Scenario {
	var names []string
	var buffer, mirrors int
	var changing bool
	var preset string
	for _, s := range parts {
		names, buffer = append(names, s.Name), max(buffer, s.Buffer)
		changing, mirrors = changing || s.Changing, max(mirrors, s.Mirrors)
		preset = cmp.Or(preset, s.Preset)
	}
	return Scenario{Name: strings.Join(names, "+"), Buffer: buffer, Mirrors: mirrors, Preset: preset, Changing: changing, Spreads: len(parts) == 1 && parts[0].Spreads, Place: parts[0].Place, Setup: func(r *Run) {
		for _, s := range parts {
			if s.Setup != nil {
				s.Setup(r)
			}
		}
	}, Play: func(r *Run) {
		for k, s := range parts {
			if k > 0 {
				r.Mend()
				r.ExpectServing(r.Honest(), RejoinEmpty)
				r.Logf("next: %s", s.Name)
			}
			s.Play(r)
		}
	}}
}

var crashScenarios = []Scenario{
	{Name: "kill", Summary: "f members crash in the middle of a block, and come back", Play: func(r *Run) {
		height := r.MidBlock()
		r.Kill(r.Victims)
		r.ExpectBlock(height, r.Others())
		r.AnyMoment()
		r.Restart(r.Victims)
		r.ExpectServing(r.Victims, RejoinEmpty)
		r.ExpectVoting(r.Victims)
	}},
	{Name: "kill-proposers", Summary: "the f members that propose next crash, and are the first makers after that", Setup: func(r *Run) {
		r.putFirst(asProposers, asMakers)
	}, Play: func(r *Run) {
		r.AnyMoment()
		r.Kill(r.Victims)
		r.ExpectBlock(r.firstFullHeight(), r.Others())
		r.ExpectBlock(r.firstFullHeight()+1, r.Others())
	}},
	{Name: "pause", Summary: "f members stand still for 30 s, across the start of a block", Play: func(r *Run) {
		r.Wait(time.Until(r.votesDue(r.NextHeight())) - r.Between(0, 25*time.Second))
		r.AnyMoment()
		r.Pause(r.Victims)
		r.Wait(30 * time.Second)
		r.Resume(r.Victims)
		r.ExpectServing(r.Victims, RejoinPaused)
		r.ExpectVoting(r.Victims)
	}},
	{Name: "halt", Summary: "f + 1 crash in the middle of a block; one returns, and exactly a quorum goes on", Play: func(r *Run) {
		last := r.Pick(1, r.Others())
		height := r.MidBlock()
		r.Lapse()
		r.Kill(slices.Concat(r.Victims, last))
		r.ExpectHalt(40 * time.Second)
		r.ExpectRecovery(r.Sealed(), func() { r.Restart(last) })
		r.ExpectBlock(height, r.Others())
	}},
	{Name: "long-halt", Summary: "f + 1 stand still until nothing sealed is left", Play: func(r *Run) {
		r.AnyMoment()
		r.Lapse()
		r.Pause(slices.Concat(r.Victims, r.Pick(1, r.Others())))
		r.ExpectHalt(r.Lookahead() + r.Span())
		r.ExpectRecovery(r.Sealed(), r.Mend)
		r.ExpectBlock(r.NextHeight()-1, r.All())
	}},
	// A small cluster seals too few rounds ahead for any other halt to leave a backlog worth timing.
	{Name: "backlog", Summary: "f + 1 stand still for 64 sealed rounds; one returns, and exactly a quorum must clear them at speed", Buffer: 96, Play: func(r *Run) {
		last := r.Pick(1, r.Others())
		r.AnyMoment()
		r.Lapse()
		r.Pause(slices.Concat(r.Victims, last))
		r.ExpectHalt(64 * r.Period()) // so many that the first batch, which is not timed, counts for little
		r.mustClear = true
		r.ExpectRecovery(r.Sealed(), func() { r.Resume(last) })
		r.ExpectBlock(r.NextHeight(), r.Others())
	}},
	{Name: "kill-all", Summary: "every member crashes at once: as a round opens, then in the middle of a block", Play: func(r *Run) {
		restartAll(r, func() { r.Kill(r.All()) })
	}},
	{Name: "mid-make", Summary: "as a block is sent and vouched for, its maker and f − 1 more crash, pause or are cut off; then all crash", Setup: (*Run).Wire, Play: func(r *Run) {
		for _, fault := range []func(Members){r.Kill, r.Pause, r.Partition} {
			victims := r.Pick(r.F, r.All())
			height := r.MidMake(r.Pick(1, victims))
			fault(victims)
			r.ExpectBlock(height, r.All().Without(victims))
			r.Mend()
			r.ExpectServing(victims, RejoinPaused)
		}
		sealed := r.Sealed()
		height := r.MidMake(nil)
		r.Lapse()
		r.Kill(r.All())
		r.ExpectRecovery(sealed, func() { r.Restart(r.All()) })
		r.ExpectBlock(height, r.All())
	}},
	{Name: "bare-quorum", Summary: "with f down, those that are all needed crash one by one in the middle of blocks", Play: func(r *Run) {
		r.Kill(r.Victims)
		for range r.repeats(5) {
			one, sealed := r.Pick(1, r.Others()), r.Sealed()
			height := r.MidBlock()
			r.Lapse()
			r.Kill(one)
			r.Wait(r.Between(0, 2*r.Period()))
			r.ExpectRecovery(sealed, func() { r.Restart(one) })
			r.ExpectBlock(height, r.Others())
		}
	}},
}

// restartAll crashes the whole cluster several times, in turn as a round opens
// and in the middle of a block, and expects it to recover each time.
func restartAll(r *Run, crash func()) {
	for k := range r.repeats(4) + 1 {
		sealed := r.Sealed()
		if k%2 == 0 {
			r.AnyMoment()
		} else {
			r.MidBlock()
		}
		r.Lapse()
		crash()
		r.ExpectHalt(r.Between(0, 30*time.Second))
		r.ExpectRecovery(sealed, func() { r.Restart(r.All()) })
		r.ExpectBlock(r.NextHeight()-1, r.All())
	}
}

// repeats returns how often to do something that takes a block: most times, or
// fewer where blocks are far apart.
func (r *Run) repeats(most int) int { return max(1, min(most, int(2*time.Minute/r.Span()))) }

// firstFullHeight is the first height that surely begins after the script has.
func (r *Run) firstFullHeight() uint64 {
	height := uint64(1)
	for r.Start(height).Before(r.Due(6)) {
		height++
	}
	return height
}
