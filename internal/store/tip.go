package store

import (
	"errors"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/internal/spec"
)

// A tip is the newest block that is certified but not sealed. Its file holds the
// epochs, and then the seal of the block before, if that came with them. So one
// write turns the old tip into a seal and adds the new one. If either could
// outlast a power cut without the other, one block might be lost on every member.
type tip struct {
	height uint64 // or 0
	epochs []byte
}

// PutTip stores the newest certified block, and any seals. It may skip heights.
// A tip that is older than the head is ignored. Its shares, its claims and its handover must be
// stored first: colluders could otherwise move everybody past a block, and keep those to themselves.
func (s *Store) PutTip(block []spec.Epoch, seals ...*spec.Seal) error {
	if len(block) == 0 {
		return s.PutSeals(seals...)
	}
	height, err := s.heightOf(block)
	if err != nil {
		return err
	}
	others, err := s.sealBatch(seals)
	if err != nil {
		return err
	}
	var value []byte
	for _, e := range block {
		value = append(value, e.Bytes()...)
	}
	value = append(value, others[height-1]...)
	if _, _, err := s.parseTip(value); err != nil {
		return fmt.Errorf("the block at height %d: %w", height, err)
	}
	// Claims that were stored and then found damaged are a hole like any other.
	if c := s.tables[Claims].contents.Load(); !c.held.union(c.damaged).covers(Span{height, height + 1}) {
		return fmt.Errorf("the claims of the block at height %d: %w", height, ErrMissing)
	}
	delete(others, height-1)
	if err := s.put(Seals, others); err != nil {
		return err
	}
	if err := s.saveTip(value); err != nil {
		return err
	}
	return s.prunePending()
}

// parseTip splits the value of a tip's file. Of one that this store wrote, it fails only if the
// lineage is lost. The tip must then stay hidden, or the next height would go to a retired committee.
func (s *Store) parseTip(value []byte) (t *tip, seal []byte, err error) {
	committee, err := s.committeeOf(value)
	if err != nil {
		return nil, nil, err
	}
	first, _ := spec.ParseHeader(value) // committeeOf has done so
	height, size := s.chain.HeightOf(first.Epoch), s.chain.EpochsPerBlock*committee.EpochSize()
	if len(value) != size && (height == 1 || len(value) != size+s.chain.SealSizeAt(height-1)) {
		return nil, nil, errors.New("it has the wrong length")
	}
	last, _ := spec.ParseHeader(value[size-committee.EpochSize():]) // the length is right
	if last.NextCommittee != s.chain.CommitteeOfHeight(height+1).ID() {
		return nil, nil, fmt.Errorf("its handover is %w", ErrMissing)
	}
	return &tip{height, value[:size]}, value[size:], nil
}

// saveTip stores the value of a tip's file, in the second copy first.
func (s *Store) saveTip(value []byte) error {
	if s.pending != nil {
		if err := s.pending.saveTip(value); err != nil {
			return err
		}
	}
	s.tipMu.Lock()
	defer s.tipMu.Unlock()
	if err := s.failure(); err != nil {
		return err
	}
	if t, _, err := s.parseTip(value); err == nil && t.height > s.tip.Load().height {
		if err := s.fail(s.tipFile.saveGrown(value, t.height)); err != nil {
			return err
		}
	}
	return s.applyTip(value)
}

// applyTip stores the seal that came with a durable tip, and then shows the tip.
func (s *Store) applyTip(value []byte) error {
	t, seal, err := s.parseTip(value)
	if err != nil {
		return nil // [Store.PutHandovers] tries again
	}
	if len(seal) > 0 && s.readOnly {
		s.tables[Seals].holdInMemory(s.tables[Seals].runOf(t.height-1, seal))
	} else if len(seal) > 0 {
		err := s.tables[Seals].put(spansOf(Span{t.height - 1, t.height}), func(uint64) []byte { return seal })
		if err != nil {
			return err
		}
	}
	if t.height > s.tip.Load().height {
		s.tip.Store(t)
		s.checkContents(spansOf(Span{t.height, t.height + 1}))
		s.publishHead()
	}
	return nil
}

func (s *Store) loadTip() error {
	if s.tipFile.value == nil {
		return nil
	}
	return s.applyTip(s.tipFile.value)
}

// HasTip reports whether [Store.Tip] would succeed.
func (s *Store) HasTip() bool { return s.tip.Load().height == s.Head().Certified }

// Tip returns the block at Head().Certified, or nil if that is 0.
func (s *Store) Tip() ([]spec.Epoch, error) {
	s.tipMu.Lock()
	defer s.tipMu.Unlock()
	t, certified := s.tip.Load(), s.Head().Certified
	if t.height != certified {
		return nil, fmt.Errorf("the block at height %d: %w", certified, ErrMissing)
	}
	if certified == 0 {
		return nil, nil
	}
	return s.blockOf(t), nil
}

func (s *Store) blockOf(t *tip) (block []spec.Epoch) {
	for data := range slices.Chunk(slices.Clone(t.epochs), len(t.epochs)/s.chain.EpochsPerBlock) {
		e, _ := s.chain.ParseEpoch(data) // the length is right
		block = append(block, e)
	}
	return block
}
