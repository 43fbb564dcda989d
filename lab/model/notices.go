package model

import (
	"fmt"
	"math/bits"
)

// This is a model of its own, for what resumes can do to blocks and handovers. It has four seats, of which
// a colluder holds one and signs everything. Agreement is reduced to one vote for each member and height.
//
// Every block has two possible children. The odd one holds a change, unless an earlier block has,
// and the change gives the last seat to a newcomer.

// A block is a place in that tree: 1 is the start, and the children of b are 2b and 2b + 1.
type block uint8

func (b block) height() uint8 { return uint8(bits.Len8(uint8(b)) - 1) }
func (b block) parent() block { return b / 2 }

// changed reports whether b or an earlier block holds the change.
func (b block) changed() bool { return b > 1 && (b%2 == 1 || b.parent().changed()) }

func (b block) follows(earlier block) bool {
	return b.height() >= earlier.height() && b>>(b.height()-earlier.height()) == earlier
}

const (
	mostHeights   = 4
	honestSigners = 4 // three members and the newcomer
	honestQuorum  = 2 // beside the colluder
)

// noticeRules are the product's if all are false. Each weakens one.
type noticeRules struct {
	immediate       bool // a block hands over by its own changes
	unbound         bool // a member may hold a block without its notice, or forget that when it gives a block up
	resumeAfterMore bool // a member is resumed though it has voted at a greater height
	resumeAbove     bool // somebody is resumed at the height above that of an earlier resume
	resumeBelow     bool // or at the height below
	tipsWithRecords bool // members that delete their tips have their records resumed too
	noGivingUp      bool
	tipsStay        bool // a seal does not replace a tip
	noChoosing      bool // operators do not choose between two tips
}

type noticeWorld struct {
	noticeRules
	heights uint8
	// tips also follows which block each member holds, and which blocks are lost. Otherwise a member
	// may build on any certified block, which allows for every way of replacing or deleting a tip.
	tips bool
}

type noticeState struct {
	signed        [2 << mostHeights]uint8 // by block, a bit for each honest signer
	next, highest [honestSigners]uint8    // the lowest height that a record allows, and the highest vote ever
	resumed       uint8                   // a bit for each height
	tip           [honestSigners]block
	lost          uint32 // a bit for each certified block that only the colluder holds
}

// handedOver reports whether the block after b belongs to the new committee.
func (w noticeWorld) handedOver(b block) bool {
	switch {
	case w.immediate:
		return b.changed()
	case w.unbound && b > 1:
		return w.handedOver(b.parent()) || (b.parent().changed() && b%2 == 1)
	}
	return b.parent().changed()
}

func (w noticeWorld) hasSeat(m int, after block) bool {
	if w.handedOver(after) {
		return m != honestSigners-2
	}
	return m != honestSigners-1
}

func (s *noticeState) certified(b block) bool {
	return b == 1 || (int(b) < len(s.signed) && bits.OnesCount8(s.signed[b]) >= honestQuorum)
}

func (s *noticeState) sealed(b block) bool { return s.certified(2*b) || s.certified(2*b+1) }
func (s *noticeState) isLost(b block) bool { return s.lost>>b&1 == 1 }

// mayResume is the condition for a safe resume. To give a block up is a resume too, since one may vote for anything.
func (w noticeWorld) mayResume(s *noticeState, m int, h uint8) bool {
	return (w.resumeAfterMore || s.highest[m] <= h) &&
		(w.resumeAbove || s.resumed>>(h-1)&1 == 0) && (w.resumeBelow || s.resumed>>(h+1)&1 == 0)
}

// mayTake reports whether a server that holds one block moves to another by itself.
func (w noticeWorld) mayTake(held, b block) bool {
	return b.height() > held.height() && (b.follows(held) || !w.tipsStay)
}

func (w noticeWorld) steps(s noticeState, visit func(noticeState)) {
	for m := range honestSigners {
		for b := block(2); b.height() <= w.heights; b++ {
			h := b.height()
			builds := s.certified(b.parent()) && w.hasSeat(m, b.parent()) && (!w.tips || s.tip[m] == b.parent())
			if builds && h >= s.next[m] && !s.certified(b) {
				t := s
				t.signed[b] |= 1 << m
				t.next[m], t.highest[m] = h+1, max(h, s.highest[m])
				visit(t)
			}
			if w.tips && s.certified(b) && w.mayTake(s.tip[m], b) {
				t := s
				t.tip[m], t.lost = b, s.lost&^(1<<b) // the colluder may show it after all
				visit(t)
			}
			rival := b.height() == s.tip[m].height() && b != s.tip[m]
			if w.tips && s.certified(b) && rival && !w.noChoosing {
				t := s
				t.tip[m], t.lost = b, s.lost&^(1<<b)
				if w.tipsWithRecords && s.highest[m] <= h+1 {
					t.next[m] = min(s.next[m], h+1)
				}
				visit(t)
			}
		}
		for h := uint8(1); h < s.next[m]; h++ {
			if w.mayResume(&s, m, h) {
				t := s
				t.next[m], t.resumed = h, s.resumed|1<<h
				visit(t)
			}
		}
	}
	for b := block(2); w.tips && b.height() <= w.heights; b++ {
		if s.certified(b) && !s.sealed(b) {
			visit(s.lose(b))
		}
	}
}

func (s noticeState) lose(b block) noticeState {
	s.lost |= 1 << b
	for m, held := range s.tip {
		if held == b {
			s.tip[m] = b.parent()
		}
	}
	return s
}

// harm names what must never be, if a state has it.
func (w noticeWorld) harm(s *noticeState) string {
	for a := block(2); a.height() <= w.heights; a++ {
		for b := a + 1; b.height() == a.height() && s.certified(a); b++ {
			if s.sealed(a) && s.sealed(b) {
				return "two values"
			}
			if s.certified(b) && w.handedOver(a) != w.handedOver(b) {
				return "two lineages"
			}
		}
	}
	if w.tips && !w.canGoOn(s) {
		return "a dead end"
	}
	return ""
}

// canGoOn reports whether the honest members and their operators can certify one more block, with no help from the
// colluder. All three must then come to one tip. Votes that certified nothing do not count, since turns outlast those.
func (w noticeWorld) canGoOn(s *noticeState) bool {
	for b := block(1); b.height() <= w.heights; b++ {
		lostChild := s.isLost(2*b) || s.isLost(2*b+1)
		reached := s.certified(b) && !s.isLost(b) && !(lostChild && w.noGivingUp)
		for m, held := range s.tip {
			chosen := held.height() == b.height() && !w.noChoosing
			reached = reached && (!w.hasSeat(m, b) || held == b || w.mayTake(held, b) || chosen)
		}
		if reached && !s.hasHeldChild(b) {
			return true
		}
	}
	return false
}

func (s *noticeState) hasHeldChild(b block) bool {
	return (s.certified(2*b) && !s.isLost(2*b)) || (s.certified(2*b+1) && !s.isLost(2*b+1))
}

// search returns how many states it saw, and the first harm.
func (w noticeWorld) search() (states int, err error) {
	start := noticeState{tip: [honestSigners]block{1, 1, 1, 1}}
	seen := map[noticeState]bool{start: true}
	for queue := []noticeState{start}; len(queue) > 0; queue = queue[1:] {
		if harm := w.harm(&queue[0]); harm != "" {
			return len(seen), fmt.Errorf("%s, in %+v", harm, queue[0])
		}
		w.steps(queue[0], func(t noticeState) {
			if !seen[t] {
				seen[t], queue = true, append(queue, t)
			}
		})
	}
	return len(seen), nil
}
