package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// TestDevnet runs the whole system as a user would, and drives it from outside
// through devnet.json alone.
func TestDevnet(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	dir := t.TempDir()
	first := start(ctx, t, "tallyglass", "devnet", "--dir", dir, "--members", "4", "--period", "500ms", "--rounds-per-epoch", "2", "--epochs-per-block", "2")
	first.await("curl http://")
	first.await("round 2 ")
	checkManifestKeys(t, dir)
	net := chaintest.Must(devnet.ReadManifest(dir))
	round1 := sameEverywhere(ctx, t, net, 1)

	victim := net.Members[0]
	chaintest.Must(os.FindProcess(victim.PID)).Kill()
	first.await("node-0 has stopped")
	first.await("round ")
	os.RemoveAll(victim.Dir)
	revived := start(ctx, t, victim.Argv...)
	sameEverywhere(ctx, t, net, 6)
	revived.interrupt()

	first.interrupt()
	for _, p := range append(net.Members, net.Mirrors...) {
		if fetchFrom(ctx, p.URL+"/v1/info") != "" {
			t.Errorf("%s outlived Ctrl-C", p.Argv)
		}
	}

	second := start(ctx, t, "tallyglass", "devnet", "--dir", dir)
	second.await(net.Chain.String())
	second.await("verified")
	net = chaintest.Must(devnet.ReadManifest(dir))
	if sameEverywhere(ctx, t, net, 1) != round1 {
		t.Error("round 1 changed when the chain was resumed")
	}
	sameEverywhere(ctx, t, net, uint64((time.Now().UnixMilli()-net.GenesisMS)/net.PeriodMS))

	if runtime.GOOS != "linux" {
		second.interrupt()
		return
	}
	second.Process.Kill()
	for _, p := range append(net.Members, net.Mirrors...) {
		until(ctx, t, "the end of a killed devnet's child", func() bool { return fetchFrom(ctx, p.URL+"/v1/info") == "" })
	}
}

func checkManifestKeys(t *testing.T, dir string) {
	var top map[string]any
	json.Unmarshal(chaintest.Must(os.ReadFile(devnet.ManifestPath(dir))), &top)
	mirror := top["mirrors"].([]any)[0].(map[string]any)
	got := fmt.Sprint(slices.Sorted(maps.Keys(top)), slices.Sorted(maps.Keys(mirror)))
	if want := "[chain genesis_unix_ms mirrors nodes period_ms] [argv dir metrics_url pid url]"; got != want {
		t.Errorf("devnet.json has the keys %s, not %s", got, want)
	}
}

type running struct {
	*exec.Cmd
	t     *testing.T
	lines *bufio.Scanner
}

func start(ctx context.Context, t *testing.T, argv ...string) running {
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Stderr = t.Output()
	lines := bufio.NewScanner(chaintest.Must(cmd.StdoutPipe()))
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
	return running{cmd, t, lines}
}

// await reads output up to a line that holds the words.
func (r running) await(words string) {
	r.t.Helper()
	for r.lines.Scan() {
		if r.t.Log(r.lines.Text()); strings.Contains(r.lines.Text(), words) {
			return
		}
	}
	r.t.Fatalf("the output ended without %q", words)
}

func (r running) interrupt() {
	r.t.Helper()
	r.Process.Signal(os.Interrupt)
	if err := r.Wait(); err != nil {
		r.t.Errorf("after Ctrl-C: %v", err)
	}
}

// sameEverywhere waits for a round at every node and mirror, and returns its one form.
func sameEverywhere(ctx context.Context, t *testing.T, net *devnet.Manifest, round uint64) (form string) {
	t.Helper()
	for _, p := range append(net.Members, net.Mirrors...) {
		url, body := fmt.Sprintf("%s/v1/rounds/%d?wait=5s", p.URL, round), ""
		until(ctx, t, url, func() bool { body = fetchFrom(ctx, url); return body != "" })
		if form != "" && body != form {
			t.Fatalf("%s gave\n%sand another gave\n%s", url, body, form)
		}
		form = body
	}
	return form
}

func until(ctx context.Context, t *testing.T, what string, done func() bool) {
	t.Helper()
	for poll := time.Tick(20 * time.Millisecond); !done() && ctx.Err() == nil; <-poll {
	}
	if ctx.Err() != nil {
		t.Fatalf("gave up waiting for %s", what)
	}
}

// fetch returns the body of a good answer, or nothing.
func fetchFrom(ctx context.Context, url string) string {
	response, err := http.DefaultClient.Do(chaintest.Must(http.NewRequestWithContext(ctx, http.MethodGet, url, nil)))
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
		return string(body)
	}
	return ""
}
