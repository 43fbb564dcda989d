package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

// RunWhole is [Audit.Run] for all the rounds of a folder. It goes on with the blocks whose rounds are
// still to come, through the sealed height, and then with the copies of the tip that the store's survey found.
func (a Audit) RunWhole(ctx context.Context, sealed uint64, tips [][]spec.Epoch) error {
	if err := a.Run(ctx); err != nil {
		return err
	}
	// The newest round's block comes again, since its later epochs were left out.
	for height := a.Chain.HeightOf(a.Chain.EpochOf(a.Last)); height <= sealed; height++ {
		seals, err := a.Source.Seals(ctx, height, 1)
		if err != nil {
			return fmt.Errorf("the seal of height %d: %w", height, err)
		}
		if err := a.checkSeals(height, seals, seals[0].Epochs); err != nil {
			return err
		}
		if err := a.checkBlock(ctx, height, seals[0].Epochs); err != nil {
			return err
		}
	}
	for _, tip := range tips {
		if err := a.checkTip(ctx, sealed, tip); err != nil {
			return fmt.Errorf("a copy of the tip: %w", err)
		}
	}
	return nil
}

func (a Audit) checkTip(ctx context.Context, sealed uint64, tip []spec.Epoch) error {
	if err := a.Chain.CheckBlock(tip); err != nil {
		return err
	}
	height := a.Chain.HeightOf(tip[0].Header.Epoch)
	if height > sealed {
		return a.checkBlock(ctx, height, tip)
	}
	// An old tip stands in for the seal of its block, if that is ever damaged.
	seals, err := a.Source.Seals(ctx, height, 1)
	if err == nil && !slices.EqualFunc(tip, seals[0].Epochs, func(a, b spec.Epoch) bool { return a.Header == b.Header }) {
		return fmt.Errorf("%w block: it is not the one that is sealed at height %d", spec.ErrInvalid, height)
	}
	return err
}

// checkBlock ties a certified block to the seal before it, and checks those of its contents that are held.
// A mirror stores a seal before it has fetched the contents, so those of a new block may be absent.
func (a Audit) checkBlock(ctx context.Context, height uint64, block []spec.Epoch) error {
	var before *spec.Seal
	if height > 1 {
		seals, err := a.Source.Seals(ctx, height-1, 1)
		if err != nil {
			return fmt.Errorf("the seal of height %d: %w", height-1, err)
		}
		before = seals[0]
	}
	for i, e := range block {
		if (i > 0 && e.Header.Previous != block[i-1].Header.Hash()) ||
			(i == 0 && before != nil && e.Header != before.NextHeader) {
			return fmt.Errorf("%w epoch %d: it does not follow from the one before", spec.ErrInvalid, e.Header.Epoch)
		}
	}
	err := upstream.Each(ctx, len(block), func(i int) (err error) {
		var sets []*spec.EncryptedShares
		if a.Depth > Proofs {
			sets, err = a.readSets(ctx, block[i].Header.Epoch, 1)
		}
		if err != nil {
			sets = nil
		}
		return cmp.Or(unlessAbsent(err), a.checkContents(block[i:i+1], sets))
	})
	if err != nil || a.Depth == Proofs {
		return err
	}
	records, err := gather(ctx, "the claims of height", height, 1, a.Source.Claims)
	if err != nil {
		return unlessAbsent(err)
	}
	return a.checkRecord(height, records[0], before, block)
}

func unlessAbsent(err error) error {
	if errors.Is(err, ErrNotKept) {
		return nil
	}
	return err
}
