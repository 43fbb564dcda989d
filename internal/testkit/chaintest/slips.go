package chaintest

import (
	"crypto/ed25519"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
)

// SlipKey returns the key of the organiser with a name.
func SlipKey(organiser string) ed25519.PrivateKey {
	seed := curve.Hash("slip-organiser", []byte(organiser))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Slip returns a named organiser's slip of ten tickets.
func (n *Network) Slip(organiser string, round, first uint64) spec.SignedSlip {
	key := SlipKey(organiser)
	slip := spec.Slip{Organiser: [32]byte(key[ed25519.SeedSize:]), Round: round, First: first, Count: 10, Root: spec.Hash{1}}
	return slip.Sign(n.Hash(), key)
}

// Postmark has a quorum of the committee of a slip's round sign it, whatever the rules say.
func (n *Network) Postmark(s spec.Slip) spec.Postmark {
	c := n.CommitteeOfRound(s.Round)
	return c.NewPostmark(n.SignAs(c, spec.PostmarkTag, c.PostmarkMessage(s), QuorumOf(c, 0)))
}
