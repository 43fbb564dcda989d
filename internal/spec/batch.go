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
	if ss, vs := decompressTogether(v, openings); len(ss) < len(openings) || !pvss.AllOpenAsReader(ss, vs) {
		return invalid("openings", "one does not open its V")
	}
	return nil
}

// CountOpened returns how many openings come before the first that [CheckOpenings] refuses. v may go on beyond them.
func CountOpened(v []byte, openings []Opening) int {
	return countOpening(decompressTogether(v, openings))
}

func countOpening(ss []curve.G1, vs []curve.G2) int {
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

// decompressTogether stops before the first opening or V that is no point of its curve.
func decompressTogether(v []byte, openings []Opening) ([]curve.G1, []curve.G2) {
	encoded := make([]byte, 0, len(openings)*curve.G1Size)
	for i := range openings {
		encoded = append(encoded, openings[i][:]...)
	}
	ss := curve.DecompressMany(encoded)
	vs := curve.DecompressManyG2(v[:len(ss)*curve.G2Size])
	return ss[:len(vs)], vs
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

// countOpened is [CountOpened] for a reader's program, which links none of our own arithmetic.
func (c *Chain) countOpened(rounds []*Round) int {
	var ss []curve.G1
	var vs []curve.G2
	for _, r := range rounds {
		s, errS := curve.Decompress(r.Proof.Opening[:])
		v, errV := curve.DecompressG2(r.Proof.V)
		if errS != nil || errV != nil {
			break
		}
		ss, vs = append(ss, s), append(vs, v)
	}
	return countOpening(ss, vs)
}
