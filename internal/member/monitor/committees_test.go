package monitor

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

type noPeers struct{ wire.Network }

func (noPeers) Peers() []int { return nil }

func TestAThiefOfBothKindsOfKeyRaisesTheAlarm(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 1, EpochsPerBlock: 1})
	wantAlarm := func(when string, member int, want bool) {
		t.Helper()
		r := New(Config{
			Chain: net.Chain, Roster: roster.New(keys.Set{Private: net.NodeKeysOf(*net.Newest().Members[member])}),
			Net: noPeers{}, Now: func() time.Time { return net.Due(0) }, Log: slog.New(slog.DiscardHandler),
			Head: func() store.Head { return store.Head{} }, Condition: func() wire.Condition { return wire.Condition{} },
			LinkedAt: func(int) time.Time { return time.Time{} }, Refused: func(int) error { return nil },
			Evidence: func(string) []string { return nil }, Requests: func() []status.Request { return nil },
			Lost:      func() string { return "" },
			KeepsKeys: func() bool { return false },
			HeldUp:    func() string { return "" },
			Protocol:  func(string) *status.Protocol { return &status.Protocol{InForce: 1} },
		}).Report()
		if (r.Alarm() != nil) != want || strings.Contains(r.Table(), "thief") != want {
			t.Errorf("%s, member %d has the alarm %v:\n%s", when, member, r.Alarm(), r.Table())
		}
	}
	victim, version := net.Members[0], spec.KeyVersion{Level: 1}
	seat := net.Keys[0].Seat(net.Hash(), victim.Name, version, net.NewOperator(), chaintest.Random(1))
	theft := spec.Renewal{Chain: net.Hash(), Member: seat}
	theft.Sign(net.OperatorOf(victim))
	net.Change(1, spec.Changes{Renewals: []spec.Renewal{theft}})
	wantAlarm("after the theft", 0, true)

	other := net.Members[1]
	both := spec.Renewal{Chain: net.Hash(), Member: net.NewSeat(other.Name, version, net.NewOperator())}
	both.Sign(net.OperatorOf(other))
	net.Change(2, spec.Changes{Renewals: []spec.Renewal{both}})
	wantAlarm("a handover later", 0, true)
	wantAlarm("after a renewal of both kinds", 1, false)

	net.Change(3, spec.Changes{Renewals: net.Renew(3, 0)})
	wantAlarm("after new node keys", 0, false)
}
