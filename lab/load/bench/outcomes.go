package bench

import (
	"fmt"
	"io"
	"text/tabwriter"

	"tallyglass.example/tallyglass/lab/load"
)

// An Outcome is what one fault cost the waiters.
type Outcome struct {
	Fault string  `json:"fault"`
	Held  float64 `json:"connections_struck"`
	// Slowest is the greatest lag of any waiter while the fault lasts, and SlowestAfter from its mending on.
	Slowest      Millis `json:"slowest_ms"`
	SlowestAfter Millis `json:"slowest_after_ms"`
	SlowestReal  Millis `json:"slowest_real_client_ms"` // over both
	// LagP99 is that of each round, from the first that the fault strikes.
	LagP99 []Millis `json:"lag_p99_ms"`
	// After an outage, these run from its mending until half of the servers, and every waiter, had the newest round.
	ServersOnTime Millis `json:"servers_on_time_ms,omitempty"`
	WaitersOnTime Millis `json:"waiters_on_time_ms,omitempty"`

	WorstRead  Millis  `json:"worst_read_p99_ms"` // of any round
	LostReads  int64   `json:"reads_lost"`
	Cores      float64 `json:"cores"` // of the servers
	CoresAfter float64 `json:"cores_after"`
	// Slipped says that the fault did not strike at its round, so that these figures are not its own.
	Slipped bool `json:"slipped,omitempty"`

	outage bool
}

func (b *bench) outcome(s *step, r *Result, slowestReal map[uint64]Millis) Outcome {
	o := Outcome{Fault: s.name, Held: s.held, Cores: s.cores, CoresAfter: s.after, Slipped: s.slipped, outage: s.outage}
	slowest := make([]Millis, s.last-s.first+1)
	o.LagP99 = make([]Millis, len(slowest))
	for _, l := range r.loads() {
		for _, round := range l.Rounds {
			if i := round.Round - s.first; s.first <= round.Round && round.Round <= s.last {
				slowest[i], o.LagP99[i] = max(slowest[i], round.Slowest), max(o.LagP99[i], round.Lag.P99)
				o.WorstRead, o.LostReads = max(o.WorstRead, round.Read.P99), o.LostReads+round.Lost
			}
		}
	}
	for i, lag := range slowest {
		o.SlowestReal = max(o.SlowestReal, slowestReal[s.first+uint64(i)])
		if b.chain.Due(s.first + uint64(i)).Before(s.mended) {
			o.Slowest = max(o.Slowest, lag)
		} else {
			o.SlowestAfter = max(o.SlowestAfter, lag)
		}
	}
	if s.outage {
		o.ServersOnTime = load.Never
		if !s.serving.IsZero() {
			o.ServersOnTime = millis(s.serving.Sub(s.mended))
		}
		o.WaitersOnTime = onTime(millis(b.chain.Due(s.first).Sub(s.mended)), millis(b.chain.Period()), slowest)
	}
	return o
}

// onTime returns from when every waiter had each round before the next was due. It takes the
// due time of the first round and the greatest lag of each, and counts from the mending.
func onTime(due, period Millis, slowest []Millis) Millis {
	from := load.Never
	for i, lag := range slowest {
		if lag > period {
			from = load.Never
		} else if had := due + Millis(i)*period + lag; from == load.Never && had > 0 {
			from = had
		}
	}
	return from
}

func printOutcomes(w io.Writer, outcomes []Outcome) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "fault\tconnections\tslowest ms\tonce mended\treal clients\tread p99\tlost\tcores")
	for _, o := range outcomes {
		fmt.Fprintf(table, "%s\t%.0f\t%v\t%v\t%v\t%v\t%d\t%.1f, then %.1f\n",
			o.Fault, o.Held, o.Slowest, o.SlowestAfter, o.SlowestReal, o.WorstRead, o.LostReads, o.Cores, o.CoresAfter)
	}
	table.Flush()
	for _, o := range outcomes {
		if o.Fault == "members" {
			fmt.Fprintf(w, "lag p99 of each round: %v ms while members were silent, and %v ms from their restart on\n",
				o.LagP99[:silentRounds], o.LagP99[silentRounds:])
		}
		if o.outage {
			fmt.Fprintf(w, "after %s, half of the servers were on time in %v ms, and every waiter in %v ms\n",
				o.Fault, o.ServersOnTime, o.WaitersOnTime)
		}
	}
}
