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

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/status"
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
		os.Remove(keyfolder.RecordPath(flag(p, "--keys")))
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

	resume := func(p *devnet.Process, height uint64, answer string) (string, int) {
		last := fmt.Sprint(8 * (height - 2)) // no folder here is old, so no reader can hold more
		return run(answer+"\n", "resume", "--risk-fork", "--keys", flag(p, "--keys"), "--height", fmt.Sprint(height),
			"--last-round", last, "--last-sealed", last,
			"--url", p.URL, "--url", net.Mirrors[0].URL)
	}
	wantExit := func(p *devnet.Process, answer string, want int) {
		if out, code := resume(p, stopped.Agreement.Height, answer); code != want {
			t.Errorf("after the answer %q, resume ended with %d:\n%s", answer, code, out)
		}
	}
	// Members that were killed in the midst of a vote still hold the precommits that they had cast. Fewer
	// resumes then end that height, and the status asks for the rest at the next. Nothing else excuses a refusal.
	followAdvice := func(p *devnet.Process) {
		at := stopped.Agreement.Height
		out, code := resume(p, at, fmt.Sprint(at))
		if code != 0 && view(p, "a view", func(status.Report) bool { return true }).Agreement.Height == at+1 {
			at++
			for _, server := range []*devnet.Process{p, net.Mirrors[0]} {
				view(server, "advice to resume at the next height", func(r status.Report) bool {
					return r.Agreement.Resume != nil && r.Agreement.Height == at
				})
			}
			out, code = resume(p, at, fmt.Sprint(at))
		}
		if code != 0 || !strings.Contains(out, "beside 1 colluding, 0 such records are safe") {
			t.Errorf("resume at height %d ended with %d:\n%s", at, code, out)
		}
	}
	out, code = run("", "resume", "--yes", "--ignore-claims", "--keys", flag(net.Members[0], "--keys"), "--height", height,
		"--last-round", "0", "--last-sealed", "0", "--url", net.Members[0].URL)
	if code != 1 || !strings.Contains(out, "enough for a fork") {
		t.Errorf("without --risk-fork, resume ended with %d:\n%s", code, out)
	}
	wantExit(net.Members[0], "yes", 2)
	var operators sync.WaitGroup
	for _, p := range net.Members[:2] {
		operators.Go(func() { followAdvice(p) })
	}
	operators.Wait()
	followAdvice(net.Members[2])
	view(net.Members[3], "a margin of 1", func(r status.Report) bool { return r.Margin == 1 })
	wantExit(net.Members[3], height, 1)
	sameEverywhere(ctx, t, net, stopped.SealedRound+1)
}
