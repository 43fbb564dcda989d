package curve_test

import (
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func multiples(count int) (ones []curve.G1, twos []curve.G2) {
	ones, twos = []curve.G1{curve.Gen1}, []curve.G2{curve.Gen2}
	for i := 1; i < count; i++ {
		ones, twos = append(ones, curve.Add1(ones[i/2], ones[i/3])), append(twos, *new(curve.G2).Add(&twos[i/2], &twos[i/3]))
	}
	return ones, twos
}

func TestASieveSumsUnderFreshWeights(t *testing.T) {
	for _, count := range []int{1, 2, 80, 128, 129, 700, 3000} {
		ones, twos := multiples(count) // many are equal
		sieve, weights, longest := curve.NewSieve(count), make([]curve.Scalar, count), 0
		for i := range weights {
			weights[i] = sieve.Weight(i)
			longest = max(longest, curve.Int(weights[i]).BitLen())
		}
		one, inG1 := sieve.Sum1(ones)
		two, inG2 := sieve.Sum2(twos)
		if !inG1 || !inG2 || one != curve.MultiExp1(ones, weights) || two != curve.MultiExp2(twos, weights) {
			t.Errorf("%d points are summed wrongly", count)
		}
		if (count >= 80 && longest != 128) || curve.NewSieve(count).Weight(0) == weights[0] {
			t.Errorf("the weights have %d bits, or come again", longest)
		}
	}
}

// A weighted sum alone would miss a part of order 3 in a third of the tries.
func TestASieveFindsEveryPointOutsideItsGroup(t *testing.T) {
	small, outside := chaintest.SmallOrder(), chaintest.OutsideG2()
	for try := range 24 {
		count := []int{3, 128, 129, 200}[try%4]
		ones, twos := multiples(count)
		at := (count - 1) * (try / 4) / 5
		ones[at] = curve.Add1(ones[at], small)
		twos[at].Add(&twos[at], &outside)
		if other := (at + 1) % count; try%3 == 0 { // and the parts cancel
			ones[other] = curve.Sub1(ones[other], small)
			twos[other].Sub(&twos[other], &outside)
		}
		sieve, rows := curve.NewSieve(count), [][]curve.G1{}
		for _, p := range ones {
			rows = append(rows, slices.Insert([]curve.G1{curve.Gen1, curve.Gen1}, try%3, p))
		}
		_, inG1 := sieve.Sum1(ones)
		_, inG2 := sieve.Sum2(twos)
		if _, inTable := sieve.SumRows(rows); inG1 || inG2 || inTable {
			t.Errorf("point %d of %d passed: in G1 %v, in G2 %v, in a table %v", at, count, inG1, inG2, inTable)
		}
	}
}
