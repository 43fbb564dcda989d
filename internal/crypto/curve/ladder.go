package curve

import (
	"math/bits"
	"slices"
)

// seed is the magnitude of the number from which BLS12-381 is made. The groups' order is below its fourth power.
const (
	seed       = 0xd201000000010000
	seedBits   = 64
	seedDigits = 4
)

// A shortcut is a cheap map of a curve to itself. It multiplies a point by seed^power if, and only if, the point is in
// the group. That is the usual test of membership, and gnark-crypto's too (Scott, eprint.iacr.org/2021/1130).
type shortcut[P Point] struct {
	power   int
	apply   func(p *P)
	onCurve func(p *P) bool
}

// MulEach1 returns scalars[i]·points[i], and whether points[i] is in G1. If it is not, its product means nothing.
func MulEach1(points []G1, scalars []Scalar) (products []G1, inGroup []bool) {
	var square Scalar
	square.SetUint64(seed).Square(&square)
	cubeRoot := Mul1(Gen1, square).X
	cubeRoot.Div(&cubeRoot, &Gen1.X)
	return shortcut[G1]{2, func(p *G1) {
		p.X.Mul(&p.X, &cubeRoot)
		p.Y.Neg(&p.Y)
	}, (*G1).IsOnCurve}.mulEach(points, scalars)
}

// MulEach2 is [MulEach1] in G2.
func MulEach2(points []G2, scalars []Scalar) (products []G2, inGroup []bool) {
	factors, conjugate := Mul2(Gen2, *new(Scalar).SetUint64(seed)), Gen2
	factors.X.Div(&factors.X, conjugate.X.Conjugate(&Gen2.X))
	factors.Y.Div(&factors.Y, conjugate.Y.Conjugate(&Gen2.Y))
	return shortcut[G2]{1, func(p *G2) {
		p.X.Conjugate(&p.X).Mul(&p.X, &factors.X)
		p.Y.Conjugate(&p.Y).Mul(&p.Y, &factors.Y)
	}, (*G2).IsOnCurve}.mulEach(points, scalars)
}

// mulEach doubles all the points side by side, to multiply them by the seed as the test of membership asks.
// With a scalar written in base seed, those doublings are all that its product needs too, by Yao's method.
func (s shortcut[P]) mulEach(points []P, scalars []Scalar) (products []P, inGroup []bool) {
	digits := make([][seedBits + 1][seedDigits]int8, len(points))
	for i, scalar := range scalars {
		for place, part := range inBaseSeed(scalar) {
			for power, digit := range sparseDigits([4]uint64{part}) {
				digits[i][power][place] = int8(digit)
			}
		}
	}
	batch, rungs, image := NewBatch[P](), slices.Clone(points), new(P)
	byDigit := newBuckets(NewBatch[P](), oddDigits*len(points))
	for pass := range s.power {
		timesSeed := make([]P, len(points))
		for power := range seedBits + 1 { // rungs is 2^power·seed^pass·points
			for i := range rungs {
				rung, reached := &rungs[i], pass
				for place := pass; place < seedDigits; place += s.power {
					digit := int(digits[i][power][place])
					if digit == 0 {
						continue
					}
					for ; reached < place; reached += s.power {
						*image, rung = *rung, image
						s.apply(image)
					}
					byDigit.add(max(digit, -digit)/2*len(points)+i, digit, rung)
				}
			}
			if uint64(seed)>>power&1 == 1 {
				AddAll(batch, timesSeed, rungs)
			}
			if power < seedBits {
				AddAll(batch, rungs, rungs)
			}
		}
		rungs = timesSeed
	}
	for i := range points {
		*image = points[i]
		s.apply(image)
		inGroup = append(inGroup, *image == rungs[i])
		if !s.onCurve(&points[i]) {
			panic("curve: a point is not on the curve") // it may have spoiled the others' inversions
		}
	}
	return weighOddDigits(batch, byDigit.finish()), inGroup
}

// weighOddDigits takes a row for each odd digit, end to end, and returns the sum of each row times its digit.
func weighOddDigits[P Point](batch Batch[P], rows []P) []P {
	size := len(rows) / oddDigits
	suffix, total := make([]P, size), make([]P, size)
	for k := oddDigits - 1; k >= 0; k-- {
		AddAll(batch, suffix, rows[k*size:])
		if k == 0 {
			AddAll(batch, total, total)
		}
		AddAll(batch, total, suffix)
	}
	return total
}

// inBaseSeed returns the digits of s, from the lowest up.
func inBaseSeed(s Scalar) (digits [seedDigits]uint64) {
	limbs := s.Bits()
	for place := range digits {
		for i := len(limbs) - 1; i >= 0; i-- {
			limbs[i], digits[place] = bits.Div64(digits[place], limbs[i], seed)
		}
	}
	return digits
}
