package devnet

import (
	"errors"
	"io/fs"
	"math"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

// copyTime is added to the warm-up of a layout that has yet to reach its hosts.
const copyTime = 2 * time.Minute

// Schedule returns the timing that a new chain would have, but for its start.
func (c Config) Schedule() (schedule.Schedule, error) {
	return c.Settings.Schedule(time.UnixMilli(0), c.Members)
}

// Warmup estimates how long all members, on so many cores between them, need to
// start and to decide the heights that begin before the genesis time. With less,
// round 1 falls due on a buffer that is not full.
func Warmup(s schedule.Schedule, cores float64) time.Duration {
	n := float64(s.Members)
	heights := math.Max(2, math.Ceil(float64(s.Lookahead())/float64(s.Span())))
	// CPU seconds a member. An epoch has about n² shares, and takes 0.7 s at n = 120.
	start, epoch := 0.1+0.006*n, 0.001*n+0.00004*n*n
	work := n * (start + heights*float64(s.EpochsPerBlock)*epoch) / math.Min(n, cores)
	return time.Duration(math.Ceil(2+0.1*heights+1.6*work)) * time.Second
}

// holdCeremony does what the operators would: keygen for each, then genesis.
func (n *Net) holdCeremony(c Config) (*spec.Chain, error) {
	cards := make([]keyfolder.Card, len(n.Members))
	var operators errgroup.Group
	operators.SetLimit(runtime.GOMAXPROCS(0))
	for i, p := range n.Members {
		operators.Go(func() (err error) {
			// A start that was interrupted may have left keys.
			cards[i], err = keyfolder.LoadCard(keyfolder.CardPath(p.Keys))
			if errors.Is(err, fs.ErrNotExist) {
				cards[i], err = keyfolder.Keygen(p.Keys, p.Name, p.address(peerPort))
			}
			cards[i].Address = p.address(peerPort)
			return err
		})
	}
	if err := operators.Wait(); err != nil {
		return nil, err
	}
	s, err := c.Schedule()
	if err != nil {
		return nil, err
	}
	if c.Warmup == 0 {
		cores := float64(runtime.GOMAXPROCS(0)*max(1, len(c.Hosts))) / float64(1+c.OtherDevnets)
		c.Warmup = Warmup(s, cores)
		if n.Spread {
			c.Warmup += copyTime
		}
	}
	s.StartMS = time.Now().Add(c.Warmup).UnixMilli()
	s.StartMS += (1000 - s.StartMS%1000) % 1000 // whole seconds are easier to read
	chain, addresses, err := ceremony.Assemble(s.Params, cards)
	if err != nil {
		return nil, err
	}
	return chain, ceremony.Publish(n.Dir, chain, addresses)
}
