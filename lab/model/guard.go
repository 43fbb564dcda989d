package model

import (
	"fmt"
	"math/bits"
)

// This is a model of its own, for the guard against old disks. Height 1 is decided, height 2 seals it, and then any
// members are restored to any earlier disk, any number of times. Height 1 must not be decided again. Votes that are
// forgotten at a height which is not sealed are the business of the other models, so restores come after the seal.
// A mirror is taken to do its job: one that has followed the chain holds the newest block.

const maxGuarded = 5

// guardRules are the product's if all the flags are false. Each weakens one.
type guardRules struct {
	size   int
	mirror bool // some members may reach one, at any time
	prompt bool // all do, before they have waited for it in vain

	unguarded int // so many members have no guard, and vote at once
	earlier   int // so many run a release whose answers tell of no leave
	// Height 1 is the last of its committee, and other members decide height 2.
	handover bool

	fPeers        bool // f answers suffice
	countsItself  bool
	waitersAnswer bool // a member answers before it has passed the guard
	hidesLeave    bool // an answer counts by its note alone, whatever the height of its leave
	unprovedCount bool // one that tells of no leave counts without a proof
	oldAnswers    bool // answers to an earlier process count
	leaveOnDisk   bool // leave outlasts the process
	blindHandover bool // the last height of a committee is like any other
	noWait        bool // f + 1 answers suffice before the mirror has had its chance
	oneLies       bool // a colluder says that it has noted nothing
	misled        int  // the mirrors of so many members are restored too
}

type guarded struct {
	height, noted int8 // the one entered, and the highest noted
	voted         bool // at height 1, as far as its record tells
	checked       bool // it votes, and answers polls
	leave         int8
	proved        bool
	speakers      uint8 // the peers whose answers to this process speak for height 1
}

type guardState struct {
	members [maxGuarded]guarded
	decided int8 // the highest height
	forked  bool
}

func (r guardRules) faults() int { return (r.size - 1) / 3 }

func (r guardRules) isUnguarded(m int) bool { return m < r.unguarded }

func (r guardRules) isEarlier(m int) bool { return m >= r.size-r.earlier }

// speaksFor reports whether a peer's answer shows that height 1 is not sealed.
func (r guardRules) speaksFor(s *guardState, peer int) bool {
	p, height := s.members[peer], int8(1)
	if r.isEarlier(peer) {
		p.leave = 0
	}
	if r.handover && !r.blindHandover {
		height--
	}
	if r.waitersAnswer && !p.checked {
		return p.noted <= height
	}
	speaks := p.checked && (p.leave != 0 || p.proved || r.unprovedCount)
	return speaks && p.noted <= height && (p.leave <= height || r.hidesLeave)
}

func (r guardRules) enoughSpeak(m guarded, waitedInVain bool) bool {
	count := bits.OnesCount8(m.speakers)
	for _, oneMore := range []bool{r.fPeers, r.countsItself, r.oneLies} {
		if oneMore {
			count++
		}
	}
	return count >= r.size-r.faults() || (count > r.faults() && (waitedInVain || r.noWait))
}

// restarted returns a member's next process, on the disk given.
func (r guardRules) restarted(m int, disk guarded) guarded {
	next := guarded{height: disk.height, noted: disk.noted, voted: disk.voted, checked: r.isUnguarded(m)}
	if r.oldAnswers {
		next.speakers = disk.speakers
	}
	if r.leaveOnDisk {
		next.checked, next.leave = disk.checked, disk.leave
	}
	return next
}

type guardVisit func(next guardState, what string, who int)

// memberSteps are what one member does by itself. No answer is lost, since more of them can only bring leave sooner.
func (r guardRules) memberSteps(s guardState, i int, visit guardVisit) {
	m := s.members[i]
	step := func(allowed bool, what string, change func(*guarded)) {
		if t := s; allowed {
			change(&t.members[i])
			visit(t, what, 1<<i)
		}
	}
	pass := func(m *guarded) { m.checked, m.leave, m.speakers = true, m.height, 0 }
	// One that restarts before the seal forgets nothing, and can do no more than if it had stayed up.
	step(s.decided == 2, "restarts", func(m *guarded) { *m = r.restarted(i, *m) })
	step(m.height == 1 && s.decided > 0 && !r.handover, "fetches block 1", func(m *guarded) {
		m.height, m.speakers, m.voted = 2, 0, false
	})
	step(true, "notes its height", func(m *guarded) { m.noted = m.height })
	// Within the bound, only a height that has no value proves a record. That matters only where no leave is told.
	step(m.height > s.decided && (r.isUnguarded(i) || r.isEarlier(i)), "proves its record", func(m *guarded) { m.proved = true })
	if m.checked {
		return
	}
	if m.height == 2 { // in the attacker's favour, since that height is never sealed here
		step(true, "has leave at height 2", pass)
		return
	}
	provesSeal := s.decided == 2 && i >= r.misled
	step(r.mirror && !provesSeal, "has leave from the mirror", pass)
	step(r.enoughSpeak(m, !r.prompt || !provesSeal), "has leave from its peers", pass)
	step(true, "polls", func(m *guarded) {
		for peer := range r.size {
			if peer != i && r.speaksFor(&s, peer) {
				m.speakers |= 1 << peer
			}
		}
	})
}

// groupSteps are what a set of members does at once.
func (r guardRules) groupSteps(s guardState, set int, visit guardVisit) {
	quorum := bits.OnesCount(uint(set)) >= r.size-r.faults()
	decides, seals := quorum, quorum && s.decided == 1 && !r.handover
	decided, sealed, restored := s, s, s
	for i, m := range s.members[:r.size] {
		if set>>i&1 == 0 {
			continue
		}
		decides = decides && m.checked && m.height == 1 && m.noted == 1 && !m.voted
		seals = seals && m.checked && m.noted == 2
		decided.members[i].voted = true
		// The oldest disk misleads most, and its member can go on to be like one on any other.
		// It is from a process that had leave and every answer, in case the rules let those last.
		restored.members[i] = r.restarted(i, guarded{height: 1, checked: true, leave: 1, speakers: 1<<r.size - 1})
	}
	decided.decided, decided.forked = max(s.decided, 1), s.decided > 0
	sealed.decided = 2
	if decides && (s.decided > 0 || set == 1<<(r.size-r.faults())-1 || r.unguarded+r.earlier+r.misled > 0) { // by symmetry
		visit(decided, "decide height 1", set)
	}
	if seals || (r.handover && s.decided == 1 && set == 1) {
		visit(sealed, "seal block 1", set)
	}
	if s.decided == 2 {
		visit(restored, "are restored", set)
	}
}

// searchGuard visits every state, and returns how many there are, and a shortest story of a fork if there is one.
func (r guardRules) searchGuard() (states int, fork string) {
	var first guardState
	for i := range r.size {
		first.members[i] = guarded{height: 1, checked: true, leave: 1}
		if r.isUnguarded(i) {
			first.members[i].leave = 0
		}
	}
	steps := func(s guardState, next func(guardState, guardStep)) {
		visit := func(t guardState, what string, who int) { next(t, guardStep{what, who}) }
		for i := range r.size {
			r.memberSteps(s, i, visit)
		}
		for set := 1; set < 1<<r.size; set++ {
			r.groupSteps(s, set, visit)
		}
	}
	return shortestStory(first, steps, func(s guardState) bool { return s.forked })
}

type guardStep struct {
	what string
	who  int
}

func (s guardStep) String() string { return fmt.Sprintf("%0*b %s", maxGuarded, s.who, s.what) }
