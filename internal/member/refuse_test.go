package member_test

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/order"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// alone describes a member that reaches nobody. It calls dialling once it runs.
func alone(t *testing.T, chain *chaintest.Network, dialling func()) member.Config {
	return member.Config{
		Chain: chain.Chain, Keys: chain.Keys[0], Record: filepath.Join(t.TempDir(), "record"), Dir: t.TempDir(),
		Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler),
		Dial: func(context.Context, string) (net.Conn, error) { dialling(); return nil, net.ErrClosed },
	}
}

// wantRefusal runs a member, and stops it if it gets as far as dialling.
func wantRefusal(t *testing.T, cfg member.Config, why string) {
	t.Helper()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	cfg.Dial = func(context.Context, string) (net.Conn, error) { stop(); return nil, net.ErrClosed }
	if err := run(ctx, cfg); err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("got %v, and not a refusal with %q", err, why)
	}
}

func TestKeysDoNotRunTwiceOnOneMachine(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		started := make(chan struct{})
		first := alone(t, chaintest.New(1, 4, spec.Params{}), sync.OnceFunc(func() { close(started) }))
		ended := make(chan error)
		go func() { ended <- run(t.Context(), first) }()
		select {
		case <-started:
			t.Cleanup(func() { <-ended })
		case err := <-ended:
			t.Fatal(err)
		}
		second := first
		second.Dir = t.TempDir()
		wantRefusal(t, second, "already running")
	})
}

// Such a member would sign nothing below the old chain's height, and not say why.
func TestKeysThatSignedForAnotherChainAreRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		rehearsal := chaintest.New(1, 4, spec.Params{})
		cfg := alone(t, chaintest.New(1, 4, spec.Params{StartMS: 1}), nil)
		last := signstate.Position{Height: 9, Step: signstate.Precommit}
		vote := order.NewCommittee(rehearsal.Chain.Committee(0)).Sign(0, rehearsal.Keys[0].Consensus, wire.Ballot{Position: last})
		if err := (signstate.Record{Last: last, Vote: wire.Encode(&vote)}).Save(cfg.Record); err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithTimeout(t.Context(), 30*time.Second) // spent only on failure
		defer stop()
		cfg.Dial = func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
		if err := run(ctx, cfg); err == nil || !strings.Contains(err.Error(), "another chain") {
			t.Errorf("got %v, and not a refusal", err)
		}
	})
}
