package chaos

import (
	"syscall"
	"time"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/lab/chaos/harness"
)

// Wait lets time pass, and fails the run if a process dies that should not.
func (r *Run) Wait(d time.Duration) {
	for end := time.Now().Add(d); ; {
		if !delay.Sleep(r.ctx, min(time.Until(end), 200*time.Millisecond)) {
			r.Fatalf("interrupted")
		}
		if r.changes != nil {
			r.watchOldKeys()
		}
		for i, p := range r.Net.All() {
			if i < len(r.states) && (r.states[i].absent || r.far(i) || r.hasLeft(i)) {
				continue
			}
			if dead(p) && (i >= len(r.states) || !r.states[i].down && !r.states[i].mayDie) {
				r.Fatalf("%s died (%v): %s", p.Name, p.Run().Err, p.LastLogLine())
			}
		}
		if !time.Now().Before(end) {
			return
		}
	}
}

func dead(p *devnet.Process) bool {
	select {
	case <-p.Run().Done:
		return true
	default:
		return false
	}
}

// Between draws a time from low up to high.
func (r *Run) Between(low, high time.Duration) time.Duration {
	return low + time.Duration(r.Rand.Int64N(int64(high-low)+1))
}

// busy is about how long the members work on a round, once it is due.
func (r *Run) busy() time.Duration { return time.Duration(r.Members) * 2 * time.Millisecond }

// AnyMoment waits for a moment of the next round: as often as not, while it is being opened.
func (r *Run) AnyMoment() {
	within := r.Period()
	if r.Rand.IntN(2) == 0 {
		within = min(within, r.busy())
	}
	r.Wait(time.Until(r.Due(r.RoundAt(time.Now()) + 1).Add(r.Between(0, within))))
}

// NextHeight returns the first height that has not begun by the schedule.
func (r *Run) NextHeight() uint64 {
	height := uint64(1)
	for r.Start(height).Before(time.Now()) {
		height++
	}
	return height
}

// Kill crashes members, all at once.
func (r *Run) Kill(m Members) {
	r.excusePlans()
	for _, i := range m {
		r.Net.Members[i].Run().Kill()
	}
	r.Logf("kill %v", m)
	for _, i := range m {
		r.Net.Members[i].Kill()
		r.states[i].down, r.states[i].paused = true, false
	}
}

// Restart starts members that were killed, with whatever is on their disks.
func (r *Run) Restart(m Members) {
	r.Logf("restart %v", m)
	for _, i := range m {
		r.must(r.Net.Start(r.Net.Members[i]))
		r.states[i].down, r.states[i].restarted = false, true
	}
}

// Pause stops members where they stand, with their connections open.
func (r *Run) Pause(m Members) {
	r.signal(m, syscall.SIGSTOP)
	r.Logf("pause %v", m)
}

// Resume ends a pause.
func (r *Run) Resume(m Members) {
	r.Logf("resume %v", m)
	r.signal(m, syscall.SIGCONT)
}

func (r *Run) signal(m Members, signal syscall.Signal) {
	r.excusePlans()
	for _, i := range m {
		r.must(r.Net.Members[i].Run().Signal(signal))
		r.states[i].paused = signal == syscall.SIGSTOP
	}
}

// fit returns the honest members that are running.
func (r *Run) fit() Members {
	return r.where(func(s state) bool { return !s.dishonest && !s.down && !s.paused && !s.mayDie && !s.leaving })
}

// Mend lifts every fault of the network and the clocks, and brings back every honest member.
func (r *Run) Mend() {
	r.Heal()
	clear(r.conditions.Skew)
	clear(r.conditions.SlowSyncs)
	r.conditions.Weather = harness.Weather{}
	r.apply()
	if paused := r.where(func(s state) bool { return s.paused }); paused != nil {
		r.Resume(paused)
	}
	if down := r.where(func(s state) bool { return s.down && !s.dishonest }); down != nil {
		r.Restart(down)
	}
}
