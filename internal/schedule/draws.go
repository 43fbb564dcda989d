package schedule

import "tallyglass.example/tallyglass/internal/spec"

// A chain for draws has times of its own, in timeouts, since those grow with the committee.
// journal/chain-for-draws.md has the measurements.
const (
	// drawsSpan outlasts the mean height under attack, so that the chain wins lost time back.
	drawsSpan = 6
	// drawsSpare is what the lookahead has beyond a block: the time in which an honest height seals the one before.
	drawsSpare = 2
)

// DeriveForDraws is [Derive] for a chain that gives results in seconds, and promises no round every 5 s.
// It sets RoundsPerEpoch, EpochsPerBlock and LookaheadMS, whatever p has.
func DeriveForDraws(p spec.Params, n int) (Schedule, error) {
	p.RoundsPerEpoch, p.EpochsPerBlock, p.LookaheadMS = 0, 0, 0
	usual, err := Derive(p, n)
	if err != nil {
		return usual, err
	}
	rounds := int((drawsSpan*usual.TimeoutMS-1)/p.PeriodMS + 1)
	p.EpochsPerBlock = (rounds-1)/usual.RoundsPerEpoch + 1
	p.RoundsPerEpoch = (rounds-1)/p.EpochsPerBlock + 1
	p.LookaheadMS = Schedule{p, n}.Span().Milliseconds() + drawsSpare*usual.TimeoutMS
	return Derive(p, n)
}

// ForDraws reports whether the lookahead leaves just the time to seal a block. Such a chain
// spreads no work out, and its rounds are late whenever a height is slow.
func (s Schedule) ForDraws() bool {
	return s.LookaheadMS == s.Span().Milliseconds()+drawsSpare*s.TimeoutMS
}

// BrokenPromise returns a committee's [Schedule.Shortfall], unless its chain was made for draws.
func BrokenPromise(c *spec.Committee) error {
	if Of(c.Chain()).ForDraws() {
		return nil
	}
	return OfCommittee(c).Shortfall()
}
