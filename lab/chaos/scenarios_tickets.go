package chaos

import (
	"os"
	"path/filepath"
	"time"

	"tallyglass.example/tallyglass/lab/chaos/byzantine"
	"tallyglass.example/tallyglass/lab/chaos/crook"
)

var crookedTickets = Scenario{
	Name: "crooked-tickets", Mirrors: 3, Preset: "draws",
	Summary: "an organiser and f members cheat with batches and series, on a chain for draws that crashes and halts",
	Setup: func(r *Run) {
		r.Corrupt(r.Victims.Part(0, 2), "second-claims")
		r.Corrupt(r.Victims.Part(1, 2), "draw-censors")
	},
	Play: cheatWithTickets,
}

// cheatWithTickets plays every trick twice: into a block that a crash cuts short, and during the halt that follows.
func cheatWithTickets(r *Run) {
	r.Lapse() // such a chain promises no round every 5 s
	config := crook.Config{Chain: r.Net.Chain, Newest: r.history.Newest, Binary: r.config.Binary, Dir: filepath.Join(r.Net.Dir, "entrants")}
	for _, p := range r.Net.Mirrors {
		config.Mirrors = append(config.Mirrors, p.URL)
	}
	r.must(os.Mkdir(config.Dir, 0o700))
	c := crook.New(r.reading, config)
	r.Wait(time.Until(r.Due(byzantine.Onset)))
	r.Wait(time.Until(r.Start(r.NextHeight())) - r.Period())
	c.Begin(r.reading)

	r.MidBlock()
	crashed := r.Pick(r.F+1, r.Others())
	r.Kill(crashed)
	r.Wait(2 * r.Period())
	c.Begin(r.reading)
	r.Wait(r.Period())
	r.restartMirrors(func() {})
	r.Restart(crashed)

	r.await("the last word on every ticket", r.Start(r.NextHeight()+3+censoredSkips).Add(r.heightLimit()), c.Done)
	wrongs, tally := c.Judge()
	r.Notef("what entrants were told: %v", tally)
	r.result.Failures = append(r.result.Failures, wrongs...)
	r.expectDeeds(r.Victims, byzantine.SecondClaim, byzantine.DroppedClaim)
}
