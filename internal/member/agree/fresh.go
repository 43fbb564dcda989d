package agree

import (
	"bytes"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/spec"
)

// ownMarks finds the blocks that were decided after this process started, for [Ordering.Fresh].
//
// Nobody can foresee a dealing or a token. So a block whose headers hash one of this process's dealings
// was made after it started, and so was a value whose roll lists its token. A maker takes only the first
// dealings, and colluders can always deal faster. But with time to spare it waits for every token.
// Dealings still serve where heights are late, or where this member does not see the decision.
type ownMarks struct {
	commitments [][]byte            // for the height's first epoch: the one that makers get, and the one for its own block
	rolls       map[int][]spec.Hash // by maker: the newest that list this process's token
	blocks      []spec.Hash         // the last headers of those with such a dealing, or decided with such a roll
}

func (o *ownMarks) addRoll(maker int, roll spec.Hash) {
	if o.rolls == nil {
		o.rolls = map[int][]spec.Hash{}
	}
	if rolls := o.rolls[maker]; !slices.Contains(rolls, roll) {
		o.rolls[maker] = append(rolls[max(0, len(rolls)+1-maxRolls):], roll)
	}
}

// lookForOwnRoll takes the decided value. Any other shows nothing, since its block may have an older one too.
func (o *ownMarks) lookForOwnRoll(decided Value) {
	for _, rolls := range o.rolls {
		if slices.Contains(rolls, decided.roll()) {
			o.blocks = append(o.blocks, decided.Header())
		}
	}
}

// addDealings takes this member's dealings for every epoch of the height.
func (o *ownMarks) addDealings(dealings []byte) {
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
