package member_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/version"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A start lasts from reading the genesis until the member dials a peer. Stopping is counted too.
func BenchmarkStartingAfterFiveYearsOfColludersRenewals(b *testing.B) {
	network, keys := chaintest.Churning(chaintest.MostHandoversInFiveYears), b.TempDir()
	cfg := member.Config{
		Keys: network.Keys[0], Record: filepath.Join(keys, "record"), Dir: b.TempDir(),
		Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler),
	}
	chaintest.Must(0, errors.Join(signstate.Create(cfg.Record), version.ClaimDir(cfg.Dir)))
	s := chaintest.Must(store.OpenMember(
		filepath.Join(cfg.Dir, "store"), filepath.Join(keys, "pending", "blocks"), network.AtGenesis(), cfg.Log))
	chaintest.Must(0, errors.Join(s.PutHandovers(network.Handovers(1)...), s.Close()))
	hash, info := network.Hash(), network.Info()

	var running runtime.MemStats // by then nothing refers to the network, or to the store above
	for b.Loop() {
		ctx, stop := context.WithCancel(b.Context())
		measure := sync.OnceFunc(func() { runtime.GC(); runtime.ReadMemStats(&running); stop() })
		cfg.Chain = chaintest.Must(spec.ReloadInfo(hash, info))
		cfg.Dial = func(context.Context, string) (net.Conn, error) { measure(); return nil, net.ErrClosed }
		chaintest.Must(0, member.Run(ctx, cfg))
	}
	b.ReportMetric(float64(running.HeapAlloc>>20), "MiB-held")
}
