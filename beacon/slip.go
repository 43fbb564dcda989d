package beacon

import (
	"crypto/ed25519"

	"tallyglass.example/tallyglass/internal/spec"
)

// MaxSlipCount is how many tickets one [Slip] can hold.
const MaxSlipCount = spec.MaxSlipCount

// A Slip is an organiser's batch of numbered tickets for one round.
// Members sign one slip for each key and round, and a later round must have later numbers.
type Slip struct {
	Organiser [32]byte // an Ed25519 key
	Round     uint64
	First     uint64 // the first ticket's number
	Count     uint32
	Root      [32]byte // of the tickets' Merkle tree
}

func (s Slip) inner() spec.Slip {
	return spec.Slip{Organiser: s.Organiser, Round: s.Round, First: s.First, Count: s.Count, Root: s.Root}
}

// ParseSlip decodes what [Slip.Bytes] wrote.
func ParseSlip(data []byte) (Slip, error) {
	s, err := spec.ParseSlip(data)
	return Slip{s.Organiser, s.Round, s.First, s.Count, s.Root}, err
}

// Bytes returns the slip's encoding.
func (s Slip) Bytes() []byte { return s.inner().Bytes() }

// Hash returns the slip's identity on a chain.
func (s Slip) Hash(chain Hash) Hash { return Hash(s.inner().Hash(spec.Hash(chain))) }

// Sign returns the slip with the signature of its Organiser, as a client sends it for a postmark.
func (s Slip) Sign(chain Hash, key ed25519.PrivateKey) []byte {
	return s.inner().Sign(spec.Hash(chain), key).Bytes()
}

// VerifyPostmark checks that a quorum signed a slip, which members do only while its round is secret.
// Retired keys pass for as long as the chain lacks their handover, so check again once it has verified that round.
func (c *Chain) VerifyPostmark(s Slip, postmark []byte) error {
	return c.spec.CheckPostmark(s.inner(), postmark)
}
