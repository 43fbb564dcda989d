package harness

import (
	"slices"

	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

// A Rigging fixes who makes a block first and who proposes first, which the cue
// otherwise leaves to chance. Every member must have it before the height starts.
type Rigging struct {
	Height uint64
	Every  uint64 // it applies again after so many heights; if zero, never
	// Makers take the first places, and Proposers the first turns. A member can be in only one of the two.
	Makers, Proposers []int
}

// Anybody leaves a place or a turn to the members that a [Rigging] does not name.
const Anybody = -1

// RiggingAt returns the last of the riggings that applies to a height, or nil.
func (c *Conditions) RiggingAt(height uint64) *Rigging {
	for _, r := range slices.Backward(c.Riggings) {
		if height == r.Height || height > r.Height && r.Every > 0 && (height-r.Height)%r.Every == 0 {
			return &r
		}
	}
	return nil
}

// apply moves the named members to their places, and keeps the others in their order.
func (r *Rigging) apply(fair schedule.Order) schedule.Order {
	if r == nil {
		return fair
	}
	places := make(schedule.Order, len(fair))
	for place := range places {
		places[place] = place
	}
	order := slices.Repeat(schedule.Order{Anybody}, len(fair))
	copy(order, r.Makers)
	for turn, member := range r.Proposers {
		if member != Anybody {
			order[places.Proposer(uint32(turn))] = member
		}
	}
	for _, member := range fair {
		if !slices.Contains(order, member) {
			order[slices.Index(order, Anybody)] = member
		}
	}
	return order
}

// InARow is how many colluders a rigging may put first. That is all of them if the lookahead
// outlasts so many, and otherwise the run that every default lookahead allows for.
func InARow(s schedule.Schedule) int {
	all, needed := spec.Faults(s.Members), s.Span()+s.WorstHeight()
	for turn := s.LongestRun(); turn < all; turn++ {
		needed += s.WorstTurn(turn + 1)
	}
	if needed < s.Lookahead() {
		return all
	}
	return s.LongestRun()
}
