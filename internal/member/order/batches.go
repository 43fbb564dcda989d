package order

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
)

// A batch is votes of one step that have come from their own members, and are yet to be verified.
// Fewer than q votes move no engine, so they wait for each other. Those beyond a majority are never verified.
type batch struct {
	signstate.Position
	votes []wire.Vote
	due   time.Time // when they are fed all the same, since repairs go by the votes that the engine has
}

// A score counts one step's votes for each block.
type score map[wire.BlockID]int

// lacking returns how many more votes make a quorum or, once there is one, could make a majority.
func (s score) lacking(quorum int) int {
	all, most := 0, 0
	for _, count := range s {
		all, most = all+count, max(most, count)
	}
	if all < quorum {
		return quorum - all
	}
	return quorum - most
}

// gather adds a vote to its step's batch.
func (h *height) gather(v wire.Vote) {
	i := slices.IndexFunc(h.batches, func(b *batch) bool { return b.Position == v.Position })
	if i < 0 {
		i, h.batches = len(h.batches), append(h.batches, &batch{Position: v.Position, due: time.Now().Add(h.gathering())})
	}
	h.batches[i].votes = append(h.batches[i].votes, v)
}

// feedBatches gives the engine the votes that may bring a step to a quorum or a majority, and those that are due.
func (h *height) feedBatches() {
	for _, b := range h.batches {
		lacking := h.fedVotes[b.Position].lacking(h.Committee.Quorum())
		_, settled := h.engine.majority(b.Turn, b.Step)
		switch {
		case settled:
			b.votes = nil
		case lacking > 0 && len(b.votes) >= lacking:
			h.feedFrom(b, lacking)
			b.due = time.Now().Add(h.gathering()) // the engine has yet to count them
		case !time.Now().Before(b.due):
			h.feedFrom(b, len(b.votes))
		}
	}
	h.batches = slices.DeleteFunc(h.batches, func(b *batch) bool { return len(b.votes) == 0 })
}

func (h *height) feedFrom(b *batch, count int) {
	if h.fedVotes[b.Position] == nil {
		h.fedVotes[b.Position] = score{}
	}
	for _, v := range h.verifier.valid(b.votes[:count]) {
		h.engine.feedVote(v)
		h.fedVotes[b.Position][v.Block]++
	}
	b.votes = b.votes[count:]
}
