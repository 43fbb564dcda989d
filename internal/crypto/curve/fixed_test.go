package curve_test

import (
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

func TestFixedPointsAreMultipliedAsGnarkDoesIt(t *testing.T) {
	points, scalars := randomTerms(5)
	for _, small := range []int64{0, 1, -1, 63, 64, 65, 256, 6<<16 + 9} {
		scalars = append(scalars, *new(curve.Scalar).SetInt64(small))
	}
	points = append(points, points[0], curve.Neg1(points[0]))
	base1, base2 := &curve.Base[curve.G1]{Point: points[0], Width: 7}, &curve.Base[curve.G2]{Point: curve.Gen2, Width: 11}
	row := &curve.Row{Points: points}
	sums1, sums2 := base1.AddTo(make([]curve.G1, len(scalars)), scalars), base2.AddTo(make([]curve.G2, len(scalars)), scalars)
	for i, s := range scalars {
		if sums1[i] != curve.Mul1(points[0], s) {
			t.Errorf("a base of G1 times %v is wrong", &s)
		}
		if sums2[i] != curve.Mul2(curve.Gen2, s) {
			t.Errorf("a base of G2 times %v is wrong", &s)
		}
		if !slices.EqualFunc(row.Mul(s), points, func(got, p curve.G1) bool { return got == curve.Mul1(p, s) }) {
			t.Errorf("a row times %v is wrong", &s)
		}
	}
}
