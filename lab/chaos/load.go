package chaos

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"tallyglass.example/tallyglass/lab/history"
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
	return load.Run(ctx, r.Net.Chain, c)
}

// judgeLoad holds the load only to right answers. In a halt its waiters miss rounds, as they must.
func (r *Run) judgeLoad() {
	if r.loaded == nil {
		return
	}
	r.result.Loaded = r.loaded.Answered
	if r.loaded.Wrong > 0 || r.loaded.Stale > 0 {
		r.result.Failures = append(r.result.Failures,
			fmt.Sprintf("the load got %d wrong answers and %d stale ones: %q", r.loaded.Wrong, r.loaded.Stale, r.loaded.Examples))
	}
}

// watchMachine returns the share of seconds, until ctx ends, in which no core was idle.
func watchMachine(ctx context.Context) (saturated float64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	var seconds float64
	for before, _ := proc.Stat(); history.Sleep(ctx, time.Second); seconds++ {
		now, _ := proc.Stat()
		if now.CPUTotal.Idle+now.CPUTotal.Iowait-before.CPUTotal.Idle-before.CPUTotal.Iowait < 0.05*float64(len(now.CPU)) {
			saturated++
		}
		before = now
	}
	return saturated / max(seconds, 1)
}
