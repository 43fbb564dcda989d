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

// Heights ends with the newest round's block.
func (m Mirrors) Heights(ctx context.Context) (first, last uint64, err error) {
	round, err := m.Newest(ctx)
	return 1, m.Chain.HeightOf(m.Chain.EpochOf(max(1, round))), err
}

// Header holds a hearing, so that retired keys cannot vouch for a history without some draw.
func (m Mirrors) Header(ctx context.Context, height uint64) (spec.Header, error) {
	seals, err := m.Seals(ctx, height, 1)
	if err != nil {
		return spec.Header{}, err
	}
	if err := cmp.Or(history.CheckLinks(m.Chain, height, nil, seals), m.Chain.CheckSeal(seals[0])); err != nil {
		return spec.Header{}, err
	}
	return seals[0].Epochs[0].Header, m.Confirm(ctx, seals[0])
}
