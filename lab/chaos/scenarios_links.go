package chaos

import (
	"time"

	"tallyglass.example/tallyglass/lab/chaos/byzantine"
	"tallyglass.example/tallyglass/lab/chaos/harness"
)

var linkScenarios = []Scenario{
	capped(plot("askers", "flood makers of blocks, and two others, with every question that has a large answer",
		lowest, spareUplinks, "WantRounds")),
	plot("key-updates", "send two members TLS key updates, which are not messages",
		lowest, spareCores, "RevealedShares"),
}

// capped gives a scenario capped uplinks, if the run has none. A small cluster gets a
// small one, so that its few colluders have the same chance to fill it.
func capped(s Scenario) Scenario {
	setup := s.Setup
	s.Setup = func(r *Run) {
		if r.config.Network.Uplink <= 0 {
			r.config.Network.Uplink = max(1, harness.Prescribed*harness.Uplink(r.Members)/harness.FullSize)
		}
		setup(r)
	}
	return s
}

// rates returns by how much a second a counter grows at each of the members while play runs.
func (r *Run) rates(m Members, counter string, play func()) map[int]float64 {
	before, start := map[int]float64{}, map[int]time.Time{}
	for _, i := range m {
		before[i], start[i] = r.metrics(i, counter)[counter], time.Now()
	}
	play()
	rates := map[int]float64{}
	for _, i := range m {
		rates[i] = (r.metrics(i, counter)[counter] - before[i]) / time.Since(start[i]).Seconds()
	}
	return rates
}

// spareUplinks has blocks come in time, and the targets' uplinks busy but never full.
// A full one delays every share by the length of its queue.
func spareUplinks(r *Run) {
	const least, most = 0.25, 0.9
	targets := byzantine.Targets(r.Honest())
	rates := r.rates(targets, "tallyglass_peer_sent_bytes_total", func() { twoBlocks(r) })
	for _, i := range targets {
		name, used := r.Net.Members[i].Name, rates[i]/r.config.Network.Uplink.BytesPerSecond()
		r.Notef("%s used %.0f%% of its uplink of %v", name, 100*used, r.config.Network.Uplink)
		if used > most {
			r.Fatalf("the colluders filled the uplink of %s", name)
		} else if used < least {
			r.Fatalf("the attack was too weak to show anything: %s sent too little", name)
		}
	}
}

// spareCores has blocks come in time, and the targets lose half a core at most of their two.
func spareCores(r *Run) {
	const most = 0.5
	targets, alone := byzantine.Targets(r.Honest()), r.Honest()[0]
	cores := r.rates(append(Members{alone}, targets...), "process_cpu_seconds_total", func() { twoBlocks(r) })
	for _, i := range targets {
		r.Notef("%s used %.2f cores; a member that is left alone, %.2f", r.Net.Members[i].Name, cores[i], cores[alone])
		if cores[i] > cores[alone]+most {
			r.Fatalf("the colluders took the cores of %s", r.Net.Members[i].Name)
		}
	}
}
