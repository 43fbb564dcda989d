package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
)

// SafeNow is the clock, unless the beacon proves that it is later than that.
func (s *Servers) SafeNow(ctx context.Context, c *client.Client, stderr io.Writer) (time.Time, error) {
	var slow time.Duration
	latest, err := c.Latest(ctx)
	switch stale, late := errors.AsType[*client.StaleError](err); {
	case late && !errors.Is(err, client.ErrUnavailable): // mirrors that may be cut off are no check of the clock
		fmt.Fprintf(stderr, "Warning: %v. The plan goes by this machine's clock, so see that it is right.\n", stale)
	case IsAwaited(err):
	case err != nil:
		return time.Time{}, fmt.Errorf("%w; it is needed to check this machine's clock", err)
	default:
		slow = time.Until(latest.Due)
	}
	slow = max(0, slow, s.slowByAnyMirror(ctx, c.Chain()))
	if slow > c.Chain().Period() {
		fmt.Fprintf(stderr, "Warning: this machine's clock is at least %v slow. The plan goes by the beacon's.\n",
			slow.Round(time.Second))
	}
	return time.Now().Add(slow), ctx.Err()
}

// clockCheckTime is how long a silent mirror can hold up a plan.
const clockCheckTime = 5 * time.Second

// slowByAnyMirror returns how slow the mirrors' newest rounds prove the clock to be. Each is asked alone, since a
// client takes the first round that is current by the clock, and a mirror that is behind has one for a slow clock.
func (s *Servers) slowByAnyMirror(ctx context.Context, chain *beacon.Chain) time.Duration {
	urls := slices.Clone(s.URLs)
	if s.pinned != "" {
		urls = append(urls, s.pinned)
	}
	if len(urls) < 2 {
		return 0 // it has been asked already
	}
	ctx, cancel := context.WithTimeout(ctx, clockCheckTime)
	defer cancel()
	// The committee keeps a mirror with retired keys from putting the draw off by a forged round.
	known := chain.Committees()
	guard := client.WithCommittee(known[len(known)-1].Hash)
	slow := make([]time.Duration, len(urls))
	var asking sync.WaitGroup
	for i, url := range urls {
		asking.Go(func() {
			alone, err := client.Dial(ctx, chain.Hash(), []string{url}, guard)
			if err != nil {
				return
			}
			if latest, err := alone.Latest(ctx); err == nil {
				slow[i] = time.Until(latest.Due)
			}
		})
	}
	asking.Wait()
	return slices.Max(slow)
}
