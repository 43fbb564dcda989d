package leases

import (
	"fmt"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/load"
)

// These are counted during the window.
const (
	copies = iota
	asks
	seals
	gaps
	refusals
	dials
	lies
	byLaterRank
	kinds
)

type counts [kinds]int64

func (c counts) String() string {
	return fmt.Sprintf("%d copies; %d asks, of which %d for seals, %d for skipped rounds, and %d refused; %d dials not made",
		c[copies], c[asks], c[seals], c[gaps], c[refusals], c[dials])
}

// A tally is what one worker saw.
type tally struct {
	counting bool
	counts   counts
	rounds   []roundTally // from the first that is owed
	wrongs   int64
	example  string
}

type roundTally struct {
	lag, arrival load.Histogram
	slowest      time.Duration
	delivered    int
}

func (t *tally) count(kind int) {
	if t.counting {
		t.counts[kind]++
	}
}

func (t *tally) wrong(format string, args ...any) {
	t.wrongs++
	if t.example == "" {
		t.example = fmt.Sprintf(format, args...)
	}
}

func (w *worker) falseCopy(server string, c spec.Copy) {
	if server == w.Liar {
		w.count(lies)
	} else {
		w.wrong("round %d from %s is false", c.Number, server)
	}
}

// deliver notes that a client has a round. Its lag runs until the crowd has compared it, not only until it arrived.
func (w *worker) deliver(round uint64, rank uint8, arrived time.Time) {
	due := w.chain.Due(round)
	if arrived.Before(due) {
		w.wrong("round %d came %v before it was due", round, due.Sub(arrived))
	}
	lag := w.clock.Sub(due)
	if round < w.first || round > w.last || lag > load.Grace+w.Overtime {
		return
	}
	t := &w.rounds[round-w.first]
	t.lag.Add(lag)
	t.arrival.Add(arrived.Sub(due))
	t.slowest, t.delivered = max(t.slowest, lag), t.delivered+1
	if rank > 0 {
		w.count(byLaterRank)
	}
	if round == w.last {
		w.done.Add(1)
	}
}

func (r *run) result(workers []*worker) (*load.Result, counts) {
	result := &load.Result{Seconds: r.Duration.Seconds()}
	var sum counts
	for _, a := range r.truth.falseEarly() {
		workers[0].wrong("piece %d of seal %d came early, and is false", a.Piece, a.Number)
	}
	for _, w := range workers {
		for kind, n := range w.counts {
			sum[kind] += n
		}
		if w.wrongs > 0 {
			result.Wrong, result.Examples = result.Wrong+w.wrongs, append(result.Examples, w.example)
		}
	}
	var lag, arrival load.Histogram
	for number := r.first; number <= r.last; number++ {
		t, verifying := r.sumRound(number, workers)
		one := load.RoundResult{
			Round: number, Lag: t.lag.Times(), Arrival: t.arrival.Times(),
			Slowest: load.Millis((t.slowest + verifying).Seconds() * 1000), Verifying: load.Millis(verifying.Seconds() * 1000),
		}
		if t.delivered < r.Waiters {
			one.Slowest = load.Never
		}
		lag.Merge(&t.lag)
		arrival.Merge(&t.arrival)
		result.Rounds, result.Verified = append(result.Rounds, one), result.Verified+min(1, t.delivered)
		result.Deliveries, result.Missed = result.Deliveries+int64(r.Waiters), result.Missed+int64(r.Waiters-t.delivered)
	}
	result.Lag, result.Arrival = lag.Times(), arrival.Times()
	result.Copies, result.FromSecond = max(0, sum[copies]-result.Deliveries), sum[byLaterRank]
	result.Seals, result.Gaps, result.Lies = sum[seals], sum[gaps], sum[lies]
	if own := result.Lag.P99 - result.Arrival.P99; own > 5 && own > result.Lag.P99/4 {
		result.Bottleneck = "the crowd got too little CPU to take its rounds on time"
	}
	return result, sum
}

// sumRound adds the time that a round took to verify to each of its lags, and counts what was missed as infinite.
func (r *run) sumRound(number uint64, workers []*worker) (sum roundTally, verifying time.Duration) {
	for _, w := range workers {
		t := &w.rounds[number-r.first]
		sum.lag.Merge(&t.lag)
		sum.arrival.Merge(&t.arrival)
		sum.slowest, sum.delivered = max(sum.slowest, t.slowest), sum.delivered+t.delivered
	}
	if known := r.truth.rounds[number].Load(); known != nil {
		verifying = known.took
	}
	sum.lag = sum.lag.Shifted(verifying)
	for range r.Waiters - sum.delivered {
		sum.lag.Add(load.Forever)
		sum.arrival.Add(load.Forever)
	}
	return sum, verifying
}
