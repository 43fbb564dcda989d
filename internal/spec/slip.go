package spec

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

const (
	// SlipSize is the length of an encoded slip.
	SlipSize = 84
	// SignedSlipSize is that of a slip with its organiser's signature.
	SignedSlipSize = SlipSize + ed25519.SignatureSize
	// MaxSlipCount is how many tickets one slip can hold.
	MaxSlipCount = 1 << 20
	// slipNumbers bounds a slip's round and its first number, so that JavaScript holds every ticket's exactly.
	slipNumbers = 1 << 52

	// PostmarkTag is the domain of members' signatures on slips.
	PostmarkTag = "postmark"
)

// A Slip is an organiser's batch of numbered tickets for one round.
type Slip struct {
	Organiser [32]byte // an Ed25519 key
	Round     uint64
	First     uint64 // the first ticket's number
	Count     uint32
	Root      Hash // of the tickets' Merkle tree
}

// End returns the number after the last ticket's.
func (s Slip) End() uint64 { return s.First + uint64(s.Count) }

// Bytes returns the slip's encoding, which is its fields in order.
func (s Slip) Bytes() []byte {
	count := binary.BigEndian.AppendUint32(nil, s.Count)
	return slices.Concat(s.Organiser[:], u64(s.Round), u64(s.First), count, s.Root[:])
}

// Hash returns what the organiser signs.
func (s Slip) Hash(chain Hash) Hash { return curve.Hash("slip", chain[:], s.Bytes()) }

func (s Slip) checkRanges() error {
	if s.Round < 1 || s.Round >= slipNumbers || s.First >= slipNumbers || s.Count < 1 || s.Count > MaxSlipCount {
		return invalid("slip", "its round, first number or count is out of range")
	}
	return nil
}

// ParseSlip decodes a slip.
func ParseSlip(data []byte) (Slip, error) {
	if len(data) != SlipSize {
		return Slip{}, malformed("slip", "wrong length")
	}
	in := decoder{rest: data}
	s := Slip{in.hash(), in.u64(), in.u64(), binary.BigEndian.Uint32(in.next(4)), in.hash()}
	return s, s.checkRanges()
}

// A SignedSlip is a slip on its way to the members, who alone check the signature. If checkers did so too,
// and any two judged one differently, an organiser could use such a signature to disown a result.
type SignedSlip struct {
	Slip
	Signature [ed25519.SignatureSize]byte
}

// Sign signs the slip with the private half of its Organiser.
func (s Slip) Sign(chain Hash, key ed25519.PrivateKey) SignedSlip {
	hash := s.Hash(chain)
	return SignedSlip{s, [ed25519.SignatureSize]byte(ed25519.Sign(key, hash[:]))}
}

// Bytes returns the slip's encoding, and then the signature.
func (s SignedSlip) Bytes() []byte { return append(s.Slip.Bytes(), s.Signature[:]...) }

// ParseSignedSlip decodes a signed slip, and leaves its signature to [SignedSlip.Check].
func ParseSignedSlip(data []byte) (SignedSlip, error) {
	if len(data) != SignedSlipSize {
		return SignedSlip{}, malformed("slip", "wrong length")
	}
	s, err := ParseSlip(data[:SlipSize])
	return SignedSlip{s, [ed25519.SignatureSize]byte(data[SlipSize:])}, err
}

// Check fails unless the organiser has signed the slip for this chain.
func (s SignedSlip) Check(chain Hash) error {
	if hash := s.Hash(chain); !ed25519.Verify(s.Organiser[:], hash[:], s.Signature[:]) {
		return invalid("slip", "the organiser has not signed it for this chain")
	}
	return s.checkRanges()
}

// A Postmark shows that a slip was fixed while its round was secret. It is the
// hash of the committee that holds that round, and then the sum of a quorum's signatures.
type Postmark []byte

// PostmarkMessage returns what this committee's members sign for a slip, under [PostmarkTag].
func (c *Committee) PostmarkMessage(s Slip) []byte {
	hash := s.Hash(c.chain.hash)
	return slices.Concat(hash[:], c.id[:])
}

// NewPostmark encodes a sum of signatures by this committee.
func (c *Committee) NewPostmark(sum []byte) Postmark { return slices.Concat(c.id[:], sum) }

// CheckPostmark checks that a quorum of the committee that holds a slip's round has signed it. Which committee
// that is, is sure only once the chain has checked that round, or has all the lineage that there is.
func (c *Chain) CheckPostmark(s Slip, p Postmark) error {
	if !isCertificateSize(len(p) - len(Hash{})) {
		return malformed("postmark", "wrong length")
	} else if err := s.checkRanges(); err != nil {
		return err
	}
	in := cursor(p)
	committee, err := c.CommitteeOf(Header{Chain: c.hash, Epoch: c.EpochOf(s.Round), Committee: in.hash()})
	switch {
	case err == errOtherCommittee:
		return invalid("postmark", "it is not of the committee that holds its round")
	case err != nil:
		return err
	case len(in) != committee.CertificateSize():
		return malformed("postmark", "wrong length")
	}
	if err := committee.SigningKeys().Verify(PostmarkTag, committee.PostmarkMessage(s), in); err != nil {
		return invalid("postmark", err)
	}
	return nil
}

type postmarkJSON struct {
	Postmark Hex `json:"postmark"`
}

// JSON returns the postmark as it is served.
func (p Postmark) JSON() []byte { return render(postmarkJSON{Hex(p)}) }

// ParsePostmark decodes a server's answer. Nothing in it is to be believed before [Chain.CheckPostmark].
func ParsePostmark(data []byte) (Postmark, error) {
	var doc postmarkJSON
	err := parseJSON("postmark", data, &doc)
	return Postmark(doc.Postmark), err
}
