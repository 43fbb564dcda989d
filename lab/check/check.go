// Package check judges a recorded history against each of the beacon's
// promises, by name. It is pure: no network, no clock, and no trust in a server.
package check

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/check/history"
)

// A Promise is something that a history can break.
type Promise string

// The promises, in the order of a report.
const (
	Verifiable     Promise = "verifiable"      // every answer proves itself, and is what was asked for
	OneValue       Promise = "one-value"       // a round has at most one value
	IdenticalBytes Promise = "identical-bytes" // and one form, from every server
	GapFree        Promise = "gap-free"        // no server gives a round and lacks an earlier one
	Durable        Promise = "durable"         // what anybody saw is served again
	NoGoingBack    Promise = "no-going-back"   // a server never denies what it has served
	NotEarly       Promise = "not-early"       // no value, and no honest share, before the due time
	NoConflict     Promise = "no-conflict"     // an honest member never contradicts itself
	OnTime         Promise = "on-time"         // with at most f faulty, a round every 5 s
	Halts          Promise = "halts"           // with more, nothing new, and history stays readable
	Recovers       Promise = "recovers"        // after a repair, in the time allowed
	OneDraw        Promise = "one-draw"        // an ID has at most one plan, which its organiser signed
	PlanFirst      Promise = "plan-first"      // a draw's value comes after its plan, and after its closing time
	Registers      Promise = "registers"       // while blocks are agreed, plans get into them
)

var promises = []Promise{
	Verifiable, OneValue, IdenticalBytes, GapFree, Durable, NoGoingBack, NotEarly, NoConflict, OnTime, Halts, Recovers,
	OneDraw, PlanFirst, Registers,
}

// The limits that do not depend on the situation.
const (
	MaxGap      = 5 * time.Second
	MaxLag      = 3 * time.Second // of a beacon that is on schedule
	MinClearing = 10              // overdue rounds a second
)

// A Verdict is the judgement of one promise.
type Verdict struct {
	Promise    Promise  `json:"promise"`
	Checked    int      `json:"checked"` // how many times the history put it to the test
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitzero"` // the first few violations
}

// A Report is the judgement of a history.
type Report struct {
	Verdicts []Verdict `json:"verdicts"`
	Figures  Figures   `json:"figures"`
}

// Figures are the worst cases of what the claims covered. Zero means not covered.
type Figures struct {
	Rounds     uint64        `json:"rounds"`
	Reads      int           `json:"reads"`
	LongestGap time.Duration `json:"longest_gap_ns,omitzero"`
	WorstLag   time.Duration `json:"worst_lag_ns,omitzero"`  // until the first server had a round
	MirrorLag  time.Duration `json:"mirror_lag_ns,omitzero"` // until every mirror had it
	Resumed    time.Duration `json:"resumed_ns,omitzero"`    // from a repair until a new round
	Rejoined   time.Duration `json:"rejoined_ns,omitzero"`   // until a server gave the newest round
	Clearing   float64       `json:"clearing_per_s,omitzero"`
	Handovers  uint64        `json:"handovers,omitzero"`
	Backlogs   int           `json:"backlogs_timed"` // those long enough to be held to MinClearing
	Draws      int           `json:"draws,omitzero"` // that were seen registered
	Waits      []Waits       `json:"waits,omitzero"`
}

// Broken returns the promises that the history breaks.
func (r *Report) Broken() (broken []Promise) {
	for _, v := range r.Verdicts {
		if v.Violations > 0 {
			broken = append(broken, v.Promise)
		}
	}
	return broken
}

// Print writes a line for each promise, and the first violations.
func (r *Report) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, v := range r.Verdicts {
		switch {
		case v.Violations > 0:
			fmt.Fprintf(table, "  %s\tBROKEN\t%d of %d checks\n", v.Promise, v.Violations, v.Checked)
		case v.Checked > 0:
			fmt.Fprintf(table, "  %s\tkept\t%d checks\n", v.Promise, v.Checked)
		default:
			fmt.Fprintf(table, "  %s\t-\tnot put to the test\n", v.Promise)
		}
		for _, example := range v.Examples {
			fmt.Fprintf(table, "\t\t%s\n", example)
		}
	}
	table.Flush()
	fmt.Fprintf(w, "  %s\n", r.Figures)
	for _, waits := range r.Figures.Waits {
		fmt.Fprintf(w, "  %s\n", waits)
	}
}

func (f Figures) String() string {
	s := fmt.Sprintf("%d rounds, %d reads", f.Rounds, f.Reads)
	if f.Draws > 0 {
		s += fmt.Sprintf(", %d draws", f.Draws)
	}
	if f.Handovers > 0 {
		s += fmt.Sprintf(", %d handovers", f.Handovers)
	}
	for _, d := range []struct {
		name  string
		value time.Duration
	}{{"longest gap", f.LongestGap}, {"worst lag", f.WorstLag}, {"at a mirror", f.MirrorLag}, {"resumed in", f.Resumed}, {"rejoined in", f.Rejoined}} {
		if d.value != 0 {
			s += fmt.Sprintf(", %s %.2f s", d.name, d.value.Seconds())
		}
	}
	if f.Backlogs > 0 {
		s += fmt.Sprintf(", cleared %.0f rounds/s (%d timed)", f.Clearing, f.Backlogs)
	} else if f.Resumed != 0 {
		s += ", no backlog long enough to time"
	}
	return s
}

type judge struct {
	*history.History
	*spec.Chain
	Report

	reads    map[string][]read    // by server, in the order of their answers
	first    map[uint64]time.Time // when each round was first seen
	arrivals progress             // each time that the newest round seen moved on
	draws    map[string]*draw     // by ID
}

// Judge checks every promise. It fails only if the history's genesis is not one.
func Judge(h *history.History) (*Report, error) {
	chain, err := spec.ParseInfo(h.Genesis)
	if err != nil {
		return nil, err
	}
	j := &judge{History: h, Chain: chain, reads: map[string][]read{}, first: map[uint64]time.Time{}}
	for _, promise := range promises {
		j.Verdicts = append(j.Verdicts, Verdict{Promise: promise})
	}
	j.judgeLineage()
	j.judgeAnswers()
	j.judgeDraws()
	j.judgeServers()
	j.judgeSent()
	for _, c := range h.Claims {
		j.judgeClaim(c)
	}
	return &j.Report, nil
}

// require counts one test of a promise, and returns ok.
func (j *judge) require(p Promise, ok bool, format string, args ...any) bool {
	v := &j.Verdicts[slices.Index(promises, p)]
	if v.Checked++; !ok {
		if v.Violations++; len(v.Examples) < 5 {
			v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
		}
	}
	return ok
}

// A moment prints as the time since genesis.
type moment time.Duration

func (m moment) String() string { return fmt.Sprintf("%+.3fs", time.Duration(m).Seconds()) }

func (j *judge) at(t time.Time) moment { return moment(t.Sub(j.Due(0))) }
