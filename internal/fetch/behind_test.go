package fetch

import (
	"log/slog"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/mirror/upstream"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Otherwise one mirror that every operator has named could stop the beacon.
func TestAServerHoldsAMemberUpForLongOnlyWithProof(t *testing.T) {
	chain, log := chaintest.New(1, 4, spec.Params{}).Chain, slog.New(slog.DiscardHandler)
	s := chaintest.Must(store.OpenMember(t.TempDir(), t.TempDir(), chain, log))
	defer s.Close()
	silent := chaintest.Must(upstream.New("http://127.0.0.1:1"))
	f := New(Config{Chain: chain, Store: s, Servers: []*upstream.Server{silent}, Log: log})
	if !f.Behind(1) {
		t.Error("it does not wait for the server")
	}
	f.began = time.Now().Add(-serversWait)
	if f.Behind(1) {
		t.Error("it still waits for the server")
	}
	f.Expect(5)
	if !f.Behind(4) || f.Behind(5) {
		t.Error("only a sealed height is decided beyond doubt")
	}
}
