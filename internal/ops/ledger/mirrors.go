package ledger

import (
	"cmp"
	"context"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/spec"
)

// Mirrors are servers as a [Source].
type Mirrors struct{ audit.Remote }

// Heights ends with the block of the newest round that any server has.
func (m Mirrors) Heights(ctx context.Context) (first, last uint64, err error) {
	round, err := m.Highest(ctx)
	return 1, m.Chain.HeightOf(m.Chain.EpochOf(max(1, round))), err
}

func (m Mirrors) Header(ctx context.Context, height uint64) (spec.Header, error) {
	seal, err := m.seal(ctx, height)
	if err != nil {
		return spec.Header{}, err
	}
	return seal.Epochs[0].Header, nil
}

func (m Mirrors) Value(ctx context.Context, round uint64) (spec.Hash, error) {
	c := m.Chain
	seal, err := m.seal(ctx, c.HeightOf(c.EpochOf(round)))
	if err != nil {
		return spec.Hash{}, err
	}
	openings, err := m.Openings(ctx, round, 1)
	if err != nil {
		return spec.Hash{}, err
	}
	sealed := func(epoch uint64) (spec.Epoch, error) { return seal.Epochs[epoch-seal.Epochs[0].Header.Epoch], nil }
	return c.Randomness(round, openings[0]), history.CheckOpenings(c, round, openings, sealed)
}

// seal holds a hearing, so that retired keys cannot vouch for a history without some draw, or with another value.
func (m Mirrors) seal(ctx context.Context, height uint64) (*spec.Seal, error) {
	seals, err := m.Seals(ctx, height, 1)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(history.CheckLinks(m.Chain, height, nil, seals), m.Chain.CheckSeal(seals[0])); err != nil {
		return nil, err
	}
	return seals[0], m.Confirm(ctx, seals[0])
}
