//go:build unix

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/phases"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Two of four members are paused until a round is late. Scrapes of the newest round's lag would miss it.
func TestALateRoundIsNamed(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	dir := t.TempDir()
	net := start(ctx, t, "env", "TALLYGLASS_MEMBER_LOG_FORMAT=json", "TALLYGLASS_MIRROR_LOG_FORMAT=json",
		"tallyglass", "devnet", "--dir", dir, "--members", "4")
	defer net.interrupt()
	net.await("round 2 ")
	m := chaintest.Must(devnet.ReadManifest(dir))
	member, mirror := m.Members[0], m.Mirrors[0]
	metric := func(p *devnet.Process, name string) (value float64) {
		_, rest, _ := strings.Cut(fetchFrom(ctx, p.MetricsURL), "\ntallyglass_"+name+" ")
		fmt.Sscan(rest, &value)
		return value
	}
	signal := func(s syscall.Signal) {
		for _, p := range m.Members[2:] {
			chaintest.Must(os.FindProcess(p.PID)).Signal(s)
		}
	}
	until(ctx, t, "a round on time, at a member that has linked up", func() bool {
		return metric(member, `member_share_delay_seconds_count{member="node-3"}`) > 0 && metric(member, "lag_seconds") < 1
	})
	signal(syscall.SIGSTOP)
	defer signal(syscall.SIGCONT)
	until(ctx, t, "an overdue round", func() bool { return metric(member, "lag_seconds") > 1.5 })
	round := uint64(metric(member, "round")) + 1
	signal(syscall.SIGCONT)

	type line struct {
		Msg, Phase string
		Round      uint64
		Last       []string
	}
	lineOf := func(server string) (l line) {
		until(ctx, t, "a line at "+server, func() bool {
			for text := range strings.Lines(string(chaintest.Must(os.ReadFile(filepath.Join(dir, "logs", server+".log"))))) {
				if l = (line{}); json.Unmarshal([]byte(text), &l) == nil && l.Msg == "a round was late" && l.Round == round {
					return true
				}
			}
			return false
		})
		return l
	}
	if l := lineOf("node-0"); l.Phase != "arrived" || !slices.Equal(l.Last, []string{"node-2", "node-3"}) {
		t.Errorf("the member logged %+v", l)
	}
	if l := lineOf("mirror-0"); l.Phase != "arrived" || len(l.Last) != 1 || !slices.Contains(mirror.Argv, l.Last[0]) {
		t.Errorf("the mirror logged %+v", l)
	}
	if delays := metric(member, `member_share_delay_seconds_sum{member="node-3"}`); delays < 1.5 {
		t.Errorf("the shares of a paused member were %v s late in all", delays)
	}
	for p, reached := range map[*devnet.Process]int{member: 5, mirror: 4} {
		if metric(p, `late_rounds_total{phase="arrived"}`) < 1 || metric(p, `round_lag_seconds_sum{phase="served"}`) < 1.5 {
			t.Errorf("the metrics at %s hide the round", p.MetricsURL)
		}
		var report phases.Report
		notes := fetchFrom(ctx, fmt.Sprint(strings.TrimSuffix(p.MetricsURL, "/metrics"), phases.Path, "?from=", round))
		if json.Unmarshal([]byte(notes), &report); len(report.Rounds) == 0 || len(report.Rounds[0].Phases) != reached {
			t.Errorf("the notes at %s are %s", p.MetricsURL, notes)
		}
		if public := fetchFrom(ctx, p.URL+phases.Path); strings.Contains(public, "lag_ms") {
			t.Errorf("the public port gives %s", public)
		}
	}
}
