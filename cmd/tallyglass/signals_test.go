//go:build unix

package main

import (
	"context"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestOnlyAnOrderToStopEndsAServer(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	// If the tests run under nohup, their children would inherit that.
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	defer signal.Stop(hangUps)
	dir := t.TempDir()
	first := start(ctx, t, "tallyglass", "devnet", "--dir", dir, "--members", "4", "--period", "500ms")
	first.await("verified")
	first.Process.Signal(syscall.SIGHUP)
	if err := first.Wait(); err != nil {
		t.Fatalf("a devnet whose terminal closed did not stop its servers: %v", err)
	}

	net := chaintest.Must(devnet.ReadManifest(dir))
	reader, closedLog, _ := os.Pipe()
	reader.Close()
	defer closedLog.Close()
	var servers []running
	for i, p := range append(net.Members, net.Mirrors...) {
		cmd := exec.CommandContext(ctx, p.Argv[0], p.Argv[1:]...)
		if i < len(net.Members) {
			cmd.Args = append(cmd.Args, "--left-status", "64")
		}
		cmd.Stdout, cmd.Stderr = closedLog, closedLog
		chaintest.Must(0, cmd.Start())
		t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
		servers = append(servers, running{Cmd: cmd, t: t})
	}
	awaitRound := func() {
		round := (time.Now().UnixMilli()-net.GenesisMS)/net.PeriodMS + 2
		sameEverywhere(ctx, t, net, uint64(round))
	}
	awaitRound()
	for _, server := range servers {
		server.Process.Signal(syscall.SIGHUP)
	}
	awaitRound()
	for _, server := range servers {
		server.interrupt() // this wants status 0, so none is taken for a leaver
	}
}

func TestACommandThatPrintsForEverEndsQuietlyWithItsReader(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	reader, closed, _ := os.Pipe()
	reader.Close()
	defer closed.Close()
	network := chaintest.New(1, 4, spec.Params{StartMS: time.Now().UnixMilli() - 60_000})
	url, stop := apitest.Live(network, 1)
	defer stop()
	chain := chaintest.Must(beacon.ParseInfo(network.Info())).Hash().String()
	for _, args := range [][]string{
		{"watch", "--url", url, "--chain", chain, "--from", "1"},
		{"devnet", "--dir", t.TempDir(), "--members", "4"},
	} {
		var said strings.Builder
		cmd := exec.CommandContext(ctx, "tallyglass", args...)
		cmd.Stdout, cmd.Stderr = closed, &said
		if err := cmd.Run(); cmd.ProcessState.ExitCode() != 141 || strings.Contains(said.String(), "broken pipe") {
			t.Errorf("%s: %v, after %q", args[0], err, &said)
		}
	}
}
