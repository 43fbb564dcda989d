package spec

import (
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
)

// CheckOpenings checks that each opening opens its V, in two pairings however
// many there are. v is their compressed points end to end, and must come from
// checked seals. A refusal does not say which opening was wrong.
func CheckOpenings(v []byte, openings []Opening) error {
	return checkOpenings(v, openings, pvss.AllOpen)
}

func checkOpenings(v []byte, openings []Opening, allOpen func([]curve.G1, []curve.G2) bool) error {
	if len(openings) == 0 || len(v) != len(openings)*curve.G2Size {
		return malformed("openings", "wrong number")
	}
	wrong := invalid("openings", "one does not open its V")
	ss, vs := make([]curve.G1, len(openings)), make([]curve.G2, len(openings))
	for i := range openings {
		var errS, errV error
		ss[i], errS = curve.Decompress(openings[i][:])
		vs[i], errV = curve.ParseG2(v[i*curve.G2Size:][:curve.G2Size])
		if errS != nil || errV != nil {
			return wrong
		}
	}
	if !allOpen(ss, vs) {
		return wrong
	}
	return nil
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
// Only a forgery makes it check them one by one.
func (c *Chain) countOpened(rounds []*Round) int {
	var v []byte
	var openings []Opening
	for _, r := range rounds {
		v, openings = append(v, r.Proof.V...), append(openings, r.Proof.Opening)
	}
	if checkOpenings(v, openings, pvss.AllOpenAsReader) != nil {
		for i, r := range rounds {
			if !c.opens(r.Number, r.Proof.V, r.Proof.Opening) {
				return i
			}
		}
	}
	return len(rounds)
}
