package upstream

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
)

// openingsPerCheck is enough for the two pairings to cost little, and few enough
// that a liar wastes little.
const openingsPerCheck = 1024

// CheckOpenings checks, on every core, the openings of the rounds from first
// on. sealed returns an epoch of a checked seal.
func CheckOpenings(
	ctx context.Context, c *spec.Chain, first uint64, openings []spec.Opening, sealed func(uint64) (spec.Epoch, error),
) error {
	const batch = openingsPerCheck
	return Each(ctx, (len(openings)+batch-1)/batch, func(i int) error {
		return history.CheckOpenings(c, first+uint64(i*batch), openings[i*batch:min((i+1)*batch, len(openings))], sealed)
	})
}

// Each runs job for 0 to n − 1 on every core, and starts no more after a failure.
func Each(ctx context.Context, n int, job func(i int) error) error {
	if n == 1 {
		return job(0)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return job(i)
		})
	}
	return group.Wait()
}
