package spec

import (
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
)

// CheckOpenings checks that each opening opens its V, in two pairings however
// many there are. v is their compressed points end to end, and must come from
// checked seals. A refusal does not say which opening was wrong.
func CheckOpenings(v []byte, openings []Opening) error {
	if len(openings) == 0 || len(v) != len(openings)*curve.G2Size {
		return malformed("openings", "wrong number")
	}
	if ss, vs := decompressOpenings(v, openings); len(ss) < len(openings) || !pvss.AllOpenAsReader(ss, vs) {
		return invalid("openings", "one does not open its V")
	}
	return nil
}

// CountOpened returns how many openings come before the first that [CheckOpenings] refuses. v may go on beyond them.
func CountOpened(v []byte, openings []Opening) int {
	ss, vs := decompressOpenings(v, openings)
	if len(ss) == 0 || pvss.AllOpenAsReader(ss, vs) {
		return len(ss)
	}
	good, end := 0, len(ss) // the first wrong one lies between these
	for end-good > 1 {
		if half := (good + end) / 2; pvss.AllOpenAsReader(ss[good:half], vs[good:half]) {
			good = half
		} else {
			end = half
		}
	}
	return good
}

// decompressOpenings stops before the first opening or V that is no point of its curve.
func decompressOpenings(v []byte, openings []Opening) ([]curve.G1, []curve.G2) {
	ss, vs := make([]curve.G1, len(openings)), make([]curve.G2, len(openings))
	for i := range openings {
		var errS, errV error
		ss[i], errS = curve.Decompress(openings[i][:])
		vs[i], errV = curve.DecompressG2(v[i*curve.G2Size:][:curve.G2Size])
		if errS != nil || errV != nil {
			return ss[:i], vs[:i]
		}
	}
	return ss, vs
}

// CheckRounds is [Chain.CheckRound] for many rounds, whose openings it checks together.
// It returns how many passed before the first that is refused.
func (c *Chain) CheckRounds(rounds []*Round) (good int, err error) {
	for _, r := range rounds {
		err = c.checkSealed(r)
		if err != nil {
			break
		}
		good++
	}
	if opened := c.countOpened(rounds[:good]); opened < good {
		return opened, errWrongOpening
	}
	return good, err
}

// countOpened returns how many rounds come before the first whose opening does not open its V.
func (c *Chain) countOpened(rounds []*Round) int {
	var v []byte
	var openings []Opening
	for _, r := range rounds {
		v, openings = append(v, r.Proof.V...), append(openings, r.Proof.Opening)
	}
	return CountOpened(v, openings)
}
