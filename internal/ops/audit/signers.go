package audit

import (
	"maps"
	"slices"
	"sync"

	"tallyglass.example/tallyglass/internal/spec"
)

// A Signer is a member, with the number of epochs whose certificates it has signed.
type Signer struct {
	Name   string `json:"name"`
	Epochs uint64 `json:"epochs"`
}

// Signers counts who has signed. Its zero value is ready, and it is safe for concurrent use.
type Signers struct {
	mu     sync.Mutex
	epochs uint64
	byName map[string]uint64
}

// Add counts the certificate of one more epoch, which must have been checked.
func (s *Signers) Add(c *spec.Chain, h spec.Header, cert spec.Certificate) {
	names := c.CommitteeAt(h.Epoch).SignerNames(cert)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName == nil {
		s.byName = map[string]uint64{}
	}
	s.epochs++
	for _, name := range names {
		s.byName[name]++
	}
}

// set is the inverse of [Signers.List].
func (s *Signers) set(signers []Signer, epochs uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.epochs, s.byName = epochs, map[string]uint64{}
	for _, signer := range signers {
		s.byName[signer.Name] = signer.Epochs
	}
}

// List returns the signers in order of name, and how many epochs were counted.
func (s *Signers) List() (signers []Signer, epochs uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.byName)) {
		signers = append(signers, Signer{name, s.byName[name]})
	}
	return signers, s.epochs
}
