package storm

import (
	"cmp"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/known"
)

// guideGroups is what the guide asks for: no mirror is in the lists of over a third of 40,000 clients.
const guideGroups = 3

const (
	promised = 5 * time.Second
	// unnoticed is the quarter of a second that one bad mirror may cost, beyond the way from a mirror to its client.
	unnoticed = 300 * time.Millisecond
)

var (
	// crowded has all 40,000 list the same mirrors, which have room for few further streams.
	crowded = Setup{Clients: 400, Handshake: 500 * time.Microsecond, Seed: 1,
		Admission: Admission{NewestFirst: true, RefuseEarly: true, EvictIdle: true, EvictSecond: true, EvictFurther: true}}
	guided = Setup{Clients: 400, Groups: guideGroups, Handshake: crowded.Handshake, Seed: 1, Admission: crowded.Admission}
)

// An aim is what a scenario must keep to. Its zero is that of a crowd which has all its streams, and good mirrors
// among them: no round lags by over half a second, and no read fails.
type aim struct {
	lag        time.Duration
	handshakes float64 // for each client; 0 for any number
	lateBeacon bool    // the beacon, or all the mirrors together, leave a gap of 5 s or more, so only the lag is judged
	overloaded bool    // there are more reads than the mirrors can serve
}

var aims = map[string]aim{
	"health":                      {lag: 100 * time.Millisecond, handshakes: 0.05},
	"one-dies":                    {lag: unnoticed, handshakes: 6},
	"one-hangs":                   {lag: unnoticed, handshakes: 6},
	"one-lies":                    {lag: unnoticed, handshakes: 6},
	"one-refuses-reads":           {lag: unnoticed, handshakes: 0.5},
	"one-withholds":               {lag: unnoticed, handshakes: 6},
	"one-dawdles":                 {lag: unnoticed, handshakes: 0.5},
	"one-after-another":           {lag: unnoticed, handshakes: 15},
	"three-withhold":              {handshakes: 18},
	"late-round":                  {lag: unnoticed, handshakes: 0.05},
	"late-rounds":                 {lag: unnoticed, handshakes: 0.05},
	"late-rounds-and-death":       {lag: unnoticed, handshakes: 8},
	"stays-late":                  {lag: unnoticed, handshakes: 0.05},
	"very-late-round":             {lag: unnoticed, handshakes: 0.05, lateBeacon: true},
	"halt":                        {handshakes: 2, lateBeacon: true},
	"halt-and-four-withhold":      {lag: time.Second, lateBeacon: true},
	"halt-and-39-withhold-pinned": {lag: time.Second, lateBeacon: true},
	"wrong-clocks":                {lag: unnoticed, handshakes: 8},
	"rolling-restart":             {lag: unnoticed, handshakes: 20},
	"gradual-restart":             {lag: unnoticed, handshakes: 20},
	"readers-restart":             {lag: unnoticed},
	"readers-lose-one":            {lag: unnoticed},
	"pinned-dies":                 {lag: unnoticed, handshakes: 30},
	"certificates-expire":         {lag: unnoticed, handshakes: 25},
	"all-restart":                 {lag: 3*time.Second + promised - Period, lateBeacon: true}, // all are down for 3 s
	"crowd-starts":                {lag: promised, handshakes: 9},
	"crowd-starts-at-five":        {lag: promised},
	"start-among-hung":            {lag: promised},
	"readers-start":               {lag: promised},
	"all-buffer":                  {lag: promised, handshakes: 12},
	"overload":                    {overloaded: true},
}

func (a aim) judge(t *testing.T, r Result) {
	t.Helper()
	if (r.Wait >= promised && !a.lateBeacon) || r.Lag > cmp.Or(a.lag, onTime) ||
		(r.FailedReads > 0 && !a.overloaded) || (a.handshakes > 0 && r.Handshakes > a.handshakes) {
		t.Errorf("%v; the aim is %+v", r, a)
	}
}

// A smaller crowd meets smaller mirrors, so the load is always that of 40,000. With -short, the longest
// scenarios have a smaller one still. With -whole, every client of a group is simulated, which takes hours.
func TestEveryScenarioKeepsThePromiseOnMirrorsSizedByTheGuide(t *testing.T) {
	for _, s := range Scenarios {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			setup := guided
			if *whole {
				setup.Clients = setup.crowd()
			} else if testing.Short() && (s.length*time.Duration(s.mirrors()) > time.Hour || aims[s.Name].overloaded) {
				setup.Clients = 40
			}
			aims[s.Name].judge(t, Run(s, setup))
		})
	}
}

// Further streams give their places up, so mirrors that are too few for them still serve the first and the second.
func TestCrowdedMirrorsKeepClientsOnTime(t *testing.T) {
	for _, limit := range []struct {
		scenario   string
		lag        time.Duration
		handshakes float64
	}{
		{"one-dies", unnoticed, 5},
		{"one-hangs", unnoticed, 5},
		{"one-lies", unnoticed, 5},
		{"one-refuses-reads", unnoticed, 2},
		{"one-withholds", unnoticed, 5},
		{"one-after-another", unnoticed, 12},
		{"late-rounds", unnoticed, 12},
		{"late-rounds-and-death", unnoticed, 16},
		{"wrong-clocks", unnoticed, 9},
		{"gradual-restart", unnoticed, 17},
		{"pinned-dies", unnoticed, 35},
		{"certificates-expire", unnoticed, 190},
		{"halt", onTime, 120},
		{"two-hang", promised - Period, 7},
		{"two-withhold", promised - Period, 8},
		{"three-withhold", promised - Period, 13},
		{"three-of-16-withhold", promised - Period, 11},
		{"two-creep", promised, 16},
		{"two-delay", promised - Period, 16},
		{"too-few-places", promised - Period, 20},
		{"crowd-starts", promised, 16},
		{"all-buffer", 10 * time.Second, 35},
		{"hostile-39-pinned", onTime, 210},
	} {
		t.Run(limit.scenario, func(t *testing.T) {
			t.Parallel()
			if r := Run(Named(limit.scenario), crowded); r.Lag > limit.lag || r.Handshakes > limit.handshakes || r.FailedReads > 0 {
				t.Errorf("%v; the limits are %v and %v", r, limit.lag, limit.handshakes)
			}
		})
	}
}

func TestReadsLeaveRoomForStreamsAtCrowdedMirrors(t *testing.T) {
	t.Parallel()
	if r := Run(Named("readers-start"), crowded); r.Settled > 15*time.Second {
		t.Errorf("the start: %v", r)
	}
}

func TestADeathFailsNoReadAtCrowdedMirrors(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "Z3", `a death: wait +2\.\d s .* failed reads [1-9]`) {
		return
	}
	if r := Run(Named("readers-lose-one"), crowded); r.Lag > unnoticed || r.FailedReads > 0 {
		t.Errorf("a death: %v", r)
	}
}

// The limits are those that clients with only two streams kept, and further streams must leave nobody worse off.
func TestHostileMirrorsCostOnlyABoundedTimeAtCrowdedMirrors(t *testing.T) {
	for name, limit := range map[string]time.Duration{
		"hostile-39": 21 * time.Second, "39-withhold": 21 * time.Second, "39-withhold-or-hang": 21 * time.Second,
		"39-hang": 45 * time.Second,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := Run(Named(name), crowded); r.Wait > limit || r.Settled > limit {
				t.Error(r)
			}
		})
	}
}

func TestASeedFixesTheResult(t *testing.T) {
	t.Parallel()
	if a, b := Run(Named("crowd-starts"), guided), Run(Named("crowd-starts"), guided); a != b {
		t.Errorf("%v, and then %v", a, b)
	}
}
