package schedule

import (
	"math"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

const (
	// ThriftyTurns is how many of a height's first turns may trade time for less work. If a third
	// of the members are dead, one of those turns has a live proposer at 26 heights in 27.
	ThriftyTurns = 3

	// leastToSave is the members whose vote, on shared machines, would make a round late.
	leastToSave = 64
	// leastToStagger is the members whose bundles of votes, sent to one of them at once, come to a megabyte.
	leastToStagger = 150
	// voteSize is the bytes of one vote in a bundle.
	voteSize = 67
)

// SavesOnVotes reports whether the first turns are thrifty. On a chain for draws somebody waits for each decision.
func (s Schedule) SavesOnVotes() bool { return s.Members >= leastToSave && !s.ForDraws() }

// StaggersBundles reports whether a member may wait up to three hops before it sends a proposer a bundle of votes.
// The wait for a proposal has that time to spare.
func (s Schedule) StaggersBundles() bool { return s.Members >= leastToStagger }

// ticketing is what the wait for prevotes grows by. Those of members that are behind come as much
// later as the proposer takes to send its ticket, and that wait has one hop to spare.
func (s Schedule) ticketing() time.Duration {
	if !s.StaggersBundles() {
		return 0
	}
	return min(s.Hop(), max(0, carrying(s.Members, spec.Quorum(s.Members)*voteSize)-s.Hop()))
}

// LargestWholeBundle is the bytes that a proposer can send to all in two hops. It cuts a larger bundle into pieces.
func (s Schedule) LargestWholeBundle() int {
	if !s.StaggersBundles() {
		return math.MaxInt
	}
	return int(2 * s.Hop() / carrying(s.Members, 1))
}
