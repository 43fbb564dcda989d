package store_test

import (
	"errors"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestAWindowStaysSmallAndKeepsWhatItIsToldTo(t *testing.T) {
	w := chaintest.Must(store.OpenWindow(apitest.Network().Chain, apitest.Quiet))
	defer w.Close()
	opening := func(round uint64) spec.Opening { return spec.Opening{1, byte(round), byte(round >> 8)} }
	const last = 40_000
	for round := uint64(1); round <= last; round += 4 {
		chaintest.Must(0, w.PutOpenings(round, opening(round), opening(round+1), opening(round+2), opening(round+3)))
		chaintest.Must(0, w.Forget([]uint64{1}))
	}
	if w.Bytes() > 128<<10 { // all the openings would take 2.5 MB
		t.Errorf("it takes %d bytes", w.Bytes())
	}
	if holes := w.Missing(store.Openings); len(holes) > 0 {
		t.Errorf("it misses %v", holes)
	}
	for round, held := range map[uint64]bool{120: false, 121: true, 240: true, 241: false, last - 400: false, last - 240: true} {
		got, err := w.Opening(round)
		if (held && got != opening(round)) || (!held && (!errors.Is(err, store.ErrMissing) || errors.Is(err, store.ErrDamaged))) {
			t.Errorf("round %d: %x, %v", round, got[:3], err)
		}
	}
}

// Blocks are sealed 600 rounds ahead when a motion shortens the lookahead.
func TestAWindowKeepsThePresentWhenTheLookaheadShrinks(t *testing.T) {
	network := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 10, PeriodMS: 2000, LookaheadMS: 1200_000})
	motion := network.Move(nil, nil)
	motion.LookaheadMS = 120_000
	network.Change(3, spec.Changes{Motion: network.Approve(motion)})
	w := chaintest.Must(store.OpenWindow(network.AtGenesis(), apitest.Quiet))
	defer w.Close()
	chaintest.Must(0, errors.Join(w.PutHandovers(network.Handovers(1)...), w.PutSeals(network.Seal(30))))
	for _, holds := range []string{"no round", "round 1"} {
		if tile := w.FirstRecentTile(); tile != 0 {
			t.Errorf("with %s, it would forget all before tile %d", holds, tile)
		}
		chaintest.Must(0, w.PutOpenings(1, network.Open(1).Proof.Opening))
	}
}
