package curve_test

import (
	"math/big"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// edgeScalars have digits that are all zero, all the largest, or that carry furthest.
func edgeScalars() (scalars []curve.Scalar) {
	one, power := fr.One(), fr.One()
	for range 5 {
		scalars = append(scalars, power, *new(curve.Scalar).Sub(&power, &one), *new(curve.Scalar).Neg(&power))
		power.Mul(&power, new(fr.NewElement(0xd201000000010000)))
	}
	return scalars
}

// partsOf returns what leaves only a point's part of each prime order, given the cofactor and some of its primes.
func partsOf(cofactor string, primes ...int64) (factors []*big.Int) {
	for _, prime := range primes {
		factor, _ := new(big.Int).SetString(cofactor, 16)
		for new(big.Int).Mod(factor, big.NewInt(prime)).Sign() == 0 {
			factor.Div(factor, big.NewInt(prime))
		}
		factors = append(factors, factor.Mul(factor, fr.Modulus()))
	}
	return factors
}

// times doubles and adds, since gnark-crypto's own multiplication is right only in the group.
func times[P any](p P, factor *big.Int, add func(to, a, b *P) *P) (product P) {
	for bit := factor.BitLen() - 1; bit >= 0; bit-- {
		product = *add(new(P), &product, &product)
		if factor.Bit(bit) == 1 {
			product = *add(new(P), &product, &p)
		}
	}
	return product
}

func testMulEach[P curve.Point](
	t *testing.T, generator, outside P, parts []*big.Int, add func(to, a, b *P) *P,
	mul func(P, curve.Scalar) P, mulEach func([]P, []curve.Scalar) ([]P, []bool),
) {
	_, scalars := randomTerms(1000) // more than one batch holds
	scalars = append(scalars, edgeScalars()...)
	points := []P{outside}
	for _, factor := range parts {
		small := times(outside, factor, add)
		if small == *new(P) {
			t.Fatal("the test is broken: its point lacks a part")
		}
		points = append(points, small, *add(new(P), &small, &generator))
	}
	bad := len(points)
	for points = append(points, *new(P), generator, generator); len(points) < len(scalars); {
		points = append(points, *add(new(P), &points[len(points)-1], &points[len(points)-2]))
	}
	products, inGroup := mulEach(points, scalars)
	for i := range points {
		if inGroup[i] != (i >= bad) {
			t.Errorf("point %d is taken to be in the group: %v", i, inGroup[i])
		}
		if i >= bad && products[i] != mul(points[i], scalars[i]) {
			t.Errorf("point %d times %v is wrong", i, &scalars[i])
		}
	}
	for _, count := range []int{0, 1, 40, 300} {
		var want P
		for _, product := range products[len(points)-count:] {
			want = *add(new(P), &want, &product)
		}
		if curve.Combine(points[len(points)-count:], scalars[len(points)-count:]) != want {
			t.Errorf("the sum of %d products is wrong", count)
		}
	}
}

func TestMulEachAgreesWithGnarkAndFindsPartsOfEverySmallOrder(t *testing.T) {
	t.Run("G1", func(t *testing.T) {
		outside := &curve.G1{X: fp.NewElement(5)}
		outside.Y.Sqrt(new(fp.NewElement(5*5*5 + 4)))
		parts := partsOf("396c8c005555e1568c00aaab0000aaab", 3, 11, 10177, 859267, 52437899)
		testMulEach(t, curve.Gen1, *outside, parts, (*curve.G1).Add, curve.Mul1, curve.MulEach1)
	})
	t.Run("G2", func(t *testing.T) {
		outside := new(curve.G2).FromJacobian(new(bls.GeneratePointNotInG2(bls.E2{A0: fp.NewElement(7), A1: fp.One()})))
		parts := partsOf("5d543a95414e7f1091d50792876a202cd91de4547085abaa68a205b2e5a7ddfa"+
			"628f1cb4d9e82ef21537e293a6691ae1616ec6e786f0c70cf1c38e31c7238e5", 13, 23, 2713, 11953, 262069)
		testMulEach(t, curve.Gen2, *outside, parts, (*curve.G2).Add, curve.Mul2, curve.MulEach2)
	})
}
