package member

import (
	"testing"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestTheGuardKnowsOfAHandoverByItsNotice(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 1, EpochsPerBlock: 1})
	notice := net.Announce(3, spec.Changes{Renewals: net.Renew(4, 1)})
	history := chaintest.Must(store.Open(t.TempDir(), net.Chain, apitest.Quiet))
	defer history.Close()
	m := &Services{store: history, fetcher: fetch.New(fetch.Config{Chain: net.Chain, Store: history, Log: apitest.Quiet})}
	guard, _ := m.newGuard()
	if guard.HandsOver(1) || guard.Waits() {
		t.Error("a member with no mirror waits, or its first height is taken for a handover")
	}
	if apitest.PutSeal(net, history, 1); guard.HandsOver(3) {
		t.Error("a plain height is taken for a handover")
	}
	chaintest.Must(0, history.PutShares(net.Shares(net.FirstEpoch(3))))
	chaintest.Must(0, history.PutClaims(3, net.Record(3)))
	chaintest.Must(0, history.PutTipWithNotice(net.Block(3), notice, net.Seal(2)))
	if !guard.HandsOver(4) || guard.Certified() != 3 {
		t.Errorf("with the notice, a handover is %v, and height %d is certified", guard.HandsOver(4), guard.Certified())
	}
}
