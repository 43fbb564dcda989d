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
	for _, text := range []string{"", "dead", "dead=0", "dead=-1", "dead=2x", "dead=2x0", "ill=2", "dead+=2", "freeze=2", "freeze+dead=2x9", "loss+bursts=2"} {
		if _, _, err := planSpells([]string{text}, 1, 1); err == nil {
			t.Errorf("%q was accepted", text)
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
