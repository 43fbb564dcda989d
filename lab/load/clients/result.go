package clients

import (
	"fmt"
	"io"
	"time"

	"tallyglass.example/tallyglass/beacon"
)

// A Result has a line for each round of the window. Times are in milliseconds. The
// results of several processes combine by adding the counts and taking the largest times.
type Result struct {
	Clients     int     `json:"clients"`
	Slowest     float64 `json:"slowest_ms"` // of the deliveries that came; see Missed
	LongestWait float64 `json:"longest_wait_ms"`
	Missed      int     `json:"missed"`
	// Wrong counts rounds that were out of order, repeated, not the one asked for, too
	// old to be the latest, or in other bytes than another client of the process had.
	Wrong       int      `json:"wrong"`
	Reads       int      `json:"reads"`
	FailedReads int      `json:"failed_reads"`
	SlowestRead float64  `json:"slowest_read_ms"`
	Examples    []string `json:"examples,omitempty"` // of failed reads and wrong rounds
	Rounds      []Round  `json:"rounds"`
}

// A Round is how late one round was verified, and what happened in the period after it was due.
type Round struct {
	Number     uint64      `json:"round"`
	Due        time.Time   `json:"due"`
	Randomness beacon.Hash `json:"randomness"` // to compare between processes
	Fastest    float64     `json:"fastest_ms"` // which shows how late the beacon itself was
	Median     float64     `json:"p50_ms"`
	P99        float64     `json:"p99_ms"`
	Slowest    float64     `json:"slowest_ms"`
	Missed     int         `json:"missed"`
	// A wait runs from when a client had the round before. A long one is 5 s or more.
	LongestWait       float64 `json:"longest_wait_ms"`
	LongWaits         int     `json:"long_waits"`
	SlowestWrongClock float64 `json:"slowest_wrong_clock_ms"`

	FailedReads    int     `json:"failed_reads"`
	SlowestRead    float64 `json:"slowest_read_ms"`
	Lies           int     `json:"lies"` // that clients refused, which shows that a liar was at work
	Handshakes     int64   `json:"handshakes"`
	MostHandshakes int64   `json:"most_handshakes"` // of one client, since it started

	// Stall is the longest that a ready goroutine of this process waited for a core. That much
	// of any time above may be the generator's own. Cores is how many it used on average.
	Stall float64 `json:"stall_ms"`
	Cores float64 `json:"cores"`
}

const heading = "     round       due      p50      p99  slowest     wait  missed  slowest read  failed reads  handshakes   stall"

func (r Round) print(w io.Writer) {
	fmt.Fprintf(w, "%10d  %s %8.1f %8.1f %8.1f %8.0f %7d %13.1f %13d %11d %7.0f\n", r.Number, r.Due.Format(time.TimeOnly),
		r.Median, r.P99, r.Slowest, r.LongestWait, r.Missed, r.SlowestRead, r.FailedReads, r.Handshakes, r.Stall)
}

// shortOfCPU is the stall, in milliseconds, from which the generator owns up to it.
const shortOfCPU = 100

// Print writes the totals. The rounds have gone to [Config.Progress].
func (r *Result) Print(w io.Writer) {
	fmt.Fprintf(w, "%d clients: the slowest delivery took %.0f ms, and the longest wait %.0f; %d were missed, and %d wrong; ",
		r.Clients, r.Slowest, r.LongestWait, r.Missed, r.Wrong)
	fmt.Fprintf(w, "%d of %d reads failed, and the slowest took %.0f ms\n", r.FailedReads, r.Reads, r.SlowestRead)
	for _, example := range r.Examples {
		fmt.Fprintln(w, "for example,", example)
	}
	stalled := 0
	for _, round := range r.Rounds {
		if round.Stall >= shortOfCPU {
			stalled++
		}
	}
	if stalled > 0 {
		fmt.Fprintf(w, "this process was short of CPU in %d of %d rounds; see the column stall\n", stalled, len(r.Rounds))
	}
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
