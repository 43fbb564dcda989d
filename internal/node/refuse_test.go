package node_test

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/chaintest"
	"tallyglass.example/tallyglass/internal/node"
	"tallyglass.example/tallyglass/internal/store"
)

// alone describes a member that reaches nobody. It calls dialling once it runs.
func alone(t *testing.T, chain *chaintest.Network, dialling func()) node.Config {
	return node.Config{
		Chain: chain.Chain, Keys: chain.Keys[0], Record: filepath.Join(t.TempDir(), "record"), Dir: t.TempDir(),
		Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler),
		Dial: func(context.Context, int) (net.Conn, error) { dialling(); return nil, net.ErrClosed },
	}
}

// wantRefusal runs a member, and stops it if it gets as far as dialling.
func wantRefusal(t *testing.T, cfg node.Config, why string) {
	t.Helper()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	cfg.Dial = func(context.Context, int) (net.Conn, error) { stop(); return nil, net.ErrClosed }
	if err := node.Run(ctx, cfg); err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("got %v, and not a refusal with %q", err, why)
	}
}

func TestKeysDoNotRunTwiceOnOneMachine(t *testing.T) {
	started := make(chan struct{})
	first := alone(t, chaintest.New(1, 4, beacon.Params{}), sync.OnceFunc(func() { close(started) }))
	ended := make(chan error)
	go func() { ended <- node.Run(t.Context(), first) }()
	select {
	case <-started:
		t.Cleanup(func() { <-ended })
	case err := <-ended:
		t.Fatal(err)
	}
	second := first
	second.Dir = t.TempDir()
	wantRefusal(t, second, "already running")
}

func TestAMirrorsFolderIsRefused(t *testing.T) {
	chain := chaintest.New(1, 4, beacon.Params{})
	cfg := alone(t, chain, nil)
	mirrored := chaintest.Must(store.Open(filepath.Join(cfg.Dir, "store"), chain.Chain, cfg.Log))
	if err := mirrored.PutSeals(chain.Seal(1)); err != nil {
		t.Fatal(err)
	}
	mirrored.Close()
	wantRefusal(t, cfg, "a mirror's folder")
}
