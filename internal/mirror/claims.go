package mirror

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"

	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	// A claim that overdueAfter blocks have left out goes to every live upstream, since all but one of them may drop it.
	overdueAfter = 2
	// mostOverdue bounds those for each block, or a flood here would be one upstream. It is what a member can offer.
	mostOverdue = 32
)

// handOnClaims gives one upstream its part of the claims that wait in the mirror's pool, until ctx ends.
//
// Each claim goes to two live upstreams for each block, until a block holds it. One is always the first
// of those, which is meant to be the operator's own member, and so lists the same organisers. The other
// changes from block to block, in case the first drops claims. An overdue claim goes to all. No answer is believed or
// acted on, and at most a block's worth is handed on at a time, so a flood here is no flood upstream.
func (m *mirror) handOnClaims(ctx context.Context, to *source, all []*source, seed maphash.Seed) {
	var height uint64
	var handed map[registry.ID]bool
	var overdue int                   // how many of those were handed on only because they were overdue
	since := map[registry.ID]uint64{} // the height at which each claim on offer was first seen
	for delay.Sleep(ctx, offpeak.Delay(m.Chain.Params, m.Now())) {
		changed := m.store.Head().Changed
		waiting, added := m.pool.Len()
		if next := m.pool.NextHeight(); next != height {
			height, handed, overdue = next, map[registry.ID]bool{}, 0
		}
		// The next block may be half made, so members need the claims for the one after it too.
		offer := m.pool.Offer(height+1, registry.MaxClaims)
		live := m.live(all)
		place := slices.Index(live, to)
		i := slices.IndexFunc(offer, func(claim registry.Signed) bool {
			id := claim.ID(m.Hash)
			turn := maphash.Comparable(seed, id)>>1 + height
			return !handed[id] && (place == 0 || (place > 0 && turn%uint64(len(live)-1) == uint64(place-1)))
		})
		before := since
		since = make(map[registry.ID]uint64, len(offer))
		for j, claim := range offer {
			id := claim.ID(m.Hash)
			since[id] = cmp.Or(before[id], height)
			if i < 0 && place >= 0 && !handed[id] && height >= since[id]+overdueAfter && overdue < mostOverdue {
				i, overdue = j, overdue+1
			}
		}
		if i >= 0 {
			handed[offer[i].ID(m.Hash)] = true
			to.Submit(ctx, m.Chain, offer[i])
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

// live returns the upstreams that have given one of the last few rounds, or all if none has. With f members
// down, one claim in nine would otherwise go only to those, and miss a block that was agreed on time.
func (m *mirror) live(all []*source) []*source {
	const slack = 2
	newest := m.store.Head().Round
	live := slices.DeleteFunc(slices.Clone(all), func(u *source) bool { return u.gave.Load()+slack < newest })
	if len(live) == 0 {
		return all
	}
	return live
}
