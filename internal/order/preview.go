package order

import (
	"math/rand/v2"
	"time"

	"tallyglass.example/tallyglass/internal/wire"
)

// preview does the first turn's slow work before the height starts: the proposer
// sends its block, and each member checks it at a moment of its own choosing. The
// application remembers a valid block, so the turn itself is only its votes.
//
// Nothing relies on this. A block that comes later is checked in its turn. The
// proposal is kept only in memory: if all who have it restart, that turn is lost.
func (h *height) preview() error {
	now, start := h.Now(), h.schedule.Start(h.number)
	if !h.rejoin.done || now.Before(h.schedule.Preview(h.number)) || !now.Before(start) {
		return nil
	}
	if h.mayPropose() {
		return h.putForward(h.offer, nil)
	}
	if h.progress.ready(idleTick / 2) {
		h.repeatPreview()
	}
	head, ok := h.proposals[0]
	if !ok || h.previewed {
		return nil
	}
	if h.checkAt.IsZero() {
		// Members that share a machine would otherwise all want its cores at once.
		h.checkAt = now.Add(rand.N(1 + start.Sub(now)*7/8))
	}
	if !h.shelf.has(head.Block.Name) {
		h.seek(head.Block.Name, h.relayPatience())
	} else if !now.Before(h.checkAt) {
		block, _ := h.shelf.get(head.Block.Name)
		h.previewed = true
		h.stopping.Go(func() { _ = h.check(block) }) // an invalid one is refused in its turn
	}
	return nil
}

// repeatPreview tells members that missed this one's block what to ask for.
func (h *height) repeatPreview() {
	if head, ok := h.proposals[0]; ok && int(head.Member) == h.Self {
		h.Net.Send(&wire.Proposal{Head: head}, h.Net.Peers()...)
	}
}

// untilNext returns how long this height has nothing to do, which is not above zero from its start on.
func (h *height) untilNext() time.Duration {
	now := h.Now()
	wait := h.schedule.Start(h.number).Sub(now)
	switch preview := h.schedule.Preview(h.number); {
	case now.Before(preview):
		return preview.Sub(now)
	case !h.checkAt.IsZero() && !h.previewed:
		return min(wait, busyTick)
	}
	return wait
}
