package chaintest

import (
	"crypto/ed25519"

	"tallyglass.example/tallyglass/internal/spec"
)

// Organiser returns a repeatable organiser's key.
func Organiser(number byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed((&[32]byte{number, 'o'})[:])
}

// Claim returns organiser 0's claim to a plan whose hash begins with one byte.
func (n *Network) Claim(name string, round uint64, plan byte) *spec.Claim {
	return spec.NewClaim(n.Hash(), Organiser(0), name, round, spec.Hash{plan})
}

// Countersign has a quorum of a committee stamp a batch, without a look at it.
func (n *Network) Countersign(committee uint64, batch ...*spec.Claim) []*spec.Stamp {
	c, roll := n.Committee(committee), spec.Hash{'r'}
	message := c.StampMessage(spec.Batch(batch).Root(n.Hash()), roll)
	return spec.Batch(batch).Stamps(c, roll, n.SignAs(c, spec.StampTag, message, QuorumOf(c, 0)))
}
