package storm

import (
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/known"
)

const guideGroups = 3

var usual = Setup{Clients: 400, Handshake: 500 * time.Microsecond, Seed: 1,
	Admission: Admission{NewestFirst: true, RefuseEarly: true, EvictIdle: true, EvictSecond: true, EvictFurther: true}}

func play(name string) Result { return Run(Named(name), usual) }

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
		{"certificates-expire", unnoticed, 15},
		{"halt", onTime, 10},
		{"two-hang", promised - Period, 1},
		{"two-withhold", promised - Period, 1},
		{"three-of-16-withhold", promised - Period, 2},
		{"two-creep", 2 * promised, 1},
		{"two-delay", promised - Period, 1},
		{"too-few-places", promised - Period, 15},
		{"crowd-starts", promised, 4},
		{"all-buffer", 10 * time.Second, 8},
		{"hostile-39-pinned", onTime, 8},
	} {
		r := play(limit.scenario)
		if r.Lag > limit.lag || r.Handshakes > limit.handshakes || r.FailedReads > 0 {
			t.Errorf("%s: %v; the limits are %v and %v", limit.scenario, r, limit.lag, limit.handshakes)
		}
	}
}

// A search makes seven attempts at once among 47 mirrors, and these faults hold an attempt up for at most 3 s. So
// the 37 faulty mirrors that a client has yet to try cost it five such waits, after the first 4.7 s. With no stream
// that works, it makes three at once, and 13 waits.
func TestHostileMirrorsCostOnlyABoundedTime(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"hostile-39", "39-withhold", "39-withhold-or-hang"} {
		if r := play(name); r.Wait > 21*time.Second || r.Settled > 21*time.Second {
			t.Errorf("%s: %v", name, r)
		}
	}
	if r := play("39-hang"); r.Wait > 45*time.Second || r.Settled > 45*time.Second {
		t.Errorf("39-hang: %v", r)
	}
}

func TestReadsLeaveRoomForStreams(t *testing.T) {
	t.Parallel()
	if r := play("readers-start"); r.Settled > 15*time.Second {
		t.Errorf("the start: %v", r)
	}
	if r := play("readers-lose-one"); r.Lag > 300*time.Millisecond || r.FailedReads > 0 {
		t.Errorf("a death: %v", r)
	}
}

// With eight mirrors, a client whose two streams are both withheld may try the third liar too.
func TestThreeOfEightMirrorsThatWithholdDelayNoClient(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "L3", `three-withhold: `) {
		return
	}
	if r := play("three-withhold"); r.Lag > 5*time.Second-Period || r.Handshakes > 2 || r.FailedReads > 0 {
		t.Errorf("three-withhold: %v", r)
	}
}

func TestASeedFixesTheResult(t *testing.T) {
	t.Parallel()
	if a, b := play("crowd-starts"), play("crowd-starts"); a != b {
		t.Errorf("%v, and then %v", a, b)
	}
}
