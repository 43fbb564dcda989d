package order

import (
	"math/rand/v2"
	"time"
)

// preview does the first turn's slow work before the height starts: the proposer
// sends its block, and each member checks it at a moment of its own choosing. The
// application remembers a valid block, so the turn itself is only its votes.
//
// Nothing relies on this. A block that comes later is checked in its turn.
func (h *height) preview() error {
	now, start := h.Now(), h.schedule.Start(h.number)
	if !h.rejoin.done || h.previewed || now.Before(h.schedule.Preview(h.number)) || !now.Before(start) {
		return nil
	}
	if h.mayPropose() {
		return h.putForward(h.offer, nil)
	}
	head, ok := h.proposals[0]
	if !ok {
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

// untilNext returns how long it is until this height's preview or, after that, its start.
func (h *height) untilNext() time.Duration {
	if wait := h.schedule.Preview(h.number).Sub(h.Now()); wait > 0 {
		return wait
	}
	return h.schedule.Start(h.number).Sub(h.Now())
}
