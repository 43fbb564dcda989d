package pvss

import (
	"errors"
	"io"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// A Sharing is one secret, encrypted to a committee.
type Sharing struct {
	V curve.G2   // p(0)·Gen2, which admits exactly one secret
	R curve.G1   // r·Gen1
	C []curve.G1 // C[i] = p(i+1)·H + r·ek_i
}

// ProofSize is the length of a dealer's proof.
const ProofSize = 3 * curve.ScalarSize

// Deal shares a fresh secret, and proves knowledge of p(0) and r. The proof
// holds only for this context.
//
// It runs in variable time, on scalars that are used in this call alone.
func (c *Committee) Deal(context []byte, random io.Reader) (Sharing, []byte) {
	p, r := randomPolynomial(c.threshold, random), curve.RandomScalar(random)
	s := c.share(p, r)
	return s, prove(context, s, p[0], r, random)
}

func (c *Committee) share(p polynomial, r curve.Scalar) Sharing {
	values := make([]curve.Scalar, c.Size())
	for i := range values {
		values[i] = p.at(i + 1)
	}
	return Sharing{V: curve.Mul2(curve.Gen2, p[0]), R: curve.Mul1(curve.Gen1, r), C: baseH.AddTo(c.ek.Mul(r), values)}
}

func prove(context []byte, s Sharing, secret, r curve.Scalar, random io.Reader) []byte {
	a, b := curve.RandomScalar(random), curve.RandomScalar(random)
	c := dealChallenge(context, s, curve.Mul2(curve.Gen2, a), curve.Mul1(curve.Gen1, b))
	a.Add(&a, secret.Mul(&secret, &c))
	b.Add(&b, r.Mul(&r, &c))
	return append(append(c.Marshal(), a.Marshal()...), b.Marshal()...)
}

// A Claim is a sharing's V and R, with its dealer's proof and the context that it is for.
type Claim struct {
	Sharing
	Context, Proof []byte
}

// VerifyProofs checks that the dealer of each sharing knows both p(0) and r. Otherwise it could cancel
// the others' secrets, or steer R so that one round's shares open a later round. It also checks that V and R,
// which must be on their curves, are in their groups. Each verdict is exact, and independent of the other claims.
func VerifyProofs(claims []Claim) []error {
	moves, challenges, errs := generator.recommitAll(claims)
	for i, claim := range claims {
		if errs[i] == nil {
			errs[i] = claim.checkChallenge(claim.Context, challenges[i], moves.A[i], moves.B[i])
		}
	}
	return errs
}

// recommitAll makes all the checks of [VerifyProofs] but that of the hash.
func (g *generators) recommitAll(claims []Claim) (FirstMoves, []curve.Scalar, []error) {
	errs, vs, rs := make([]error, len(claims)), make([]curve.G2, len(claims)), make([]curve.G1, len(claims))
	var parts [3][]curve.Scalar // the challenges, and the responses for V and for R
	for i, claim := range claims {
		vs[i].Neg(&claim.V)
		rs[i].Neg(&claim.R)
		z, err := parseScalars(claim.Proof, len(parts))
		if err != nil {
			z, errs[i] = make([]curve.Scalar, len(parts)), err
		}
		for k := range parts {
			parts[k] = append(parts[k], z[k])
		}
	}
	vs, inG2 := curve.MulEach2(vs, parts[0])
	rs, inG1 := curve.MulEach1(rs, parts[0])
	for i := range claims {
		if !inG2[i] || !inG1[i] {
			errs[i] = curve.ErrPoint
		}
	}
	return FirstMoves{g.g2.AddTo(vs, parts[1]), g.g1.AddTo(rs, parts[2])}, parts[0], errs
}

// VerifyProofAsReader is [VerifyProofs] in gnark-crypto's arithmetic alone, for a V and an R that are in their groups.
func (s Sharing) VerifyProofAsReader(context, proof []byte) error {
	z, err := parseScalars(proof, 3)
	if err != nil {
		return err
	}
	var a curve.G2
	cv := curve.Mul2(s.V, z[0])
	a.ScalarMultiplicationBase(curve.Int(z[1])).Sub(&a, &cv)
	return s.checkChallenge(context, z[0], a, recommit(s.R, z[0], z[2]))
}

func (s Sharing) checkChallenge(context []byte, c curve.Scalar, a curve.G2, b curve.G1) error {
	if dealChallenge(context, s, a, b) != c {
		return errors.New("the proof of knowledge is wrong")
	}
	return nil
}

func dealChallenge(context []byte, s Sharing, a curve.G2, b curve.G1) curve.Scalar {
	points := curve.AppendG1(curve.AppendG2(nil, s.V), s.R)
	points = curve.AppendG1(curve.AppendG2(points, a), b)
	return curve.HashToScalar("deal-proof", context, points)
}
