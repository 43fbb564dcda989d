package schedule

import (
	"fmt"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

const (
	// longestRun is how many faulty members in a row the lookahead allows for. It is
	// all of them up to 120 members. In a larger committee a longer run has a chance under 2^-57.
	longestRun = 39
	// usualRun is how many faulty proposers in a row one block's span allows for.
	usualRun = 6
	// leastCarried is how many hops of delay from earlier heights the lookahead allows for, if they can leave so many.
	leastCarried = 300
	// mostShown is the largest committee that is shown to withstand its colluders: journal/three-hundred-members.md.
	mostShown = 300
)

// slowestHeight is the longest time from a cue to its certificate, if so many
// of the first makers and of the first proposers are faulty.
func (s Schedule) slowestHeight(makers, proposers int) time.Duration {
	// The honest maker's wave ends, and later if a faulty maker's valid block has put it off.
	total := s.WaveStart(WaveOf(makers)+1, false) + time.Duration(min(makers, 1))*s.Wave()
	// Waves stand still during a check. The faulty makers' pieces are relayed first, which a wave has some time for.
	total += time.Duration(makers+1)*s.checking() + max(0, time.Duration(makers+2)*s.Relaying()-s.sending())
	// After the decision the block may have to be fetched.
	total += s.Prelude() + 20*s.Hop()
	for turn := range proposers + 1 {
		total += s.WorstTurn(turn)
	}
	return total
}

// LongestRun is how many faulty members in a row the worst height has.
func (s Schedule) LongestRun() int { return min(spec.Faults(s.Members), longestRun) }

// WorstHeight is the slowest height, however the run of faulty members is split between makers and proposers.
func (s Schedule) WorstHeight() (worst time.Duration) {
	run := s.LongestRun()
	for makers := range run + 1 {
		worst = max(worst, s.slowestHeight(makers, run-makers))
	}
	return worst
}

// keepsUp reports whether a block outlasts any but a rare height, so that the
// time lost to a bad order is soon won back.
func (s Schedule) keepsUp() bool { return s.outlastsUsualHeights(0) }

// catchesUp is the same for heights that are late, and so spread no work out. It suffices with a longer lookahead.
func (s Schedule) catchesUp() bool { return s.outlastsUsualHeights(s.FirstWave() - s.Wave()) }

func (s Schedule) outlastsUsualHeights(saved time.Duration) bool {
	if spec.Faults(s.Members) <= usualRun {
		return s.Span() >= s.WorstHeight() // which a small committee meets all the time
	}
	return s.Span() >= max(s.slowestHeight(0, usualRun), s.slowestHeight(1, 1))-saved
}

// twoWorst is how late a second worst height can end, behind a first that has outlasted its block.
func (s Schedule) twoWorst() time.Duration {
	worst := s.WorstHeight()
	carried := min(max(0, 2*(worst-s.Span())), worst) // twice, since a busy machine wins it back slowly
	return worst + max(25*s.Hop(), carried)
}

// worstWithSlack allows for delay that earlier heights have left. Where blocks keep up, a long run of
// faulty members is rare, and a second one before the first is won back is rarer than the odds that we state.
func (s Schedule) worstWithSlack() time.Duration {
	if !s.keepsUp() {
		return s.twoWorst()
	}
	worst := s.WorstHeight()
	// Where waves are long, a few faulty first makers at successive heights leave the most.
	return min(s.twoWorst(), worst+max(leastCarried*s.Hop(), worst/4, 4*s.Wave()))
}

// NeededLookahead is the least that faulty members cannot outlast.
// A block is sealed by the next, which starts a span later and may be the worst.
func (s Schedule) NeededLookahead() time.Duration {
	return (s.Span() + s.worstWithSlack() + s.Period() - 1).Truncate(s.Period())
}

// Shortfall says why faulty members could stall this schedule, or returns
// nil if they cannot. Safety never depends on it.
func (s Schedule) Shortfall() error {
	const consequence = "so faulty members could stall the beacon: the 5-second promise is not covered"
	switch {
	case !s.catchesUp():
		return fmt.Errorf("a block covers only %v of rounds, %s", s.Span(), consequence)
	case s.Lookahead() < s.NeededLookahead():
		return fmt.Errorf("the lookahead is under %v, %s", s.NeededLookahead().Round(time.Second), consequence)
	}
	return nil
}

// Doubt is [Schedule.Shortfall] for those who choose a committee. It also objects to a size that is not shown.
func (s Schedule) Doubt() error {
	if err := s.Shortfall(); err != nil || s.Members <= mostShown {
		return err
	}
	return fmt.Errorf("the 5-second promise is shown for up to %d members: colluders may stall a beacon of %d",
		mostShown, s.Members)
}

// Pace is the time between overdue rounds once they eat into the reserve.
func (s Schedule) Pace() time.Duration { return s.Period() * 3 / 2 }

// PaceAfter is how late rounds must be before they are paced. Pacing makes them later still, so a delay
// that the lookahead's slack covers must not start it: that delay has cost agreement no more than itself.
func (s Schedule) PaceAfter() time.Duration {
	slack := s.Lookahead() - s.Span() - s.WorstHeight()
	return max(s.Pace(), slack/4)
}

// Reserve is how many sealed rounds outlast the worst height at that pace. It is
// less than the lookahead keeps sealed, so that a cue is never held back by it.
func (s Schedule) Reserve() uint64 {
	cover := s.Lookahead() - s.Span() - s.Period()
	if s.Shortfall() == nil && s.Lookahead()-s.Span() < s.twoWorst() {
		// The end of a backlog is not paced, so the reserve must outlast that height on schedule too.
		cover = max(cover, min(cover, s.WorstHeight()+s.PaceAfter())*3/2)
	}
	cover = min(cover, s.twoWorst())
	return uint64((cover + s.Pace() - 1) / s.Pace())
}
