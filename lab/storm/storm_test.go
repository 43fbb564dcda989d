package storm

import (
	"cmp"
	"testing"
	"time"
)

// guideGroups is what the guide asks for: no mirror is in the lists of over a third of 40,000 clients.
const guideGroups = 3

const (
	promised = 5 * time.Second
	// unnoticed is the quarter of a second that bad mirrors may cost, beyond the way from a mirror to its client.
	unnoticed = 300 * time.Millisecond
	// oneBad is what a single one may cost, with that way included.
	oneBad = 150 * time.Millisecond
	// rebound is how late a round may be after a NAT has ended all leases at once: the time to notice, and to ask
	// twice.
	rebound = promised
)

var (
	// crowded has all 40,000 list the same mirrors.
	crowded = Setup{Clients: 400, Handshake: 500 * time.Microsecond, Seed: 1, Pace: rankStep,
		Admission: Admission{NewestFirst: true, RefuseEarly: true, EvictIdle: true, EvictLast: true}}
	guided = Setup{Clients: 400, Groups: guideGroups, Handshake: crowded.Handshake, Seed: 1, Pace: rankStep,
		Admission: crowded.Admission}
)

// An aim is what a scenario must keep to. Its zero is that of a crowd which has all its streams, and good mirrors
// among them: no round lags by over half a second, and no read fails.
type aim struct {
	lag        time.Duration
	handshakes float64 // for each client; 0 for any number
	signed     float64 // those of them that a mirror pays for; 0 for next to none
	calm       bool    // the mirrors have no more load than in health
	lateBeacon bool    // the beacon, or all the mirrors together, leave a gap of 5 s or more, so only the lag is judged
	overloaded bool    // there are more reads than the mirrors can serve
}

var aims = map[string]aim{
	"health":                      {lag: 100 * time.Millisecond, handshakes: 0.05},
	"one-dies":                    {lag: oneBad, handshakes: 6},
	"one-hangs":                   {lag: oneBad, handshakes: 5},
	"one-lies":                    {lag: oneBad, handshakes: 3.5, signed: 3},
	"one-refuses-reads":           {lag: oneBad, handshakes: 0.05},
	"one-withholds":               {lag: oneBad, handshakes: 1.5, signed: 1},
	"one-dawdles":                 {lag: oneBad, handshakes: 0.05},
	"two-withhold":                {signed: 2},
	"three-withhold":              {handshakes: 4, signed: 3},
	"three-of-16-withhold":        {signed: 3},
	"two-delay-slow-clocks":       {signed: 2},
	"two-delay":                   {signed: 2},
	"two-creep":                   {signed: 2},
	"withholds-and-hangs":         {signed: 1},
	"one-after-another":           {lag: unnoticed, handshakes: 11, signed: 1},
	"late-round":                  {lag: unnoticed, handshakes: 0.05},
	"late-rounds":                 {lag: unnoticed, handshakes: 0.05},
	"late-rounds-and-death":       {lag: unnoticed, handshakes: 7},
	"stays-late":                  {lag: unnoticed, handshakes: 0.05},
	"very-late-round":             {lag: unnoticed, handshakes: 0.05, lateBeacon: true},
	"halt":                        {handshakes: 2, signed: 2, lateBeacon: true},
	"long-halt":                   {handshakes: 2, signed: 2, lateBeacon: true, calm: true},
	"halt-and-four-withhold":      {lag: time.Second, signed: 6, lateBeacon: true},
	"halt-and-39-withhold-pinned": {lag: time.Second, signed: 41, lateBeacon: true},
	"two-return-and-six-withhold": {signed: 8},
	"wrong-clocks":                {lag: oneBad, handshakes: 8},
	"rolling-restart":             {lag: unnoticed, handshakes: 17, signed: 8.5},
	"gradual-restart":             {lag: unnoticed, handshakes: 20, signed: 8.5},
	"readers-restart":             {lag: unnoticed, signed: 11},
	"readers-lose-one":            {lag: oneBad, signed: 0.5},
	"readers-lose-two":            {signed: 0.5},
	"pinned-dies":                 {lag: unnoticed, handshakes: 30},
	"certificates-expire":         {lag: unnoticed, handshakes: 25, signed: 1.5},
	"all-restart":                 {lag: 3*time.Second + promised - Period, signed: 8.5, lateBeacon: true}, // all are down for 3 s
	"all-crash":                   {lag: 3 * time.Second, signed: 8 * 8.5},
	"only-mirror-crashes":         {lag: 4 * time.Second, signed: 8.5, lateBeacon: true},
	"crowd-starts":                {lag: promised, handshakes: 8.5, signed: 8.5},
	"crowd-starts-at-five":        {lag: promised, signed: 5.5},
	"late-crowd-starts":           {lag: promised, signed: 8.5},
	"far-crowd-starts":            {lag: promised, signed: 8.5},
	"start-among-hung":            {lag: promised, signed: 5.5},
	"readers-start":               {lag: promised, signed: 10},
	"all-buffer":                  {lag: promised, handshakes: 11, signed: 11},
	"hostile-39":                  {signed: 60},
	"hostile-39-pinned":           {signed: 39},
	"39-withhold":                 {signed: 39},
	"39-withhold-or-hang":         {signed: 9},
	"overload":                    {signed: 10, overloaded: true},
	"random":                      {signed: 300},
	"rough":                       {signed: 300},
	"quarter-dies":                {lag: unnoticed},
	"far-and-one-hangs":           {lag: onTime + unnoticed}, // of which the way takes half a second
	"quick-rounds-and-one-hangs":  {lag: oneBad},
	"slow-rounds-and-one-hangs":   {lag: oneBad, lateBeacon: true},

	// In these, all of a round's datagrams can be lost.
	"seven-withhold":               {lag: promised - Period, signed: 7},
	"seven-creep":                  {lag: promised - Period, signed: 7},
	"39-of-40-withhold":            {lag: promised - Period, signed: 39},
	"datagrams-get-lost":           {lag: promised - Period, signed: 0.5},
	"all-rebind":                   {lag: promised - Period},
	"all-rebind-and-39-withhold":   {lag: promised - Period, signed: 39},
	"all-blocked":                  {lag: promised - Period, signed: 8},
	"some-blocked-and-seven-hang":  {lag: promised - Period, signed: 0.5},
	"some-blocked-and-39-withhold": {lag: promised - Period, signed: 39},
}

func (a aim) judge(t *testing.T, r Result) {
	t.Helper()
	const rounding = 1e-9
	if (r.Wait >= promised && !a.lateBeacon) || r.Lag > cmp.Or(a.lag, onTime) || r.Rebound > max(a.lag, rebound) ||
		(r.FailedReads > 0 && !a.overloaded) || (a.handshakes > 0 && r.Handshakes > a.handshakes+rounding) ||
		r.Signed > cmp.Or(a.signed, 0.05)+rounding {
		t.Errorf("%v; the aim is %+v", r, a)
	}
}

// A smaller crowd meets smaller mirrors, so the load is always that of 40,000. With -short, the longest
// scenarios have a smaller one still. With -whole, every client of a group is simulated, which takes hours.
func TestEveryScenarioKeepsThePromiseOnMirrorsSizedByTheGuide(t *testing.T) { judgeAll(t, guided) }

func TestEveryScenarioKeepsThePromiseOnLeases(t *testing.T) {
	leasing := guided
	leasing.Leases, leasing.Rugged = true, true
	judgeAll(t, leasing)
}

func judgeAll(t *testing.T, usual Setup) {
	for _, s := range Scenarios {
		if (s.datagrams && !usual.Leases) || (testing.Short() && usual.Leases && !s.datagrams) {
			continue
		}
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			setup, aim := usual, aims[s.Name]
			if *whole {
				setup.Clients = setup.crowd()
			} else if testing.Short() && (s.length*time.Duration(s.mirrors()) > time.Hour || aim.overloaded || s.listed == 40) {
				setup.Clients = 40
			}
			r := Run(s, setup)
			aim.judge(t, r)
			if !aim.calm {
				return
			} else if health := Run(Named("health"), setup); r.Load > health.Load {
				t.Errorf("the mirrors used %.2f cores, and in health %.2f", r.Load, health.Load)
			}
		})
	}
}

// The million have 24 mirrors of one core each.
func TestAMillionKeepThePromiseOnLeases(t *testing.T) {
	if testing.Short() {
		t.Skip("it has no goroutines to race")
	}
	million := guided
	million.Crowd, million.Cores, million.Leases, million.FreeStart = 1_000_000, 8, true, true
	for _, name := range []string{"health", "late-rounds", "quarter-dies", "seven-withhold", "all-crash"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := Run(Named(name), million)
			if r.Wait >= promised || r.Lag > 3*time.Second || r.Load > 16 || (name == "health" && r.P99 > 250*time.Millisecond) {
				t.Error(r)
			}
		})
	}
}

// full has room for under half of the crowd's streams.
func full() Setup {
	setup := crowded
	setup.Places = 18_000
	return setup
}

// Later ranks give their places up, so mirrors that are too small for them still serve the first two.
func TestCrowdedMirrorsKeepClientsOnTime(t *testing.T) {
	for _, limit := range []struct {
		scenario   string
		lag        time.Duration
		handshakes float64
	}{
		{"one-dies", oneBad, 4},
		{"one-hangs", oneBad, 4},
		{"one-lies", oneBad, 4},
		{"one-refuses-reads", unnoticed, 2},
		{"one-withholds", oneBad, 2},
		{"one-after-another", unnoticed, 7},
		{"late-rounds", unnoticed, 6},
		{"late-rounds-and-death", unnoticed, 9},
		{"wrong-clocks", unnoticed, 9},
		{"gradual-restart", unnoticed, 17},
		{"pinned-dies", unnoticed, 35},
		{"certificates-expire", unnoticed, 190},
		{"halt", onTime, 120},
		{"two-hang", promised - Period, 7},
		{"two-withhold", promised - Period, 3},
		{"three-withhold", promised - Period, 4},
		{"three-of-16-withhold", promised - Period, 4},
		{"two-creep", promised, 5},
		{"two-delay", promised - Period, 5},
		{"too-few-places", promised - Period, 12},
		{"crowd-starts", promised, 16},
		{"all-buffer", 10 * time.Second, 35},
		{"hostile-39-pinned", onTime, 210},
	} {
		t.Run(limit.scenario, func(t *testing.T) {
			t.Parallel()
			if r := Run(Named(limit.scenario), full()); r.Lag > limit.lag || r.Handshakes > limit.handshakes || r.FailedReads > 0 {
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
	for _, setup := range []Setup{crowded, full()} {
		if r := Run(Named("readers-lose-one"), setup); r.Lag > unnoticed || r.FailedReads > 0 {
			t.Errorf("a death, with %d places: %v", cmp.Or(setup.Places, maxConnections), r)
		}
	}
}

func TestOverfullMirrorsKeepClientsOnTime(t *testing.T) {
	t.Parallel()
	if r := Run(Named("readers-start"), full()); r.Settled > 15*time.Second {
		t.Errorf("the start: %v", r)
	}
}

// The limits are those that clients with only two streams kept, and more streams must leave nobody worse off.
func TestHostileMirrorsCostOnlyABoundedTimeAtCrowdedMirrors(t *testing.T) {
	for name, limit := range map[string]time.Duration{
		"hostile-39": 21 * time.Second, "39-withhold": 21 * time.Second, "39-withhold-or-hang": 21 * time.Second,
		"39-hang": 45 * time.Second,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := Run(Named(name), full()); r.Wait > limit || r.Settled > limit {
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
