package status

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/reveal"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/version"
	"tallyglass.example/tallyglass/internal/wire"
)

const (
	tick = time.Second
	// A longer gap between ticks means that this process was paused. A shorter
	// pause cannot make a round look as late as a halt does.
	pause = 2500 * time.Millisecond
)

// Config is what a Watch observes.
type Config struct {
	Chain    *beacon.Chain
	Self     int
	Net      wire.Network
	Head     func() store.Head
	Voting   func() bool
	Refused  func(member int) error
	Evidence func(member int) []string
	Now      func() time.Time // the wall clock; intervals are by the monotonic one
	Log      *slog.Logger
}

// A Watch keeps a member's report, at most a second old.
type Watch struct {
	Config
	started time.Time     // by the wall clock
	quiet   time.Duration // longer than any gap between a sound member's shares
	peers   []peer        // by member, this one included
	report  atomic.Pointer[published]

	// The rest belongs to Run.
	tickedAt, wokeAt time.Time // wokeAt ends the last pause, or is the start
	round            uint64
	storedAt         time.Time
	lag              time.Duration
	ownShareAt       time.Time // as of the last tick, so that others' have had time to arrive
	pulsedAt         time.Time
	voting           bool // as last told
	logged           logged
}

// New returns a watch whose report has every other member unreachable.
func New(cfg Config) *Watch {
	w := &Watch{
		Config: cfg, started: cfg.Now(), quiet: max(5*time.Second, 2*cfg.Chain.Period()+time.Second),
		peers: make([]peer, cfg.Chain.Size()), round: cfg.Head().Round, storedAt: time.Now(),
		tickedAt: time.Now(), wokeAt: time.Now(),
	}
	for i := range w.peers {
		w.peers[i].init(w.started)
	}
	w.update(nil)
	return w
}

// Report returns the newest report, which must not be changed.
func (w *Watch) Report() *Report { return w.report.Load().report }

// JSON returns the newest report's bytes, which are rendered only if wanted.
func (w *Watch) JSON() []byte { return w.report.Load().json() }

type published struct {
	report *Report
	json   func() []byte
}

// Run keeps the report, and sends pulses, until ctx ends.
func (w *Watch) Run(ctx context.Context) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		head := w.Head()
		if head.Round != w.round {
			w.round, w.storedAt, w.lag = head.Round, time.Now(), w.Now().Sub(w.Chain.Due(head.Round))
		}
		select {
		case <-ctx.Done():
			return
		case <-head.Changed:
		case <-ticker.C:
			linked := w.Net.Peers()
			w.pulse(linked)
			w.update(linked)
			w.log(w.Report())
		}
	}
}

func (w *Watch) update(linked []int) {
	now, c := w.Now(), w.Chain
	if time.Since(w.tickedAt) > pause {
		w.wokeAt = time.Now()
	}
	w.tickedAt = time.Now()
	sealed := c.RoundsThrough(w.Head().Sealed)
	overdue := now.Sub(c.Due(w.round + 1))
	r := &Report{
		Chain: c.Hash(), ViewOf: c.Members[w.Self].Name, Time: stamp(now), Started: stamp(w.started),
		State: w.state(overdue), Round: w.round, LagMS: max(0, w.lag, overdue).Milliseconds(),
		SealedRound: sealed, SealedAheadMS: c.Due(sealed).Sub(now).Milliseconds(),
		Quorum: c.Quorum(), Margin: -c.Quorum(),
	}
	missing := []string{}
	for i := range w.peers {
		m := w.judge(i, i == w.Self || slices.Contains(linked, i), r.State == Halted)
		if r.Members = append(r.Members, m); m.State == OK {
			r.Margin++
		} else {
			missing = append(missing, m.Name)
		}
	}
	if r.State == Halted {
		// A round that was itself overdue may be followed at once.
		r.Halt = &Halt{Since: stamp(c.Due(w.round).Add(max(c.Period(), w.lag))), Why: explain(r), Missing: missing}
	}
	w.report.Store(&published{r, sync.OnceValue(r.JSON)})
	_, w.ownShareAt = w.peers[w.Self].lastShare()
}

func (w *Watch) state(overdue time.Duration) string {
	switch late := overdue > 3*time.Second; {
	case late && time.Since(w.storedAt) > w.quiet && !w.behind() && !w.waking():
		return Halted
	case late:
		return CatchingUp
	case w.round == 0 && overdue < 0:
		return Waiting
	}
	return OnTime
}

// waking reports whether this member has yet to listen for long enough since a
// pause. What it did not hear meanwhile says nothing of the others.
func (w *Watch) waking() bool { return time.Since(w.wokeAt) <= w.quiet }

// behind reports whether an honest member is far ahead of this one.
func (w *Watch) behind() bool {
	ahead := 0
	for i := range w.peers {
		if round, at := w.peers[i].lastShare(); round > w.round+reveal.Pipeline && time.Since(at) < w.quiet {
			ahead++
		}
	}
	return ahead > beacon.Faults(w.Chain.Size())
}

func explain(r *Report) string {
	switch {
	case r.Margin < 0:
		return fmt.Sprintf("%d members are needed, and %s sees only %d take part", r.Quorum, r.ViewOf, r.Quorum+r.Margin)
	case r.SealedRound <= r.Round:
		return fmt.Sprintf("round %d is not sealed yet, though enough members take part", r.Round+1)
	}
	return fmt.Sprintf("round %d is sealed and enough members take part, so suspect %s's clock or disk, or wrong shares", r.Round+1, r.ViewOf)
}

func (w *Watch) judge(member int, linked, halted bool) Member {
	m := Member{Name: w.Chain.Members[member].Name, State: OK, Reachable: linked, Evidence: w.Evidence(member)}
	p := &w.peers[member]
	p.mu.Lock()
	defer p.mu.Unlock()
	if member == w.Self {
		p.heardAt, p.abstains, p.version, p.offsetMS = time.Now(), !w.Voting(), version.String(), new(int64)
	}
	// A member owes a share only while this one is sending its own. During a
	// halt there may be none to send, but then every live member keeps asking.
	owes := time.Since(w.ownShareAt) < w.quiet && w.ownShareAt.Sub(p.shareAt) > w.Chain.Period()/2
	var ago time.Duration
	switch refused := w.Refused(member); {
	case !linked && refused != nil:
		m.State, m.Detail = Incompatible, refused.Error()
	case !linked:
		m.State = Unreachable
	case owes && time.Since(p.shareAt) > w.quiet:
		m.State, ago = Silent, min(time.Since(p.shareAt), w.quiet+tick)
	case halted && time.Since(p.heardAt) > w.quiet:
		m.State, ago = Silent, w.quiet
	case time.Since(p.liedAt) < w.Chain.Period()*reveal.Grudge:
		m.State = Lying
	case p.abstains:
		m.State = Abstaining
	}
	if m.State == OK {
		p.failedAt = time.Time{}
	} else if p.failedAt.IsZero() {
		p.failedAt = w.Now().Add(-ago)
	}
	m.Since, m.LastShare, m.ClockOffsetMS, m.Version = stamp(p.failedAt), p.share, p.offsetMS, p.version
	return m
}

func stamp(t time.Time) time.Time { return t.UTC().Truncate(time.Millisecond) }
