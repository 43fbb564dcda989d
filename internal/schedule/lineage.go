package schedule

import (
	"math"
	"slices"

	"tallyglass.example/tallyglass/internal/spec"
)

// OfCommittee returns the schedule of a committee's heights.
func OfCommittee(c *spec.Committee) Schedule { return Schedule{c.Params, c.Size()} }

// LastRound returns the last round that a committee opens. The newest has no end.
func LastRound(c *spec.Committee) uint64 {
	if next := c.Chain().Committee(c.Number + 1); next != nil {
		return c.FirstRound(next.Since) - 1
	}
	return math.MaxUint64
}

// Opened returns the newest round that a certified height and the lineage show to have
// been opened. The members that vouched for a block had all opened its cue.
func Opened(chain *spec.Chain, certified uint64) uint64 {
	var opened int64
	height := max(certified, chain.HeightOf(chain.Newest().Since)-1)
	// An earlier committee's last cue can be the newest, if the lookahead has since been made longer.
	for _, c := range slices.Backward(chain.Committees()) {
		if int64(chain.RoundsThrough(height)) <= opened {
			break
		}
		if first := chain.HeightOf(c.Since); height >= first {
			opened, height = max(opened, OfCommittee(c).Cue(height)), first-1
		}
	}
	return uint64(opened)
}

// Over reports whether a committee's last round is at least so many rounds in the past, for a member
// that holds this newest round and height. Any member that holds that height can tell that it has ended.
func Over(c *spec.Committee, rounds, round, certified uint64) bool {
	last := LastRound(c)
	if last == math.MaxUint64 {
		return false
	}
	opened := Opened(c.Chain(), certified)
	return opened >= last && max(opened, round) >= last+rounds
}
