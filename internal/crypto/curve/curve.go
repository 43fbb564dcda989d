// Package curve is the beacon's view of BLS12-381: one encoding for each
// point, domain-separated hashing, and constant-time use of long-lived secrets.
//
// Everything except the methods of [Secret] runs in variable time.
package curve

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/big"

	"github.com/consensys/gnark-crypto/ecc"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

type (
	G1     = bls.G1Affine
	G2     = bls.G2Affine
	G1Sum  = bls.G1Jac // cheap to add to
	G2Sum  = bls.G2Jac
	Scalar = fr.Element
)

// Sizes of the encodings, in bytes.
const (
	G1Size     = bls.SizeOfG1AffineCompressed
	G2Size     = bls.SizeOfG2AffineCompressed
	WideG1Size = bls.SizeOfG1AffineUncompressed
	ScalarSize = fr.Bytes
)

// Gen1 and Gen2 are the standard generators.
var _, _, Gen1, Gen2 = bls.Generators()

// ErrPoint reports bytes that are not the one encoding of a point of prime order.
var ErrPoint = errors.New("invalid curve point")

// The top three bits of an encoded point.
const (
	flagCompressed = 0x80
	flagIdentity   = 0x40
	flagLargerY    = 0x20
	flags          = flagCompressed | flagIdentity | flagLargerY
)

func compressed(b []byte, size int) bool {
	return len(b) == size && b[0]&(flagCompressed|flagIdentity) == flagCompressed
}

// ParseG1 accepts only a compressed point of G1 other than the identity.
func ParseG1(b []byte) (G1, error) {
	p, err := Decompress(b)
	if err != nil || !p.IsInSubGroup() {
		return G1{}, ErrPoint
	}
	return p, nil
}

// ParseG2 accepts only a compressed point of G2 other than the identity.
func ParseG2(b []byte) (G2, error) {
	var p G2
	if !compressed(b, G2Size) {
		return p, ErrPoint
	}
	if _, err := p.SetBytes(b); err != nil {
		return p, ErrPoint
	}
	return p, nil
}

// DecompressG2 is ParseG2 without the subgroup check, for a point that others are known to have checked.
func DecompressG2(b []byte) (p G2, err error) {
	if !compressed(b, G2Size) || bls.NewDecoder(bytes.NewReader(b), bls.NoSubgroupChecks()).Decode(&p) != nil {
		return G2{}, ErrPoint
	}
	return p, nil
}

// Decompress is ParseG1 without the subgroup check, which the caller owes.
func Decompress(b []byte) (p G1, err error) {
	var square fp.Element
	p.X, square, err = parseX(b)
	if err != nil || p.Y.Sqrt(&square) == nil {
		return p, ErrPoint
	}
	if p.Y.LexicographicallyLargest() != largerY(b) {
		p.Y.Neg(&p.Y)
	}
	return p, nil
}

// parseX returns a compressed point's x, and what the square of its y must be.
func parseX(b []byte) (x, square fp.Element, err error) {
	if !compressed(b, G1Size) {
		return x, square, ErrPoint
	}
	bare := [G1Size]byte(b)
	bare[0] &^= flags
	if x.SetBytesCanonical(bare[:]) != nil {
		return x, square, ErrPoint
	}
	square.Square(&x).Mul(&square, &x).Add(&square, &four)
	return x, square, nil
}

var four = fp.NewElement(4)

func largerY(b []byte) bool { return b[0]&flagLargerY != 0 }

// ParseWideG1 reads an uncompressed point, which spares a square root. It
// checks that the point is on the curve; the caller owes the subgroup check.
func ParseWideG1(b []byte) (G1, error) {
	var p G1
	if len(b) != WideG1Size || p.X.SetBytesCanonical(b[:G1Size]) != nil ||
		p.Y.SetBytesCanonical(b[G1Size:]) != nil || p.IsInfinity() || !p.IsOnCurve() {
		return G1{}, ErrPoint
	}
	return p, nil
}

// ParseWideG2 is [ParseWideG1] for the other curve.
func ParseWideG2(b []byte) (p G2, err error) {
	if len(b) != 2*G2Size {
		return G2{}, ErrPoint
	}
	for i, coordinate := range []*fp.Element{&p.X.A1, &p.X.A0, &p.Y.A1, &p.Y.A0} {
		err = errors.Join(err, coordinate.SetBytesCanonical(b[i*fp.Bytes:][:fp.Bytes]))
	}
	if err != nil || p.IsInfinity() || !p.IsOnCurve() {
		return G2{}, ErrPoint
	}
	return p, nil
}

// IntoG1 returns a point of the curve without its part of small order.
func IntoG1(p G1) G1 {
	if p.IsInSubGroup() {
		return p
	}
	cofactor := fr.NewElement(seed + 1) // by which gnark-crypto multiplies, to clear it
	return Mul1(*p.ClearCofactor(&p), *cofactor.Inverse(&cofactor))
}

// AppendG1 appends the compressed encoding of p.
func AppendG1(b []byte, p G1) []byte { e := p.Bytes(); return append(b, e[:]...) }

// AppendG2 appends the compressed encoding of p.
func AppendG2(b []byte, p G2) []byte { e := p.Bytes(); return append(b, e[:]...) }

// ParseScalar accepts only a big-endian number below the group order.
func ParseScalar(b []byte) (Scalar, error) {
	var s Scalar
	if err := s.SetBytesCanonical(b); err != nil {
		return s, errors.New("invalid scalar")
	}
	return s, nil
}

// RandomScalar draws a uniform scalar. It panics if random fails, as
// crypto/rand does: no caller could go on safely.
func RandomScalar(random io.Reader) Scalar {
	var s Scalar
	s.SetBytes(wide(random))
	return s
}

func wide(random io.Reader) []byte {
	b := make([]byte, 2*ScalarSize)
	if _, err := io.ReadFull(random, b); err != nil {
		panic(fmt.Sprintf("curve: no randomness: %v", err))
	}
	return b
}

// Domain prefixes every hash and signature of this version of the protocol.
const Domain = "tallyglass/v1/"

// Hash is SHA-256(Domain ‖ tag ‖ 0x00 ‖ parts).
func Hash(tag string, parts ...[]byte) (sum [32]byte) {
	var prefix [64]byte
	h := sha256.New()
	h.Write(append(append(append(prefix[:0], Domain...), tag...), 0))
	for _, p := range parts {
		h.Write(p)
	}
	h.Sum(sum[:0])
	return sum
}

// HashToScalar is Hash reduced modulo the group order, for challenges.
func HashToScalar(tag string, parts ...[]byte) Scalar {
	var s Scalar
	sum := Hash(tag, parts...)
	s.SetBytes(sum[:])
	return s
}

// HashToG1 hashes as in RFC 9380, with a domain tag of its own for each use.
func HashToG1(tag string, msg []byte) G1 {
	p, err := bls.HashToG1(msg, []byte(Domain+tag+"/BLS12381G1_XMD:SHA-256_SSWU_RO_"))
	if err != nil {
		panic(err) // only a tag over 255 bytes fails
	}
	return p
}

// Int converts s for gnark-crypto's multiplications.
func Int(s Scalar) *big.Int { return s.BigInt(new(big.Int)) }

// Mul1 returns s·p.
func Mul1(p G1, s Scalar) (r G1) { return *r.ScalarMultiplication(&p, Int(s)) }

// Mul2 returns s·p.
func Mul2(p G2, s Scalar) (r G2) { return *r.ScalarMultiplication(&p, Int(s)) }

// Add1 returns a + b.
func Add1(a, b G1) (r G1) { return *r.Add(&a, &b) }

// Sub1 returns a − b.
func Sub1(a, b G1) (r G1) { return *r.Sub(&a, &b) }

// Neg1 returns −p.
func Neg1(p G1) (r G1) { return *r.Neg(&p) }

// Affine1 normalises many sums with one inversion.
func Affine1(sums []G1Sum) []G1 { return bls.BatchJacobianToAffineG1(sums) }

// Weights draws secret factors, by which many equations can be checked as
// their weighted sum. Errors then cancel with a chance of 2^-128.
func Weights(count int) []Scalar {
	weights, random := make([]Scalar, count), make([]byte, 16*count)
	rand.Read(random)
	for i := range weights {
		weights[i].SetBytes(random[16*i:][:16])
	}
	return weights
}

// MultiExp1 returns Σ scalars[i]·points[i], by gnark-crypto. The lengths must be equal.
func MultiExp1(points []G1, scalars []Scalar) (r G1) {
	if _, err := r.MultiExp(points, scalars, ecc.MultiExpConfig{NbTasks: 1}); err != nil {
		panic(err)
	}
	return r
}

// MultiExp2 is [MultiExp1] in G2.
func MultiExp2(points []G2, scalars []Scalar) (r G2) {
	if _, err := r.MultiExp(points, scalars, ecc.MultiExpConfig{NbTasks: 1}); err != nil {
		panic(err)
	}
	return r
}

// Cancels reports whether Π e(p[i], q[i]) = 1. A pairing does not see the
// small-order part of a point, so this is no subgroup check.
func Cancels(p []G1, q []G2) bool {
	ok, err := bls.PairingCheck(p, q)
	return ok && err == nil
}
