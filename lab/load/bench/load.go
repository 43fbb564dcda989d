package bench

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/chaos/organisers"
	"tallyglass.example/tallyglass/lab/load"
)

// A Crowd plays a load's waiters in some other way than package load does.
type Crowd interface {
	// Prepare comes before any process starts, and may change the commands of the servers.
	Prepare(servers []*devnet.Process) error
	// Lead is how long before its window the crowd must be run.
	Lead() time.Duration
	Run(ctx context.Context, chain *spec.Chain, c load.Config) (*load.Result, error)
	Close()
}

func (c Config) loaded() bool { return c.Load.Rate+c.Load.Waiters+c.Load.Streams > 0 }

func (c Config) lead() time.Duration {
	if c.Crowd != nil {
		c.Load.Waiters = 0
		return max(c.Crowd.Lead(), c.Load.Lead())
	}
	return c.Load.Lead()
}

// applyLoad runs the load over the window.
func (b *bench) applyLoad(ctx context.Context, r *Result, begin, end time.Time) error {
	own := b.Load
	own.Start, own.Duration = begin, end.Sub(begin)
	var group errgroup.Group
	if whole := own; b.Crowd != nil {
		own.Waiters = 0
		group.Go(func() (err error) {
			r.Crowd, err = b.Crowd.Run(ctx, b.chain, whole)
			return err
		})
	}
	if own.Rate+own.Waiters+own.Streams > 0 {
		group.Go(func() (err error) {
			r.Load, err = load.RunProcesses(ctx, b.chain, own, b.LoadArgv...)
			return err
		})
	}
	return group.Wait()
}

// floodDraws floods the mirrors until the window ends.
func (b *bench) floodDraws(ctx context.Context, end time.Time) *organisers.Flood {
	var urls []string
	for _, p := range b.mirrors {
		urls = append(urls, p.URL)
	}
	flooding, stop := context.WithDeadline(ctx, end)
	defer stop()
	flood := organisers.RunFlood(flooding, b.chain, urls, b.DrawFlood)
	flood.Count(ctx)
	return flood
}
