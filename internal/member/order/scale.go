package order

import (
	"slices"

	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/sys/version"
)

// A scale is what a committee does differently because it is large. None of it bears on what a member may sign.
// journal/cheaper-votes.md has the figures.
type scale struct {
	group        int  // the members that share a sorter, or zero if there is no [post]
	pauses       bool // a vote waits while a round is due
	atOnce       int  // about how many members send a proposer their bundles at once, or zero for all
	largestWhole int  // the bytes of a bundle that a proposer does not cut into pieces
}

const (
	// A larger group saves few packets more. And a sorter's letters of one step must leave in a part of a hop.
	largestGroup, lettersPerStep = 16, 8000
	// bundlesAtOnce all but surely include an honest member's, if every honest member has one.
	bundlesAtOnce = 16
)

func scaleOf(plan schedule.Schedule) scale {
	s := scale{largestWhole: plan.LargestWholeBundle()}
	if plan.SavesOnVotes() {
		s.group, s.pauses = min(largestGroup, lettersPerStep/plan.Members), true
	}
	if plan.StaggersBundles() {
		s.atOnce = bundlesAtOnce
	}
	return s
}

// mayUsePieces reports whether the height's protocol has pieces, letters and [wire.HasBundle].
func (h *height) mayUsePieces() bool { return h.Protocol(h.number) >= version.Pieces }

// isFirstTry reports whether a turn is one of the first, and no proposer before its own is in reach. Only such turns
// spend their slack on sorters and pauses, so with those colluders can fail at most one honest turn of a height.
func (h *height) isFirstTry(turn uint32) bool {
	if turn >= schedule.ThriftyTurns {
		return false
	}
	for earlier := range turn {
		if p := h.order.Proposer(earlier); p == h.Self || slices.Contains(h.Net.Peers(), p) {
			return false
		}
	}
	return true
}
