// Package phases notes when each round reached each phase at a member, a mirror or a relay. From those
// notes come the metrics of lag, the log's line for a late round, and the tables of "tallylab bench".
//
// On a round's way, a note costs a reading of two clocks and a short lock. All else is done seconds later
// (settle.go). It only observes: nothing that a server does depends on it.
package phases

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"runtime"
	"strconv"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/host"
)

// A Phase is a step on a round's way through one server.
type Phase int

// The phases, in their order.
const (
	Released Phase = iota // a member's own share has left
	Arrived               // enough shares have come, or the opening
	Checked               // the opening is known to be right
	Stored                // it is on the disk, or in a relay's memory
	Served                // it has been written to the readers of rank 0, and to long polls
	count
)

func (p Phase) String() string {
	return [count]string{"released", "arrived", "checked", "stored", "served"}[p]
}

const (
	// Kept is how many of the newest rounds have notes.
	Kept = 512
	// Path is where the operator's port serves a [Report]. With ?from=ROUND, it leaves out earlier rounds.
	Path = "/debug/rounds"

	// sharesAhead is how far beyond the newest round shares are noted. A liar could otherwise displace any note.
	sharesAhead = 128
)

// Config is what Notes need.
type Config struct {
	Chain  *spec.Chain
	Newest uint64 // the round that the store held at the start
	Now    func() time.Time
	Log    *slog.Logger
	// Others gives the names of the other members who owe a share of a round, by peer. Only a member has it.
	Others func(round uint64) map[int]string
}

// Notes are safe for concurrent use. Where they are nil, nothing is noted.
type Notes struct {
	Config
	started time.Time // by the monotonic clock
	metrics
	past

	mu                       sync.Mutex
	checked, served, settled uint64 // the newest rounds that are so
	displaced                entry  // the oldest that was served, and lost its place before it was settled
	rounds                   [Kept]entry
}

type entry struct {
	round   uint64
	reached [count]Moment
	from    string
	readers int
	active  bool
	masks   Masks
	stall   time.Duration   // for which the process stood still before it served the round, at least
	shares  []time.Duration // by peer: how long after the due time its share came, or 0 if it has not
}

// Masks tells what became of a round's early shares at a member.
type Masks struct {
	Ready    float64 `json:"masks_ready_ms,omitempty"` // when they had been checked, since the due time
	Unmasked bool    `json:"unmasked,omitempty"`       // they opened the round
}

// A Moment is a time, with the CPU time that the process had used by then, if that was read.
type Moment struct {
	At  time.Time
	CPU time.Duration
}

// New returns empty notes, which give metrics and log lines once they are run.
func New(c Config) *Notes {
	return &Notes{Config: c, started: time.Now(), metrics: newMetrics(), served: c.Newest, settled: c.Newest}
}

// Moment returns the present one.
func (n *Notes) Moment() Moment {
	if n == nil {
		return Moment{}
	}
	return Moment{n.Now(), host.CPUTime()}
}

// Released notes that a member's shares of some rounds have left. If it is active, it expects everybody else's.
func (n *Notes) Released(first, last uint64, at time.Time, active bool) {
	moment := Moment{at, n.Moment().CPU}
	n.update(first, last, func(e *entry) {
		if !e.has(Released) && !e.has(Arrived) {
			e.reached[Released], e.active = moment, active
		}
	})
}

// Shares notes that a peer's shares of so many rounds have come. Only its first share of a round counts.
func (n *Notes) Shares(peer int, first uint64, rounds int) {
	if n == nil || rounds == 0 {
		return
	}
	now := n.Now()
	n.update(first, min(first+uint64(rounds)-1, n.horizon()), func(e *entry) {
		if peer >= len(e.shares) {
			e.shares = append(e.shares, make([]time.Duration, peer+1-len(e.shares))...)
		}
		if e.shares[peer] == 0 {
			e.shares[peer] = max(1, now.Sub(n.Chain.Due(e.round)))
		}
	})
}

// Checked notes that some rounds have proved right, when what proved them had arrived, and from which upstream.
func (n *Notes) Checked(first, last uint64, arrived Moment, from string) {
	now := n.Moment()
	n.update(first, last, func(e *entry) {
		if !e.has(Checked) {
			e.reached[Arrived], e.reached[Checked], e.from = arrived, now, from
			n.checked = max(n.checked, e.round)
		}
	})
}

// MasksReady notes that a quorum of a round's early shares have proved right.
func (n *Notes) MasksReady(round uint64) {
	now := n.Moment().At
	n.update(round, round, func(e *entry) { e.masks.Ready = inMS(now.Sub(n.Chain.Due(round))) })
}

// Unmasked notes that a round was opened with its early shares.
func (n *Notes) Unmasked(round uint64) {
	n.update(round, round, func(e *entry) { e.masks.Unmasked = true })
}

func inMS(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// Stored notes that the store has come as far as a round. One that got there unnoted, as history, has just arrived.
func (n *Notes) Stored(newest uint64) {
	now := n.Moment()
	n.update(0, newest, func(e *entry) {
		for phase := Arrived; phase <= Stored; phase++ {
			if !e.has(phase) {
				e.reached[phase] = now
			}
		}
	})
}

// Served notes that all rounds up to a stored one have been written to so many readers.
func (n *Notes) Served(newest uint64, readers int) {
	now := n.Moment()
	n.update(0, newest, func(e *entry) {
		if !e.has(Served) {
			e.reached[Served], e.readers, n.served = now, readers, e.round
		}
	})
}

func (n *Notes) newestServed() uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.served
}

// horizon is the last round that may have notes before it is checked. A disk that hangs does not hold it back.
func (n *Notes) horizon() uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return max(n.checked, n.served) + sharesAhead
}

func (e *entry) has(p Phase) bool { return !e.reached[p].At.IsZero() }

// update changes the notes of some rounds under the lock, unless they are settled or no longer kept.
func (n *Notes) update(first, last uint64, change func(*entry)) {
	if n == nil {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for round := max(first, n.settled+1, oldestKept(last)); round <= last; round++ {
		e := &n.rounds[round%Kept]
		if e.round < round {
			if e.round > n.settled && e.has(Served) && (n.displaced.round == 0 || e.round < n.displaced.round) {
				n.displaced = *e // the first round of a backlog tells its cause
			}
			*e = entry{round: round}
		}
		if e.round == round {
			change(e)
		}
	}
}

func oldestKept(newest uint64) uint64 { return max(newest, Kept) - Kept + 1 }

// A Report has the notes of the rounds that a server has served, oldest first.
type Report struct {
	Started time.Time `json:"started"`
	Threads int       `json:"threads"` // that may run at once
	Rounds  []Note    `json:"rounds"`
}

// A Note is one round's way through a server.
type Note struct {
	Round   uint64          `json:"round"`
	Phases  map[string]Mark `json:"phases"`
	From    string          `json:"from,omitempty"`   // the upstream that gave it first
	Readers int             `json:"readers"`          // that it was served to
	Active  bool            `json:"active,omitempty"` // the member wanted every share
	Masks
}

// A Mark says when a phase was reached.
type Mark struct {
	Lag float64 `json:"lag_ms"`           // since the due time
	CPU float64 `json:"cpu_ms,omitempty"` // of the whole process, since its start
}

// Report returns the notes from a round on.
func (n *Notes) Report(from uint64) Report {
	n.mu.Lock()
	newest, rounds := n.served, n.rounds
	n.mu.Unlock()
	r := Report{Started: n.startedAt(), Threads: runtime.GOMAXPROCS(0), Rounds: []Note{}}
	for round := max(from, oldestKept(newest)); round <= newest; round++ {
		e := &rounds[round%Kept]
		if e.round != round {
			continue
		}
		note := Note{Round: round, Phases: map[string]Mark{}, From: e.from, Readers: e.readers, Active: e.active}
		note.Masks = e.masks
		for phase := range count {
			if e.has(phase) {
				note.Phases[phase.String()] = Mark{inMS(n.lag(e, phase)), inMS(e.reached[phase].CPU)}
			}
		}
		r.Rounds = append(r.Rounds, note)
	}
	return r
}

// ServeHTTP answers at [Path].
func (n *Notes) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	from, err := strconv.ParseUint(r.FormValue("from"), 10, 64)
	if err != nil && r.Form.Has("from") {
		http.Error(w, "from must be the number of a round", http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(n.Report(from)) // it fails only if the reader has left
}

func (n *Notes) lag(e *entry, p Phase) time.Duration {
	return e.reached[p].At.Sub(n.Chain.Due(e.round))
}

// startedAt goes by the clock as it is now, which may have been set since.
func (n *Notes) startedAt() time.Time { return n.Now().Add(-time.Since(n.started)) }
