// Package mask lets a share travel before its due time, under a mask that only the round's plain shares can lift.
// It is mathematics only, with no I/O and no clock. docs/SECRECY.md argues why it is safe.
//
//	part.go    what each member deals towards the mask key, and how a cheat is convicted
//	ledger.go  the parts that a member holds, and their sum
//	early.go   masking a share, checking masked ones, and opening a round with them
package mask

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/sys/background"
)

// A Committee is the members who share a mask key. Each slice is by member.
type Committee struct {
	ID          [32]byte // which no other committee of any chain has
	Quorum      int
	Dealers     []ed25519.PublicKey
	Certificate []curve.G2
	EKHat       []curve.G2
}

// Threshold returns t, the number of plain shares that lift a mask.
func (c *Committee) Threshold() int { return 2*c.Quorum - len(c.Dealers) }

// A part is a polynomial of t terms, in the basis binom(x, k). Its bytes are U, which the pads are made with, then
// each term's commitment, then a padded value for each member, and last the dealer's signature.
// Commitments are not compressed, since their square roots would be half of a member's work.
type part struct {
	dealer int
	bytes  []byte
	digest [32]byte // of all but the signature
	u      curve.G2
	padded []byte
}

const (
	wideG2Size = bls.SizeOfG2AffineUncompressed
	// A proof against a part is an accusation, which is a member and its pad's signature, or else another part's
	// digest and signature.
	accusationSize = 2 + curve.G1Size
	rivalSize      = 32 + ed25519.SignatureSize
)

var errPart = errors.New("not a part that its dealer has signed")

func (c *Committee) name(dealer int) []byte {
	return binary.BigEndian.AppendUint16(c.ID[:], uint16(dealer))
}

func (c *Committee) signed(dealer int, digest []byte) []byte {
	sum := curve.Hash("mask-part", c.name(dealer), digest)
	return sum[:]
}

// Deal returns a part, signed. It runs in variable time.
func (c *Committee) Deal(dealer int, key ed25519.PrivateKey, random io.Reader) []byte {
	u, terms := curve.RandomScalar(random), make([]curve.Scalar, c.Threshold())
	body := curve.AppendG2(nil, curve.Mul2(curve.Gen2, u))
	for k := range terms {
		background.Yield()
		terms[k] = curve.RandomScalar(random)
		body = append(body, new(curve.G2).ScalarMultiplicationBase(curve.Int(terms[k])).Marshal()...)
	}
	point := curve.Mul1(curve.HashToG1("mask-pad", c.name(dealer)), u)
	for member, certificate := range c.Certificate {
		for k := range terms[1:] { // Pascal's rule moves the polynomial on by one
			terms[k].Add(&terms[k], &terms[k+1])
		}
		padded := pad(point, certificate, member)
		body = append(body, padded.Add(&padded, &terms[0]).Marshal()...)
	}
	return c.Sign(dealer, key, body)
}

// Sign appends a dealer's signature to the rest of a part.
func (c *Committee) Sign(dealer int, key ed25519.PrivateKey, body []byte) []byte {
	digest := curve.Hash("mask-body", body)
	return slices.Concat(body, ed25519.Sign(key, c.signed(dealer, digest[:])))
}

// pad is what the dealer and one member can both compute: e(u·name, key) = e(signature, U).
func pad(a curve.G1, b curve.G2, member int) curve.Scalar {
	background.Yield()
	shared, _ := bls.Pair([]curve.G1{a}, []curve.G2{b}) // it fails only if the lengths differ
	secret := binary.BigEndian.AppendUint16(shared.Marshal(), uint16(member))
	low, high := curve.Hash("mask-pad-0", secret), curve.Hash("mask-pad-1", secret)
	return curve.RandomScalar(bytes.NewReader(append(low[:], high[:]...)))
}

// parse refuses only what every member refuses. It leaves the subgroup of the commitments to [fits].
func (c *Committee) parse(dealer int, data []byte) (*part, error) {
	atPadded := curve.G2Size + c.Threshold()*wideG2Size
	end := atPadded + len(c.Dealers)*curve.ScalarSize
	if dealer >= len(c.Dealers) || len(data) != end+ed25519.SignatureSize {
		return nil, errPart
	}
	p := &part{dealer: dealer, bytes: data, digest: curve.Hash("mask-body", data[:end]), padded: data[atPadded:end]}
	if !ed25519.Verify(c.Dealers[dealer], c.signed(dealer, p.digest[:]), data[end:]) {
		return nil, errPart
	}
	var err error
	p.u, err = curve.ParseG2(data[:curve.G2Size])
	if err != nil || c.commitments(p) == nil {
		return nil, errPart
	}
	return p, nil
}

// commitments returns nil unless all are on the curve. They are read again when needed, which halves the memory.
func (c *Committee) commitments(p *part) []curve.G2 {
	points := make([]curve.G2, c.Threshold())
	for k := range points {
		var err error
		points[k], err = curve.ParseWideG2(p.bytes[curve.G2Size+k*wideG2Size:][:wideG2Size])
		if err != nil {
			return nil
		}
	}
	return points
}

// unpad returns a member's value, given that member's signature on the part's name.
func (p *part) unpad(member int, signature curve.G1) (x curve.Scalar) {
	padding := pad(signature, p.u, member)
	x.SetBytes(p.padded[member*curve.ScalarSize:][:curve.ScalarSize])
	return *x.Sub(&x, &padding)
}

// evaluate returns the commitments to the values of the first so many members. It takes only additions.
func evaluate(commitments []curve.G2, members int) (values []curve.G2) {
	terms, batch := slices.Clone(commitments), curve.NewBatch[curve.G2]()
	for range members {
		curve.AddAll(batch, terms[:len(terms)-1], slices.Clone(terms[1:]))
		values = append(values, terms[0])
	}
	return values
}

// fits reports whether commitments are in G2, and commit to a member's value.
func fits(commitments []curve.G2, member int, value *curve.Secret) bool {
	return !slices.ContainsFunc(commitments, func(p curve.G2) bool { return !p.IsInSubGroup() }) &&
		!value.IsZero() && evaluate(commitments, member+1)[member] == value.Public2()
}

// convicts reports whether a proof shows that a part's dealer has cheated.
func (c *Committee) convicts(p *part, proof []byte) bool {
	switch len(proof) {
	case rivalSize:
		return [32]byte(proof) != p.digest && ed25519.Verify(c.Dealers[p.dealer], c.signed(p.dealer, proof[:32]), proof[32:])
	case accusationSize:
		member := int(binary.BigEndian.Uint16(proof))
		signature, err := curve.ParseG1(proof[2:])
		return err == nil && member < len(c.Dealers) &&
			curve.Signed(c.Certificate[member], curve.HashToG1("mask-pad", c.name(p.dealer)), signature) &&
			!fits(c.commitments(p), member, curve.SecretOf(p.unpad(member, signature)))
	}
	return false
}
