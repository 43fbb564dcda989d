package curve

import (
	"math/bits"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// fewPoints is about where Pippenger's method becomes the quicker way to sum.
const fewPoints = 256

// Sparse digits are odd and signed, and have this many bits.
const (
	digitBits = 5
	oddDigits = 1 << (digitBits - 2) // 1, 3 ... 15
)

// combineFew is [Combine] by Straus's method. Its cost follows the length of the
// scalars, and −1 is as short as 1.
func combineFew[P Point](points []P, scalars []Scalar) P {
	batch := NewBatch[P]()
	multiples := oddMultiples(batch, points)
	byPower := newBuckets(batch, fr.Bits+1)
	for i, s := range scalars {
		sign := 1
		if s.LexicographicallyLargest() {
			s.Neg(&s)
			sign = -1
		}
		for power, digit := range sparseDigits(s.Bits()) {
			byPower.add(power, sign*digit, &multiples[max(digit, -digit)/2][i])
		}
	}
	return batch.horner(byPower.finish())
}

// sparseDigits yields powers of two, from the lowest up, and the odd digits by which they add up to a number.
func sparseDigits(limbs [4]uint64) func(yield func(power, digit int) bool) {
	return func(yield func(power, digit int) bool) {
		for power, carry := 0, 0; power <= fr.Bits; {
			window := bitsAt(limbs[:], power, digitBits) + carry
			if window%2 == 0 { // any carry moves up with the zeros
				power += min(digitBits, bits.TrailingZeros(uint(window)))
				continue
			}
			carry = window >> (digitBits - 1)
			if !yield(power, window-carry<<digitBits) {
				return
			}
			power += digitBits
		}
	}
}

// oddMultiples returns 1, 3 ... 15 times the points.
func oddMultiples[P Point](batch Batch[P], points []P) (multiples [oddDigits][]P) {
	twice := slices.Clone(points)
	AddAll(batch, twice, twice)
	multiples[0] = points
	for k := 1; k < oddDigits; k++ {
		multiples[k] = slices.Clone(multiples[k-1])
		AddAll(batch, multiples[k], twice)
	}
	return multiples
}
