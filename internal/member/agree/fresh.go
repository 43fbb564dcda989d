package agree

import (
	"bytes"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/spec"
)

// ownDealings finds the blocks that are younger than this process, for [Ordering.Fresh].
//
// Nobody can foresee a dealing, so a block whose headers hash one was made after it. Colluders that deal
// faster can keep this member's out of other makers' blocks, but the block that it makes itself always holds one.
type ownDealings struct {
	commitments [][]byte    // for the height's first epoch: the one that makers get, and the one for its own block
	blocks      []spec.Hash // the last headers of the saved blocks that hold one of those
}

// add takes this member's dealings for every epoch of the height.
func (o *ownDealings) add(dealings []byte) {
	o.commitments = append(o.commitments, dealings[:dealing.CommitmentSize])
}

// lookForOwnDealing takes a block, and the last header that was derived from it.
func (h *height) lookForOwnDealing(header spec.Hash, data []byte) {
	block, err := ParseBlock(h.Committee, h.number, data)
	if err != nil {
		return
	}
	for _, own := range h.own.commitments {
		if bytes.Contains(block.Sets[0].Commitments, own) {
			h.own.blocks = append(h.own.blocks, header)
		}
	}
}
