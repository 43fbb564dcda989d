package history

import (
	"errors"
	"fmt"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

// A retired quorum's keys may have been stolen, and can then certify other blocks of their own time. So their
// certificates do not suffice. A store takes their seals from the newest down, each only when it holds the block after
// it, whose first header hashes the seal. That links every block to the store's newest, which a hearing has confirmed.

// ErrUnproved reports a seal, block or handover whose certificate is valid, but not enough. It may be taken later.
var ErrUnproved = errors.New("it is not proved")

// ErrUnlinked reports one that only a committee with a successor has certified, and that no held block hashes.
var ErrUnlinked = fmt.Errorf("%w by any later block that is held", ErrUnproved)

// FirstSelfProvingSeal returns the height from which seals are certified by the newest committee.
func FirstSelfProvingSeal(c *spec.Chain) uint64 { return c.HandoverHeight() }

// Newest returns the certified header on which an answer of blocks or seals rests, unchecked.
// That is the first of its block, or of the block that its last seal names.
func (a *Answer) Newest(c *spec.Chain) (spec.Epoch, error) {
	records, err := a.Split(c)
	if err != nil || len(records) == 0 {
		return spec.Epoch{}, err
	}
	if a.Want.Part == Blocks {
		b, err := ParseBlock(c, a.Records)
		if err != nil {
			return spec.Epoch{}, err
		}
		return b.Epochs[0], nil
	}
	seal, err := parseSeal(c, records[len(records)-1])
	if err != nil {
		return spec.Epoch{}, err
	}
	return spec.Epoch{Header: seal.NextHeader, Certificate: seal.NextCertificate}, nil
}

// FirstHeader returns that of the block at a height, with a certificate, if a store holds the block or the seal before.
func FirstHeader(c *spec.Chain, s *store.Store, height uint64) (first spec.Epoch, held bool) {
	if seal, err := s.Seal(height - 1); err == nil {
		return spec.Epoch{Header: seal.NextHeader, Certificate: seal.NextCertificate}, true
	}
	block, err := certified(c, s, height)
	if err != nil {
		return first, false
	}
	return block[0], true
}

// NeedsHearing returns the header for which a hearing must be held before an answer is checked. It is nil if the store
// has that header already, or the answer bears none. It fails with [ErrUnlinked] where no hearing would do.
func (k *Checker) NeedsHearing(a *Answer) (*spec.Epoch, error) {
	if a.Want.Part != Blocks && a.Want.Part != Seals {
		return nil, nil
	}
	first, err := a.Newest(k.Chain)
	if err != nil {
		return nil, err
	}
	height := k.Chain.HeightOf(first.Header.Epoch)
	if block, err := certified(k.Chain, k.Store, height); err == nil && block[0].Header == first.Header {
		return nil, nil
	}
	if seal, err := k.Store.Seal(height - 1); err == nil && seal.NextHeader == first.Header && a.Want.Part == Seals {
		return nil, nil
	}
	return &first, k.trustCertificate(height)
}

// trustCertificate fails with [ErrUnlinked] if a certificate at some height needs a later block that hashes it.
func (k *Checker) trustCertificate(height uint64) error {
	if height < k.Store.Head().Certified && k.Chain.CommitteeOfHeight(height) != k.Chain.Newest() {
		return fmt.Errorf("the block at height %d is of a retired committee: %w", height, ErrUnlinked)
	}
	return nil
}
