package chaos

import (
	"errors"
	"os"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/chaos/byzantine"
	"tallyglass.example/tallyglass/lab/chaos/harness"
)

// What the besieged member must keep to.
const (
	siegeGap    = 3 * time.Second
	siegeMemory = 512 << 20
	// siegeDownload is its part of 100 Mbit/s. Colluders may take a third, and strangers a twentieth.
	siegeDownload = 0.42 * 100e6 / 8
	siegeLength   = 30 * time.Minute // at full size
)

const (
	residentBytes = "process_resident_memory_bytes"
	cpuSeconds    = "process_cpu_seconds_total"
	openFiles     = "process_open_fds"
	bytesReceived = "tallyglass_peer_received_bytes_total"
	bytesSent     = "tallyglass_peer_sent_bytes_total"
)

var siege = Scenario{
	Name: "siege", Changing: true, Spreads: true, Place: placeSiege, Play: playSiege,
	Summary: "f colluders lie to all and renew their keys, and they and strangers try every way of exhausting one member at once",
	Setup: func(r *Run) {
		lowest(r)
		r.Corrupt(r.Victims, "besiegers")
		for _, i := range r.Victims {
			r.planRenewals(i)
		}
	},
}

// planRenewals gives a colluder all the renewals that a term allows, to hand in by itself.
func (r *Run) planRenewals(i int) {
	for level := uint8(1); level <= spec.MaxLevel; level++ {
		renewal := r.signRenewalAt(r.newKeysAt(i, level), level)
		r.must(os.WriteFile(byzantine.PlannedPath(r.Net.Members[i].Keys, level), renewal.JSON(), 0o600))
	}
}

// placeSiege gives the besieged member the last host to itself. The first has the script with its load, the honest member
// that it renews, and one colluder of each kind, whose deeds it looks at. The hosts between are half
// for the honest and half for the colluders, since every round waits for the slowest honest member.
func placeSiege(hosts []string, members int) (placed []string, err error) {
	if len(hosts) < 4 {
		return nil, errors.New("it needs four hosts or more: for the script, the honest members, the colluders and the besieged member")
	}
	last, f := len(hosts)-1, spec.Faults(members)
	honest, colluders := hosts[1:1+last/2], hosts[1+last/2:last]
	for i := range members - 1 {
		switch {
		case i < 3 || i == f:
			placed = append(placed, hosts[0])
		case i < f:
			placed = append(placed, colluders[i%len(colluders)])
		default:
			placed = append(placed, honest[i%len(honest)])
		}
	}
	return append(placed, hosts[last], hosts[0]), nil
}

// playSiege leaves exactly a quorum honest, so every round and every block needs the besieged member.
func playSiege(r *Run) {
	r.Wait(time.Until(r.Due(byzantine.Onset)))
	target := r.Members - 1
	began, first := time.Now(), r.metrics(target, cpuSeconds, bytesReceived, bytesSent, certified)
	peaks := make(chan map[string]float64, 1)
	peaks <- map[string]float64{}
	r.readers.Go(func() { r.watchPeaks(target, peaks) })

	// The links of all these keys overlap, since each committee's last until its rounds are over.
	var renewals []request
	for _, i := range r.Victims {
		renewals = append(renewals, request{inForce: func(c *spec.Committee) bool {
			return c.Members[i].Version.Level == spec.MaxLevel
		}})
	}
	r.ExpectInForce(renewals, 3*spec.MaxLevel)
	r.ExpectInForce(r.Renew(r.near(r.sound())[:1]), 3)
	r.ExpectLastCommittee()
	for r.Members >= harness.FullSize && time.Since(began) < siegeLength {
		r.ExpectBlock(r.nextBlock(), r.sound())
	}

	last, took, peak := r.metrics(target, cpuSeconds, bytesReceived, bytesSent, certified), time.Since(began), <-peaks
	rate := func(counter string) float64 { return (last[counter] - first[counter]) / took.Seconds() }
	name := r.Net.Members[target].Name
	gap, lag := r.history.Pace(name, r.Due)
	r.Notef("in %v, %s certified %.0f blocks and passed %d handovers; its rounds were at most %v apart, and %v late",
		took.Round(time.Second), name, last[certified]-first[certified], r.committee().Number,
		gap.Round(time.Millisecond), lag.Round(time.Millisecond))
	r.Notef("it used %.2f cores, read %.1f Mbit/s and sent %.1f; at the peaks it held %.0f MiB, %.0f files and %.0f links",
		rate(cpuSeconds), rate(bytesReceived)*8/1e6, rate(bytesSent)*8/1e6,
		peak[residentBytes]/(1<<20), peak[openFiles], peak[peersLinked])
	r.expectDeeds(r.Victims, byzantine.HeldHalves, byzantine.Baited, byzantine.CalledCostly, byzantine.UsedRenewedKeys)
	if gap > siegeGap || peak[residentBytes] > siegeMemory || rate(bytesReceived) > siegeDownload {
		r.Fatalf("%s was worn out", name)
	}
}

// watchPeaks keeps the highest value of each of a member's metrics in the one map that peaks holds, until that is taken.
func (r *Run) watchPeaks(i int, peaks chan map[string]float64) {
	for tick := time.Tick(time.Second); ; <-tick {
		metrics, _ := r.Net.Members[i].Metrics(r.reading) // a member that gives none fails in other ways
		select {
		case peak := <-peaks:
			for name, value := range metrics {
				peak[name] = max(peak[name], value)
			}
			peaks <- peak
		case <-r.reading.Done():
			return
		}
	}
}
