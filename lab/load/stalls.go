package load

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

// A round can be lost by the servers, by the load, or by the machine under both: a virtual machine's host
// may stop it for seconds. To tell which, each process of the load has a watch that does nothing but sleep,
// and notes when it wakes late. If all the watches were late together, it was the machine.

// watchEvery is how long a watch sleeps.
const watchEvery = 20 * time.Millisecond

// watch notes, for each period of the window, the longest stall that touched it and the time that the host took.
// It goes by the wall clock, as due times do, so a clock that jumps ahead shows as a stall too.
func (r *run) watch(ctx context.Context, t *tally) {
	woke := time.Now().Round(0)
	period := r.chain.RoundAt(woke)
	stolenBefore, totalBefore := machineSeconds()
	for more := true; more; {
		slept := woke
		more = delay.Sleep(ctx, watchEvery)
		woke = time.Now().Round(0)
		now := r.chain.RoundAt(woke)
		for number := max(period, r.first-1); number <= min(now, r.last); number++ {
			round := t.round(number)
			if round.Stalls == nil {
				round.Stalls = []time.Duration{0}
			}
			round.Stalls[0] = max(round.Stalls[0], woke.Sub(slept)-watchEvery)
		}
		if now > period && period >= r.first && period <= r.last {
			stolen, total := machineSeconds()
			t.round(period).Stolen = (stolen - stolenBefore) / max(total-totalBefore, 1e-9)
			stolenBefore, totalBefore = stolen, total
		} else if now > period {
			stolenBefore, totalBefore = machineSeconds()
		}
		period = now
	}
}

// machineSeconds returns the CPU time that a virtual machine has waited for its host, and all its CPU time.
func machineSeconds() (stolen, total float64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := proc.Stat() // zero is all there is to say without it
	c := stat.CPUTotal
	return c.Steal, c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal + c.Idle + c.Iowait
}

// spoiledBy is the p99 of lag or of reads from which a round is explained, as is any that lost something.
const spoiledBy Millis = 500

// explain says whose doing a spoiled round was. It returns nothing for any other round.
func (t *tally) explain(r RoundResult) string {
	wait := max(r.Lag.P99, r.Read.P99)
	if r.Lost > 0 || r.Lag.Max == Never {
		wait = millis(Grace)
	} else if wait < spoiledBy {
		return ""
	}
	// The queue that a stall leaves behind spoils the next round too.
	var everybody, anybody, own Millis
	var stolen float64
	for _, round := range []*roundTally{t.round(r.Round - 1), t.round(r.Round)} {
		if len(round.Stalls) > 0 {
			everybody, anybody = max(everybody, millis(slices.Min(round.Stalls))), max(anybody, millis(slices.Max(round.Stalls)))
		}
		own, stolen = max(own, millis(round.Behind)), max(stolen, round.Stolen)
	}
	enough := min(wait, millis(Grace)) / 2
	switch processes := len(t.round(r.Round).Stalls); {
	case everybody >= enough && processes > 1:
		return fmt.Sprintf("the machine: all %d processes of the load stood still for %v ms", processes, everybody)
	case stolen >= 0.2:
		return fmt.Sprintf("the machine: its host took %.0f%% of the cores", 100*stolen)
	case everybody >= enough:
		return fmt.Sprintf("the machine or the load: its only process stood still for %v ms", everybody)
	case max(anybody, own) >= enough:
		return fmt.Sprintf("the load: a part of it was %v ms behind", max(anybody, own))
	}
	return fmt.Sprintf("the servers: the load was never over %v ms behind", max(anybody, own))
}
