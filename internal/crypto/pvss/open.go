package pvss

import (
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// A Share is one member's decrypted part of a secret.
type Share struct {
	Member int
	S      curve.G1
}

// Decrypt returns c − dk·r in constant time. It refuses an r outside G1.
func Decrypt(dk *curve.Secret, r, c curve.G1) (curve.G1, error) {
	mask, err := dk.Mul1(r)
	if err != nil {
		return curve.G1{}, err
	}
	return curve.Sub1(c, mask), nil
}

// Interpolate returns the secret, if the shares are right, from distinct
// members and at least the threshold. [Opens] tells whether they were.
func Interpolate(shares []Share) curve.G1 {
	xs, points := make([]int, len(shares)+1), make([]curve.G1, len(shares))
	for i, s := range shares {
		xs[i+1], points[i] = s.Member+1, s.S
	}
	// With 0 among the points, Lagrange's coefficient at 0 is −d(0)/d(x). Over their
	// common denominator those are whole numbers, a third shorter than a scalar at 120 members.
	d, denominator := differences(xs), commonMultiple(xs)
	inverses := fr.BatchInvert(append(d[1:], denominator))
	numerators, factor := inverses[:len(shares)], inverses[len(shares)]
	for i := range numerators {
		numerators[i].Mul(&numerators[i], &denominator)
	}
	factor.Mul(&factor, &d[0]).Neg(&factor)
	return curve.Mul1(curve.Combine(points, numerators), factor)
}

// commonMultiple returns the least common multiple of the points' [differences].
func commonMultiple(points []int) curve.Scalar {
	multiple, highest := fr.One(), slices.Max(points)
	composite, alike, powers := make([]bool, highest+1), make([]int, highest+1), make([]int, len(points))
	for prime := 2; prime <= highest; prime++ {
		if composite[prime] {
			continue
		}
		for m := prime; m <= highest; m += prime {
			composite[m] = true
		}
		// A power of the prime divides x − y just when x and y leave the same remainder.
		clear(powers)
		for power := prime; power <= highest; power *= prime {
			clear(alike)
			for _, x := range points {
				alike[x%power]++
			}
			for i, x := range points {
				powers[i] += alike[x%power] - 1
			}
		}
		factor := fr.NewElement(uint64(prime))
		for range slices.Max(powers) {
			multiple.Mul(&multiple, &factor)
		}
	}
	return multiple
}

// A Verifier is [Opens] for one V, with a third of the work done before the secret is known.
type Verifier struct{ half curve.HalfPairing }

// NewVerifier does that work. v must be in G2.
func NewVerifier(v curve.G2) *Verifier { return &Verifier{curve.NewHalfPairing(curve.Neg1(H), v)} }

// Opens reports whether s is the one secret that V admits.
func (v *Verifier) Opens(s curve.G1) bool { return s.IsInSubGroup() && v.half.Cancels(s) }

// Opens reports whether s is the one secret that v admits.
func Opens(s curve.G1, v curve.G2) bool {
	return s.IsInSubGroup() && curve.Cancels([]curve.G1{s, curve.Neg1(H)}, []curve.G2{curve.Gen2, v})
}

// AllOpen is [Opens] for one or more secrets, in two pairings however many there are.
func AllOpen(secrets []curve.G1, v []curve.G2) bool {
	if len(secrets) == 1 {
		return Opens(secrets[0], v[0])
	}
	weights := curve.Weights(len(secrets))
	// A sum may be in G1 though its terms are not.
	return curve.AllInG1(secrets) && Opens(curve.Combine(secrets, weights), curve.Combine(v, weights))
}

// AllOpenAsReader is [AllOpen] in the curve library's arithmetic alone. It also checks that each V is in G2.
func AllOpenAsReader(secrets []curve.G1, v []curve.G2) bool {
	if len(secrets) == 1 {
		return v[0].IsInSubGroup() && Opens(secrets[0], v[0])
	}
	sieve := curve.NewSieve(len(secrets))
	secret, inG1 := sieve.Sum1(secrets)
	sum, inG2 := sieve.Sum2(v)
	return inG1 && inG2 && Opens(secret, sum)
}

// Decrypts reports whether s is the decryption of its member's encrypted
// share under r. The subgroup check matters: a share plus a small-order point
// passes the pairing and still spoils the opening.
func (c *Committee) Decrypts(s Share, r, encrypted curve.G1) bool {
	return s.S.IsInSubGroup() && curve.Cancels(
		[]curve.G1{curve.Sub1(encrypted, s.S), curve.Neg1(r)},
		[]curve.G2{curve.Gen2, c.ekHat[s.Member]})
}
