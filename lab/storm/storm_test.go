package storm

import (
	"slices"
	"testing"
	"time"
)

var (
	streams = Setup{Clients: 400, Handshake: 500 * time.Microsecond, Seed: 1,
		Admission: Admission{NewestFirst: true, RefuseEarly: true, EvictIdle: true, EvictSecond: true}}
	// Few clients suffer the worst, so a smaller crowd may have none that does.
	version2 = Setup{Clients: 2000, Handshake: 500 * time.Microsecond, Seed: 1, Polling: true}
)

func play(name string, setup Setup) Result {
	return Run(Scenarios[slices.IndexFunc(Scenarios, func(s Scenario) bool { return s.Name == name })], setup)
}

// A simulation in which these clients did well would say nothing about their successors.
func TestTheClientsOfVersion2Collapse(t *testing.T) {
	t.Parallel()
	if r := play("one-dies", version2); r.Lag > onTime {
		t.Errorf("a death alone should do no harm: %v", r)
	}
	for _, name := range []string{"late-rounds-and-death", "crowd-starts"} {
		if r := play(name, version2); r.Wait < 15*time.Second {
			t.Errorf("%s: no collapse: %v", name, r)
		}
	}
}

func TestClientsWithTwoStreamsStayOnTime(t *testing.T) {
	t.Parallel()
	const unnoticed, promised = 300 * time.Millisecond, 5 * time.Second
	for _, limit := range []struct {
		scenario   string
		lag        time.Duration
		handshakes float64
	}{
		{"one-dies", unnoticed, 0.5},
		{"one-hangs", unnoticed, 0.5},
		{"one-lies", unnoticed, 0.5},
		{"one-refuses-reads", unnoticed, 0.5},
		{"one-withholds", unnoticed, 0.5},
		{"one-after-another", unnoticed, 1.5},
		{"late-rounds", unnoticed, 0.05},
		{"late-rounds-and-death", unnoticed, 0.5},
		{"wrong-clocks", unnoticed, 0.5},
		{"gradual-restart", unnoticed, 4},
		{"pinned-dies", unnoticed, 25},
		{"halt", onTime, 10},
		{"two-hang", promised - period, 1},
		{"two-withhold", promised - period, 1},
		{"three-of-16-withhold", promised - period, 2},
		{"two-delay", promised - period, 1},
		{"too-few-places", promised - period, 15},
		{"crowd-starts", promised, 4},
		{"all-buffer", 10 * time.Second, 8},
		{"hostile-39-pinned", onTime, 8},
	} {
		r := play(limit.scenario, streams)
		if r.Lag > limit.lag || r.Handshakes > limit.handshakes || r.FailedReads > 0 {
			t.Errorf("%s: %v; the limits are %v and %v", limit.scenario, r, limit.lag, limit.handshakes)
		}
	}
}

func TestHostileMirrorsCostOnlyABoundedTime(t *testing.T) {
	t.Parallel()
	if r := play("hostile-39", streams); r.Settled > 4*time.Minute {
		t.Error(r)
	}
}

func TestASeedFixesTheResult(t *testing.T) {
	t.Parallel()
	if a, b := play("crowd-starts", streams), play("crowd-starts", streams); a != b {
		t.Errorf("%v, and then %v", a, b)
	}
}
