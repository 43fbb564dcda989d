package member_test

import (
	"maps"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// A polynomial has unknown points as its coefficients. It is a round's shares, or else a dealer's part times a base.
type polynomial struct {
	round  uint64
	dealer int
	base   curve.G1
}

type unknown struct {
	polynomial
	power int
}

// terms are the weights of a sum of unknowns, none of them zero.
type terms map[unknown]curve.Scalar

// at returns the value at x of a polynomial with so many coefficients.
func (p polynomial) at(x, coefficients int) terms {
	sum, weight := terms{}, *new(curve.Scalar).SetOne()
	for power := 0; power < coefficients && !weight.IsZero(); power++ {
		sum[unknown{p, power}] = weight
		weight.Mul(&weight, new(curve.Scalar).SetInt64(int64(x)))
	}
	return sum
}

type equation struct {
	left  terms
	right curve.G1
	pivot unknown // which no later equation has
}

// equations are linear ones over G1, kept in echelon form.
type equations []equation

// add records that some sums add up to a point. No two of them may have an unknown in common.
func (known *equations) add(point curve.G1, sums ...terms) {
	e := equation{left: terms{}, right: point}
	for _, sum := range sums {
		maps.Copy(e.left, sum)
	}
	known.reduce(&e)
	for e.pivot = range e.left {
		*known = append(*known, e)
		return
	}
}

// solve returns the value of a sum, if the equations determine it. It uses the sum up.
func (known equations) solve(sum terms) (curve.G1, bool) {
	e := equation{left: sum}
	known.reduce(&e)
	return curve.Neg1(e.right), len(e.left) == 0
}

func (known equations) reduce(e *equation) {
	for _, k := range known {
		factor, has := e.left[k.pivot]
		if !has {
			continue
		}
		factor.Div(&factor, new(k.left[k.pivot]))
		e.right = curve.Sub1(e.right, curve.Mul1(k.right, factor))
		for u, weight := range k.left {
			if e.left[u] = *weight.Sub(new(e.left[u]), weight.Mul(&weight, &factor)); weight.IsZero() {
				delete(e.left, u)
			}
		}
	}
}
