// Package schedule derives the timing of agreement from the worst that f
// faulty members can do to it. journal/ gives the argument in full.
//
// Each height gives members turns to propose until one succeeds. The first
// turn moves on by f members a height, so three heights in a row start in
// three disjoint groups of f. Faulty members can therefore waste f turns in
// three heights, and not in each.
package schedule

import (
	"fmt"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/curve"
	"tallyglass.example/tallyglass/internal/dealing"
)

const (
	// MaxBlockSize bounds the dealer sets of a block, and so every message. Hints add up to a third.
	MaxBlockSize = 8 << 20

	baseTimeout = 1500 * time.Millisecond
	perShare    = 80 * time.Microsecond  // to carry and check one encrypted share, with room to spare
	messages    = 600 * time.Millisecond // a turn's one-way trips, 200 ms apart
)

// withSlack adds 30% to a worst case.
func withSlack(d time.Duration) time.Duration { return d + d*3/10 }

// A Schedule is the timing of one chain.
type Schedule struct {
	beacon.Params
	Members int
}

// Of returns a chain's schedule.
func Of(c *beacon.Chain) Schedule { return Schedule{c.Params, c.Size()} }

// Derive fills in those of p's RoundsPerEpoch, Form, Cap, TimeoutMS and
// LookaheadMS that are zero, for n members. See also [Schedule.Shortfall].
func Derive(p beacon.Params, n int) (Schedule, error) {
	s := Schedule{p, n}
	if s.RoundsPerEpoch == 0 {
		s.RoundsPerEpoch = max(1, n/4)
	}
	if s.Form == "" {
		s.Form = beacon.FormMixed
	}
	// Stand-ins, so that what was given is checked before it is computed with.
	s.Cap, s.TimeoutMS, s.LookaheadMS = orOne(p.Cap), orOne(p.TimeoutMS), orOne(p.LookaheadMS)
	if err := s.Check(n); err != nil {
		return s, err
	}
	most := min(beacon.MaxCap, max(1, MaxBlockSize/s.setSize()))
	if s.Cap > most {
		return s, fmt.Errorf("a block holds at most %d epochs of %d members, not %d", most, n, s.Cap)
	}
	for ; ; s.Cap++ {
		if p.TimeoutMS == 0 {
			s.TimeoutMS = (baseTimeout + time.Duration(s.Cap*s.shares())*perShare).Milliseconds()
		}
		if p.Cap != 0 || s.Cap == most || s.keepsUp() {
			break
		}
	}
	if p.LookaheadMS == 0 {
		s.LookaheadMS = s.neededLookahead().Milliseconds()
	}
	return s, s.Check(n)
}

func orOne[T int | int64](x T) T {
	if x == 0 {
		return 1
	}
	return x
}

func (s Schedule) faults() int { return beacon.Faults(s.Members) }

// shares counts those that a proposer checks for an epoch, in either form.
func (s Schedule) shares() int { return beacon.Quorum(s.Members) * s.Members }

func (s Schedule) setSize() int {
	rows := beacon.Quorum(s.Members)
	if s.Form == beacon.FormMixed {
		rows = s.RoundsPerEpoch
	}
	return beacon.Quorum(s.Members)*dealing.CommitmentSize + rows*s.Members*curve.G1Size
}

// Proposer returns who has the given turn at a height.
func (s Schedule) Proposer(height uint64, turn int) int {
	n := uint64(s.Members)
	return int(((height-1)%n*uint64(s.faults()) + uint64(turn)) % n)
}

// Timeouts are how long a member waits in each step of a turn.
type Timeouts struct{ Propose, Prevote, Precommit time.Duration }

// Timeouts returns the waits of a height's first turn, and what each later
// turn adds. They grow by a quarter over f + 1 turns, so that a network slower
// than planned still decides in the end.
func (s Schedule) Timeouts() (first, growth Timeouts) {
	t := time.Duration(s.TimeoutMS) * time.Millisecond
	g := t / time.Duration(4*(s.faults()+1))
	return Timeouts{t, t / 2, t / 8}, Timeouts{g, g / 2, g / 8}
}

// WorstTurn is the longest that a turn can take: every timeout, the check of
// a block that comes just in time, and the messages.
func (s Schedule) WorstTurn(turn int) time.Duration {
	first, growth := s.Timeouts()
	sum := func(t Timeouts) time.Duration { return t.Propose + t.Prevote + t.Precommit }
	return sum(first) + time.Duration(turn)*sum(growth) + first.Propose/2 + min(messages, first.Propose/2)
}

// WorstHeight is H: f wasted turns, and the one that decides.
func (s Schedule) WorstHeight() (h time.Duration) {
	for turn := range s.faults() + 1 {
		h += s.WorstTurn(turn)
	}
	return h
}

// Span is the time that one block's rounds cover.
func (s Schedule) Span() time.Duration { return time.Duration(s.Cap*s.RoundsPerEpoch) * s.Period() }

// keepsUp reports whether three blocks outlast the three worst heights in a row.
func (s Schedule) keepsUp() bool {
	return 3*s.Span() >= withSlack(s.WorstHeight()+2*s.WorstTurn(0))
}

// neededLookahead: a block is sealed by the next, which starts a span later
// and may take H.
func (s Schedule) neededLookahead() time.Duration {
	return (s.Span() + withSlack(s.WorstHeight())).Truncate(time.Millisecond)
}

// Lookahead is the time from the start of a height until its first round is due.
func (s Schedule) Lookahead() time.Duration { return time.Duration(s.LookaheadMS) * time.Millisecond }

// Start returns when members begin to vote on a height. That is at least a
// lookahead before its first round, and a quarter of a period after some round
// is due, so that the votes fall between two rounds.
func (s Schedule) Start(height uint64) time.Time {
	quarter := s.Period() / 4
	periods := (s.Lookahead() + quarter + s.Period() - 1) / s.Period()
	return s.Due(s.FirstRound(s.FirstEpoch(height))).Add(quarter - periods*s.Period())
}

// Preview returns when a height's first proposer may send its block, so that
// members can check it at their leisure before they vote.
func (s Schedule) Preview(height uint64) time.Time { return s.Start(height).Add(-s.Span() / 6) }

// Urgent reports whether a height has used up half of the time between its start
// and the first round that it seals. So it is after a long halt, on a busy
// machine, and just before genesis. But while more than the reserve is sealed
// beyond the newest opened round, clearing that backlog comes first.
func (s Schedule) Urgent(height, opened uint64, now time.Time) bool {
	needed := s.FirstRound(s.FirstEpoch(max(height, 2) - 1))
	backlog := opened+1 < s.RoundAt(now) && opened+1+s.Reserve() < needed
	return s.Due(needed).Sub(now) < (s.Lookahead()-s.Span())/2 && !backlog
}

// Shortfall says why faulty proposers could stall this schedule, or returns
// nil if they cannot. Safety never depends on it.
func (s Schedule) Shortfall() error {
	const consequence = "so faulty proposers could stall the beacon: the 5-second promise is not covered"
	switch {
	case !s.keepsUp():
		return fmt.Errorf("a block covers only %v of rounds, %s", s.Span(), consequence)
	case s.Lookahead() < s.neededLookahead():
		return fmt.Errorf("the lookahead is under %v, %s", s.neededLookahead().Round(time.Second), consequence)
	}
	return nil
}

// Pace is the time between overdue rounds once they eat into the reserve.
func (s Schedule) Pace() time.Duration { return 2 * s.Period() }

// Reserve is how many sealed rounds outlast the worst height at that pace. It
// is at most about half of what the lookahead keeps sealed, so that a beacon with a
// shortfall can still get back on schedule.
func (s Schedule) Reserve() uint64 {
	cover := max(0, min(withSlack(s.WorstHeight()), s.Lookahead()-s.Span()))
	return uint64((cover + s.Pace() - 1) / s.Pace())
}
