package load

import (
	"cmp"
	"encoding/gob"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

type outcome int

const (
	answered outcome = iota
	refused
	failed
	retried
	stale
	ahead
	wrong
	moved
	lies
	noLatest
	gapsRead
	sealsAsked
	streamsAsked
	copies
	fromSecond
	connected
	resumed
	starved
	unsent
	outcomes
)

const maxExamples = 5

// A tally is what one worker or many saw. Its fields are exported to cross between processes.
type tally struct {
	First, Last  uint64 // the rounds that the crowd was owed
	Crowd        int
	Window       time.Duration
	Counts       [outcomes]int64
	Rounds       map[uint64]*roundTally
	Late, Queued Histogram
	// How long answers to reads, and the crowd's rounds, lay in the load's own sockets.
	UnreadAnswers, UnreadRounds Histogram
	// How long connections were held while reads queued for one, and how long of that by an unread answer.
	Held, HeldUnread time.Duration
	CPU              float64 // seconds
	Verified         int
	Digests          map[uint64]spec.Hash // of the rounds, so that processes can be compared
	Examples         []string
}

type roundTally struct {
	Reads        Histogram // scheduled in the period from the round's due time
	Lag, Arrival Histogram
	Slowest      time.Duration // of those lags, exactly
	Verifying    time.Duration
	// These tell the load's and the machine's delays from the servers': see [tally.explain].
	Stalls []time.Duration // the longest of each process
	Behind time.Duration   // the most that a worker was late to send or to read
	Stolen float64         // the share of the cores that a virtual machine's host took
}

func newTally() *tally {
	return &tally{Rounds: map[uint64]*roundTally{}, Digests: map[uint64]spec.Hash{}}
}

func (t *tally) round(number uint64) *roundTally {
	round := t.Rounds[number]
	if round == nil {
		round = new(roundTally)
		t.Rounds[number] = round
	}
	return round
}

func (t *tally) wrong(format string, args ...any) {
	t.Counts[wrong]++
	if len(t.Examples) < maxExamples {
		t.Examples = append(t.Examples, fmt.Sprintf(format, args...))
	}
}

// add takes in what another part of the load saw, and leaves the window alone.
func (t *tally) add(o *tally) {
	t.Crowd, t.CPU, t.Verified = t.Crowd+o.Crowd, t.CPU+o.CPU, t.Verified+o.Verified
	t.Examples = append(t.Examples, o.Examples...)
	for i, n := range o.Counts {
		t.Counts[i] += n
	}
	t.Held, t.HeldUnread = t.Held+o.Held, t.HeldUnread+o.HeldUnread
	t.Late.Merge(&o.Late)
	t.Queued.Merge(&o.Queued)
	t.UnreadAnswers.Merge(&o.UnreadAnswers)
	t.UnreadRounds.Merge(&o.UnreadRounds)
	for number, theirs := range o.Rounds {
		ours := t.round(number)
		ours.Reads.Merge(&theirs.Reads)
		ours.Lag.Merge(&theirs.Lag)
		ours.Arrival.Merge(&theirs.Arrival)
		ours.Verifying, ours.Slowest = max(ours.Verifying, theirs.Verifying), max(ours.Slowest, theirs.Slowest)
		ours.Stalls = append(ours.Stalls, theirs.Stalls...)
		ours.Behind, ours.Stolen = max(ours.Behind, theirs.Behind), max(ours.Stolen, theirs.Stolen)
	}
	for number, theirs := range o.Digests {
		if ours, ok := t.Digests[number]; ok && ours != theirs {
			t.wrong("two processes of the load got different answers for round %d", number)
		}
		t.Digests[number] = theirs
	}
}

// merge adds up the tallies of processes that shared a window.
func merge(tallies []*tally) (*tally, error) {
	sum := newTally()
	sum.First, sum.Last, sum.Window = tallies[0].First, tallies[0].Last, tallies[0].Window
	for _, t := range tallies {
		if t.First != sum.First {
			return nil, fmt.Errorf("the windows begin with rounds %d and %d; give every load the same --start",
				sum.First, t.First)
		}
		sum.Last = min(sum.Last, t.Last)
		sum.add(t)
	}
	return sum, nil
}

// A Result is what a load saw.
type Result struct {
	Seconds  float64 `json:"seconds"`
	Answered int64   `json:"reads_answered"`
	Refused  int64   `json:"reads_refused"`     // 404, 429 or 503, at the last try
	Failed   int64   `json:"reads_failed"`      // no answer at all
	Unsent   int64   `json:"reads_unsent"`      // those of them that never left the load
	Retried  int64   `json:"reads_retried"`     // at another server
	Stale    int64   `json:"stale_latest"`      // older than a round that the same server had served
	NoLatest int64   `json:"no_latest_in_halt"` // answered with a 503, as the API has it
	// Ahead counts the reads of a due round that their server had not served yet. It may hold
	// these, and that time counts.
	Ahead int64 `json:"reads_ahead"`
	Read  Times `json:"read_ms"` // from the scheduled time; infinite if refused or failed

	Deliveries int64 `json:"deliveries"` // that were owed to the crowd
	Missed     int64 `json:"missed"`
	Moved      int64 `json:"waiters_moved"` // to another server
	// Lag runs from the due time until a waiter has the round, plus the time
	// that its process took to verify that round once.
	Lag Times `json:"lag_ms"`
	// Arrival runs only until the round was in the waiter's socket.
	Arrival Times `json:"arrival_ms"`

	// This traffic of shipped waiters comes on top of the reads and the deliveries.
	Gaps    int64 `json:"rounds_read"` // since no stream had brought them
	Seals   int64 `json:"seals_asked"`
	Streams int64 `json:"streams_asked"`
	Copies  int64 `json:"second_copies"` // of rounds that the waiter had already
	// FromSecond counts the deliveries that did not come from the first server of the list.
	FromSecond int64 `json:"deliveries_by_second"`

	Connected int64 `json:"connections_made"` // during the window
	Resumed   int64 `json:"sessions_resumed"`

	Lies     int64    `json:"lies_refused"` // of the server that was made to lie
	Verified int      `json:"documents_verified"`
	Wrong    int64    `json:"wrong"` // answers that were invalid, different, early, or a bad refusal
	Examples []string `json:"wrong_examples,omitempty"`

	// The load's own health. Bottleneck is empty if the times can be laid to the servers.
	Late          Times   `json:"sent_late_ms"`
	Queued        Times   `json:"queued_ms"`         // while every connection was in use
	OwnQueue      float64 `json:"own_queue_share"`   // the part of that use in which the load had yet to read the answer
	UnreadAnswers Times   `json:"answers_unread_ms"` // from the kernel having an answer until the load read it
	UnreadRounds  Times   `json:"rounds_unread_ms"`  // the same for the crowd
	Cores         float64 `json:"cores_used"`
	Bottleneck    string  `json:"bottleneck,omitempty"`
	Stall         Millis  `json:"longest_stall_ms"` // of any of its processes
	Stolen        float64 `json:"stolen_share"`     // of the cores, by a virtual machine's host

	Rounds []RoundResult `json:"rounds"`

	tally *tally
}

// A RoundResult is one round's delivery, and the reads in the period after its due time.
type RoundResult struct {
	Round     uint64 `json:"round"`
	Read      Times  `json:"read_ms"`
	Lost      int64  `json:"reads_lost"` // refused or failed
	Lag       Times  `json:"lag_ms"`
	Arrival   Times  `json:"arrival_ms"`
	Slowest   Millis `json:"slowest_ms"`   // the greatest lag, without a histogram's rounding
	Verifying Millis `json:"verifying_ms"` // in the slowest process
	// Spoiled says whose doing it was, if the round lost anything or was very slow.
	Spoiled string `json:"spoiled_by,omitempty"`
}

func (t *tally) result() *Result {
	n := t.Counts
	r := &Result{
		Seconds: t.Window.Seconds(), Answered: n[answered], Refused: n[refused], Failed: n[failed], Retried: n[retried],
		Stale: n[stale], Ahead: n[ahead], Moved: n[moved], Lies: n[lies], NoLatest: n[noLatest], Gaps: n[gapsRead], Seals: n[sealsAsked],
		Streams: n[streamsAsked], Copies: n[copies], FromSecond: n[fromSecond], Connected: n[connected], Resumed: n[resumed],
		Verified: t.Verified, Wrong: n[wrong], Examples: t.Examples[:min(len(t.Examples), maxExamples)],
		Late: t.Late.Times(), Queued: t.Queued.Times(), Cores: t.CPU / max(t.Window.Seconds(), 1),
		UnreadAnswers: t.UnreadAnswers.Times(), UnreadRounds: t.UnreadRounds.Times(), Unsent: n[unsent], tally: t,
	}
	var reads, lag, arrival Histogram
	for _, round := range t.Rounds {
		reads.Merge(&round.Reads)
	}
	for number := t.First; number <= t.Last; number++ {
		round := *t.round(number)
		missed := int64(t.Crowd) - round.Lag.total()
		round.Lag[bucket(Forever)] += missed
		round.Arrival[bucket(Forever)] += missed
		lag.Merge(&round.Lag)
		arrival.Merge(&round.Arrival)
		r.Deliveries, r.Missed = r.Deliveries+int64(t.Crowd), r.Missed+missed
		one := RoundResult{Round: number, Read: round.Reads.Times(), Lost: round.Reads[bucket(Forever)],
			Lag: round.Lag.Times(), Arrival: round.Arrival.Times(), Verifying: millis(round.Verifying), Slowest: millis(round.Slowest)}
		if missed > 0 {
			one.Slowest = Never
		}
		one.Spoiled = t.explain(one)
		r.Rounds = append(r.Rounds, one)
		r.Stall = max(r.Stall, millis(slices.Max(append(round.Stalls, 0))))
		r.Stolen += round.Stolen / float64(t.Last-t.First+1)
	}
	r.Read, r.Lag, r.Arrival = reads.Times(), lag.Times(), arrival.Times()
	r.OwnQueue = float64(t.HeldUnread) / float64(max(t.Held, 1))
	r.Bottleneck = r.bottleneck(n[starved])
	return r
}

// bottleneck blames the load if it took over 5 ms, and over a quarter, of a figure's p99.
func (r *Result) bottleneck(starved int64) string {
	large := func(own, whole Millis) bool { return own > 5 && own > whole/4 }
	switch {
	case starved > 0:
		return fmt.Sprintf("the load lacked a file or a port for %d connections", starved)
	case large(max(r.Late.P99, r.UnreadAnswers.P99, r.Queued.P99*Millis(r.OwnQueue)), r.Read.P99):
		return "the load got too little CPU to send reads and take answers on time"
	case large(r.Lag.P99-r.Arrival.P99, r.Lag.P99):
		return "the load got too little CPU to take and verify rounds on time"
	case r.Queued.P50 > 1: // and not only in the moments when a server stalls
		return "most reads waited for a free connection; unless the servers are full, try more --connections"
	}
	return ""
}

// Print writes the result as a table.
func (r *Result) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	row := func(format string, args ...any) { fmt.Fprintf(table, format+"\n", args...) }
	if r.Answered+r.Refused+r.Failed > 0 {
		row("reads\t%d answered, %.0f a second; %d refused, %d failed, %d retried, %d stale, %d ahead of their server",
			r.Answered, float64(r.Answered)/r.Seconds, r.Refused, r.Failed, r.Retried, r.Stale, r.Ahead)
		if r.Unsent > 0 {
			row("  of those that failed\t%d were never sent, for want of a free connection", r.Unsent)
		}
		row("read time\t%v", r.Read)
		row("  of which, at p99\tsent late %v ms, queued for a connection %v ms (%.0f%% the load's doing), answer unread %v ms",
			r.Late.P99, r.Queued.P99, 100*r.OwnQueue, r.UnreadAnswers.P99)
		r.printReadsByRound(row)
	}
	if r.Deliveries > 0 {
		r.printCrowd(row)
	}
	if r.Connected > 0 {
		row("new connections\t%d, of which %d resumed a TLS session", r.Connected, r.Resumed)
	}
	row("wrong answers\t%d; %d documents verified, and all others compared", r.Wrong, r.Verified)
	if r.NoLatest > 0 {
		row("no latest in the halt\t%d answers", r.NoLatest)
	}
	if r.Lies > 0 {
		row("lies refused\t%d", r.Lies)
	}
	for _, example := range r.Examples {
		row("\t%s", example)
	}
	row("the load itself\t%.1f cores; longest stall %v ms; the host took %.1f%% of the machine", r.Cores, r.Stall, 100*r.Stolen)
	r.printSpoiled(row)
	if r.Bottleneck != "" {
		row("THE LOAD WAS A BOTTLENECK\t%s", r.Bottleneck)
	}
	table.Flush()
}

// printSpoiled names the few rounds that came off worst.
func (r *Result) printSpoiled(row func(format string, args ...any)) {
	spoiled := slices.DeleteFunc(slices.Clone(r.Rounds), func(round RoundResult) bool { return round.Spoiled == "" })
	slices.SortStableFunc(spoiled, func(a, b RoundResult) int { return cmp.Compare(max(b.Lag.P99, b.Read.P99), max(a.Lag.P99, a.Read.P99)) })
	for _, round := range spoiled[:min(len(spoiled), maxExamples)] {
		row("ROUND %d WAS SPOILED\tby %s; lag p99 %v ms, read p99 %v ms, %d reads lost",
			round.Round, round.Spoiled, round.Lag.P99, round.Read.P99, round.Lost)
	}
	if len(spoiled) > maxExamples {
		row("\tand so were %d more", len(spoiled)-maxExamples)
	}
}

func (r *Result) printReadsByRound(row func(format string, args ...any)) {
	var p99s []Millis
	for _, round := range r.Rounds {
		p99s = append(p99s, round.Read.P99)
	}
	slices.Sort(p99s)
	if n := len(p99s); n > 0 {
		row("read p99 by round\tbest %v ms, median %v ms, worst %v ms", p99s[0], p99s[n/2], p99s[n-1])
	}
}

func (r *Result) printCrowd(row func(format string, args ...any)) {
	row("deliveries to waiters\t%d, missed %d; %d moves to another server", r.Deliveries, r.Missed, r.Moved)
	if r.Streams+r.Copies > 0 {
		row("their extra traffic\t%d further copies; asked for %d streams, %d seals, %d rounds; a later rank led %d times",
			r.Copies, r.Streams, r.Seals, r.Gaps, r.FromSecond)
	}
	row("lag, verified\t%v", r.Lag)
	row("  until it was in the socket\t%v", r.Arrival)
	byLag := func(a, b RoundResult) int { return cmp.Compare(a.Lag.P99, b.Lag.P99) }
	rounds := slices.SortedFunc(slices.Values(r.Rounds), byLag)
	worst, middle := rounds[len(rounds)-1], rounds[len(rounds)/2]
	row("lag p99 by round\tbest %v ms, median %v ms (first waiter %v), worst %v ms (round %d of %d)",
		rounds[0].Lag.P99, middle.Lag.P99, middle.Lag.Min, worst.Lag.P99, worst.Round-r.Rounds[0].Round+1, len(rounds))
}

// Save writes all that [Merge] needs to add this result to those of other machines.
func (r *Result) Save(w io.Writer) error { return gob.NewEncoder(w).Encode(r.tally) }

// Merge adds up one or more saved results of loads that shared a window.
func Merge(saved ...io.Reader) (*Result, error) {
	var tallies []*tally
	for i, from := range saved {
		t := newTally()
		if err := gob.NewDecoder(from).Decode(t); err != nil {
			return nil, fmt.Errorf("result %d of %d cannot be read: %w", i+1, len(saved), err)
		}
		tallies = append(tallies, t)
	}
	sum, err := merge(tallies)
	if err != nil {
		return nil, err
	}
	return sum.result(), nil
}
