package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// An operator looks after a devnet, and keeps all that it was shown.
type operator struct {
	*testing.T
	*devnet.Manifest
	ctx   context.Context
	dir   string
	shown bytes.Buffer
}

// TestOperating runs real processes through what docs/OPERATING.md and docs/RUNBOOK.md promise.
func TestOperating(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	o := &operator{T: t, ctx: ctx, dir: t.TempDir()}
	net := start(ctx, t, "env", "TALLYGLASS_MEMBER_LOG=debug", "TALLYGLASS_MEMBER_LOG_FORMAT=json", "TALLYGLASS_MIRROR_LOG_FORMAT=json",
		"tallyglass", "devnet", "--dir", o.dir, "--members", "4", "--period", "500ms", "--rounds-per-epoch", "2", "--epochs-per-block", "2")
	net.await("round 2 ")
	o.Manifest = chaintest.Must(devnet.ReadManifest(o.dir))

	if r := o.margin(o.Mirrors[0], 1); r.Relays != 1 {
		t.Errorf("a mirror passed a view off as its own:\n%s", r.Table())
	}
	o.checkPortsArePrivate()
	o.checkDoctor()
	o.moveAMember()
	o.checkMetrics()
	net.interrupt()
	o.checkLogs()
	o.checkNoSecretWasShown()
}

func (o *operator) run(args ...string) (string, error) {
	out, err := exec.CommandContext(o.ctx, "tallyglass", args...).CombinedOutput()
	o.shown.Write(out)
	return string(out), err
}

// margin waits until a server's status has that margin.
func (o *operator) margin(p *devnet.Process, want int) (r status.Report) {
	o.Helper()
	until(o.ctx, o.T, fmt.Sprint("a margin of ", want), func() bool {
		r, _ = status.Parse([]byte(fetchFrom(o.ctx, p.URL+"/v1/status")))
		return r.Quorum > 0 && r.Margin == want
	})
	if out, err := o.run("status", "--url", p.URL, "--json"); err != nil || !strings.Contains(out, `"margin":`) {
		o.Errorf("status gave %s, %v", out, err)
	}
	return r
}

func flag(p *devnet.Process, name string) string { return p.Argv[slices.Index(p.Argv, name)+1] }

func (o *operator) checkPortsArePrivate() {
	member, mirror := o.Members[0], o.Mirrors[0]
	for _, path := range []string{"/metrics", "/debug/pprof/", "/debug/pprof/goroutine?debug=1"} {
		for _, p := range []*devnet.Process{member, mirror} {
			if fetchFrom(o.ctx, "http://"+flag(p, "--metrics")+path) == "" {
				o.Errorf("a %s's private port lacks %s", p.Argv[1], path)
			}
		}
		for _, address := range []string{flag(member, "--listen"), flag(member, "--http"), flag(member, "--reserved-http"), flag(mirror, "--http")} {
			if fetchFrom(o.ctx, "http://"+address+path) != "" {
				o.Errorf("%s serves %s", address, path)
			}
		}
	}
}

func (o *operator) checkDoctor() {
	member := append([]string{"doctor"}, o.Members[1].Argv[2:]...)
	out, _ := o.run(member...)
	for _, want := range []string{"3 of 3 others answer", "this member answers", "as node-1 sees it"} {
		if !strings.Contains(out, want) {
			o.Errorf("a member's doctor said\n%s", out)
		}
	}
	if out, _ := o.run(append([]string{"doctor"}, o.Mirrors[0].Argv[1:]...)...); !strings.HasPrefix(out, "ok    upstreams") {
		o.Errorf("a mirror's doctor said\n%s", out)
	}
}

// The last member dials nobody, so it is back only if the others find it.
func (o *operator) moveAMember() {
	mover, free := o.Members[3], apitest.Listen()
	free.Close()
	o.margin(o.Members[0], 1) // or a margin of 0 could be from before the kill
	chaintest.Must(os.FindProcess(mover.PID)).Kill()
	if m := o.margin(o.Members[0], 0).Members[3]; m.State != status.Unreachable {
		o.Errorf("a killed member is %s", m.State)
	}
	if out, err := o.run("status", "--url", o.Members[0].URL, "--min-margin", "1"); err == nil || !regexp.MustCompile(`node-3 +unreachable`).MatchString(out) {
		o.Errorf("with no margin, status said\n%s", out)
	}
	moved := slices.Clone(mover.Argv)
	moved[slices.Index(moved, "--listen")+1] = free.Addr().String()
	start(o.ctx, o.T, moved...)
	peers := string(chaintest.Must(os.ReadFile(ceremony.PeersPath(o.dir))))
	os.WriteFile(ceremony.PeersPath(o.dir), []byte(strings.Replace(peers, flag(mover, "--listen"), free.Addr().String(), 1)), 0o644)
	o.margin(o.Members[0], 1)
}

// checkMetrics holds the alerts and the dashboard to the metrics that really exist.
func (o *operator) checkMetrics() {
	var queries []byte
	for _, file := range []string{"prometheus/alerts.yml", "grafana/tallyglass.json"} {
		queries = append(queries, chaintest.Must(os.ReadFile("../../deploy/"+file))...)
	}
	var pages []string
	until(o.ctx, o.T, "a clock's error and the delays of shares", func() bool {
		pages = []string{fetchFrom(o.ctx, o.Members[0].MetricsURL), fetchFrom(o.ctx, o.Mirrors[0].MetricsURL)}
		return strings.Contains(pages[0], "tallyglass_clock_error_seconds") &&
			strings.Contains(pages[0], "tallyglass_member_share_delay_seconds") && pages[1] != ""
	})
	served := strings.Join(pages, "")
	o.shown.WriteString(served)
	for _, name := range regexp.MustCompile(`\b(tallyglass|process|go)_\w+`).FindAllString(string(queries), -1) {
		if !strings.Contains(served, "\n"+name+" ") && !strings.Contains(served, "\n"+name+"{") {
			o.Errorf("%s is queried, and not served", name)
		}
	}
	for _, page := range pages {
		o.Run("promtool", func(t *testing.T) { promtool(t, page, "check", "metrics") })
	}
}

// promtool skips the test where it is not installed. .ci/run installs it.
func promtool(t *testing.T, input string, args ...string) {
	cmd := exec.Command("promtool", args...)
	if cmd.Err != nil {
		t.Skip("promtool is not installed")
	}
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func (o *operator) checkLogs() {
	logs := chaintest.Must(filepath.Glob(filepath.Join(o.dir, "logs", "*.log")))
	if len(logs) != 5 {
		o.Fatalf("the logs are %v", logs)
	}
	for _, path := range logs {
		log, info := chaintest.Must(os.ReadFile(path)), 0
		o.shown.Write(log)
		for line := range bytes.Lines(log) {
			var entry struct{ Level string }
			if err := json.Unmarshal(line, &entry); err != nil {
				o.Errorf("%s has a line that is not JSON: %s", path, line)
			} else if entry.Level == "INFO" {
				info++
			}
		}
		if info > 5 { // a start, a move and a stop, but nothing for each round or block
			o.Errorf("%s is not quiet:\n%s", path, log)
		}
	}
}

func (o *operator) checkNoSecretWasShown() {
	shown := strings.ToLower(o.shown.String())
	for _, p := range o.Members {
		file := strings.TrimSpace(string(chaintest.Must(os.ReadFile(keyfolder.SeedPath(flag(p, "--keys"))))))
		k := chaintest.Must(keyfolder.LoadKeys(flag(p, "--keys")))
		for _, secret := range [][]byte{chaintest.Must(hex.DecodeString(file[len(file)-64:])), k.Link.Seed(), k.Dealing.Seed(), k.Consensus.Seed()} {
			part := secret[:12]
			for _, form := range []string{string(part), hex.EncodeToString(part), base64.StdEncoding.EncodeToString(part), strings.Trim(fmt.Sprint(part), "[]")} {
				if strings.Contains(shown, strings.ToLower(form)) {
					o.Errorf("a secret of %s was shown as %q", flag(p, "--keys"), form)
				}
			}
		}
	}
}

func TestEveryDashboardQueryParses(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal(chaintest.Must(os.ReadFile("../../deploy/grafana/tallyglass.json")), &dashboard); err != nil {
		t.Fatal(err)
	}
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, panel := range dashboard.Panels {
		for k, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: panel%d_%d, expr: %q}\n", i, k, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	promtool(t, rules, "check", "rules", "/dev/stdin")
}

func TestEveryAlertIsTested(t *testing.T) {
	read := func(path string) string { return string(chaintest.Must(os.ReadFile("../../" + path))) }
	tests := read("deploy/prometheus/alerts_test.yml")
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(read("deploy/prometheus/alerts.yml"), -1) {
		if !strings.Contains(tests, "- alertname: "+alert[1]+"\n") {
			t.Errorf("%s lacks a test", alert[1])
		}
	}
}
