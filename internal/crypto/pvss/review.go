package pvss

import (
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// FirstMoves are what each proof hashes: z·Gen2 − c·V, and z·Gen1 − c·R.
type FirstMoves struct {
	A []curve.G2
	B []curve.G1
}

// wideGenerator takes 24 additions in place of 37, for tables of 7 MB.
var wideGenerator = generators{
	curve.Base[curve.G1]{Point: curve.Gen1, Width: 11}, curve.Base[curve.G2]{Point: curve.Gen2, Width: 11},
}

// GuessFirstMoves works them out in the members' arithmetic, which is quick. [AllProvedAsReader] does not trust it.
func GuessFirstMoves(claims []Claim) (moves FirstMoves) {
	const sideBySide = 256 // which share their inversions, and fit a cache
	for some := range slices.Chunk(claims, sideBySide) {
		some, _, _ := wideGenerator.recommitAll(some)
		moves.A, moves.B = append(moves.A, some.A...), append(moves.B, some.B...)
	}
	return moves
}

// AllProvedAsReader reports whether every claim passes [Sharing.VerifyProofAsReader], with its V and R in their groups,
// and whether the V of each so many dealers in turn give the next of rounds by [Mix2]. Points must be on their curves.
//
// A proof's first move takes four multiplications to find, and a fifth of that to check among thousands.
// So the moves are given, and are checked in gnark-crypto's arithmetic alone. False ones can only bring a refusal.
func AllProvedAsReader(claims []Claim, moves FirstMoves, dealers int, rounds []curve.G2) bool {
	ofProofs, ofRounds := curve.NewSieve(len(claims)), curve.NewSieve(len(rounds))
	vs, rs := make([]curve.G2, len(claims)), make([]curve.G1, len(claims))
	challenges := make([]curve.Scalar, len(claims)) // these and the next are times the weights
	var forV, forR curve.Scalar
	for i, claim := range claims {
		z, err := parseScalars(claim.Proof, 3)
		if err != nil || !moves.A[i].IsOnCurve() || !moves.B[i].IsOnCurve() ||
			claim.checkChallenge(claim.Context, z[0], moves.A[i], moves.B[i]) != nil {
			return false
		}
		weight := ofProofs.Weight(i)
		vs[i], rs[i] = claim.V, claim.R
		challenges[i].Mul(&z[0], &weight)
		forV.Add(&forV, z[1].Mul(&z[1], &weight))
		forR.Add(&forR, z[2].Mul(&z[2], &weight))
	}
	_, vsInGroup := ofProofs.Sum2(vs)
	_, rsInGroup := ofProofs.Sum1(rs)
	a, asInGroup := ofProofs.Sum2(moves.A)
	b, bsInGroup := ofProofs.Sum1(moves.B)
	mixed, roundsInGroup := ofRounds.Sum2(rounds)
	if !vsInGroup || !rsInGroup || !asInGroup || !bsInGroup || !roundsInGroup ||
		curve.Add1(b, curve.MultiExp1(rs, challenges)) != curve.Mul1(curve.Gen1, forR) {
		return false
	}
	// The mix has weights of its own, so its equation can be added to that of the proofs, and share their sum.
	perEpoch := len(rounds) / (len(claims) / dealers)
	for epoch := range len(claims) / dealers {
		weights := make([]curve.Scalar, perEpoch)
		for j := range weights {
			weights[j] = ofRounds.Weight(epoch*perEpoch + j)
		}
		for k, factor := range pascal(weights, dealers, func(a, b *curve.Scalar) *curve.Scalar { return a.Add(a, b) }) {
			challenges[epoch*dealers+k].Add(&challenges[epoch*dealers+k], &factor) // the matrix is its own transpose
		}
	}
	left, right := curve.MultiExp2(vs, challenges), curve.Mul2(curve.Gen2, forV)
	return left.Add(&left, &a).Equal(right.Add(&right, &mixed))
}

// WrongShare returns the member whose encrypted share spoils a sharing, if it is one alone, or else −1.
// V and R must be in their groups.
func (c *Committee) WrongShare(s Sharing) (member int) {
	if member := slices.IndexFunc(s.C, func(p curve.G1) bool { return !p.IsInSubGroup() }); member >= 0 {
		return member
	}
	// Under a word whose mask is x times another's, an error at x alone leaves the x-th power of what it left there.
	mask := c.randomMask()[1:]
	left := func(mask polynomial) bls.GT {
		word := c.dualWord(mask)
		product, _ := bls.Pair( // it fails only if the lengths differ
			[]curve.G1{curve.MultiExp1(s.C, word[1:]), curve.Mul1(H, word[0]), curve.Neg1(s.R)},
			[]curve.G2{curve.Gen2, s.V, curve.MultiExp2(c.ekHat, word[1:])})
		return product
	}
	once, raised := left(mask), left(append(polynomial{{}}, mask...))
	for power := once; member < c.Size() && !once.IsOne(); member++ {
		if power.Equal(&raised) {
			return member
		}
		power.Mul(&power, &once)
	}
	return -1
}
