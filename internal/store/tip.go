package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// A tip is the newest block that is certified but not sealed. Its file holds the
// epochs, and then the seal of the block before, if that came with them. So one
// write turns the old tip into a seal and adds the new one. If either could
// outlast a power cut without the other, one block might be lost on every member.
//
// If the block holds a notice, the file begins with noticeMark, the notice's length in four bytes, and the notice.
type tip struct {
	height uint64 // or 0
	epochs []byte
	notice []byte
}

// noticeMark is too long to be the start of a chain's hash, with which a header begins.
const noticeMark = "a tip with a notice"

// PutTip is [Store.PutTipWithNotice] for a block that holds no notice.
func (s *Store) PutTip(block []spec.Epoch, seals ...*spec.Seal) error {
	return s.PutTipWithNotice(block, nil, seals...)
}

// PutTipWithNotice stores the newest certified block with its notice, and any seals. It may skip heights.
// A tip that is older than the head is ignored. Its shares, its claims and its handover must be
// stored first: colluders could otherwise move everybody past a block, and keep those to themselves.
func (s *Store) PutTipWithNotice(block []spec.Epoch, notice []byte, seals ...*spec.Seal) error {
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
	if len(notice) > 0 {
		value = append(binary.BigEndian.AppendUint32([]byte(noticeMark), uint32(len(notice))), notice...)
	}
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
	var notice []byte
	if rest, marked := bytes.CutPrefix(value, []byte(noticeMark)); marked {
		in, length := cryptobyte.String(rest), uint32(0)
		if !in.ReadUint32(&length) || !in.ReadBytes(&notice, int(length)) {
			return nil, nil, errors.New("its notice is cut short")
		}
		value = in
	}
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
	return &tip{height, value[:size], notice}, value[size:], nil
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
	if t.height > s.tip.Load().height && !s.contradictsNotice(t) {
		s.tip.Store(t)
		s.checkContents(spansOf(Span{t.height, t.height + 1}))
		s.publishHead()
	}
	return nil
}

// contradictsNotice reports whether the tip's claims bind another notice than its file holds. A release without
// notices may have stored it, or somebody else's folder may be false. The tip is then fetched again.
func (s *Store) contradictsNotice(t *tip) bool {
	record, err := s.get(Claims, t.height)
	if err != nil {
		return false // damaged claims need not hold up the next height
	}
	first, _ := spec.ParseHeader(t.epochs) // parseTip has done so
	claims, err := registry.ParseRecord(record)
	return err == nil && claims.CheckNotice(t.notice) != nil && claims.Check(first) == nil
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

// Notice returns the encoded changes that the block at a height holds for the next one, or nil if it holds none.
// Only the tip keeps them, since after that the handover does. The caller must not change them.
func (s *Store) Notice(height uint64) ([]byte, error) {
	t := s.tip.Load()
	if t.height == height && height == s.Head().Certified {
		return t.notice, nil
	}
	claims, err := s.Claims(height)
	if err != nil || !claims.HasNotice() {
		return nil, err
	}
	notice := t.notice // a seal may have come before the next block
	if next := s.chain.CommitteeOfHeight(height + 2); next.Since == s.chain.FirstEpoch(height+2) {
		notice = next.Handover().Changes
	}
	if claims.CheckNotice(notice) != nil {
		return nil, fmt.Errorf("the notice of the block at height %d: %w", height, ErrMissing)
	}
	return notice, nil
}

func (s *Store) blockOf(t *tip) (block []spec.Epoch) {
	for data := range slices.Chunk(slices.Clone(t.epochs), len(t.epochs)/s.chain.EpochsPerBlock) {
		e, _ := s.chain.ParseEpoch(data) // the length is right
		block = append(block, e)
	}
	return block
}
