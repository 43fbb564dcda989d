package history_test

import (
	"log/slog"
	"testing"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A mirror fills a hole in pieces, from all its upstreams at once. Here the forger's piece is the first to come.
func TestRetiredKeysPutNoBlockInAMirrorsPast(t *testing.T) {
	params := spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2}
	honest, forger := chaintest.Changing(1, params), chaintest.New(1, 7, params).DealOtherwise()
	s := chaintest.Must(store.Open(t.TempDir(), honest.Chain, slog.New(slog.DiscardHandler)))
	defer s.Close()
	checker := &history.Checker{Chain: honest.Chain, Store: s}
	offer := func(from *chaintest.Network, heights ...uint64) {
		for _, height := range heights {
			want := history.Want{Part: history.Seals, First: height, End: height + 1}
			if put, err := checker.Check(&history.Answer{Want: want, First: height, Records: from.Seal(height).Bytes()}); err == nil {
				_ = put() // any piece may be refused, so only the outcome is judged
			}
		}
	}
	offer(honest, 6)
	offer(forger, 1)
	offer(honest, 5, 4, 3, 2, 1)
	if chaintest.Must(s.Seal(1)).Epochs[0].Header != honest.Seal(1).Epochs[0].Header {
		t.Error("the store holds a forged block")
	}
}
