package schedule

import (
	"math"
	"time"
)

const (
	// ThriftyTurns is how many of a height's first turns may trade time for less work. If a third
	// of the members are dead, one of those turns has a live proposer at 26 heights in 27.
	ThriftyTurns = 3

	// leastToSave is the members whose vote, on shared machines, would make a round late.
	leastToSave = 64
	// leastToStagger is the members whose bundles of votes, sent to one of them at once, come to a megabyte.
	leastToStagger = 150
)

// SavesOnVotes reports whether the first turns are thrifty. On a chain for draws somebody waits for each decision.
func (s Schedule) SavesOnVotes() bool { return s.Members >= leastToSave && !s.ForDraws() }

// StaggersBundles reports whether a member may wait up to four hops before it sends a proposer a bundle of votes.
func (s Schedule) StaggersBundles() bool { return s.Members >= leastToStagger }

// LargestWholeBundle is the bytes that a proposer can send to all in two hops. It cuts a larger bundle into pieces.
func (s Schedule) LargestWholeBundle() int {
	if !s.StaggersBundles() {
		return math.MaxInt
	}
	return int(2 * s.Hop() / carrying(s.Members, 1))
}
