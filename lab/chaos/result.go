package chaos

import (
	"fmt"
	"io"

	"tallyglass.example/tallyglass/lab/check"
)

// A Result is the outcome of a run.
type Result struct {
	Scenario string `json:"scenario"`
	Members  int    `json:"nodes"`
	Seed     uint64 `json:"seed"`
	Network  string `json:"network,omitzero"` // the flags that describe it
	// Failures are what the script itself found: a crash, or a member that did not vote again.
	Failures []string `json:"failures,omitzero"`
	Notes    []string `json:"notes,omitzero"`
	Skipped  string   `json:"skipped,omitzero"` // why this machine cannot run it
	Loaded   int64    `json:"load_reads"`       // answered and checked, beside the recorded ones
	// Saturated is the share of the run in which the machine had no core to spare.
	// It excuses nothing, but tells a starved cluster from a slow one.
	Saturated float64 `json:"machine_saturated"`
	// Seconds is how long the run took, with its start and its judging.
	Seconds int `json:"seconds"`
	check.Report
}

// Passed reports whether nothing went wrong.
func (r *Result) Passed() bool { return len(r.Failures) == 0 && len(r.Broken()) == 0 }

// Outcome is "ok", "FAIL" or "skip".
func (r *Result) Outcome() string {
	switch {
	case r.Skipped != "":
		return "skip"
	case r.Passed():
		return "ok"
	}
	return "FAIL"
}

// Print writes a line, and each promise's verdict if asked to or if the run failed.
func (r *Result) Print(w io.Writer, verdicts bool) {
	fmt.Fprintf(w, "%-4s  %-16s  n=%d seed=%d %ds", r.Outcome(), r.Scenario, r.Members, r.Seed, r.Seconds)
	if r.Network != "" {
		fmt.Fprint(w, " ", r.Network)
	}
	switch {
	case r.Skipped != "":
		fmt.Fprintf(w, "  %s\n", r.Skipped)
	case r.Passed() && !verdicts:
		fmt.Fprintf(w, "  %v; load %d\n", r.Figures, r.Loaded)
	default:
		fmt.Fprintln(w)
		r.Report.Print(w)
		fmt.Fprintf(w, "  %d more reads by the load; the run's cores were full %.0f%% of the time\n", r.Loaded, 100*r.Saturated)
		for _, note := range r.Notes {
			fmt.Fprintf(w, "  %s\n", note)
		}
		for _, failure := range r.Failures {
			fmt.Fprintf(w, "  FAILED: %s\n", failure)
		}
	}
}
