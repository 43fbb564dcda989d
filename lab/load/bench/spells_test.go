package bench

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/load"
)

func TestSpellsFollowEachOtherAndLeaveTimeToCatchUp(t *testing.T) {
	spells, last, err := planSpells([]string{"healthy=2", "dead=2", "dead+bursts=1", "freeze=2x5", "mirrors=1"}, 10, 100)
	const want = "[{healthy 10 12 [10 11]} {dead 12 18 [16 17]} {dead+bursts 18 23 [22]} {freeze 123 133 [123 128]} {mirrors 133 134 [133]}] 233 <nil>"
	if got := fmt.Sprint(spells, last, err); got != want {
		t.Errorf("the plan is %s", got)
	}
	for _, text := range []string{"", "dead", "dead=0", "dead=-1", "dead=2x", "dead=2x0", "ill=2", "dead+=2", "freeze=2", "freeze+dead=2x9", "loss+bursts=2", "dead+crash=2"} {
		if _, _, err := planSpells([]string{text}, 1, 1); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestMembersStayDeadWhileMirrorsReturnAndACrashIsMeasuredAtOnce(t *testing.T) {
	spells, last, err := planSpells([]string{"dead+mirrors=1", "dead+crash=2"}, 10, 100)
	const want = "[{dead+mirrors 10 15 [14]} {dead 15 115 []} {dead+crash 115 117 [115 116]}] 216 <nil>"
	if got := fmt.Sprint(spells, last, err); got != want {
		t.Errorf("the plan is %s", got)
	}
}

func TestOnlyACrashExcusesALateRound(t *testing.T) {
	l := &load.Result{Rounds: []load.RoundResult{{Round: 1, Slowest: 5001}, {Round: 2, Slowest: 9000}, {Round: 3, Slowest: 5000}, {Round: 4, Slowest: never}}}
	m := Merged{Result: new(Result), Overdue: overdue(l, []spell{{Name: mirrorsDead, First: 1, End: 2}, {Name: "dead+crash", First: 2, End: 3}})}
	if got := fmt.Sprint(m.Overdue, len(m.Failures())); got != "[1 4] 1" {
		t.Errorf("overdue rounds and failures: %s", got)
	}
}

func TestTheLoadsOwnHostsCarryAllOfItAndNoServer(t *testing.T) {
	c := Config{
		Config:  devnet.Config{Dir: t.TempDir(), Binary: "spells_test.go", Members: 10, Mirrors: 4, BasePort: 7100},
		Clients: 1, Sites: 2, Attack: "everything", Spells: []string{"crash=3"}, LoadHosts: []string{"x", "y"}, Progress: io.Discard,
		Load: load.Config{Waiters: 400, Rate: 4000, Shipped: true},
	}
	c.Period = time.Second
	layout := Layout{Members: []string{"a", "b"}, Mirrors: []string{"k", "l"}}
	for problem, spoil := range map[string]func(*Config){
		"a load on a mirror's host": func(c *Config) { c.LoadHosts = []string{"x", "k"} },
		"a host twice":              func(c *Config) { c.LoadHosts = []string{"x", "x"} },
		"a site without a load":     func(c *Config) { c.LoadHosts = []string{"x"} },
		"more than f faulty":        func(c *Config) { c.Spells = []string{"mirrors+dead=3"} },
	} {
		bad := c
		if spoil(&bad); layout.check(bad) == nil {
			t.Errorf("%s was accepted", problem)
		}
	}
	if err := LayOut(c, layout); err != nil {
		t.Fatal(err)
	}
	c.Hosts = layout.hosts(c)
	for host, want := range map[string]string{
		"a": "5 0 0 []", "l": "2 0 0 [http://127.0.0.1:7157 http://127.0.0.1:7167]", "y": "0 200 2000 [http://l:7157 http://l:7167]",
	} {
		c.Host = host
		b, err := open(c)
		if err != nil {
			t.Fatal(err)
		}
		defer b.net.Close()
		if got := fmt.Sprint(len(b.net.Local()), b.Load.Waiters, b.Load.Rate, b.Load.URLs); got != want || b.carriesLoad() != (host == "y") {
			t.Errorf("the servers and the load of %s are %s, not %s", host, got, want)
		}
	}
}

// Hosts never speak to each other, so they must all work out the same window and the same victims.
func TestEveryHostOfALayoutPlansAlike(t *testing.T) {
	c := Config{
		Config:  devnet.Config{Dir: t.TempDir(), Binary: "spells_test.go", Members: 10, Mirrors: 4, BasePort: 7100},
		Clients: 1, TLS: true, Sites: 2, Spells: []string{"dead+mirrors=3"}, Progress: io.Discard,
		Load: load.Config{Waiters: 400, Rate: 4000, Shipped: true},
	}
	c.Period = time.Second
	t.Setenv("SSL_CERT_FILE", "")
	layout := Layout{Members: []string{"a", "b"}, Mirrors: []string{"k", "l", "m", "n"}}
	if err := LayOut(c, layout); err != nil {
		t.Fatal(err)
	}
	c.Hosts = layout.hosts(c)
	var plans []string
	for _, c.Host = range []string{"a", "l", "n"} {
		b, err := open(c)
		if err != nil {
			t.Fatal(err)
		}
		defer b.net.Close()
		victims := b.killedIn(b.spells[0])
		plans = append(plans, fmt.Sprint(b.spells, b.last, names(victims)))
		for i, p := range victims[:3] {
			if site := slices.Index(b.net.Members, p) % 2; site != i%2 {
				t.Errorf("victim %d is of site %d", i, site)
			}
		}
		got := fmt.Sprint(b.Load.Waiters, b.Load.URLs)
		if want := map[string]string{
			"a": "0 []", "l": "100 [https://127.0.0.1:7157 https://n:7167]", "n": "100 [https://l:7157 https://127.0.0.1:7167]",
		}[c.Host]; got != want {
			t.Errorf("the load of %s is %s, not %s", c.Host, got, want)
		}
		const near = "--pin http://b:7139 --upstream http://b:7139 --upstream http://b:7149 --upstream http://b:7109"
		if argv := strings.Join(b.net.Mirrors[3].Argv, " "); !strings.Contains(argv, near) || strings.Count(argv, "--upstream") != 7 {
			t.Errorf("the last mirror runs %s", argv)
		}
	}
	if len(slices.Compact(plans)) != 1 {
		t.Errorf("the hosts plan %q", plans)
	}
}

func TestARoundWithTooManyOrTooFewStruckIsLeftOut(t *testing.T) {
	chain := chaintest.New(1, 4, spec.Params{PeriodMS: 2000, StartMS: 1}).Chain
	whole := record{
		Spells: []spell{{Name: healthy, Measured: []uint64{1}}, {Name: freeze, Measured: []uint64{2, 3, 4}}},
		Servers: []*server{
			{Kind: member, Struck: map[uint64]bool{2: true, 3: true}},
			{Kind: member, Struck: map[uint64]bool{3: true}},
			{Kind: mirror, Struck: map[uint64]bool{2: true, 4: true}},
		},
	}
	m := Merged{Result: new(Result), Misplayed: dropMisplayed(chain, whole)}
	if got := fmt.Sprint(m.Misplayed, whole.Spells[0].Measured, whole.Spells[1].Measured, len(m.Failures())); got != "[3 4] [1] [2] 1" {
		t.Errorf("misplayed, kept and failures: %s", got)
	}
}
