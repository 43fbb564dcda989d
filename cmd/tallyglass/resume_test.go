package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api/status"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// TestEveryRecordIsLost follows the runbook's entry on lost signing records, with real processes.
func TestEveryRecordIsLost(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	dir := t.TempDir()
	devnetCommand := start(ctx, t, "tallyglass", "devnet", "--dir", dir, "--members", "4", "--period", "500ms",
		"--rounds-per-epoch", "2", "--epochs-per-block", "4")
	devnetCommand.await("round 2 ")
	net := chaintest.Must(devnet.ReadManifest(dir))
	for _, p := range net.Members {
		chaintest.Must(os.FindProcess(p.PID)).Kill()
		devnetCommand.await("has stopped")
		os.Remove(ceremony.RecordPath(flag(p, "--keys")))
	}
	view := func(p *devnet.Process, what string, holds func(status.Report) bool) (r status.Report) {
		t.Helper()
		until(ctx, t, what, func() bool {
			var err error
			r, err = status.Parse([]byte(fetchFrom(ctx, p.URL+"/v1/status")))
			return err == nil && holds(r)
		})
		return r
	}
	run := func(input string, args ...string) (string, int) {
		cmd := exec.CommandContext(ctx, "tallyglass", args...)
		cmd.Stdin = strings.NewReader(input)
		out, _ := cmd.CombinedOutput()
		return string(out), cmd.ProcessState.ExitCode()
	}

	start(ctx, t, net.Members[0].Argv...)
	alone := view(net.Members[0], "a view", func(status.Report) bool { return true })
	if alone.Members[0].State != status.Behind {
		t.Errorf("a member that has heard nobody says\n%s", alone.Table())
	}
	for _, p := range net.Members[1:] {
		start(ctx, t, p.Argv...)
	}
	var stopped status.Report
	for _, p := range append(net.Members, net.Mirrors...) {
		stopped = view(p, "advice to resume", func(r status.Report) bool {
			return r.Agreement.Resume != nil && len(r.Agreement.Resume.Candidates) == 4
		})
	}
	height := fmt.Sprint(stopped.Agreement.Height)
	out, code := run("", "status", "--url", net.Mirrors[0].URL)
	if code != 1 || !strings.HasPrefix(out, "!!! AGREEMENT HAS STOPPED") || !strings.Contains(out, "--height "+height) {
		t.Errorf("status ended with %d:\n%s", code, out)
	}

	resume := func(p *devnet.Process, answer string, want int) {
		out, code := run(answer, "resume", "--keys", flag(p, "--keys"), "--height", height,
			"--url", p.URL, "--url", net.Mirrors[0].URL)
		if code != want || (want == 0 && !strings.Contains(out, "beside 1 colluding, 0 such records are safe")) {
			t.Errorf("after the answer %q, resume ended with %d:\n%s", answer, code, out)
		}
	}
	resume(net.Members[0], "yes\n", 2)
	var operators sync.WaitGroup
	for _, p := range net.Members[:2] {
		operators.Go(func() { resume(p, height+"\n", 0) })
	}
	operators.Wait()
	resume(net.Members[2], height+"\n", 0)
	view(net.Members[3], "a margin of 1", func(r status.Report) bool { return r.Margin == 1 })
	resume(net.Members[3], height+"\n", 1)
	sameEverywhere(ctx, t, net, stopped.SealedRound+1)
}
