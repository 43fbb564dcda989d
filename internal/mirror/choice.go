package mirror

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	mostChosen = 3
	// lead is how far a standby must be ahead of a chosen upstream to take its place. Each round's openers are
	// on time although they are quiet. With no lead they would often win by chance, until all were active.
	lead = 50 * time.Millisecond
)

// A choice says at which few upstreams a mirror counts as a reader, which has a member open each round itself.
//
// The others are standbys. A request waits at each of those too, but lets a member stay quiet, so it is
// answered about 200 ms later. One honest upstream therefore bounds the lag, whatever the others do and
// whichever are chosen, and no clock has to say that a round is late.
type choice struct {
	gauge *prometheus.GaugeVec

	mu     sync.Mutex
	chosen []*source
}

func newChoice(all []*source, gauge *prometheus.GaugeVec) *choice {
	c := &choice{gauge: gauge, chosen: slices.Clone(all[:min(len(all), mostChosen)])}
	for _, u := range c.chosen {
		gauge.WithLabelValues(u.URL).Set(1)
	}
	return c
}

func (c *choice) has(u *source) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Contains(c.chosen, u)
}

// noteRound records that an upstream has given a true round. A standby then waits for its lead, and replaces a
// chosen upstream that has still not given that round. The first upstream is never replaced: it is meant to be
// the operator's own member, which after a restart might never lead the others by enough to return.
func (c *choice) noteRound(ctx context.Context, u *source, round uint64) {
	u.gave.Store(round)
	if c.has(u) || !delay.Sleep(ctx, lead) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	others := c.chosen[1:]
	if i := slices.IndexFunc(others, func(other *source) bool { return other.gave.Load() < round }); i >= 0 {
		c.gauge.DeleteLabelValues(others[i].URL)
		c.gauge.WithLabelValues(u.URL).Set(1)
		others[i] = u
	}
}
