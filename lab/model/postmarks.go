package model

import (
	"fmt"
	"slices"
	"strings"
)

// This file is a model of its own, for postmarks. An organiser and f colluders cheat, and run the network.
// Colluders sign everything and give every share, so only honest members have a state.
//
// A round counts as known once a quorum has let its share go in either form. That takes the mask of the head start to be
// worthless. A slip is blind if an honest member signed it before its round was known, and each with a postmark must be.

// postmarkRules is what a test may weaken, and how much may go wrong.
type postmarkRules struct {
	members  int
	slips    []modelSlip
	restarts uint8 // each loses a member's memory
	setBacks uint8 // of a member's clock, which can come with a restart

	ignoresClock       bool
	signsUntilDue      bool // and not only until a period before
	ignoresReleases    bool
	ignoresEarlyShares bool
	ignoresNumbers     bool
	forgetsSpentRounds bool
	twoForOneRound     bool
}

// A modelSlip holds one ticket.
type modelSlip struct{ round, number uint8 }

const (
	mostSigners = 5
	// Round r is due at the tick 3r. A tick earlier its head start begins, and two earlier it is within a period.
	ticksPerRound = 3
)

type signer struct {
	clock        uint8
	plain, early uint8 // the newest rounds whose shares have left since it started
	remembered   uint8 // a bit for each slip
	everLeft     uint8 // these two are not the member's, and outlast restarts
	everSigned   uint8
}

func (m signer) order() uint64 {
	return uint64(m.clock)<<40 | uint64(m.plain)<<32 | uint64(m.early)<<24 | uint64(m.remembered)<<16 | uint64(m.everLeft)<<8 | uint64(m.everSigned)
}

type postmarkState struct {
	signers            [mostSigners]signer // in order, since they are alike
	restarts, setBacks uint8
	blind              uint8
}

func (r postmarkRules) honest() int { return r.members - (r.members-1)/3 }

// needed is how many honest members make a quorum with the colluders.
func (r postmarkRules) needed() int { return r.members - 2*((r.members-1)/3) }

func (r postmarkRules) isQuorum(s *postmarkState, counts func(signer) bool) bool {
	count := 0
	for _, m := range s.signers[:r.honest()] {
		if counts(m) {
			count++
		}
	}
	return count >= r.needed()
}

func rise(a, b modelSlip) bool {
	return a == b || a.round < b.round && a.number < b.number || a.round > b.round && a.number > b.number
}

func (r postmarkRules) maySign(m signer, slip modelSlip) bool {
	closesAt, spent := slip.round*ticksPerRound-2, max(m.plain, m.early)
	if r.signsUntilDue {
		closesAt += 2
	}
	if r.ignoresEarlyShares {
		spent = m.plain
	}
	if m.clock >= closesAt && !r.ignoresClock || slip.round <= spent && !r.ignoresReleases {
		return false
	}
	for i, other := range r.slips {
		excused := r.ignoresNumbers || r.twoForOneRound && other.round == slip.round || r.forgetsSpentRounds && other.round <= spent
		if m.remembered>>i&1 == 1 && !rise(other, slip) && !excused {
			return false
		}
	}
	return true
}

// steps calls next with each thing that can happen to one member.
func (r postmarkRules) steps(s postmarkState, m signer, next func(name string, happen func(*postmarkState, *signer))) {
	last := r.slips[len(r.slips)-1].round
	if m.clock < last*ticksPerRound {
		next("clock goes on", func(_ *postmarkState, m *signer) { m.clock++ })
	}
	if s.setBacks > 0 {
		next("clock is set back", func(s *postmarkState, m *signer) { s.setBacks--; m.clock = 0 })
	}
	if s.restarts > 0 {
		next("process restarts", func(s *postmarkState, m *signer) { s.restarts--; m.plain, m.early, m.remembered = 0, 0, 0 })
	}
	round := m.plain + 1
	// A share may leave a period early once a majority has released it. One honest member stands for that here.
	led := slices.ContainsFunc(s.signers[:], func(other signer) bool { return other.everLeft >= round })
	if m.clock >= round*ticksPerRound || led && m.clock >= round*ticksPerRound-2 {
		next("share leaves", func(_ *postmarkState, m *signer) { m.plain, m.everLeft = round, max(m.everLeft, round) })
	}
	if m.clock == round*ticksPerRound-1 {
		next("early share leaves", func(_ *postmarkState, m *signer) { m.early, m.everLeft = round, max(m.everLeft, round) })
	}
	for i, slip := range r.slips {
		if r.maySign(m, slip) {
			next(fmt.Sprintf("key signs %+v", slip), func(s *postmarkState, m *signer) {
				if !r.isQuorum(s, func(m signer) bool { return m.everLeft >= slip.round }) {
					s.blind |= 1 << i
				}
				m.remembered, m.everSigned = m.remembered|1<<i, m.everSigned|1<<i
			})
		}
	}
}

// The ways in which postmarks can fail.
const (
	slipAfterValue = "a slip that was made with its round known has a postmark"
	numberTwice    = "a number or a round has two postmarks"
)

func (r postmarkRules) failure(s *postmarkState) string {
	var marked []modelSlip
	for i, slip := range r.slips {
		if !r.isQuorum(s, func(m signer) bool { return m.everSigned>>i&1 == 1 }) {
			continue
		} else if s.blind>>i&1 == 0 {
			return slipAfterValue
		} else if slices.ContainsFunc(marked, func(other modelSlip) bool { return !rise(slip, other) }) {
			return numberTwice
		}
		marked = append(marked, slip)
	}
	return ""
}

// search visits every state, breadth first. It returns how many there are, and the first failure with its story.
func (r postmarkRules) search() (states int, failure, story string) {
	type origin struct {
		parent postmarkState
		step   string
	}
	start := postmarkState{restarts: r.restarts, setBacks: r.setBacks}
	origins := map[postmarkState]origin{start: {}}
	for queue := []postmarkState{start}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if failure := r.failure(&s); failure != "" {
			var lines []string
			for ; s != start; s = origins[s].parent {
				lines = append(lines, "a member's "+origins[s].step)
			}
			slices.Reverse(lines)
			return len(origins), failure, strings.Join(lines, "\n")
		}
		for i, m := range s.signers[:r.honest()] {
			r.steps(s, m, func(name string, happen func(*postmarkState, *signer)) {
				next := s
				happen(&next, &next.signers[i])
				slices.SortFunc(next.signers[:r.honest()], func(a, b signer) int { return int(a.order()) - int(b.order()) })
				if _, seen := origins[next]; !seen {
					origins[next], queue = origin{s, name}, append(queue, next)
				}
			})
		}
	}
	return len(origins), "", ""
}
