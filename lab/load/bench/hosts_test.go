package bench

import (
	"path/filepath"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/chaos/rig"
	"tallyglass.example/tallyglass/lab/check/history"
)

func TestEachKindOfProcessIsDealtToItsOwnHosts(t *testing.T) {
	c := Config{Config: devnet.Config{Members: 7, Mirrors: 3}, Attack: "everything"}
	for want, layout := range map[string]Layout{
		"xxababamnm": {Members: []string{"a", "b"}, Attackers: []string{"x"}, Mirrors: []string{"m", "n"}},
		"abababaaba": {Members: []string{"a", "b"}},
	} {
		if got := strings.Join(layout.hosts(c), ""); got != want {
			t.Errorf("%v gives %s, not %s", layout, got, want)
		}
	}
}

// silentHost writes the record of a host whose members served nothing in a window of five rounds.
func silentHost(t *testing.T, seed uint64, host string, cpu float64, members ...string) string {
	chain := chaintest.New(seed, 4, spec.Params{PeriodMS: 2000, StartMS: 1}).Chain
	path := filepath.Join(t.TempDir(), host)
	err := rig.WriteJSON(path, record{
		Host: host, Hosts: []string{"a", "b"}, First: 1, Last: 5, Up: members, Watched: members[:1],
		Result: &Result{
			Cores: 2, Cost: Cost{CPU: cpu}, MirrorsUsed: &Mirrors{Cores: 1},
			TCP: TCP{100, cpu}, Buffer: Buffer{Blocks: len(members)},
		},
		History: history.New(chain),
	})
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func TestMergingCountsEveryHost(t *testing.T) {
	a, b := silentHost(t, 1, "a", 10, "0", "1", "2"), silentHost(t, 1, "b", 30, "3")
	m, err := Merge([]string{a, b})
	if err != nil {
		t.Fatal(err)
	}
	if m.Cost.CPU != 15 || m.Cores != 4 || m.MirrorsUsed.Cores != 2 || m.Lacking != 20 || m.MemberLag.Missed != 10 {
		t.Errorf("the whole is %+v", m.Result)
	}
	if m.TCP.percent() != 20 || m.Buffer.Blocks != 1 || len(m.Slowest) != 5 {
		t.Errorf("the whole has %+v, %+v and the slowest lags %v", m.TCP, m.Buffer, m.Slowest)
	}
	if host := m.Hosts[1]; host.Cost.CPU != 30 || host.Lacking != 5 || host.MemberLag.Missed != 5 {
		t.Errorf("host b has %+v", host.Result)
	}
	for problem, paths := range map[string][]string{
		"a missing host": {a},
		"a host twice":   {a, b, b},
		"another run":    {a, silentHost(t, 2, "b", 30, "3")},
	} {
		if _, err := Merge(paths); err == nil {
			t.Errorf("%s was accepted", problem)
		}
	}
}
