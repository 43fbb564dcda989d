package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/lab/check/history"
	"tallyglass.example/tallyglass/lab/load"
)

// applyLoad keeps the mirrors busy with readers and waiters until ctx ends. They
// are too many for the history, and check their own answers.
func (r *Run) applyLoad(ctx context.Context) (*load.Result, error) {
	rate := r.config.Load
	if rate <= 0 || len(r.Net.Mirrors) == 0 {
		return &load.Result{}, nil
	}
	c := load.Config{Rate: rate, Waiters: rate / 10, Streams: rate / 20}
	for _, p := range r.Net.Mirrors {
		c.URLs = append(c.URLs, p.URL)
	}
	return load.Run(ctx, r.Net.Chain.AtGenesis(), c)
}

// judgeLoad requires right answers always, and every delivery while the schedule
// is owed. In a halt the waiters miss rounds, as they must.
func (r *Run) judgeLoad() {
	if r.loaded == nil {
		return
	}
	r.result.Loaded = r.loaded.Answered
	if r.loaded.Wrong > 0 || r.loaded.Stale > 0 {
		r.result.Failures = append(r.result.Failures,
			fmt.Sprintf("the load got %d wrong answers and %d stale ones: %q", r.loaded.Wrong, r.loaded.Stale, r.loaded.Examples))
	}
	var missed []uint64
	for _, round := range r.loaded.Rounds {
		if due := r.Due(round.Round); round.Lag.Max == load.Never && r.owed(due, due.Add(load.Grace)) {
			missed = append(missed, round.Round)
		}
	}
	if missed != nil {
		r.result.Failures = append(r.result.Failures, fmt.Sprintf("some of the load's waiters did not get rounds %v within %v", missed, load.Grace))
	}
}

// owed reports whether the beacon owed its schedule for the whole of a time.
func (r *Run) owed(from, to time.Time) bool {
	return slices.ContainsFunc(r.history.Claims, func(c history.Claim) bool {
		return c.Duty == history.OnSchedule && c.From.Before(from) && c.To.After(to)
	})
}

// watchMachine returns the share of seconds, until ctx ends, in which none of the cores that the run may use was idle.
func watchMachine(ctx context.Context) (saturated float64) {
	var ours unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &ours) != nil {
		return 0
	}
	var seconds float64
	for before, _ := proc.Stat(); delay.Sleep(ctx, time.Second); seconds++ {
		now, _ := proc.Stat()
		var idle float64
		for core, times := range now.CPU {
			if ours.IsSet(int(core)) {
				idle += times.Idle + times.Iowait - before.CPU[core].Idle - before.CPU[core].Iowait
			}
		}
		if idle < 0.05*float64(ours.Count()) {
			saturated++
		}
		before = now
	}
	return saturated / max(seconds, 1)
}
