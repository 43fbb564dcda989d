package main

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestLongChainLeavesAPastThatVerifies(t *testing.T) {
	c := devnet.Config{Dir: t.TempDir(), Binary: chaintest.Must(os.Executable())} // which is copied, and never run
	cmd := rootCommand()
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	cmd.SetArgs([]string{"longchain", "--dir", c.Dir, "--bin", c.Binary, "--rounds", "600"})
	if err := cmd.ExecuteContext(t.Context()); err != nil {
		t.Fatal(err)
	}
	net := chaintest.Must(devnet.Open(c))
	defer net.Close()
	s := chaintest.Must(store.Open(filepath.Join(net.Members[0].Dir, "store"), net.Chain, slog.New(slog.DiscardHandler)))
	defer s.Close()
	for _, round := range []uint64{1, 30, 31, 300, 600} {
		if _, err := net.Chain.VerifyRound(chaintest.Must(s.Round(round)).JSON()); err != nil {
			t.Errorf("round %d: %v", round, err)
		}
	}
}
