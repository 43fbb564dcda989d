package audit

import (
	"context"
	"fmt"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// A batch is a run of rounds with all that an audit checks of them.
type batch struct {
	first, last uint64
	height      uint64 // of the first seal
	seals       []*spec.Seal
	epochs      []spec.Epoch // those of the rounds
	openings    []spec.Opening
	sets        []*spec.EncryptedShares // by epoch, and from [Transcripts] on
	records     []*registry.Record      // by seal, and from [Transcripts] on
	digests     []spec.Hash             // by seal, of all of the above that belongs to its block
}

// gather asks until it has count items from a number on. A failure comes with the number that was asked for.
func gather[T any](
	ctx context.Context, what string, from, count uint64, get func(context.Context, uint64, uint64) ([]T, error),
) (all []T, err error) {
	for have := uint64(0); have < count; have = uint64(len(all)) {
		more, err := get(ctx, from+have, count-have)
		if err != nil {
			return nil, fmt.Errorf("%s %d: %w", what, from+have, err)
		}
		all = append(all, more...)
	}
	return all, nil
}

func (a Audit) read(ctx context.Context, first, last uint64) (b *batch, err error) {
	c := a.Chain
	b = &batch{first: first, last: last, height: c.HeightOf(c.EpochOf(first))}
	blocks := c.HeightOf(c.EpochOf(last)) - b.height + 1
	b.seals, err = gather(ctx, "the seal of height", b.height, blocks, a.Source.Seals)
	if err != nil {
		return nil, err
	}
	b.openings, err = gather(ctx, "round", first, last-first+1, a.Source.Openings)
	if err != nil {
		return nil, err
	}
	for _, seal := range b.seals {
		b.epochs = append(b.epochs, seal.Epochs...)
	}
	b.epochs = b.epochs[c.EpochOf(first)-c.FirstEpoch(b.height) : c.EpochOf(last)-c.FirstEpoch(b.height)+1]
	if a.Depth > Proofs {
		b.sets, err = a.readSets(ctx, c.EpochOf(first), len(b.epochs))
		if err != nil {
			return nil, err
		}
		b.records, err = gather(ctx, "the claims of height", b.height, blocks, a.Source.Claims)
		if err != nil {
			return nil, err
		}
	}
	b.digest(c)
	return b, nil
}

func (a Audit) readSets(ctx context.Context, from uint64, count int) ([]*spec.EncryptedShares, error) {
	sets := make([]*spec.EncryptedShares, count)
	return sets, ReadEach(ctx, count, func(i int) (err error) {
		epoch := from + uint64(i)
		if a.Depth == Shares {
			sets[i], err = a.Source.Shares(ctx, epoch)
		} else {
			sets[i] = &spec.EncryptedShares{Epoch: epoch}
			sets[i].Commitments, err = a.Source.Commitments(ctx, epoch)
		}
		return inEpoch(epoch, err)
	})
}

func inEpoch(epoch uint64, err error) error {
	if err != nil {
		return fmt.Errorf("epoch %d: %w", epoch, err)
	}
	return nil
}

func (b *batch) digest(c *spec.Chain) {
	parts := make([][][]byte, len(b.seals))
	add := func(height uint64, more ...[]byte) { parts[height-b.height] = append(parts[height-b.height], more...) }
	for i, seal := range b.seals {
		add(b.height+uint64(i), seal.Bytes())
	}
	for i := range b.openings {
		add(c.HeightOf(c.EpochOf(b.first+uint64(i))), b.openings[i][:])
	}
	for i, set := range b.sets {
		add(c.HeightOf(c.EpochOf(b.first)+uint64(i)), set.Commitments, set.Encrypted)
	}
	for i, record := range b.records {
		add(b.height+uint64(i), record.Bytes())
	}
	for _, block := range parts {
		b.digests = append(b.digests, curve.Hash("audited", block...))
	}
}

// check leaves out what ties a batch to the one before.
func (a Audit) check(b *batch) error {
	c := a.Chain
	if err := a.checkSeals(b.height, b.seals, b.epochs); err != nil {
		return err
	}
	sealed := func(epoch uint64) (spec.Epoch, error) { return b.epochs[epoch-c.EpochOf(b.first)], nil }
	if err := history.CheckOpenings(c, b.first, b.openings, sealed); err != nil {
		return err
	} else if err := a.checkContents(b.epochs, b.sets); err != nil {
		return err
	}
	var before *spec.Seal
	for i, record := range b.records {
		if err := a.checkRecord(b.height+uint64(i), record, before, b.seals[i].Epochs); err != nil {
			return err
		}
		before = b.seals[i]
	}
	return nil
}

// checkSeals checks those from a height on, and with them the certificates of some epochs.
// A mirror takes the word of the pinning quorum for those, but clients check them.
func (a Audit) checkSeals(height uint64, seals []*spec.Seal, epochs []spec.Epoch) error {
	if err := history.CheckLinks(a.Chain, height, nil, seals); err != nil {
		return err
	}
	good, err := a.Chain.CheckSeals(seals, epochs...)
	if err != nil && good < len(seals) {
		return fmt.Errorf("height %d: %w", height+uint64(good), err)
	} else if err != nil {
		return inEpoch(epochs[good-len(seals)].Header.Epoch, err)
	}
	return nil
}

// checkContents checks what all readers take the quorum's word for: the changes of some certified epochs, and any sets.
func (a Audit) checkContents(epochs []spec.Epoch, sets []*spec.EncryptedShares) error {
	c := a.Chain
	for _, e := range epochs {
		if h := e.Header; h.NextCommittee != h.Committee {
			if _, err := c.CommitteeAt(h.Epoch).Next(c.HeightOf(h.Epoch), c.CommitteeAt(h.Epoch+1).Changes()); err != nil {
				return inEpoch(h.Epoch, err)
			}
		}
	}
	if good, err := c.CheckSets(epochs[:len(sets)], sets, a.Depth == Shares); err != nil {
		return inEpoch(epochs[good].Header.Epoch, err)
	}
	return nil
}

// checkRecord checks a block's claims. The seal before is nil if it is not at hand.
func (a Audit) checkRecord(height uint64, r *registry.Record, before *spec.Seal, block []spec.Epoch) (err error) {
	for i := 0; i < len(block) && err == nil; i++ {
		err = r.Check(block[i].Header)
	}
	// A quorum that broke this chain of hashes could have stamps prove that a registered draw is void.
	broken := (height == 1 && r.Before != spec.Hash{}) || (before != nil && r.Before != before.Epochs[0].Header.Claims)
	if err == nil && broken {
		err = fmt.Errorf("%w record of claims: it does not follow from the block before", spec.ErrInvalid)
	}
	if err == nil {
		err = r.CheckIDs(a.Chain, height)
	}
	if err != nil {
		return fmt.Errorf("the claims of height %d: %w", height, err)
	}
	return nil
}
