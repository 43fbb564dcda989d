package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// TestGamesOnADevnet runs the card game, the guide and testdata/games/*.txt against real members.
func TestGamesOnADevnet(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	highcard := filepath.Join(dir, "highcard")
	if said, err := exec.Command("go", "build", "-o", highcard, "../../examples/highcard").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	if regexp.MustCompile(`tallyglass/internal/`).Match(chaintest.Must(os.ReadFile("../../examples/highcard/main.go"))) {
		t.Error("the example imports what a user cannot")
	}
	const limit = 3 * time.Minute
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel)
	began, starting := time.Now(), time.AfterFunc(limit, cancel)
	running := start(ctx, t, "tallyglass", "devnet", "--dir", dir+"/net", "--members", "4", "--period", "1s")
	t.Cleanup(running.interrupt)
	running.await("round 2 ")
	net := chaintest.Must(devnet.ReadManifest(dir + "/net"))
	var urls []string
	for _, member := range net.Members {
		urls = append(urls, member.URL)
	}
	sameEverywhere(ctx, t, net, 2)
	until(ctx, t, "the mirror to be on time", func() bool { return fetchFrom(ctx, net.Mirrors[0].URL+"/healthz") != "" })
	// The scripts wait for their turns behind all other parallel tests, and that time does not count.
	starting.Stop()
	left := limit - time.Since(began)
	testscript.Run(t, testscript.Params{
		Dir: "testdata/games",
		Setup: func(env *testscript.Env) error {
			playing := time.AfterFunc(left, cancel)
			env.Defer(func() { playing.Stop() })
			env.Vars = append(env.Vars, "CHAIN="+net.Chain.String(), "URL="+strings.Join(urls, ","), "MIRROR="+net.Mirrors[0].URL,
				"HIGHCARD="+highcard, "GORACE=atexit_sleep_ms=0")
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": exits, "capture": capture, "guide": guide, "replace": replace},
	})
}
