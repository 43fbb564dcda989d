package chaos

import (
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/lab/chaos/organisers"
	"tallyglass.example/tallyglass/lab/check"
	"tallyglass.example/tallyglass/lab/check/history"
)

// Organisers register plans throughout every scenario. Whatever the faults, an ID may have only one plan, and in the
// end every honest server must show each that was confirmed. Only some scripts also say how soon plans are owed.

// plans is the script's side of the organisers.
type plans struct {
	*organisers.Organisers
	end  func()        // the beginning of new plans
	owed history.Claim // its From is zero unless registration is owed
}

func (r *Run) startOrganisers() {
	var mirrors, members []history.Reader
	for _, p := range r.honestServers() {
		if slices.Contains(r.Net.Mirrors, p) {
			mirrors = append(mirrors, r.reader(p))
		} else {
			members = append(members, r.reader(p))
		}
	}
	if len(mirrors) == 0 {
		return
	}
	stop := make(chan struct{})
	r.plans = plans{Organisers: organisers.New(r.Net.Chain, r.history, mirrors, members), end: sync.OnceFunc(func() { close(stop) })}
	r.plans.Keep(r.reading, stop)
	r.readers.Go(r.plans.Wait)
}

// ExpectRegistering has every block hold every plan that is waiting, from now until the next fault.
// With colluders, so many blocks may pass a plan over. A script that calls it ends only when every plan is confirmed.
func (r *Run) ExpectRegistering(skips int) {
	r.excusePlans()
	r.plans.owed = history.Claim{Duty: history.Registers, From: time.Now(), Skips: skips}
	r.plans.owed.Faultless = r.where(func(s state) bool { return s.dishonest || s.down || s.paused || s.restarted }) == nil
}

// excusePlans is called by each fault.
func (r *Run) excusePlans() {
	if owed := &r.plans.owed; !owed.From.IsZero() {
		owed.To = time.Now()
		r.history.AddClaim(*owed)
		owed.From = time.Time{}
	}
}

// expectPlansFor lets the organisers work through so many whole blocks, of which the first begins after one more plan.
func (r *Run) expectPlansFor(blocks uint64, skips int) {
	r.ExpectRegistering(skips)
	r.plans.Rivals(r.reading, 2)
	r.Wait(check.Handing)
	last := r.NextHeight() + blocks - 1
	r.ExpectBlock(last, r.fit())
	r.Wait(time.Until(r.Start(last+1)) + time.Millisecond)
}

// expectAllConfirmed allows one block's time for a plan to be sent again, and two blocks after those that may skip it.
func (r *Run) expectAllConfirmed() {
	r.plans.end()
	if r.plans.owed.From.IsZero() {
		r.ExpectRegistering(r.plans.owed.Skips)
	}
	// The soonest closing time can be a minute off.
	last := r.NextHeight() + 3 + uint64(r.plans.owed.Skips) + uint64(math.Ceil(float64(time.Minute)/float64(r.Span())))
	r.await("the confirmation of every plan", r.Start(last).Add(r.heightLimit()), func() bool { return r.plans.Waiting() == 0 })
	r.excusePlans()
}

// restartMirrors kills every mirror, and starts them again when something has been done to their disks.
func (r *Run) restartMirrors(meanwhile func()) {
	r.Logf("restart the mirrors")
	for _, p := range r.Net.Mirrors {
		p.Kill()
	}
	meanwhile()
	for _, p := range r.Net.Mirrors {
		r.must(r.Net.Start(p))
	}
}

// mountMirrors puts the mirrors' disks on the volume that [Run.Mount] has made.
func (r *Run) mountMirrors() {
	for _, p := range r.Net.Mirrors {
		dir := filepath.Join(r.volume.Dir, p.Name)
		p.Argv[slices.Index(p.Argv, p.Dir)], p.Dir = dir, dir
	}
}
