package curve

import (
	"fmt"
	"io"

	circl "github.com/cloudflare/circl/ecc/bls12381"
)

// A Secret is a long-lived scalar. Its arithmetic runs in constant time, on
// circl, because gnark-crypto's does not. Only public results cross over.
type Secret struct{ k circl.Scalar }

// NewSecret draws a secret from the next 64 bytes of random.
func NewSecret(random io.Reader) *Secret {
	s := new(Secret)
	s.k.SetBytes(wide(random))
	return s
}

// SecretOf turns a scalar into a secret.
func SecretOf(x Scalar) *Secret {
	s := new(Secret)
	s.k.SetBytes(x.Marshal())
	return s
}

// IsZero reports whether s is zero, by which no other method will multiply.
func (s *Secret) IsZero() bool { return s.k.IsZero() == 1 }

// Mul1 returns s·p. It refuses a point outside G1, which would leak s modulo
// the point's small order.
func (s *Secret) Mul1(p G1) (G1, error) {
	var c circl.G1
	raw := p.RawBytes()
	if c.SetBytes(raw[:]) != nil || c.IsIdentity() {
		return G1{}, ErrPoint
	}
	return s.mul1(&c), nil
}

func (s *Secret) mul1(p *circl.G1) G1 {
	var c circl.G1
	c.ScalarMult(&s.k, p)
	r, err := ParseWideG1(c.Bytes())
	if err != nil {
		panic("curve: the secret is zero")
	}
	return r
}

// Public1 returns s·Gen1.
func (s *Secret) Public1() G1 { return s.mul1(circl.G1Generator()) }

// Public2 returns s·Gen2.
func (s *Secret) Public2() G2 {
	var c circl.G2
	c.ScalarMult(&s.k, circl.G2Generator())
	r, err := ParseG2(c.BytesCompressed())
	if err != nil {
		panic("curve: the secret is zero")
	}
	return r
}

// Respond returns nonce + challenge·s, the last move of a Schnorr proof.
func (s *Secret) Respond(nonce *Secret, challenge Scalar) Scalar {
	var z circl.Scalar
	z.SetBytes(challenge.Marshal())
	z.Mul(&z, &s.k)
	z.Add(&z, &nonce.k)
	b, _ := z.MarshalBinary() // cannot fail
	var r Scalar
	r.SetBytes(b)
	return r
}

// Sign returns the BLS signature of msg, in G1, for the public key s·Gen2.
func (s *Secret) Sign(tag string, msg []byte) G1 {
	sig, err := s.Mul1(HashToG1(tag, msg))
	if err != nil {
		panic(err) // a hash is always in G1
	}
	return sig
}

// Signed reports whether sig is key's BLS signature on the message that
// [HashToG1] maps to hashed. Sums of keys verify sums of signatures.
func Signed(key G2, hashed, sig G1) bool {
	return sig.IsInSubGroup() && Cancels([]G1{sig, Neg1(hashed)}, []G2{Gen2, key})
}

// AllSigned is [Signed] for many signatures that are already in G1, at a third of the cost.
func AllSigned(keys []G2, hashed, sigs []G1) bool {
	weights := Weights(len(keys))
	points := []G1{Neg1(MultiExp1(sigs, weights))}
	for i := range hashed {
		points = append(points, Mul1(hashed[i], weights[i]))
	}
	return Cancels(points, append([]G2{Gen2}, keys...))
}

// Format keeps a secret out of logs, whatever the verb.
func (Secret) Format(f fmt.State, _ rune) { fmt.Fprint(f, "[secret]") }
