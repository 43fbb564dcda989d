package member_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// Every member holds the handover of height 3, and none its block. Their records are new, so they may vote as they
// would after a resume. They decide nothing, since the lost block's rounds may be public, and so the chain cannot go on.
func TestTheChainGoesOnPastAHandoverWhoseBlockIsLost(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs whole members")
	}
	t.Parallel()
	if known.Bug(t, "F4", `the members have stopped for want of the block at height 3`) {
		return
	}
	net := chaintest.New(1, 4, spec.Params{StartMS: 1_800_000_000_000, PeriodMS: 500, EpochsPerBlock: 4, LookaheadMS: 13000})
	first := slices.Clone(net.Keys)
	handover := net.Change(3, spec.Changes{Renewals: net.Renew(3, 3)})
	net.Keys = first
	began := time.Now()
	_, public := start(t, net, func(_ int, out wire.Network) wire.Network { return out }, func(cfg *member.Config) {
		history := chaintest.Must(store.Open(filepath.Join(cfg.Dir, "store"), net.AtGenesis(), apitest.Quiet))
		apitest.PutSeal(net, history, 1)
		chaintest.Must(0, history.PutHandovers(handover))
		chaintest.Must(0, history.Close())
		cfg.Chain, cfg.Now = net.AtGenesis(), func() time.Time { return net.Due(0).Add(time.Since(began)) }
	})
	m := &machine{http: public[0]}
	(&beacon{t: t}).until("the new committee opened a round", func() bool {
		r := m.status()
		if r.Agreement.Alarming() && r.Lost != "" {
			t.Fatalf("the members have stopped for want of %s", r.Lost)
		}
		return r.Round > net.RoundsThrough(3)
	})
}
