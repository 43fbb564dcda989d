package clients

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// promisedWait is how often the beacon promises a new round.
const promisedWait = 5 * time.Second

// A record collects what happens in the window, and ignores the rest.
type record struct {
	chain       *beacon.Chain
	first, last uint64
	handshakes  []atomic.Int64 // by client

	mu           sync.Mutex
	rounds       []roundRecord
	reads, wrong int
	examples     []string
}

type roundRecord struct {
	Round
	lags  []time.Duration
	bytes []byte // as the first client had them
}

func newRecord(chain *beacon.Chain, first, last uint64, clients int) *record {
	return &record{chain: chain, first: first, last: last,
		handshakes: make([]atomic.Int64, clients), rounds: make([]roundRecord, last-first+1)}
}

// note changes a round's record under the lock, if that round is in the window.
func (r *record) note(round uint64, change func(*roundRecord)) {
	if r.first <= round && round <= r.last {
		r.mu.Lock()
		defer r.mu.Unlock()
		change(&r.rounds[round-r.first])
	}
}

func (r *record) lie() { r.note(r.chain.RoundAt(time.Now()), func(kept *roundRecord) { kept.Lies++ }) }

// watch records one client's rounds. After an error or a round out of order, the rest count as missed.
func (r *record) watch(rounds iter.Seq2[*beacon.Round, error], next uint64, wrongClock bool) {
	before := r.chain.Due(next - 1)
	for got, err := range rounds {
		now := time.Now()
		if err != nil || !r.judge(got, got.Number == next) {
			return
		}
		r.note(next, func(kept *roundRecord) {
			lag, wait := now.Sub(r.chain.Due(next)), now.Sub(before)
			kept.lags, kept.LongestWait = append(kept.lags, lag), max(kept.LongestWait, millis(wait))
			if wait >= promisedWait {
				kept.LongWaits++
			}
			if wrongClock {
				kept.SlowestWrongClock = max(kept.SlowestWrongClock, millis(lag))
			}
		})
		if next == r.last {
			return
		}
		next, before = next+1, now
	}
}

// judge counts a round as wrong if it was not the expected one, or if another client had other bytes for it.
func (r *record) judge(got *beacon.Round, expected bool) bool {
	encoded, same := append(got.Bytes(), got.Randomness[:]...), true
	r.note(got.Number, func(kept *roundRecord) {
		if kept.bytes == nil {
			kept.bytes, kept.Randomness = encoded, got.Randomness
		}
		same = bytes.Equal(kept.bytes, encoded)
	})
	if !expected || !same {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.wrong++
		r.example(fmt.Sprintf("round %d was wrong (expected: %v, the same as others had: %v)", got.Number, expected, same))
	}
	return expected && same
}

// example keeps the first few. The caller holds the lock.
func (r *record) example(text string) {
	if len(r.examples) < 50 {
		r.examples = append(r.examples, time.Now().Format(time.TimeOnly)+" "+text)
	}
}

// read records the outcome of asking for a round, or for the latest if wanted is 0.
func (r *record) read(planned time.Time, wanted uint64, got *beacon.Round, err error) {
	took := time.Since(planned)
	if err == nil && wanted == 0 {
		r.judge(got, planned.Sub(r.chain.Due(got.Number)) <= promisedWait)
	} else if err == nil {
		r.judge(got, got.Number == wanted)
	}
	r.note(r.chain.RoundAt(planned), func(kept *roundRecord) {
		r.reads++
		kept.SlowestRead = max(kept.SlowestRead, millis(took))
		if err != nil {
			kept.FailedReads++
		}
		if err != nil && kept.FailedReads == 1 {
			r.example("a read failed: " + err.Error())
		}
	})
}

// meter notes each period's handshakes, and how short of CPU this process was, and prints rounds as their grace ends.
func (r *record) meter(ctx context.Context, progress io.Writer) {
	const nap = 10 * time.Millisecond
	if progress == nil {
		progress = io.Discard
	}
	fmt.Fprintln(progress, heading)
	var counted int64
	for round, printed := r.first-1, r.first-1; printed < r.last; round++ {
		var stall time.Duration
		began, used := time.Now(), cpuTime()
		for ctx.Err() == nil && r.chain.RoundAt(time.Now()) <= round {
			wake := time.Now().Add(nap)
			delay.Sleep(ctx, nap)
			stall = max(stall, time.Since(wake))
		}
		r.note(round, func(kept *roundRecord) { // the first round's count includes all before it
			kept.Stall, kept.Cores = millis(stall), float64(cpuTime()-used)/float64(time.Since(began)+1)
			for i := range r.handshakes {
				n := r.handshakes[i].Load()
				kept.Handshakes, kept.MostHandshakes = kept.Handshakes+n, max(kept.MostHandshakes, n)
			}
			kept.Handshakes, counted = kept.Handshakes-counted, kept.Handshakes
		})
		for ; printed < r.last && time.Since(r.chain.Due(printed+2)) >= grace; printed++ {
			r.round(printed + 1).print(progress)
		}
		if ctx.Err() != nil {
			return
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (r *record) round(number uint64) (round Round) {
	r.note(number, func(kept *roundRecord) {
		round = kept.Round
		round.Number, round.Due, round.Missed = number, r.chain.Due(number), len(r.handshakes)-len(kept.lags)
		slices.Sort(kept.lags)
		if n := len(kept.lags); n > 0 {
			round.Fastest, round.Median = millis(kept.lags[0]), millis(kept.lags[n/2])
			round.P99, round.Slowest = millis(kept.lags[n*99/100]), millis(kept.lags[n-1])
		}
	})
	return round
}

// result is for when all the clients have ended.
func (r *record) result(last uint64) *Result {
	result := &Result{Clients: len(r.handshakes), Reads: r.reads, Wrong: r.wrong, Examples: r.examples}
	for number := r.first; number <= last; number++ {
		round := r.round(number)
		result.Rounds = append(result.Rounds, round)
		result.Missed += round.Missed
		result.FailedReads += round.FailedReads
		result.Slowest, result.SlowestRead = max(result.Slowest, round.Slowest), max(result.SlowestRead, round.SlowestRead)
		result.LongestWait = max(result.LongestWait, round.LongestWait)
	}
	return result
}
