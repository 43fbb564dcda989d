package model

import (
	"fmt"
	"slices"
	"strings"
)

// This file is a third model, of a member that goes back and forth between copies of its record in the midst of a vote.
// It begins where intents.go ends, with the first intent witnessed, and follows the voter through two turns.
//
// It takes from that model that the witnesses of an intent and the answers that clear a member share an honest record. So a copy is
// cleared unless an intent that has its q − 1 witnesses outdates it. Any intent that was ever drawn may get those at any time.
//
// The record reaches the disk when a mark is drawn, and otherwise at any time or never. Every restart loses the rest.

// leaseRules is what a test may weaken.
type leaseRules struct {
	everyCopyGoesOn  bool
	noncesAreIgnored bool
	inheritsNothing  bool // it signs freely in the turns that its record had leased
	keepsTheOldMark  bool // after a start
	drawsAtOnce      bool // though the mark before is not witnessed
	locksLeaveAtOnce bool
	turnsNeedNoLease bool
	marksNeedNoSave  bool

	marks             uint8 // how many may be drawn, up to mostMarks
	onlyCrashesHappen bool  // this is no weakening: without copies, the voter must never be stranded
}

const (
	leasedTurns = 2
	mostMarks   = 4
)

// A place is a step of a turn: 1 is the first prevote, 2 the first precommit, and so on.
type place uint8

func (p place) turn() uint8       { return uint8(p-1) / 2 }
func (p place) isPrecommit() bool { return p%2 == 0 }
func endOf(turn uint8) place      { return place(2*turn + 2) }

// A choice is what a ballot is for.
type choice uint8

const (
	forNothing choice = iota + 1
	forBlock
)

type leaseRecord struct {
	mark, leased uint8
	last, lock   place
	choice       choice // at last
}

type leaseProcess struct {
	cleared, drawn            bool
	turns                     uint8
	drawnAt, locks, inherited place
}

type leaseState struct {
	record     leaseRecord // in memory
	disk, copy leaseRecord
	process    leaseProcess
	marks      uint8            // how many have been drawn
	numbers    [mostMarks]uint8 // by mark
	witnessed  uint8            // a bit for each mark
	left       [2*leasedTurns + 1]choice
	conflict   bool
}

func (s *leaseState) isWitnessed() bool { return s.witnessed>>s.record.mark&1 == 1 }

func (r leaseRules) clears(s *leaseState) bool {
	own := s.record.mark
	for mark := range s.marks {
		rival := mark != own && s.numbers[mark] == s.numbers[own] && !r.noncesAreIgnored
		if s.witnessed>>mark&1 == 1 && (rival || s.numbers[mark] > s.numbers[own]) {
			return r.everyCopyGoesOn
		}
	}
	return true
}

func (r leaseRules) restart(s *leaseState) {
	s.record = s.disk
	s.process = leaseProcess{inherited: endOf(s.record.leased), drawn: r.keepsTheOldMark, drawnAt: s.record.last}
	if r.inheritsNothing {
		s.process.inherited = 0
	}
}

func (r leaseRules) mayLeave(s *leaseState, at place, c choice) bool {
	leased := at.turn() < s.process.turns || r.turnsNeedNoLease && s.process.turns > 0
	return leased && (c == forNothing || !at.isPrecommit() || at <= s.process.locks || r.locksLeaveAtOnce)
}

// steps calls next with each thing that can happen.
func (r leaseRules) steps(s leaseState, next func(name string, happen func(*leaseState))) {
	p, record := s.process, s.record
	next("it restarts", r.restart)
	next("its record is saved", func(s *leaseState) { s.disk = s.record })
	if !r.onlyCrashesHappen {
		next("its record is copied", func(s *leaseState) { s.copy = s.disk })
		next("it restarts with the copy, and its record is kept", func(s *leaseState) { s.disk, s.copy = s.copy, s.disk; r.restart(s) })
		next("it restarts with the copy", func(s *leaseState) { s.disk = s.copy; r.restart(s) })
	}
	for mark := range s.marks {
		next("an intent is witnessed", func(s *leaseState) { s.witnessed |= 1 << mark })
	}
	if !p.cleared {
		next("it polls", func(s *leaseState) { s.process.cleared = r.clears(s) })
		return
	}
	if p.drawn && s.isWitnessed() {
		next("it hears from its witnesses", func(s *leaseState) { s.process.turns, s.process.locks = record.leased+1, p.drawnAt })
	}
	if s.marks < r.marks && (s.isWitnessed() || r.drawsAtOnce) {
		for turn := record.leased; turn < leasedTurns; turn++ {
			next("it draws a mark", func(s *leaseState) {
				s.numbers[s.marks] = s.numbers[record.mark] + 1
				s.record.mark, s.record.leased, s.marks = s.marks, turn, s.marks+1
				s.process.drawn, s.process.drawnAt = true, record.last
				if !r.marksNeedNoSave {
					s.disk = s.record
				}
			})
		}
	}
	if p.turns > 0 {
		r.ballotSteps(s, next)
	}
}

func (r leaseRules) ballotSteps(s leaseState, next func(string, func(*leaseState))) {
	cast := func(at place, c choice) {
		if at > 0 && r.mayLeave(&s, at, c) {
			next("a ballot leaves", func(s *leaseState) {
				s.conflict, s.left[at] = s.left[at] != 0 && s.left[at] != c, c
			})
		}
	}
	cast(s.record.last, s.record.choice)
	cast(s.record.lock, forBlock)
	for at := s.record.lock + 2; at < s.record.last; at += 2 {
		cast(at, forNothing) // the precommit of a turn that it has left
	}
	for at := s.record.last + 1; at <= endOf(leasedTurns-1); at++ {
		for _, c := range []choice{forNothing, forBlock} {
			if at > s.process.inherited || at.isPrecommit() && c == forNothing {
				next("it signs", func(s *leaseState) {
					if s.record.last, s.record.choice = at, c; at.isPrecommit() && c == forBlock {
						s.record.lock = at
					}
				})
			}
		}
	}
}

func (r leaseRules) failure(s leaseState) string {
	if s.conflict {
		return "two ballots have left for one step"
	}
	for at := s.record.lock + 2; int(at) < len(s.left); at += 2 {
		if s.left[at] == forBlock && s.process.cleared {
			return "it goes on without a lock that has left"
		}
	}
	if r.onlyCrashesHappen && !r.clears(&s) {
		return "a sound record is not cleared"
	}
	for at := s.disk.last + 1; r.onlyCrashesHappen && int(at) < len(s.left); at++ {
		if s.left[at] != 0 && (at.turn() > s.disk.leased || at.isPrecommit() && s.left[at] == forBlock) {
			return "a ballot has left that would prove a sound record stale"
		}
	}
	return ""
}

// search visits every state, breadth first. It returns how many there are, and the story of the first failure.
func (r leaseRules) search() (states int, story string) {
	type origin struct {
		parent leaseState
		step   string
	}
	start := leaseState{process: leaseProcess{cleared: true, drawn: true, turns: 1}, marks: 1, witnessed: 1}
	origins := map[leaseState]origin{start: {}}
	for queue := []leaseState{start}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if failure := r.failure(s); failure != "" {
			lines := []string{"Now " + failure + "."}
			for ; s != start; s = origins[s].parent {
				lines = append(lines, fmt.Sprintf("%s, and its record is %+v", origins[s].step, s.record))
			}
			slices.Reverse(lines)
			return len(origins), strings.Join(lines, "\n")
		}
		r.steps(s, func(name string, happen func(*leaseState)) {
			next := s
			happen(&next)
			if _, seen := origins[next]; !seen {
				origins[next] = origin{s, name}
				queue = append(queue, next)
			}
		})
	}
	return len(origins), ""
}
