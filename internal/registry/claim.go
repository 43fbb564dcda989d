package registry

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
)

// Lengths of the encodings, in bytes.
const (
	NumbersSize = 44
	ClaimSize   = 192
	SignedSize  = ClaimSize + ed25519.SignatureSize

	termsSize = 32 + 4 + 4 + 32 + NumbersSize
)

// A Claim is all of a plan that decides its result. The numbers themselves are here, and not their
// hash, so that anybody can work out the result when the organiser would rather not publish it.
type Claim struct {
	// These are the terms, which the ID fixes.
	Organiser [32]byte // an Ed25519 key
	Minute    uint32   // the closing time, counted from 1970
	Wait      uint32   // how many rounds after the earliest the draw is to be
	Label     [32]byte // a salted hash of the draw's name and title
	Numbers   [NumbersSize]byte

	// These bind the list of entrants or bets, which may be made after the ID is printed.
	Root, Layout [32]byte
	Count        uint32
	Weight       uint64
}

// Bytes returns the claim's encoding, which is its fields in order.
func (c *Claim) Bytes() []byte {
	b := append(make([]byte, 0, SignedSize), c.Organiser[:]...)
	b = binary.BigEndian.AppendUint32(b, c.Minute)
	b = binary.BigEndian.AppendUint32(b, c.Wait)
	b = append(append(b, c.Label[:]...), c.Numbers[:]...)
	b = append(append(b, c.Root[:]...), c.Layout[:]...)
	b = binary.BigEndian.AppendUint32(b, c.Count)
	return binary.BigEndian.AppendUint64(b, c.Weight)
}

func (r *reader) claim() Claim {
	return Claim{
		Organiser: r.hash(), Minute: r.u32(), Wait: r.u32(), Label: r.hash(),
		Numbers: [NumbersSize]byte(r.next(NumbersSize)),
		Root:    r.hash(), Layout: r.hash(), Count: r.u32(), Weight: binary.BigEndian.Uint64(r.next(8)),
	}
}

// Hash returns what the organiser signs, and what seeds the draw together with its round's value.
func (c *Claim) Hash(chain spec.Hash) spec.Hash { return curve.Hash("claim", chain[:], c.Bytes()) }

// ID returns the ID of the draw. Claims that differ only in their list are rivals for one ID.
func (c *Claim) ID(chain spec.Hash) (id ID) {
	digest := curve.Hash("draw-id", chain[:], c.Bytes()[:termsSize])
	binary.BigEndian.PutUint32(id[:], c.Minute)
	copy(id[4:], digest[:])
	return id
}

// Signed is a claim with its organiser's signature, as it travels to a block. Only the members
// check signatures. If checkers did so too, and any two judged one differently, an organiser
// could use such a signature to disown a result.
type Signed struct {
	Claim
	Signature [ed25519.SignatureSize]byte
}

// Sign signs the claim with the private half of its Organiser.
func (c *Claim) Sign(chain spec.Hash, key ed25519.PrivateKey) Signed {
	hash := c.Hash(chain)
	return Signed{*c, [ed25519.SignatureSize]byte(ed25519.Sign(key, hash[:]))}
}

// Bytes returns the claim's encoding, and then the signature.
func (s *Signed) Bytes() []byte { return append(s.Claim.Bytes(), s.Signature[:]...) }

// Check fails unless the organiser has signed the claim for this chain.
func (s *Signed) Check(chain spec.Hash) error {
	if hash := s.Hash(chain); !ed25519.Verify(s.Organiser[:], hash[:], s.Signature[:]) {
		return invalid("claim", "the organiser has not signed it for this chain")
	}
	return nil
}

// JoinSigned encodes signed claims one after another.
func JoinSigned(claims []Signed) (data []byte) {
	for _, s := range claims {
		data = append(data, s.Bytes()...)
	}
	return data
}

// ParseSigned decodes what [JoinSigned] wrote, and checks no signature.
func ParseSigned(data []byte) (claims []Signed, err error) {
	if len(data)%SignedSize != 0 {
		return nil, malformed("claim", "wrong length")
	}
	for one := range slices.Chunk(data, SignedSize) {
		r := reader{rest: one}
		claims = append(claims, Signed{r.claim(), [ed25519.SignatureSize]byte(r.rest)})
	}
	return claims, nil
}

// A reader cuts fields from bytes. Beyond their end it gives zeros, and notes that they were short.
type reader struct {
	rest  []byte
	short bool
}

func (r *reader) next(n int) []byte {
	if n > len(r.rest) {
		r.rest, r.short = nil, true
		return make([]byte, n)
	}
	field := r.rest[:n]
	r.rest = r.rest[n:]
	return field
}

func (r *reader) u8() int         { return int(r.next(1)[0]) }
func (r *reader) u32() uint32     { return binary.BigEndian.Uint32(r.next(4)) }
func (r *reader) hash() spec.Hash { return spec.Hash(r.next(len(spec.Hash{}))) }
func (r *reader) id() ID          { return ID(r.next(len(ID{}))) }

// exact reports whether the bytes held the fields that were read, and no more.
func (r *reader) exact() bool { return !r.short && len(r.rest) == 0 }
