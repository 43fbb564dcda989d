package fetch

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// idleMember is a member that has no peers.
type idleMember struct{ Member }

func (idleMember) Speed() int { return 1 << 20 }

// withSilentServer returns a member's fetcher that is not running.
func withSilentServer(t *testing.T) *Fetcher {
	chain, log := chaintest.New(1, 4, spec.Params{}).Chain, slog.New(slog.DiscardHandler)
	s := chaintest.Must(store.OpenMember(t.TempDir(), t.TempDir(), chain, log))
	t.Cleanup(func() { s.Close() })
	silent := chaintest.Must(upstream.New("http://127.0.0.1:1"))
	return New(Config{Chain: chain, Store: s, Servers: []*upstream.Server{silent}, Member: idleMember{}, Log: log})
}

// A restored machine may be up long before its network is. Its peers and its mirror then become reachable together.
func TestTheWaitForServersBeginsWhenTheMemberCouldVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := withSilentServer(t)
		if f.HoldsUp() {
			t.Error("it is said to wait for its server before it has heard its peers")
		}
		time.Sleep(time.Hour)
		if f.retryAfter(time.Minute) > serversWait/5 || !f.Behind(1) || !f.HoldsUp() {
			t.Error("the wait was spent while nobody could be reached")
		}
		time.Sleep(serversWait)
		if f.retryAfter(time.Minute) != time.Minute {
			t.Error("a dead server is pressed for ever")
		}
	})
}

// Otherwise one mirror that every operator has named could stop the beacon.
func TestAServerHoldsAMemberUpForLongOnlyWithProof(t *testing.T) {
	f := withSilentServer(t)
	if !f.Behind(1) {
		t.Error("it does not wait for the server")
	}
	f.waitBegan.Store(new(time.Now().Add(-serversWait)))
	if f.Behind(1) {
		t.Error("it still waits for the server")
	}
	f.Expect(5)
	if !f.Behind(4) || f.Behind(5) {
		t.Error("only a sealed height is decided beyond doubt")
	}
}
