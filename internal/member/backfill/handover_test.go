package backfill

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// changingStore holds six blocks of a chain whose committee goes from 7 members to 9, and then to 6.
func changingStore(t *testing.T) (*chaintest.Network, *spec.Chain, *store.Store) {
	net := chaintest.Changing(1, spec.Params{EpochsPerBlock: 2})
	chain := net.AtGenesis()
	s := chaintest.Must(store.Open(t.TempDir(), chain, slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { s.Close() })
	err := s.PutHandovers(net.Handovers(1)...)
	for epoch := range net.FirstEpoch(7) {
		err = errors.Join(err, s.PutShares(net.Shares(epoch)))
	}
	for height := range uint64(5) {
		err = errors.Join(err, s.PutSeals(net.Seal(height+1)), s.PutClaims(height+1, net.Record(height+1)))
	}
	if err := errors.Join(err, s.PutClaims(6, net.Record(6)), s.PutTip(net.Block(6))); err != nil {
		t.Fatal(err)
	}
	return net, chain, s
}

func TestOneAnswerMayHoldRecordsOfSeveralSizes(t *testing.T) {
	_, chain, s := changingStore(t)
	for _, part := range []wire.Part{wire.PartSeals, wire.PartCommitments, wire.PartShares} {
		h := chaintest.Must(answer(chain, s, wire.WantHistory{Part: part, First: 1, End: 99}))
		records, _ := split(chain, h)
		mixed := slices.ContainsFunc(records, func(r []byte) bool { return len(r) != len(records[0]) })
		if _, err := check(chain, s, h); err != nil || h.First != 1 || !mixed {
			t.Errorf("part %d: %d records from %d gave %v", part, len(records), h.First, err)
		}
	}
}

// The member would leave the height, and with it the only place that says who the next committee is.
func TestABlockIsNotTakenWithoutItsHandover(t *testing.T) {
	net, full, s := changingStore(t)
	for height := uint64(1); height <= 6; height++ {
		h := chaintest.Must(answer(full, s, wire.WantHistory{Part: wire.PartBlock, First: height, End: height + 1}))
		chain := net.AtGenesis()
		for _, handover := range net.Handovers(1) {
			if net.HeightOf(handover.Header.Epoch) > height {
				break
			}
			if _, err := check(chain, s, h); !errors.Is(err, spec.ErrUnknownCommittee) {
				t.Errorf("height %d, knowing committee %d: got %v", height, chain.Newest().Number, err)
			}
			chaintest.Must(0, chain.Extend(handover))
		}
		if _, err := check(chain, s, h); err != nil {
			t.Errorf("height %d, with its lineage: got %v", height, err)
		}
	}
}
