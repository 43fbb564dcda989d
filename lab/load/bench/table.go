package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"tallyglass.example/tallyglass/internal/phases"
	"tallyglass.example/tallyglass/lab/load"
)

// A Table says where the time of some rounds went, by the servers' own notes. lab/README.md explains each part.
type Table struct {
	Of     string `json:"of"` // the window, or a fault
	Rounds int    `json:"rounds"`
	// Took is the p99 of lag, and Read and SlowRead the p50 and p99 of reads. Under faults they are the worst round's.
	Took     Millis `json:"lag_p99_ms"`
	Read     Millis `json:"read_p50_ms,omitempty"`
	SlowRead Millis `json:"read_p99_ms,omitempty"`
	Limit    Limit  `json:"limit"`

	Phases  []Phase            `json:"phases"`
	Uses    []Use              `json:"uses"`
	Shares  map[string]float64 `json:"shares"` // of each use, up to the 90%
	Lasts   []Last             `json:"lasts"`
	Unnoted int                `json:"rounds_without_notes"` // summed over the servers; they count as never
}

// A Limit is the least time in which the hardware could serve a round: the quickest way to
// a store, and then the writes to all readers, if they had every core. It is that of the slowest host.
type Limit struct {
	Total   Millis  `json:"ms"`
	Reach   Millis  `json:"quickest_store_ms"`
	Readers float64 `json:"readers"`
	Write   float64 `json:"cpu_us_per_reader"`
	Cores   int     `json:"cores"`
}

// A Phase says when half, 90% and the last had finished in the median round, and the last in the worst round.
type Phase struct {
	Name  string `json:"name"`
	Half  Millis `json:"half_ms"`
	Most  Millis `json:"90_ms"`
	Last  Millis `json:"last_ms"`
	Worst Millis `json:"worst_ms"`
}

// A Last is one reason for which a server was the last to serve its readers, with the medians of those rounds.
type Last struct {
	Cause  string `json:"cause"`
	Detail string `json:"lost_most_on"`
	Rounds int    `json:"rounds"`
	// Servers counts how often each was the last, and Sources how often each upstream had given it the round.
	Servers       map[string]int `json:"servers"`
	Sources       map[string]int `json:"sources,omitempty"`
	Behind        Millis         `json:"behind_middle_ms"`
	Readers       int            `json:"readers"`
	MiddleReaders int            `json:"middle_readers"`
}

// rank returns the index of a percentile among so many sorted values, by nearest rank.
func rank(count, percent int) int { return (count*percent+99)/100 - 1 }

func percentile[T cmp.Ordered](values []T, percent int) (none T) {
	if len(values) == 0 {
		return none
	}
	return slices.Sorted(slices.Values(values))[rank(len(values), percent)]
}

// tables makes one for the window, or for the rounds that each fault struck. It takes each round's lags at real clients.
func (b *bench) tables(r *Result, clients map[uint64][]Millis) (tables []Table) {
	if !slices.ContainsFunc(b.servers, func(s *server) bool { return len(s.Notes) > 0 }) {
		return nil // as with an older product
	}
	steps := b.steps
	if steps == nil {
		steps = []*step{{name: "the window", first: b.first, struck: b.last - b.first + 1}}
	}
	for _, s := range steps {
		w := window{servers: b.servers, loads: r.loads(), clients: clients}
		for i := range max(1, s.struck) {
			w.rounds = append(w.rounds, s.first+i)
		}
		t := w.table(s.name)
		if b.steps == nil {
			t.takeWhole(r)
		} else if tables != nil {
			t.Limit = tables[0].Limit // or a slow recovery would pass for the hardware's doing
		}
		tables = append(tables, t)
	}
	return tables
}

// takeWhole replaces the worst round's figures by those over all rounds.
func (t *Table) takeWhole(r *Result) {
	t.Took = r.MemberLag.P99
	if r.ClientLag.Deliveries > 0 {
		t.Took = r.ClientLag.P99
	}
	for _, l := range r.loads() {
		if l.Deliveries > 0 {
			t.Took = l.Lag.P99
		}
	}
	if r.Load != nil {
		t.Read, t.SlowRead = r.Load.Read.P50, r.Load.Read.P99
	}
}

// A window is all that was measured of some rounds.
type window struct {
	rounds  []uint64
	servers []*server
	loads   []*load.Result
	clients map[uint64][]Millis
}

func (w window) table(name string) Table {
	t := Table{Of: name, Rounds: len(w.rounds), Shares: map[string]float64{}}
	byURL, front := map[string]*server{}, member
	for _, s := range w.servers {
		byURL[s.URL], front = s, max(front, s.Kind)
	}
	var all []way
	var byRound [][]way
	for _, round := range w.rounds {
		var ways []way
		for _, s := range w.servers {
			if s.Struck[round] {
				continue
			} else if _, noted := s.Notes[round]; !noted {
				t.Unnoted++
			}
			if s.Kind == front {
				ways = append(ways, trace(s, round, byURL))
			}
		}
		slices.SortStableFunc(ways, byLag)
		all, byRound = append(all, ways...), append(byRound, ways)
	}
	all = slices.DeleteFunc(all, func(w way) bool { return w.lag == never })
	slices.SortStableFunc(all, byLag)
	t.Limit, t.Uses, t.Lasts = limitOf(all, len(w.rounds)), usesOf(all), lastsOf(byRound)
	var total Millis
	for _, u := range t.Uses {
		total += u.Most
	}
	for _, u := range t.Uses {
		t.Shares[u.Use] += float64(u.Most / max(total, 1e-9))
	}
	w.addServers(&t)
	w.addReaders(&t)
	return t
}

func byLag(a, b way) int { return cmp.Compare(a.lag, b.lag) }

// addPhase takes the times of each round, and adds nothing if there are none.
func (w window) addPhase(t *Table, name string, times func(round uint64) (_ load.Times, any bool)) {
	var half, most, last []Millis
	for _, round := range w.rounds {
		if times, any := times(round); any {
			half, most, last = append(half, times.P50), append(most, times.P90), append(last, times.Max)
		}
	}
	if last != nil {
		t.Phases = append(t.Phases, Phase{name, percentile(half, 50), percentile(most, 50), percentile(last, 50), slices.Max(last)})
	}
}

func timesOf(lags []Millis) (_ load.Times, any bool) {
	return load.Times{P50: percentile(lags, 50), P90: percentile(lags, 90), Max: percentile(lags, 100)}, len(lags) > 0
}

func (w window) addServers(t *Table) {
	add := func(name string, p phases.Phase, counts func(*server, note) bool) {
		w.addPhase(t, name+": "+p.String(), func(round uint64) (load.Times, bool) {
			var lags []Millis
			for _, s := range w.servers {
				if n := s.Notes[round]; counts(s, n) && !s.Struck[round] {
					lags = append(lags, n.lag(p))
				}
			}
			return timesOf(lags)
		})
	}
	anyMember := func(s *server, _ note) bool { return s.Kind == member }
	add("all members", phases.Released, anyMember)
	for p := phases.Arrived; p <= phases.Stored; p++ {
		add("active members", p, func(_ *server, n note) bool { return n.Active })
	}
	add("all members", phases.Stored, anyMember)
	for _, kind := range []string{mirror, relay} {
		for p := phases.Arrived; p <= phases.Served; p++ {
			add(kind+"s", p, func(s *server, _ note) bool { return s.Kind == kind })
		}
	}
}

func (w window) addReaders(t *Table) {
	for _, l := range w.loads {
		rounds := map[uint64]load.RoundResult{}
		for _, r := range l.Rounds {
			if slices.Contains(w.rounds, r.Round) {
				rounds[r.Round] = r
				t.Took, t.Read, t.SlowRead = max(t.Took, r.Lag.P99), max(t.Read, r.Read.P50), max(t.SlowRead, r.Read.P99)
			}
		}
		w.addPhase(t, "waiters: in the socket", func(n uint64) (load.Times, bool) { return rounds[n].Arrival, rounds[n].Arrival.Max > 0 })
		w.addPhase(t, "waiters: verified", func(n uint64) (load.Times, bool) { return rounds[n].Lag, rounds[n].Lag.Max > 0 })
	}
	w.addPhase(t, "real clients: verified", func(round uint64) (load.Times, bool) { return timesOf(w.clients[round]) })
}

// limitOf prices a write by the ways in which most readers were served, since there a process did least else.
func limitOf(ways []way, rounds int) (limit Limit) {
	byHost := map[string][]way{}
	for _, w := range ways {
		byHost[w.server.Host] = append(byHost[w.server.Host], w)
	}
	for _, host := range slices.Sorted(maps.Keys(byHost)) {
		l := Limit{Reach: never, Cores: max(1, byHost[host][0].server.Cores)}
		var readers []int
		var prices []float64
		for _, w := range byHost[host] {
			l.Reach, readers = min(l.Reach, max(0, w.note.lag(phases.Stored))), append(readers, w.note.Readers)
			l.Readers += float64(w.note.Readers) / float64(rounds)
		}
		many := max(1, percentile(readers, 50))
		for _, w := range byHost[host] {
			if w.note.Readers >= many {
				prices = append(prices, 1000*float64(w.note.cpu(phases.Served))/float64(w.note.Readers))
			}
		}
		l.Write = percentile(prices, 50)
		if l.Total = l.Reach + Millis(l.Readers*l.Write/1000/float64(l.Cores)); l.Total >= limit.Total {
			limit = l
		}
	}
	return limit
}

// lastsOf takes the ways of each round, quickest first, and returns the commonest reason first.
func lastsOf(byRound [][]way) (lasts []Last) {
	groups := map[[2]string][][]way{}
	for _, ways := range byRound {
		if len(ways) > 1 {
			cause, detail := blame(ways[len(ways)-1], ways[rank(len(ways), 50)])
			groups[[2]string{cause, detail}] = append(groups[[2]string{cause, detail}], ways)
		}
	}
	for why, rounds := range groups {
		l := Last{Cause: why[0], Detail: why[1], Rounds: len(rounds), Servers: map[string]int{}, Sources: map[string]int{}}
		var behind []Millis
		var readers, middleReaders []int
		for _, ways := range rounds {
			last, middle := ways[len(ways)-1], ways[rank(len(ways), 50)]
			l.Servers[last.server.Name]++
			if l.Cause == waitingOthers && last.source != "" {
				l.Sources[last.source]++
			}
			if behind = append(behind, never); last.lag != never {
				behind[len(behind)-1] = last.lag - middle.lag
			}
			readers, middleReaders = append(readers, last.note.Readers), append(middleReaders, middle.note.Readers)
		}
		l.Behind, l.Readers, l.MiddleReaders = percentile(behind, 50), percentile(readers, 50), percentile(middleReaders, 50)
		lasts = append(lasts, l)
	}
	slices.SortFunc(lasts, func(a, b Last) int {
		return cmp.Or(b.Rounds-a.Rounds, cmp.Compare(a.Cause, b.Cause), cmp.Compare(a.Detail, b.Detail))
	})
	return lasts
}

func (t Table) print(w io.Writer, underFaults bool) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	row := func(format string, args ...any) { fmt.Fprintf(table, format+"\n", args...) }
	over, limit := "over all rounds", "the hardware's limit"
	if underFaults {
		over, limit = "in the worst round", "the limit in health"
	}
	row("\nWHERE THE TIME WENT in %s (rounds: %d; times in ms)", t.Of, t.Rounds)
	row("lag p99\t%v, %s", t.Took, over)
	l := t.Limit
	row("%s\t%v = %v, the quickest to a store, + %.0f readers x %.1f us of CPU / %d cores; their own work is left out",
		limit, l.Total, l.Reach, l.Readers, l.Write, l.Cores)
	if t.SlowRead > 0 {
		row("a read\t%v typically, and %v or more for the slowest 1%%, %s", t.Read, t.SlowRead, over)
	}
	if t.Unnoted > 0 {
		row("notes that servers lack\t%d, which count as never", t.Unnoted)
	}
	row("\nphase, in the median round\thalf\t90%%\tlast\tlast of all rounds")
	for _, p := range t.Phases {
		row("%s\t%v\t%v\t%v\t%v", p.Name, p.Half, p.Most, p.Last, p.Worst)
	}
	row("\non the way to each server's readers\t\tfirst 90%%\tlast 10%%")
	for _, u := range t.Uses {
		row("%s %s\t%s\t%v\t%v", u.Server, u.Use, u.What, u.Most, u.Last)
	}
	row("up to the 90%%: computing %.0f%%, sending %.0f%%, disk %.0f%%, waiting %.0f%%",
		100*t.Shares[computing], 100*t.Shares[sending], 100*t.Shares[onDisk], 100*t.Shares[waiting])
	if len(t.Lasts) > 0 {
		row("\nwhy the last was last\trounds\tbehind the middle one\treaders, and the middle one's\tlost most on\twho")
	}
	for _, l := range t.Lasts {
		who := commonest(l.Servers)
		if len(l.Sources) > 0 {
			who += ", from " + commonest(l.Sources)
		}
		row("%s\t%d\t%v\t%d, %d\t%s\t%s", l.Cause, l.Rounds, l.Behind, l.Readers, l.MiddleReaders, l.Detail, who)
	}
	table.Flush()
}

// commonest names the three that were counted most often.
func commonest(counts map[string]int) string {
	names := slices.Sorted(maps.Keys(counts))
	slices.SortStableFunc(names, func(a, b string) int { return counts[b] - counts[a] })
	if len(names) > 3 {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:3], " "), len(names)-3)
	}
	return strings.Join(names, " ")
}
