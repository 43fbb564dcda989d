package store

import (
	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// PutContents is [Store.PutClaims] and [Store.PutShares] for one block. Each kind
// has files of its own, so it writes them at once, and their syncs share one wait.
func (s *Store) PutContents(height uint64, claims *registry.Record, epochs ...*spec.EncryptedShares) error {
	commitments, encrypted := batch{}, batch{}
	for _, e := range epochs {
		commitments[e.Epoch], encrypted[e.Epoch] = e.Commitments, e.Encrypted
	}
	var writes errgroup.Group
	writes.Go(func() error { return s.put(Commitments, commitments) })
	writes.Go(func() error { return s.put(Shares, encrypted) })
	writes.Go(func() error { return s.PutClaims(height, claims) })
	return writes.Wait()
}
