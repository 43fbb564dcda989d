package phases

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	// late is the lag beyond which a round is logged and counted. By then, even a quiet member expects to have it.
	late = 750 * time.Millisecond
	// patience is how many beats after a round was served its shares still count. Beats stop while the process does.
	patience = 5
	// linkUp is how long after its start a member may lack shares only because it has no link yet.
	linkUp = 5 * time.Second
	// leastStall is how late a beat must come to show that the process stood still.
	leastStall = 20 * time.Millisecond

	// So many late rounds are logged at once, and after that one in each interval.
	logBurst    = 10
	logInterval = time.Minute
)

// Run counts each round, and logs it if it was late, until ctx ends.
func (n *Notes) Run(ctx context.Context) {
	n.lines = rate.NewLimiter(rate.Every(logInterval), logBurst)
	var served [patience]uint64 // the newest round at each of the last beats
	for beat := 0; n.awaitBeat(ctx); beat++ {
		for _, e := range n.settle(served[beat%patience]) {
			// A server that catches up is not to blame for the time in which it did not run.
			if n.Chain.Due(e.round).After(n.startedAt()) {
				n.judge(&e)
			}
			n.lastRound = max(n.lastRound, e.round)
		}
		served[beat%patience] = n.newestServed()
	}
}

// awaitBeat is false if ctx ends. If it wakes late, the rounds that were due meanwhile are not to be laid to others.
func (n *Notes) awaitBeat(ctx context.Context) bool {
	wait := offpeak.UntilBeat(n.Chain.Params, n.Now(), offpeak.Beat)
	beat := n.Now().Add(wait)
	if !delay.Sleep(ctx, wait) {
		return false
	}
	if now := n.Now(); now.Sub(beat) > leastStall {
		n.update(0, min(n.Chain.RoundAt(now), n.horizon()), func(e *entry) {
			if !e.has(Served) || e.reached[Served].At.After(beat) {
				e.stall = max(e.stall, now.Sub(beat))
			}
		})
	}
	return true
}

// settle closes the notes up to a round, and returns those that were open.
func (n *Notes) settle(last uint64) (closed []entry) {
	n.mu.Lock()
	if n.displaced.round > 0 {
		closed, last, n.displaced = []entry{n.displaced}, max(last, n.displaced.round), entry{}
	}
	n.mu.Unlock()
	n.update(0, last, func(e *entry) {
		if e.has(Served) {
			closed = append(closed, *e)
		}
		e.shares, n.settled = nil, e.round
	})
	slices.SortFunc(closed, func(a, b entry) int { return cmp.Compare(a.round, b.round) })
	return closed
}

func (n *Notes) judge(e *entry) {
	var took [count]time.Duration
	var lag time.Duration
	for phase := range count {
		if e.has(phase) {
			took[phase] = max(0, n.lag(e, phase)-lag)
			lag += took[phase]
			n.lags.WithLabelValues(phase.String()).Observe(lag.Seconds())
		}
	}
	// A quiet member is sent no shares, and one that was itself late cannot tell when they came.
	if e.active && n.linkedFor(e) && took[Released] <= late && !e.stoodStill(took[Arrived]) {
		n.countShares(e)
	}
	// A round that mostly waited for the one before it is late for the same reason, wherever it did its waiting.
	behind := n.lastServed.Sub(n.Chain.Due(e.round))
	if behind <= lag/2 {
		n.cause = Phase(slices.Index(took[:], slices.Max(took[:])))
	}
	if lag > late {
		// So were the rounds before it, if a backlog was too long for the notes.
		unnoted := e.round - 1 - min(e.round-1, max(n.lastRound, n.Chain.RoundAt(n.startedAt())))
		n.unlogged += int(unnoted)
		n.lateRounds.WithLabelValues(n.cause.String()).Add(float64(1 + unnoted))
		n.logLate(e, took[n.cause], behind > 0)
	}
	n.lastServed = e.reached[Served].At
}

func (n *Notes) linkedFor(e *entry) bool { return n.Chain.Due(e.round).Sub(n.startedAt()) > linkUp }

// stoodStill reports whether the process's own stall was much of a wait, or all that made it late.
func (e *entry) stoodStill(wait time.Duration) bool {
	return e.stall > max(0, min(wait/4, wait-late-leastStall))
}

func (e *entry) shareOf(peer int) (delay time.Duration, came bool) {
	if peer < len(e.shares) {
		delay = e.shares[peer]
	}
	return delay, delay > 0
}

func (n *Notes) countShares(e *entry) {
	others := n.Others(e.round)
	if !maps.Equal(others, n.counted) { // or those who have left would stay for good
		n.counted = others
		n.shareDelays.Reset()
		n.sharesMissed.Reset()
	}
	for peer, name := range others {
		delays, missed := n.shareDelays.WithLabelValues(name), n.sharesMissed.WithLabelValues(name)
		if delay, came := e.shareOf(peer); came {
			delays.Observe(delay.Seconds())
		} else {
			missed.Inc()
		}
	}
}

// past is what Run remembers of earlier rounds.
type past struct {
	lines      *rate.Limiter
	unlogged   int       // late rounds since the last line
	lastRound  uint64    // that was settled
	lastServed time.Time // of the round before
	cause      Phase     // that took longest in that round
}

func (n *Notes) logLate(e *entry, took time.Duration, inBacklog bool) {
	// A backlog must leave lines for the next trouble.
	if (inBacklog && n.lines.Tokens() < logBurst) || !n.lines.Allow() {
		n.unlogged++
		return
	}
	line := []any{
		"round", e.round, "lag_ms", n.lag(e, Served).Milliseconds(),
		"phase", n.cause.String(), "phase_ms", took.Milliseconds(),
	}
	switch {
	case e.stoodStill(took):
		line = append(line, "stood_still_ms", e.stall.Milliseconds())
	case n.cause == Served:
		line = append(line, "readers", e.readers)
	case n.cause == Arrived && e.from != "":
		line = append(line, "last", []string{e.from})
	case n.cause == Arrived && n.Others != nil && !e.active:
		line = append(line, "quiet", true) // it got shares only when it asked, so their times show nothing
	case n.cause == Arrived && n.Others != nil && n.linkedFor(e):
		last, missing := n.awaited(e)
		line = append(line, "last", last, "missing", missing)
	}
	if n.unlogged > 0 {
		line = append(line, "unlogged", n.unlogged)
	}
	n.unlogged = 0
	n.Log.Warn("a round was late", line...)
}

// awaited names the members whose shares came in the last tenth of the wait or after it, and those whose did not come.
func (n *Notes) awaited(e *entry) (last, missing []string) {
	last, missing = []string{}, []string{}
	for peer, name := range n.Others(e.round) {
		if delay, came := e.shareOf(peer); !came {
			missing = append(missing, name)
		} else if delay > n.lag(e, Arrived)/10*9 {
			last = append(last, name)
		}
	}
	slices.Sort(last)
	slices.Sort(missing)
	return last, missing
}

type metrics struct {
	lags, shareDelays        *prometheus.HistogramVec
	lateRounds, sharesMissed *prometheus.CounterVec
	counted                  map[int]string // the members that those two name
}

func newMetrics() metrics {
	m := metrics{
		lags: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tallyglass_round_lag_seconds", Help: "From a round's due time until it reached a phase.",
			Buckets: []float64{0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.25, 0.5, 1, 2, 5, 10, 30, 60, 120, 300, 600},
		}, []string{"phase"}),
		lateRounds: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tallyglass_late_rounds_total", Help: "Rounds over 750 ms late, by the phase that took longest.",
		}, []string{"phase"}),
		shareDelays: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tallyglass_member_share_delay_seconds", Help: "From a round's due time until a member's share came.",
			Buckets: []float64{0.25, 1}, // few, since each is a series for every member
		}, []string{"member"}),
		sharesMissed: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tallyglass_member_shares_missed_total", Help: "Shares that had not come 5 s after their round.",
		}, []string{"member"}),
	}
	for phase := range count { // from zero, so that the first shows as a rise
		m.lags.WithLabelValues(phase.String())
		m.lateRounds.WithLabelValues(phase.String())
	}
	return m
}

// Collectors returns the metrics.
func (n *Notes) Collectors() []prometheus.Collector {
	return []prometheus.Collector{n.lags, n.lateRounds, n.shareDelays, n.sharesMissed}
}
