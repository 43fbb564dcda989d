package draws

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"
)

// never is the time of whatever was refused, failed or came wrong.
const never = time.Duration(math.MaxInt64)

// Times are how long some things took.
type Times []time.Duration

func (t Times) String() string {
	if len(t) == 0 {
		return "none"
	}
	slices.Sort(t)
	at := func(q float64) string {
		if d := t[int(math.Ceil(q*float64(len(t))))-1]; d != never {
			return d.Round(time.Millisecond).String()
		}
		return "never"
	}
	return fmt.Sprintf("p50 %s, p99 %s, max %s, of %d", at(0.5), at(0.99), at(1), len(t))
}

// A Result is what a run measured.
type Result struct {
	Draws     Times
	ByQuarter [4]Times // of the window; they grow if the chain falls behind
	Series    Times    // from each game's round being due
	Rounds    Times    // the chain's own lag
	Failures  int
	First     error // of those

	mu sync.Mutex
}

func (r *Result) note(err error, took time.Duration, into ...*Times) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.Failures, r.First, took = r.Failures+1, cmp.Or(r.First, err), never
	}
	for _, times := range into {
		*times = append(*times, took)
	}
}

// Print writes the result for people.
func (r *Result) Print(w io.Writer) {
	fmt.Fprintf(w, "from submission to result  %v\n", r.Draws)
	for i, times := range r.ByQuarter {
		fmt.Fprintf(w, "  submitted in quarter %d   %v\n", i+1, times)
	}
	fmt.Fprintf(w, "a series, after its round  %v\n", r.Series)
	fmt.Fprintf(w, "the chain's lag            %v\n", r.Rounds)
	if r.Failures > 0 {
		fmt.Fprintf(w, "FAILED                     %d, first with: %v\n", r.Failures, r.First)
	} else {
		fmt.Fprintln(w, "receipts                   all checked again by a player's own client")
	}
}
