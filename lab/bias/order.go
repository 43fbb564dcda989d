package bias

import (
	"maps"
	"slices"
	"sync"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

// putColluderFirst rigs an order. An attacker that can delay honest makers has its
// block checked first at every height, and this gives it the same without the wait.
func putColluderFirst(order schedule.Order) {
	i := slices.IndexFunc(order, func(m int) bool { return m < spec.Faults(len(order)) })
	order[0], order[i] = order[i], order[0]
}

// riggedOrder is putColluderFirst for the honest members' program.
var riggedOrder = patch{"internal/schedule/schedule.go", "\treturn order\n", `
	i := slices.IndexFunc(order, func(m int) bool { return m < spec.Faults(len(order)) })
	order[0], order[i] = order[i], order[0]
	return order
`}

// cues holds the openings that shuffle the members at heights to come. It is safe for concurrent use.
type cues struct {
	schedule schedule.Schedule
	mu       sync.Mutex
	seeds    map[uint64][]byte // by height
}

// put keeps a round's secret, if the round is a cue.
func (c *cues) put(round uint64, secret curve.G1) {
	since, block := int64(round)-c.schedule.Cue(1), int64(c.schedule.EpochsPerBlock*c.schedule.RoundsPerEpoch)
	if since%block != 0 {
		return
	}
	opening := secret.Bytes()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seeds[1+uint64(since/block)] = opening[:]
}

// take returns a height's seed, or nil, and forgets those before it.
func (c *cues) take(height uint64) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.seeds, func(h uint64, _ []byte) bool { return h < height })
	return c.seeds[height]
}
