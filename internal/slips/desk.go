// Package slips is what members and mirrors share of postmarks: when a slip is timely,
// why one is refused, and the desk at which organisers hand them in.
package slips

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tallyglass.example/tallyglass/internal/spec"
)

const (
	// Patience is how long a server tries to get a postmark.
	Patience = 3 * time.Second
	// Unlisted is how many slips of organisers whom nobody has listed a whole committee signs for one round.
	Unlisted = 480
	// mostTries bounds what one slip can cost. Whoever has seen it can send it again.
	mostTries = 3
)

// The reasons for which a properly signed slip gets no postmark.
var (
	ErrEarly    = errors.New("this slip's round is too far off; send it again nearer the time")
	ErrLate     = errors.New("this slip's round may be known too soon; make a slip for a later round, with new numbers")
	ErrUsed     = errors.New("this key has another slip for that round, or its numbers do not rise with its rounds")
	ErrFull     = errors.New("this server can bring no more slips for that round; ask another")
	ErrBusy     = errors.New("this server has had too many slips for that round, or this one too often; ask another")
	ErrUnready  = errors.New("this server cannot sponsor a slip for that round now; ask another")
	ErrNoQuorum = errors.New("no quorum has signed this slip in time")
)

var outcomes = map[error]string{
	nil: "postmarked", ErrEarly: "early", ErrLate: "late", ErrUsed: "used", ErrFull: "full", ErrBusy: "busy",
	ErrUnready: "unready", ErrNoQuorum: "no_quorum",
}

// Horizon returns how long before its round a slip may be signed.
func Horizon(p spec.Params) time.Duration { return max(12*time.Second, 6*p.Period()) }

// CheckTime refuses a round that is beyond the horizon, or due within a period. No share leaves sooner than that.
func CheckTime(p spec.Params, round uint64, now time.Time) error {
	switch left := p.Due(round).Sub(now); {
	case left <= p.Period():
		return ErrLate
	case left > Horizon(p):
		return ErrEarly
	}
	return nil
}

// A Source gets a slip's postmark within [Patience], or fails with one of this package's errors.
type Source func(slip spec.SignedSlip, listed bool) (spec.Postmark, error)

// A Desk takes one slip for each key and round, and has all who bring it wait for one try. So a flood of requests is no
// flood at its source, and mirrors that follow each other pass no slip round for ever. It is safe for concurrent use.
type Desk struct {
	params  spec.Params
	listed  []spec.Hash
	now     func() time.Time
	source  Source
	answers *prometheus.CounterVec
	seconds prometheus.Histogram

	mu    sync.Mutex
	trays map[uint64]*tray // by round, while that is timely
}

type tray struct {
	tries    map[[32]byte]*try // each organiser's last
	unlisted int               // tries so far
}

type try struct {
	slip   spec.Slip
	number int

	done     chan struct{} // is closed under the desk's lock, once the rest is set
	postmark spec.Postmark
	err      error
}

// NewDesk returns a desk at which no flood can crowd the listed organisers out.
func NewDesk(p spec.Params, listed []spec.Hash, now func() time.Time, source Source) *Desk {
	d := &Desk{
		params: p, listed: listed, now: now, source: source, trays: map[uint64]*tray{},
		answers: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tallyglass_slips_total", Help: "Properly signed slips that were sent to this server, by what became of them.",
		}, []string{"outcome"}),
		seconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "tallyglass_postmark_seconds", Help: "How long this server took to get a postmark.",
			Buckets: []float64{0.1, 0.2, 0.4, 0.7, 1, 1.4, 2},
		}),
	}
	for _, outcome := range outcomes {
		d.answers.WithLabelValues(outcome)
	}
	return d
}

// Collectors returns the desk's metrics.
func (d *Desk) Collectors() []prometheus.Collector {
	return []prometheus.Collector{d.answers, d.seconds}
}

// Postmark returns that of a slip whose signature has been checked.
func (d *Desk) Postmark(slip spec.SignedSlip) (postmark spec.Postmark, err error) {
	defer func() { d.answers.WithLabelValues(outcomes[err]).Inc() }()
	listed := slices.Contains(d.listed, slip.Organiser)
	t, isNew, err := d.join(slip.Slip, listed)
	if err != nil {
		return nil, err
	}
	if isNew {
		began := time.Now()
		postmark, err := d.source(slip, listed)
		if err == nil {
			d.seconds.Observe(time.Since(began).Seconds())
		}
		d.mu.Lock()
		t.postmark, t.err = postmark, err
		close(t.done)
		d.mu.Unlock()
	}
	<-t.done
	return t.postmark, t.err
}

// join returns the try that is to answer a slip. If that is new, the caller must make it.
func (d *Desk) join(slip spec.Slip, listed bool) (t *try, isNew bool, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.now()
	if err := CheckTime(d.params, slip.Round, now); err != nil {
		return nil, false, err
	}
	if d.trays[slip.Round] == nil {
		maps.DeleteFunc(d.trays, func(round uint64, _ *tray) bool { return CheckTime(d.params, round, now) != nil })
		d.trays[slip.Round] = &tray{tries: map[[32]byte]*try{}}
	}
	in, number := d.trays[slip.Round], 1
	if last := in.tries[slip.Organiser]; last != nil {
		if last.slip != slip {
			return nil, false, ErrUsed
		} else if last.err == nil {
			return last, false, nil
		} else if last.number == mostTries {
			return nil, false, ErrBusy
		}
		number = last.number + 1
	}
	if !listed {
		if in.unlisted == Unlisted {
			return nil, false, ErrBusy
		}
		in.unlisted++
	}
	in.tries[slip.Organiser] = &try{slip: slip, number: number, done: make(chan struct{})}
	return in.tries[slip.Organiser], true, nil
}
