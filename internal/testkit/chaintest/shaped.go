package chaintest

import (
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// ShapedSeal cuts any bytes of the right length into the seal of a height. Its headers name
// their chain, epoch and committees, which is all that a store looks at. Nothing in it verifies.
func ShapedSeal(c *spec.Chain, height uint64, data []byte) *spec.Seal {
	place := func(h *spec.Header, epoch uint64) {
		h.Chain, h.Epoch = c.Hash(), epoch
		h.Committee, h.NextCommittee = c.CommitteeAt(epoch).ID(), c.CommitteeAt(epoch+1).ID()
	}
	first := Must(spec.ParseHeader(data))
	place(&first, c.FirstEpoch(height))
	copy(data, first.Bytes())
	s := Must(c.ParseSeal(data))
	for i := range s.Epochs {
		place(&s.Epochs[i].Header, first.Epoch+uint64(i))
	}
	return s
}

// Bind makes the headers of a shaped seal hold some contents, without which a store would not keep those.
func Bind(s *spec.Seal, claims *registry.Record, shares ...*spec.EncryptedShares) {
	for i, set := range shares {
		h := &s.Epochs[i].Header
		h.Commitments, h.Shares = spec.HashCommitments(set.Commitments), spec.HashShares(set.Encrypted)
		h.Claims = claims.Hash(h.Chain)
	}
}
