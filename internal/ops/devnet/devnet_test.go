package devnet

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// config is for a devnet that is only laid out. cmd/tallyglass has the tests that run one.
func config(t *testing.T) Config {
	binary := filepath.Join(t.TempDir(), "program")
	os.WriteFile(binary, nil, 0o755)
	return Config{Dir: t.TempDir(), Binary: binary, Members: 4, Mirrors: -1, BasePort: DefaultBasePort, Settings: ceremony.Settings{Period: time.Second}}
}

func open(t *testing.T, c Config) *Net {
	t.Helper()
	n, err := Open(c)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	return n
}

func TestResumeKeepsTheChainAndThePorts(t *testing.T) {
	c := config(t)
	c.Mirrors = 2
	first := open(t, c)
	if _, err := Open(c); err == nil || !strings.Contains(err.Error(), "already running") {
		t.Errorf("a second devnet in the folder: %v", err)
	}
	first.Close()
	c.Members, c.Mirrors = 7, -1
	again := open(t, c)
	same := func(a, b *Process) bool { return slices.Equal(a.Argv, b.Argv) }
	if !again.Resumed || again.Chain.Hash() != first.Chain.Hash() || !slices.EqualFunc(first.All(), again.All(), same) {
		t.Errorf("resumed as %v, not %v", again.Mirrors[0].Argv, first.Mirrors[0].Argv)
	}
}

func TestACopyMovesToOtherPorts(t *testing.T) {
	c := config(t)
	first := open(t, c) // none of its processes is up, and its ports must still be safe
	c.Dir = filepath.Join(t.TempDir(), "copy")
	if err := os.CopyFS(c.Dir, os.DirFS(first.Dir)); err != nil {
		t.Fatal(err)
	}
	second := open(t, c)
	byName := chaintest.Must(ceremony.ReadPeers(ceremony.PeersPath(c.Dir)))
	var peers []string
	for _, m := range second.Chain.Members {
		peers = append(peers, byName[m.Name])
	}
	if len(byName) != len(peers) || !slices.Equal(peers, second.Addresses()) {
		t.Errorf("the peers file has %v, and the nodes %v", peers, second.Addresses())
	}
	for _, address := range peers {
		if slices.Contains(first.Addresses(), address) {
			t.Errorf("both have %s", address)
		}
	}
}

func TestALayoutOverHosts(t *testing.T) {
	c := config(t)
	c.Hosts = []string{"ant", "bee"}
	open(t, c).Close()
	c.Hosts, c.Host = nil, "bee"
	var got []string
	for _, p := range open(t, c).Local() {
		got = append(got, p.Name, p.URL, p.Argv[slices.Index(p.Argv, "--listen")+1])
	}
	if want := []string{"node-1", "http://bee:7107", ":7106", "node-3", "http://bee:7117", ":7116"}; !slices.Equal(got, want) {
		t.Errorf("bee runs %v, not %v", got, want)
	}
	c.Host = "cat"
	if _, err := Open(c); err == nil || !strings.Contains(err.Error(), `no host "cat"`) {
		t.Errorf("a host that is not in the layout: %v", err)
	}
}

func TestTheDefaultDevnetShowsARoundWithinHalfAMinuteOnTwoCores(t *testing.T) {
	if d := Warmup(chaintest.Must(schedule.Derive(spec.Params{PeriodMS: 2000}, 7)), 2); d > 10*time.Second {
		t.Errorf("the warm-up alone is %v", d)
	}
}

func TestARehearsedJoinLeavesAChainForDrawsItsLookahead(t *testing.T) {
	s, err := schedule.DeriveForDraws(spec.Params{PeriodMS: 2000}, 4)
	if err != nil {
		t.Fatal(err)
	}
	if flags := joinFlags(s, "card"); slices.Contains(flags, "--lookahead") {
		t.Errorf("on a chain for draws, the motion has %q", flags)
	}
	s.LookaheadMS++
	if flags := joinFlags(s, "card"); !slices.Contains(flags, "--lookahead") {
		t.Errorf("on a beacon whose lookahead is too short, the motion has only %q", flags)
	}
}

func TestAnyFaultsLeaveAMirrorAMajority(t *testing.T) {
	c := config(t)
	c.Members, c.Mirrors = 7, 3
	for _, mirror := range open(t, c).Mirrors {
		listed := map[string]bool{}
		for i, word := range mirror.Argv {
			if word == "--upstream" || word == "--pin" {
				listed[mirror.Argv[i+1]] = true
			}
		}
		if len(listed) <= 2*spec.Faults(c.Members) || !slices.Contains(mirror.Argv, "--pin") {
			t.Errorf("%s runs as %v", mirror.Name, mirror.Argv)
		}
	}
}
