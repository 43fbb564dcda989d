package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"

	"tallyglass.example/tallyglass/internal/spec"
)

// The lineage is small and seldom grows, so it is one value, which is replaced as a whole: each
// handover with its length before it. A member has two copies in its store and two beside its keys.

func newLineageFile(d disk, dir string, chain *spec.Chain) stateFile {
	return stateFile{disk: d, chain: chain.Hash(), path: filepath.Join(dir, "lineage"), copies: 2}
}

// LoadLineage extends a chain by the lineage of the store in dir, if there is one.
// It changes nothing on the disk, and the store may be in use. The store checked each certificate
// before it wrote the handover, so that is not done again, and dir must be the caller's own.
func LoadLineage(dir string, chain *spec.Chain) error {
	f := newLineageFile(osDisk{}, dir, chain)
	if err := f.loadKnown(); err != nil {
		return err
	}
	_, err := extend(chain, f.value, chain.Recall)
	return err
}

// extend takes a value whose checksum was right, and returns how many handovers it holds.
func extend(chain *spec.Chain, value []byte, take func(*spec.Handover) error) (count int, err error) {
	for ; len(value) > 0; count++ {
		if len(value) < 4 || uint64(binary.BigEndian.Uint32(value)) > uint64(len(value)-4) {
			return count, fmt.Errorf("the stored lineage: %w handover: it is cut short", spec.ErrMalformed)
		}
		end := 4 + binary.BigEndian.Uint32(value)
		h, err := spec.ParseHandover(value[4:end])
		if err == nil && !chain.Knows(h) {
			err = take(h)
		}
		if err != nil {
			return count, fmt.Errorf("the stored lineage: %w", err)
		}
		value = value[end:]
	}
	return count, nil
}

// PutHandovers checks consecutive handovers, which must have their changes, and stores them. Only then
// does it extend the chain, so nothing can rest on a handover that a power cut would take back.
// Known handovers change nothing, and those before a refused one are kept.
func (s *Store) PutHandovers(handovers ...*spec.Handover) error {
	s.lineageMu.Lock()
	defer s.lineageMu.Unlock()
	committees, refusal := s.checkHandovers(handovers)
	if len(committees) == 0 && refusal != nil {
		return refusal
	}
	all := s.chain.Handovers(1)
	for _, c := range committees {
		all = append(all[:c.Number-1], c.Handover())
	}
	if s.pending != nil {
		s.pending.lineageMu.Lock()
		err := s.pending.saveLineage(all)
		s.pending.lineageMu.Unlock()
		if s.fail(err) != nil {
			return err
		}
	}
	if err := s.saveLineage(all); err != nil {
		return err
	}
	if len(committees) == 0 {
		return nil
	}
	for _, c := range committees {
		if err := s.chain.Add(c); err != nil {
			return err
		}
	}
	s.tipMu.Lock()
	err := s.loadTip() // which was hidden, if the lineage had been lost
	s.tipMu.Unlock()
	s.publishHead()
	return errors.Join(err, refusal)
}

// WouldTake reports whether [Store.PutHandovers] would add a committee now. It changes nothing.
func (s *Store) WouldTake(handovers ...*spec.Handover) bool {
	committees, _ := s.checkHandovers(handovers)
	return len(committees) > 0
}

// checkHandovers returns the committees that are new to the chain, as far as the handovers are valid.
func (s *Store) checkHandovers(handovers []*spec.Handover) (committees []*spec.Committee, err error) {
	check := s.chain.CheckHandover
	for _, h := range handovers {
		if h.Changes == nil {
			return committees, fmt.Errorf("%w handover: a server needs its changes too", spec.ErrMalformed)
		}
		if len(committees) == 0 && s.chain.Knows(h) {
			continue
		}
		next, err := check(h)
		if err != nil {
			return committees, err
		}
		if s.chain.Committee(next.Number) != nil {
			continue
		}
		// Such a handover is of another block than the stored one, as of one that a resume replaced.
		if height, stored := s.chain.HeightOf(next.Since-1), s.lineageWholeThrough(); height <= stored {
			return committees, fmt.Errorf("%w: a handover is certified at height %d, and the block at height %d without it",
				spec.ErrConflict, height, stored)
		}
		committees, check = append(committees, next), next.Follow
	}
	return committees, nil
}

// lineageWholeThrough returns the height through which the stored blocks show that no handover is missing.
// The head would not do, since it also counts blocks whose lineage has been lost.
func (s *Store) lineageWholeThrough() uint64 {
	tip, sealed := s.tip.Load().height, max(1, s.tables[Seals].contents.Load().held.end())-1
	if sealed <= tip {
		return tip // which is shown only once its lineage is held
	}
	seal, err := s.Seal(sealed)
	if err != nil || seal.NextHeader.Committee != s.chain.CommitteeOfHeight(sealed+1).ID() {
		return tip
	}
	return sealed
}

// saveLineage writes the copies that differ. The caller holds s.lineageMu, or is opening the store.
func (s *Store) saveLineage(handovers []*spec.Handover) error {
	if err := s.failure(); err != nil {
		return err
	}
	if len(handovers) == s.savedHandovers {
		return s.fail(s.lineageFile.repair())
	}
	s.savedHandovers = len(handovers)
	return s.fail(s.lineageFile.saveGrown(lineageValue(handovers), uint64(len(handovers))))
}

func lineageValue(handovers []*spec.Handover) (value []byte) {
	for _, h := range handovers {
		encoded := h.Bytes()
		value = append(binary.BigEndian.AppendUint32(value, uint32(len(encoded))), encoded...)
	}
	return value
}

// committeeOf returns the committee of the header with which a record begins. If the
// lineage has been lost, later records count as holes until it has been fetched again.
func (s *Store) committeeOf(record []byte) (*spec.Committee, error) {
	h, err := spec.ParseHeader(record)
	if err != nil {
		return nil, err
	}
	committee, err := s.chain.CommitteeOf(h)
	if errors.Is(err, spec.ErrUnknownCommittee) {
		return nil, fmt.Errorf("the lineage up to epoch %d: %w", h.Epoch, ErrMissing)
	}
	return committee, err
}
