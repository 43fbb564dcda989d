package bench

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/phases"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/chaos/rig"
	"tallyglass.example/tallyglass/lab/check/history"
)

// noted returns a server with two threads, that reached the last few phases of round 1 at these lags.
// It was on a core throughout its check, and used 20 µs for each reader.
func noted(name, kind, from string, readers int, lags ...float64) *server {
	n := note{Note: phases.Note{Round: 1, From: from, Readers: readers, Active: kind == member}, Started: -5000, Threads: 2}
	n.Phases = map[string]phases.Mark{}
	cpu := 1.0
	for i, lag := range lags {
		phase := phases.Served - phases.Phase(len(lags)-1-i)
		if phase == phases.Checked {
			cpu += lag - lags[i-1]
		} else if phase == phases.Served {
			cpu += 0.02 * float64(readers)
		}
		n.Phases[phase.String()] = phases.Mark{Lag: lag, CPU: cpu}
	}
	return &server{Name: name, Kind: kind, URL: name, Cores: 8, Notes: map[uint64]note{1: n}}
}

// tableWith has two members, of which the second is slow to store, nine like mirrors, and one more.
func tableWith(last *server) Table {
	servers := []*server{noted("quick", member, "", 0, 1, 4, 6, 7, 7), noted("slow", member, "", 0, 1, 4, 6, 90, 90), last}
	for i := range 9 {
		servers = append(servers, noted(fmt.Sprint("mirror-", i), mirror, "quick", 1000, 8, 10, 20, 50))
	}
	return window{rounds: []uint64{1}, servers: servers}.table("a test")
}

func TestTheTableAddsUpByHand(t *testing.T) {
	table := tableWith(noted("busy", mirror, "quick", 7000, 8, 10, 12, 200))
	if l := table.Limit; l.Reach != 12 || l.Readers != 16000 || math.Abs(float64(l.Total)-(12+16000*0.02/8)) > 1e-6 {
		t.Errorf("the limit is %+v", l)
	}
	for _, want := range []Phase{{"mirrors: served", 50, 50, 200, 200}, {"active members: stored", 7, 90, 90, 90}} {
		if !slices.Contains(table.Phases, want) {
			t.Errorf("%v is not in %v", want, table.Phases)
		}
	}
	// Of 50 ms: two checks; a hop and 10 ms of two threads; two syncs; the timer, the shares and 20 ms for a core.
	for use, want := range map[string]float64{computing: 4, sending: 11, onDisk: 11, waiting: 24} {
		if math.Abs(table.Shares[use]-want/50) > 1e-6 {
			t.Errorf("%s has %v of %v", use, table.Shares[use], table.Uses)
		}
	}
	var text strings.Builder
	table.print(&text, false)
	if !strings.Contains(text.String(), "computing 8%, sending 22%, disk 22%, waiting 48%") {
		t.Error(text.String())
	}
}

func TestTheLastIsLaidToItsCause(t *testing.T) {
	restarted := noted("x", mirror, "quick", 1000, 2900, 2902, 2912, 2942)
	n := restarted.Notes[1]
	n.Started = 2800
	restarted.Notes[1] = n
	for want, last := range map[string]*server{
		"more work: mirror sending: to its readers":               noted("x", mirror, "quick", 7000, 8, 10, 20, 200),
		"a slower machine: mirror sending: to its readers":        noted("x", mirror, "quick", 1000, 8, 10, 20, 200),
		"a slower machine: mirror disk: storing the round":        noted("x", mirror, "quick", 7000, 8, 10, 170, 220),
		"waiting for others: member disk: storing the round":      noted("x", mirror, "slow", 1000, 91, 93, 103, 133),
		"waiting for others: mirror sending: from its upstream":   noted("x", mirror, "quick", 1000, 91, 93, 103, 133),
		"a fault: mirror waiting: for a source that has no notes": noted("x", mirror, "gone", 1000, 91, 93, 103, 133),
		"a fault: mirror waiting: for its own start":              restarted,
		"a fault: it has no notes of the round":                   {Name: "x", Kind: mirror, URL: "x"},
	} {
		table := tableWith(last)
		if l := table.Lasts[0]; l.Cause+": "+l.Detail != want || l.Servers["x"] != 1 {
			t.Errorf("got %+v, want %s", l, want)
		}
		if _, err := json.Marshal(table); err != nil {
			t.Error(err)
		}
	}
}

func TestLegsAddUpToTheLagWhateverTheClocksSay(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	lags := func(count int) (lags []float64) {
		for at := random.Float64()*100 - 20; len(lags) < count; at += random.Float64() * 20 {
			lags = append(lags, at)
		}
		return lags
	}
	for range 2000 {
		byURL := map[string]*server{
			"a": noted("a", member, "", 0, lags(4+random.IntN(2))...), "b": noted("b", mirror, "a", 1, lags(4)...),
			"c": noted("c", relay, "b", random.IntN(9), lags(4)...),
		}
		for _, name := range []string{"a", "b", "c"} {
			n := byURL[name].Notes[1]
			n.Started = Millis(random.Float64()*400 - 350)
			byURL[name].Notes[1] = n
		}
		w, sum := trace(byURL["c"], 1, byURL), Millis(0)
		for l, spent := range w.legs {
			if sum += spent.time; spent.time < 0 {
				t.Fatalf("%v took %v", l, spent.time)
			}
		}
		if math.Abs(float64(sum-max(0, w.lag))) > 1e-6 {
			t.Fatalf("%v add up to %v, not %v", w.legs, sum, w.lag)
		}
	}
}

func TestAWayIsTracedAcrossHosts(t *testing.T) {
	chain := chaintest.New(1, 4, spec.Params{PeriodMS: 2000, StartMS: 1}).Chain
	var paths []string
	for host, s := range map[string]*server{
		"a": noted("node", member, "", 0, 1, 4, 6, 7, 7), "b": noted("far", mirror, "node", 400, 87, 89, 90, 100),
	} {
		s.Host, paths = host, append(paths, filepath.Join(t.TempDir(), host))
		err := rig.WriteJSON(paths[len(paths)-1], record{
			Host: host, Hosts: []string{"a", "b"}, First: 1, Last: 1, Servers: []*server{s},
			Result: &Result{Cores: 8, MirrorsUsed: new(Mirrors)}, History: history.New(chain),
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	m, err := Merge(paths)
	if err != nil || len(m.Tables) != 1 || m.Hosts[0].Tables != nil {
		t.Fatalf("got %+v, %v", m, err)
	}
	if table := m.Tables[0]; !slices.Contains(table.Uses, Use{mirror, sending, "from its upstream", 80, 80}) || table.Limit.Total != 91 {
		t.Errorf("got %+v", table)
	}
}
