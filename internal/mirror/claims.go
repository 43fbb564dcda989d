package mirror

import (
	"context"
	"hash/maphash"
	"slices"

	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// handOnClaims gives one upstream its part of the claims that wait in the mirror's pool, until ctx ends.
//
// Each claim goes to two upstreams for each block, until a block holds it. One is always the first
// upstream, which is meant to be the operator's own member, and so lists the same organisers. The other
// changes from block to block, in case the first is dead or drops claims. No answer is believed or
// acted on, and at most a block's worth is handed on at a time, so a flood here is no flood upstream.
func (m *mirror) handOnClaims(ctx context.Context, upstream int, seed maphash.Seed) {
	var height uint64
	var handed map[registry.ID]bool
	for delay.Sleep(ctx, offpeak.Delay(m.Chain.Params, m.Now())) {
		changed := m.store.Head().Changed
		waiting, added := m.pool.Len()
		if next := m.pool.NextHeight(); next != height {
			height, handed = next, map[registry.ID]bool{}
		}
		// The next block may be half made, so members need the claims for the one after it too.
		offer := m.pool.Offer(height+1, registry.MaxClaims)
		i := slices.IndexFunc(offer, func(claim registry.Signed) bool {
			id := claim.ID(m.Hash)
			turn := maphash.Comparable(seed, id)>>1 + height
			return !handed[id] && (upstream == 0 || turn%uint64(len(m.Upstreams)-1) == uint64(upstream-1))
		})
		if i >= 0 {
			handed[offer[i].ID(m.Hash)] = true
			m.Upstreams[upstream].Submit(ctx, m.Chain, offer[i])
			continue
		}
		if waiting == 0 {
			changed = nil // so that a mirror with no claims does nothing at a due time
		}
		select {
		case <-ctx.Done():
		case <-added:
		case <-changed:
		}
	}
}
