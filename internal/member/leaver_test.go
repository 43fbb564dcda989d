package member

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// archives answers each member's calls from a store of its own.
type archives struct {
	stubTransport
	chain  *spec.Chain
	byName map[string]*store.Store
}

func (a *archives) Call(_ context.Context, name string, m wire.Message) (wire.Message, error) {
	if _, ok := m.(*wire.WantWord); ok {
		return &wire.Word{Committee: a.chain.Newest().ID()}, nil
	}
	answer, err := history.Read(a.chain, a.byName[name], history.Want(*m.(*wire.WantHistory)), callAnswer)
	return (*wire.History)(answer), err
}

// The leaver lacks its last rounds, and the seals of several blocks after them. A forger answers first each time.
func TestALeaverWorksItsWayDownToItsOwnRounds(t *testing.T) {
	params := spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 1}
	net, forged := chaintest.New(1, 5, params), chaintest.New(1, 5, params).DealOtherwise()
	leaver := net.Keys[4]
	net.Change(4, spec.Changes{Motion: net.Move([]string{"member-004"}, nil)})
	net.Change(8, spec.Changes{Renewals: net.Renew(8, 3)})
	put := func(n *chaintest.Network, s *store.Store, heights ...uint64) *store.Store {
		for _, h := range heights {
			apitest.PutSeal(n, s, h)
			chaintest.Must(0, s.PutOpenings(2*h-1, n.Open(2*h-1).Proof.Opening, n.Open(2*h).Proof.Opening))
		}
		return s
	}
	empty := func() *store.Store {
		s := chaintest.Must(store.Open(t.TempDir(), net.AtGenesis(), apitest.Quiet))
		t.Cleanup(func() { s.Close() })
		return s
	}
	others := &archives{chain: net.Chain, byName: map[string]*store.Store{
		"honest": put(net, empty(), 1, 2, 3, 4, 5, 6, 7, 8, 9, 10), "forger": put(forged, empty(), 1, 2),
	}}
	s := chaintest.Must(OpenServices(Config{
		Chain: net.AtGenesis(), Keys: leaver, Record: filepath.Join(t.TempDir(), "record"), Dir: t.TempDir(),
		Log: slog.New(slog.DiscardHandler), Now: func() time.Time { return net.Due(1000) },
	}, others))
	defer s.Close()
	chaintest.Must(0, s.store.PutHandovers(net.Handovers(1)...))
	put(net, s.store, 10)
	chaintest.Must(0, s.store.PutOpenings(1, net.Open(1).Proof.Opening))
	for range 12 {
		chaintest.Must(0, s.copyByCall(t.Context(), "forger"))
		chaintest.Must(0, s.copyByCall(t.Context(), "honest"))
	}
	for round := uint64(1); round <= 8; round++ {
		if r, err := s.store.Round(round); err != nil || r.Randomness != net.Open(round).Randomness {
			t.Errorf("round %d is missing or forged (error: %v)", round, err)
		}
	}
}
