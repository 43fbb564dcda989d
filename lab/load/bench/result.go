package bench

import (
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"tallyglass.example/tallyglass/lab/chaos/organisers"
	"tallyglass.example/tallyglass/lab/check"
	"tallyglass.example/tallyglass/lab/load"
	"tallyglass.example/tallyglass/lab/load/draws"
)

// A Result is one run's figures. Commits are compared through it, so fields
// may be added, but keep their names and meanings.
type Result struct {
	Members        int    `json:"nodes"`
	Down           int    `json:"down"`
	Attack         string `json:"attack,omitempty"`
	Network        string `json:"network,omitempty"` // the flags that describe it
	Mirrors        int    `json:"mirrors"`
	Relays         int    `json:"relays,omitempty"`
	Upstreams      int    `json:"upstreams"` // of each mirror
	WatchMembers   bool   `json:"members_watched"`
	PeriodMS       int64  `json:"period_ms"`
	RoundsPerEpoch int    `json:"rounds_per_epoch"`
	EpochsPerBlock int    `json:"cap"`
	Form           string `json:"form"`
	Rounds         uint64 `json:"rounds"`
	Cores          int    `json:"cores"`
	// MachineBusy is the share of all cores that was in use, by anybody.
	MachineBusy float64 `json:"machine_busy"`
	// MachineStolen is the part of that share in which a virtual machine waited for its host.
	MachineStolen float64 `json:"machine_stolen"`
	// Under a load, these are of the servers' cores and of the load's, and Limit says who set the figures.
	Pulse     Pulse  `json:"busy_after_due,omitzero"`
	LoadPulse Pulse  `json:"load_busy_after_due,omitzero"`
	Limit     string `json:"limit,omitempty"`

	MemberLag     Lag `json:"node_lag_ms"`       // from the due time until a member has served the round
	ClientLag     Lag `json:"client_lag_ms"`     // until a mirror's client holds it, verified
	TypeScriptLag Lag `json:"typescript_lag_ms"` // a value that the Go clients did not have counts as missed
	// Lacking counts the rounds that members did not hold after the window, summed over the members.
	Lacking int `json:"rounds_lacking"`
	// LongestGap is between two rounds in a row, at any member or client.
	LongestGap Millis `json:"longest_gap_ms"`
	Cost       Cost   `json:"node"`
	Buffer     Buffer `json:"sealed_ahead_s"`
	TCP        TCP    `json:"tcp_segments"`
	// Slowest is the greatest lag of each round in the window.
	Slowest []Millis `json:"slowest_ms"`

	Load        *load.Result      `json:"load,omitempty"`
	Crowd       *load.Result      `json:"crowd,omitempty"`
	Faults      []Outcome         `json:"faults,omitempty"`
	DrawFlood   *organisers.Flood `json:"draw_flood,omitempty"`
	Sales       *draws.Sales      `json:"tickets,omitempty"`
	MirrorsUsed *Mirrors          `json:"mirrors_used,omitempty"`
	Tables      []Table           `json:"where_the_time_went,omitempty"`

	Answers int             `json:"answers_checked"`
	Broken  []check.Verdict `json:"broken_promises"` // if any, the figures count for nothing
}

// Millis is a time in milliseconds. It is infinite, and null in JSON, for what never came.
type Millis = load.Millis

func millis(d time.Duration) Millis { return Millis(d.Seconds() * 1000) }

var never = load.Never

// Lag is over every reader and round.
type Lag struct {
	P50        Millis `json:"p50"`
	P99        Millis `json:"p99"`
	Max        Millis `json:"max"`
	Deliveries int    `json:"deliveries"` // that were owed
	Missed     int    `json:"missed"`
}

// Cost is the mean over the members that are up.
type Cost struct {
	CPU        float64 `json:"cpu_ms_per_round"`
	Sent       float64 `json:"peer_sent_bytes_per_round"`
	Received   float64 `json:"peer_received_bytes_per_round"`
	Written    float64 `json:"disk_written_bytes_per_round"` // in whole pages, as the kernel counts
	Stored     float64 `json:"disk_growth_bytes_per_round"`  // of the files; rough, as the store compacts
	Memory     float64 `json:"memory_bytes"`                 // resident, at the end
	PeakMemory float64 `json:"peak_memory_bytes"`            // of any member, since it started
}

// Buffer is how far ahead rounds were sealed, in seconds.
type Buffer struct {
	Low  float64 `json:"low"`
	High float64 `json:"high"`
	// Blocks were agreed meanwhile. A window without one leaves out the members' heaviest work.
	Blocks int `json:"blocks"`
}

// TCP counts the segments that the whole machine sent in the window, and those that it had to send again.
type TCP struct {
	Sent   float64 `json:"sent"`
	Resent float64 `json:"resent"`
}

func (t TCP) percent() float64 { return 100 * t.Resent / max(t.Sent, 1) }

func (b *bench) newResult() *Result {
	c := b.chain
	return &Result{Members: c.Size(), Down: b.Down, Attack: b.Attack, Network: strings.Join(b.Network.Args(), " "),
		Mirrors: len(b.net.Mirrors) - b.Relays, Relays: b.Relays, Upstreams: b.Upstreams, WatchMembers: b.WatchMembers,
		PeriodMS: c.PeriodMS, RoundsPerEpoch: c.RoundsPerEpoch,
		EpochsPerBlock: c.EpochsPerBlock, Form: c.Form, Rounds: b.Rounds, Cores: runtime.NumCPU(), Broken: []check.Verdict{}}
}

type delivery struct {
	reader string
	round  uint64
}

func (b *bench) addDeliveries(r *Result, report *check.Report) {
	delivered := map[delivery]time.Time{}
	for _, read := range b.history.Reads {
		if read.Status == http.StatusOK {
			delivered[delivery{read.Server, read.Round}] = read.Answered
			r.Answers++
		}
	}
	var inNode []string
	for i := range b.TypeScriptClients {
		inNode = append(inNode, nodeName(i))
	}
	for _, s := range b.sightings {
		if value, _ := b.values.Load(s.round); value == s.value {
			delivered[s.delivery] = s.at
		}
	}
	slowest, atClients := map[uint64]Millis{}, map[uint64][]Millis{}
	lagOf := func(readers []string, areClients bool) Lag {
		var lags []Millis
		for _, reader := range readers {
			for round := b.first; round <= b.last; round++ {
				lag, gap := never, never
				if at, ok := delivered[delivery{reader, round}]; ok {
					lag, gap = millis(at.Sub(b.chain.Due(round))), millis(at.Sub(delivered[delivery{reader, round - 1}]))
				}
				lags, r.LongestGap = append(lags, lag), max(r.LongestGap, gap)
				slowest[round] = max(slowest[round], lag)
				if areClients {
					atClients[round] = append(atClients[round], lag)
				}
			}
		}
		return summarise(lags)
	}
	for _, p := range b.up {
		for round := uint64(1); round <= b.last; round++ {
			if _, ok := delivered[delivery{p.Name, round}]; !ok {
				r.Lacking++
			}
		}
	}
	r.MemberLag, r.ClientLag, r.TypeScriptLag = lagOf(names(b.watched), false), lagOf(b.clients, true), lagOf(inNode, true)
	r.Slowest, r.Tables = nil, b.tables(r, atClients)
	for round := b.first; round <= b.last; round++ {
		r.Slowest = append(r.Slowest, slowest[round])
	}
	for _, s := range b.steps {
		r.Faults = append(r.Faults, b.outcome(s, r, slowest))
	}
	if b.loaded() {
		r.Limit = r.limit(len(b.Cores) > 0)
	}
	for _, v := range report.Verdicts {
		if v.Violations > 0 {
			r.Broken = append(r.Broken, v)
		}
	}
}

func (r *Result) loads() []*load.Result {
	return slices.DeleteFunc([]*load.Result{r.Load, r.Crowd}, func(l *load.Result) bool { return l == nil })
}

// Failures lists why a run's figures do not count. Members that are flooded may turn the load away.
func (r *Result) Failures(flooded bool) (failures []string) {
	note := func(count int64, what string) {
		if count > 0 {
			failures = append(failures, fmt.Sprint(count, " ", what))
		}
	}
	note(int64(len(r.Broken)), "promises broken")
	note(int64(r.Lacking), "rounds lacking at members")
	note(int64(r.MemberLag.Missed+r.ClientLag.Missed+r.TypeScriptLag.Missed), "deliveries to real clients missed")
	if r.Sales != nil {
		note(r.Sales.Failures, "tickets failed")
	}
	for _, l := range r.loads() {
		note(l.Wrong, "wrong answers")
		if !flooded {
			note(l.Missed, "deliveries missed")
			note(l.Failed+l.Refused, "reads lost")
		}
	}
	for _, o := range r.Faults { // an outage's overtime is not for the other steps
		if o.Slipped {
			failures = append(failures, o.Fault+" was not played on time")
		} else if !o.outage && max(o.Slowest, o.SlowestAfter) > millis(load.Grace) {
			failures = append(failures, fmt.Sprintf("a round over %v late in %s", load.Grace, o.Fault))
		}
	}
	return failures
}

// summarise takes percentiles by nearest rank.
func summarise(lags []Millis) Lag {
	if len(lags) == 0 {
		return Lag{P50: never, P99: never, Max: never}
	}
	slices.Sort(lags)
	arrived, _ := slices.BinarySearch(lags, never)
	return Lag{percentile(lags, 50), percentile(lags, 99), percentile(lags, 100), len(lags), len(lags) - arrived}
}

// Print writes the result as a table.
func (r *Result) Print(w io.Writer) {
	fmt.Fprintf(w, "members %d, down %d, mirrors %d, period %d ms, rounds an epoch %d, epochs a block %d, form %s\n",
		r.Members, r.Down, r.Mirrors, r.PeriodMS, r.RoundsPerEpoch, r.EpochsPerBlock, r.Form)
	if r.Attack != "" {
		fmt.Fprintf(w, "under the attack %s\n", r.Attack)
	}
	if r.Network != "" {
		fmt.Fprintf(w, "with %s, whose cost is part of a member's\n", r.Network)
	}
	fmt.Fprintf(w, "%d rounds on %d cores, %.0f%% busy\n\n", r.Rounds, r.Cores, 100*r.MachineBusy)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	row := func(format string, args ...any) { fmt.Fprintf(table, format+"\n", args...) }
	lag := func(name string, l Lag) {
		if l.Deliveries > 0 {
			row("%s\tp50 %v ms, p99 %v ms, max %v ms, missed %d of %d", name, l.P50, l.P99, l.Max, l.Missed, l.Deliveries)
		}
	}
	lag("lag at members", r.MemberLag)
	lag("lag at verifying clients", r.ClientLag)
	lag("lag at TypeScript clients", r.TypeScriptLag)
	row("longest gap\t%v ms", r.LongestGap)
	row("rounds that members lack\t%d", r.Lacking)
	readers := fmt.Sprintf("no readers but the mirrors, of %d upstreams each", r.Upstreams)
	if r.WatchMembers {
		readers = "a reader at every member"
	}
	row("CPU a member a round\t%.1f ms, with %s", r.Cost.CPU, readers)
	row("peer bytes a member a round\t%.0f sent, %.0f received", r.Cost.Sent, r.Cost.Received)
	row("disk bytes a member a round\t%.0f written, %.0f growth", r.Cost.Written, r.Cost.Stored)
	row("memory a member\t%.0f MiB, peak %.0f MiB", r.Cost.Memory/(1<<20), r.Cost.PeakMemory/(1<<20))
	row("sealed ahead\t%.0f s low, %.0f s high; blocks agreed: %d", r.Buffer.Low, r.Buffer.High, r.Buffer.Blocks)
	row("TCP segments sent again\t%.2f%% of %.0f", r.TCP.percent(), r.TCP.Sent)
	if len(r.Broken) == 0 {
		row("answers\t%d, all verified and identical", r.Answers)
	}
	for _, v := range r.Broken {
		row("BROKEN: %s\t%d times, such as: %s", v.Promise, v.Violations, v.Examples[0])
	}
	if m := r.MirrorsUsed; m != nil {
		row("mirrors\t%.1f cores with any relays, %.1f of them in the kernel; %.0f MiB, and at most %.0f in one",
			m.Cores, m.KernelCores, m.Memory/(1<<20), m.PeakMemory/(1<<20))
		if m.Connections >= 1000 {
			row("their %.0f connections\t%.0f bytes each, and %.0f in the kernel", m.Connections, m.MemoryEach, m.KernelEach)
		}
	}
	if r.Sales != nil {
		row("%s", strings.Join(r.Sales.Rows(), "\n"))
	}
	if r.DrawFlood != nil {
		row("flood\t%v", r.DrawFlood)
	}
	table.Flush()
	for _, l := range r.loads() {
		fmt.Fprintln(w)
		l.Print(w)
	}
	if r.Limit != "" {
		fmt.Fprintf(w, "\n%% busy in each %d ms after a due time: %v\n", r.PeriodMS/int64(len(r.Pulse)), r.Pulse)
		if r.LoadPulse != r.Pulse {
			fmt.Fprintln(w, "and on the load's own cores:", r.LoadPulse)
		}
		fmt.Fprintln(w, "the limit was", r.Limit)
	}
	if len(r.Faults) > 0 {
		fmt.Fprintln(w)
		printOutcomes(w, r.Faults)
	}
	for _, t := range r.Tables {
		t.print(w, len(r.Faults) > 0)
	}
}
