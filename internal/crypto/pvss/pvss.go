// Package pvss is publicly verifiable secret sharing over BLS12-381: deal,
// check, mix and open. It is mathematics only, with no I/O and no clock.
//
// Members are numbered from 0, and member i holds the polynomial's value at
// i + 1. A sharing's secret is the point p(0)·H.
package pvss

import (
	"errors"
	"io"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// H is the base of every secret. It is a hash, so nobody knows its logarithm.
var H = curve.HashToG1("base", nil)

// Members multiply these points by tables.
var (
	baseH     = curve.Base[curve.G1]{Point: H, Width: 7}
	generator = generators{
		curve.Base[curve.G1]{Point: curve.Gen1, Width: 7}, curve.Base[curve.G2]{Point: curve.Gen2, Width: 7},
	}
)

type generators struct {
	g1 curve.Base[curve.G1]
	g2 curve.Base[curve.G2]
}

// A Key is a member's encryption key, dk·Gen1, with its twin in G2.
type Key struct {
	EK    curve.G1
	EKHat curve.G2
}

// KeyProofSize is the length of a proof of a decryption key.
const KeyProofSize = 2 * curve.ScalarSize

// PublicKey returns the encryption key of dk.
func PublicKey(dk *curve.Secret) Key { return Key{dk.Public1(), dk.Public2()} }

// ProveKey proves knowledge of dk, for the member that owner identifies.
func ProveKey(dk *curve.Secret, owner []byte, random io.Reader) []byte {
	nonce := curve.NewSecret(random)
	c := keyChallenge(owner, dk.Public1(), nonce.Public1())
	z := dk.Respond(nonce, c)
	return append(c.Marshal(), z.Marshal()...)
}

// VerifyProof checks that k's owner knows dk. Without the proof, one key
// combined from honest ones would read every secret.
func (k Key) VerifyProof(owner, proof []byte) error {
	s, err := parseScalars(proof, 2)
	if err != nil {
		return err
	}
	c, z := s[0], s[1]
	if keyChallenge(owner, k.EK, recommit(k.EK, c, z)) != c {
		return errors.New("the proof of the decryption key is wrong")
	}
	return nil
}

// HalvesMatch reports whether EK and EKHat are of the same dk, in every key.
// Both must already be in their groups.
func HalvesMatch(keys ...Key) bool {
	var ek []curve.G1
	var ekHat []curve.G2
	for _, k := range keys {
		ek, ekHat = append(ek, k.EK), append(ekHat, k.EKHat)
	}
	weights := curve.Weights(len(keys))
	sum, sumHat := curve.MultiExp1(ek, weights), curve.MultiExp2(ekHat, weights)
	return curve.Cancels([]curve.G1{sum, curve.Neg1(curve.Gen1)}, []curve.G2{curve.Gen2, sumHat})
}

func keyChallenge(owner []byte, ek, nonce curve.G1) curve.Scalar {
	return curve.HashToScalar("key-proof", owner, curve.AppendG1(nil, ek), curve.AppendG1(nil, nonce))
}

// recommit returns z·Gen1 − c·public: a Schnorr proof's first move.
func recommit(public curve.G1, c, z curve.Scalar) (nonce curve.G1) {
	var sum curve.G1Sum
	sum.JointScalarMultiplicationBase(&public, curve.Int(z), curve.Int(*c.Neg(&c)))
	return *nonce.FromJacobian(&sum)
}

func parseScalars(b []byte, count int) ([]curve.Scalar, error) {
	if len(b) != count*curve.ScalarSize {
		return nil, errors.New("the proof has the wrong length")
	}
	out := make([]curve.Scalar, count)
	for i := range out {
		var err error
		out[i], err = curve.ParseScalar(b[i*curve.ScalarSize:][:curve.ScalarSize])
		if err != nil {
			return nil, err
		}
	}
	return out, nil
}

// A Committee is the members that secrets are shared among.
type Committee struct {
	ek        curve.Row
	ekHat     []curve.G2
	threshold int
	dual      []curve.Scalar // 1/Π(x − y) over the other points y, for x in 0..n

	once   sync.Once
	parity []curve.G2 // see parityKeys
}

// NewCommittee returns a committee in which threshold shares open a secret.
// Every key must have passed [Key.VerifyProof] and [HalvesMatch].
func NewCommittee(keys []Key, threshold int) *Committee {
	c := &Committee{threshold: threshold}
	for _, k := range keys {
		c.ek.Points, c.ekHat = append(c.ek.Points, k.EK), append(c.ekHat, k.EKHat)
	}
	points := make([]int, len(keys)+1)
	for x := range points {
		points[x] = x
	}
	c.dual = fr.BatchInvert(differences(points))
	return c
}

// Size returns the number of members.
func (c *Committee) Size() int { return len(c.ekHat) }

// EKHat returns the members' keys in G2, which must not be changed.
func (c *Committee) EKHat() []curve.G2 { return c.ekHat }

// Threshold returns how many shares open a secret.
func (c *Committee) Threshold() int { return c.threshold }

// differences returns Π(x − y) over the other points y, for each point x.
// Factors are gathered in a machine word, which saves most multiplications.
func differences(points []int) []curve.Scalar {
	out := make([]curve.Scalar, len(points))
	for i, x := range points {
		var factor curve.Scalar
		out[i].SetOne()
		word := int64(1)
		for _, y := range points {
			if y != x {
				word *= int64(x - y)
			}
			if word >= 1<<46 || word <= -1<<46 {
				out[i].Mul(&out[i], factor.SetInt64(word))
				word = 1
			}
		}
		out[i].Mul(&out[i], factor.SetInt64(word))
	}
	return out
}

type polynomial []curve.Scalar

func randomPolynomial(terms int, random io.Reader) polynomial {
	p := make(polynomial, terms)
	for i := range p {
		p[i] = curve.RandomScalar(random)
	}
	return p
}

func (p polynomial) at(point int) (y curve.Scalar) {
	x := fr.NewElement(uint64(point))
	for k := len(p) - 1; k >= 0; k-- {
		y.Mul(&y, &x).Add(&y, &p[k])
	}
	return y
}
