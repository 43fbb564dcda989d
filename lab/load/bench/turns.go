package bench

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/prometheus/procfs"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/load"
)

// A reading is what a host had used half a period before a round, and how many of its members had run since the last.
type reading struct {
	Members int
	CPU     float64 // seconds, of those members
	Packets float64 // that the host has sent to others
	Resent  float64 // segments of its TCP
}

func (b *bench) meterRound(round uint64, struck []*devnet.Process) {
	var r reading
	for _, p := range without(b.up, struck) {
		if proc, err := procfs.NewProc(p.PID); err == nil {
			stat, _ := proc.Stat() // a member that has died shows as lacking rounds
			r.Members, r.CPU = r.Members+1, r.CPU+stat.CPUTime()
		}
	}
	if self, err := procfs.Self(); err == nil {
		devices, _ := self.NetDev()
		r.Packets = float64(devices[b.device.Name].TxPackets)
	}
	_, r.Resent = tcpSegments()
	b.readings[round] = r
}

// A Turn is the rounds of one spell in which a build that takes turns by round played one variant.
type Turn struct {
	Spell   string `json:"spell"`
	Variant string `json:"variant,omitempty"`
	// Struck and Active count the servers that were dead or frozen, and the other members that wanted every share,
	// in the median round.
	Struck int `json:"struck"`
	Active int `json:"active"`

	Lag    load.Times   `json:"lag_ms"`           // of the load's waiters
	ByHost []load.Times `json:"lag_by_host_ms"`   // that has a load, in the order of the records
	Rounds []uint64     `json:"rounds"`           // that were measured
	P99s   []Millis     `json:"lag_p99_by_round"` // in their order

	Read      load.Times `json:"read_ms"`
	LostReads int64      `json:"reads_lost"`
	// After a crash, OnTime runs from the mirrors' start until every waiter had the newest round.
	OnTime Millis `json:"waiters_on_time_ms,omitempty"`

	// Calm is the lag without the rounds in which a mirror's virtual machine waited for its host. So much was left.
	Calm      load.Times `json:"calm_lag_ms"`
	CalmShare float64    `json:"calm_share"`

	// These are for each member and round, on hosts that have no load. Packets include bare acknowledgements.
	CPU     float64 `json:"cpu_ms_per_round"`
	Packets float64 `json:"packets_per_round"`
	Resent  float64 `json:"resent_per_round"`

	Table Table `json:"where_the_time_went"`
}

// dropMisplayed takes out of the spells, and returns, the rounds in which the hosts did not agree on whom to strike.
// Those were milder or harsher than their name.
func dropMisplayed(chain *spec.Chain, whole record) (misplayed []uint64) {
	for i, s := range whole.Spells {
		for _, round := range s.Measured {
			struck := slices.DeleteFunc(slices.Clone(whole.Servers), func(s *server) bool { return s.Kind != member || !s.Struck[round] })
			if (s.has(dead) || s.has(freeze)) && len(struck) != spec.Faults(chain.Size()) {
				misplayed = append(misplayed, round)
			}
		}
		whole.Spells[i].Measured = slices.DeleteFunc(s.Measured, func(round uint64) bool { return slices.Contains(misplayed, round) })
	}
	return misplayed
}

// turnsOf splits each spell by variant. The result must hold the load of all hosts.
func turnsOf(chain *spec.Chain, records []record, whole record, result *Result) (turns []Turn) {
	variants := whole.Turns
	if len(variants) == 0 {
		variants = []string{""}
	}
	for _, s := range whole.Spells {
		for k, variant := range variants {
			t := Turn{Spell: s.Name, Variant: variant, Rounds: slices.DeleteFunc(slices.Clone(s.Measured), func(round uint64) bool {
				return variants[round%uint64(len(variants))] != variant
			})}
			if k == slices.Index(variants, variant) && len(t.Rounds) > 0 {
				t.addNotes(whole.Servers, result)
				t.addHosts(records)
				if s.has(mirrorsCrash) {
					t.OnTime = onTime(millis(worstMoment-crashLength), millis(chain.Period()), slowestIn(result.Load, s))
				}
				turns = append(turns, t)
			}
		}
	}
	return turns
}

// slowestIn returns the greatest lag of each of a spell's rounds, measured or not.
func slowestIn(l *load.Result, s spell) (slowest []Millis) {
	for _, round := range l.Rounds {
		if s.covers(round.Round) {
			slowest = append(slowest, round.Slowest)
		}
	}
	return slowest
}

// overdue returns the rounds that some waiter had too late. A crash gives all rounds overtime, but only its own may use that.
func overdue(l *load.Result, spells []spell) (late []uint64) {
	for _, round := range l.Rounds {
		excused := slices.ContainsFunc(spells, func(s spell) bool { return s.has(mirrorsCrash) && s.covers(round.Round) })
		if !excused && round.Slowest > millis(load.Grace) {
			late = append(late, round.Round)
		}
	}
	return late
}

func (t *Turn) name() string { return strings.TrimSuffix(t.Spell+", "+t.Variant, ", ") }

func (t *Turn) addNotes(servers []*server, result *Result) {
	var struck, active []int
	for i, round := range t.Rounds {
		struck, active = append(struck, 0), append(active, 0)
		for _, s := range servers {
			if s.Struck[round] {
				struck[i]++
			} else if s.Notes[round].Active {
				active[i]++
			}
		}
		t.P99s = append(t.P99s, result.Load.LagIn([]uint64{round}).P99)
	}
	t.Struck, t.Active, t.Lag = percentile(struck, 50), percentile(active, 50), result.Load.LagIn(t.Rounds)
	t.Table = window{rounds: t.Rounds, servers: servers, loads: result.loads()}.table(t.name())
	t.Read, t.LostReads = result.Load.ReadsIn(t.Rounds)
	t.Table.Took, t.Table.SlowRead, t.Table.Read = t.Lag.P99, t.Read.P99, t.Read.P50 // those of the worst round would pass for all rounds'
}

func (t *Turn) addHosts(records []record) {
	var sum reading
	var loads []*load.Result
	for _, r := range records {
		if r.Result.Load != nil {
			t.ByHost, loads = append(t.ByHost, r.Result.Load.LagIn(t.Rounds)), append(loads, r.Result.Load)
			continue
		} else if len(r.Up) == 0 {
			continue
		}
		for _, round := range t.Rounds {
			if before, after := r.Readings[round], r.Readings[round+1]; before.Members == after.Members {
				sum.Members, sum.CPU = sum.Members+after.Members, sum.CPU+after.CPU-before.CPU
				sum.Packets, sum.Resent = sum.Packets+after.Packets-before.Packets, sum.Resent+after.Resent-before.Resent
			}
		}
	}
	t.Calm, t.CalmShare = load.CalmLagIn(t.Rounds, loads)
	if each := float64(sum.Members); each > 0 && !(spell{Name: t.Spell}).has(freeze) { // frozen members have no meter
		t.CPU, t.Packets, t.Resent = 1000*sum.CPU/each, sum.Packets/each, sum.Resent/each
	}
}

func printTurns(w io.Writer, turns []Turn) {
	for _, t := range turns {
		t.Table.print(w, false)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nspell\trounds\tstruck\tactive\tlag: p50\tp99\tp99.9\tmax\t"+
		"calm\tthen: p50, p99, p99.9\ta member's round: CPU\tpackets\tsent again\treads lost")
	for _, t := range turns {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%v\t%v\t%v\t%v\t%.0f%%\t%v, %v, %v\t%.1f ms\t%.0f\t%.2f\t%d\n", t.name(), len(t.Rounds), t.Struck, t.Active,
			t.Lag.P50, t.Lag.P99, t.Lag.P999, t.Lag.Max, 100*t.CalmShare, t.Calm.P50, t.Calm.P99, t.Calm.P999, t.CPU, t.Packets, t.Resent, t.LostReads)
	}
	table.Flush()
	for _, t := range turns {
		if t.OnTime > 0 {
			fmt.Fprintf(w, "in %s, every waiter was on time %v ms after the mirrors were started\n", t.name(), t.OnTime)
		}
	}
}
