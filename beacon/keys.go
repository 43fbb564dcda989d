package beacon

import (
	"bytes"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// Chain returns the hash of the chain that verified the round. It is zero for a Round that no chain has verified.
func (r *Round) Chain() Hash { return Hash(r.proof.Header.Chain) }

// Key returns the point V of the specification, which fixes a round's value before anybody knows that value.
// Package lock encrypts to it. It is nil if the round is not in the seal's block.
func (s *Seal) Key(round uint64) []byte {
	for _, e := range s.epochs {
		if round > 0 && e.Header.Epoch == s.chain.EpochOf(round) {
			position := (round - 1) % uint64(s.chain.RoundsPerEpoch)
			return bytes.Clone(e.V[position*curve.G2Size:][:curve.G2Size])
		}
	}
	return nil
}
