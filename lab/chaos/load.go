package chaos

import (
	"context"
	"fmt"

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
