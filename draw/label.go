package draw

// Checkers call a claim void if they do not know its numbers, but they take any label. So a rule that came after the
// first release is in the label, and the numbers stay those that give every release the same balls.
//
// The claim of a sample with strata is that of one with replacement, and has one ticket more than its list. So no
// release finds it too large for its list, and none draws it without the list.

import (
	"encoding/binary"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// traitsMark begins a label that has traits, which are the four bytes after it.
const traitsMark = "traits/1"

// Where each trait begins, in bits.
const (
	bonusAt       = 0
	systemAt      = 2
	stakesAt      = 7
	linesAt       = 8
	strataAt      = 9
	replacementAt = 10 // with strata
	aheadAt       = 11
)

func (r Rules) laterOptions() []byte { return append(r.Lotto.options(), r.strataOptions()...) }

func (p *Plan) traits() uint64 {
	l := p.Lotto
	traits := l.Bonus<<bonusAt | l.System<<systemAt | bit(l.Stakes)<<stakesAt | bit(l.Lines)<<linesAt
	if len(p.Strata) > 0 {
		traits |= 1<<strataAt | bit(p.Replacement)<<replacementAt
	}
	return traits | p.Registration.Ahead<<aheadAt
}

func (p *Plan) label() [32]byte {
	r, options := p.Registration, p.laterOptions()
	label := curve.Hash("draw-label", r.Salt[:], str(r.Name), str(p.Title), options)
	if options != nil || r.Ahead > 0 {
		setTraits(&label, p.traits())
	}
	return label
}

func setTraits(label *[32]byte, traits uint64) {
	binary.BigEndian.PutUint32(label[copy(label[:], traitsMark):], uint32(traits))
}

func traitsOf(label [32]byte) uint64 {
	if string(label[:len(traitsMark)]) != traitsMark {
		return 0
	}
	return uint64(binary.BigEndian.Uint32(label[len(traitsMark):]))
}

// readTraits adds what a label says to a sound claim. Traits that do not fit it say nothing, and never make it void.
func (c *Claim) readTraits(traits uint64) {
	field := func(at, end int) uint64 { return traits % (1 << end) >> at }
	if field(strataAt, replacementAt) == 1 && c.Rules.Replacement && c.Weight > c.Count {
		c.Stratified, c.Weight, c.Rules.Replacement = true, c.Weight-1, field(replacementAt, aheadAt) == 1
	}
	game := c.Rules
	game.Lotto = Lotto{Bonus: field(bonusAt, systemAt), System: field(systemAt, stakesAt),
		Stakes: field(stakesAt, linesAt) == 1, Lines: field(linesAt, strataAt) == 1}
	if game.Method == Drums && game.Drums[0].Count > game.Lotto.Bonus {
		game.Drums = slices.Clone(game.Drums)
		game.Drums[0].Count -= game.Lotto.Bonus
		if game.checkLotto() == nil {
			c.Rules = game
		}
	}
}
