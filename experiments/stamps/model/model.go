// Package stamps checks the rules for stamps in every state that a small beacon can reach.
//
// An organiser wants stamps for two plans of one draw. Colluders sponsor both, sign anything, and deny all
// notes, so they need no state: only the honest members are modelled. Any member may restart or lose its notes,
// any number of times. A poll takes one answer at a time, in any order. There are two committees. Member 0
// has a seat only in the first, or has turned colluder in the second, and the last member is a newcomer.
//
// The model leaves out time, quotas and batches, and the pages in which notes are copied.
package stamps

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
)

// Rules describes a beacon. Each of the fields after Rollback weakens one rule.
type Rules struct {
	N        int
	Handover bool
	Losses   int  // how often notes may be lost in all; below zero, without a limit
	Rollback bool // members may come back with old disks, and no other fails until each has compared

	NoRoll        bool // a member signs as soon as it has noted
	NoFsync       bool // a restart may forget the notes unnoticed
	ShortRecovery bool // lost notes are rebuilt from 2f answers
	NoComparing   bool // a member signs after a restart without comparing its notes
	NoCopying     bool // the second committee takes over without copying
	NoStopping    bool // a member answers a closing poll, and goes on signing
	OnePass       bool // a closing poll takes each answer as it comes
	StoppedAnswer bool // a member that has stopped still answers those who rebuild their notes for that committee
	ShortNewcomer bool // f answers are enough for a member whose notes are of an older committee
}

const maxHonest = 6

// A member is one honest member. Sets of members and of plans are bit masks.
type member struct {
	notes             uint8
	current, complete uint8
	lost, compared    bool

	joined          uint8 // who has answered its joining poll
	stopped, copied uint8 // who its closing poll has heard, and then copied
}

type state struct {
	members [maxHonest]member
	stamped uint8    // the plans that have a stamp
	signed  [2]uint8 // by plan, and only without rolls: who has ever signed
	losses  uint8
	old     uint8 // who has come back with an old disk, and has yet to compare
}

type model struct {
	Rules
	f, q, honest int
	stamping     uint8 // the committees that have given a stamp
	next         func(s state, step string, member, other int)
}

func count(set uint8) int { return bits.OnesCount8(set) }

func (m *model) seated(committee uint8) uint8 { return (1<<m.honest - 1) << committee }
func (m *model) hasSeat(i int, committee uint8) bool {
	return m.seated(committee)>>i&1 == 1
}

func (p member) hasNotesFor(committee uint8) bool { return !p.lost && p.complete >= committee }
func (p member) signing() bool                    { return p.compared && p.hasNotesFor(p.current) }

func (m *model) steps(s state) {
	for i := range m.honest + 1 {
		if i == m.honest && !m.Handover {
			continue
		}
		p := s.members[i]
		if m.hasSeat(i, p.current) && p.signing() {
			m.stampSteps(s, i)
		} else if m.hasSeat(i, p.current) {
			m.joinSteps(s, i)
		}
		if m.Handover && p.current == 0 {
			t := s
			t.members[i] = member{notes: p.notes, current: 1, complete: p.complete, lost: p.lost, compared: p.compared}
			m.next(t, "passes the handover", i, -1)
		}
		if p.current == 1 && p.complete == 0 && !p.lost && m.hasSeat(i, 0) && m.hasSeat(i, 1) {
			m.closeSteps(s, i)
		}
		m.faultSteps(s, i)
	}
}

// stampSteps takes a roll and its signatures as one step. That loses nothing: a token lasts only while its
// member signs and holds the note, and the organiser does best to have a roll signed at once.
func (m *model) stampSteps(s state, i int) {
	p := s.members[i]
	for plan := range 2 {
		bit := uint8(1) << plan
		if t := s; p.notes == 0 {
			t.members[i].notes = bit
			m.next(t, "notes the plan", i, plan)
		}
		if p.notes != bit {
			continue
		}
		t, signers := s, s.signed[plan]
		for k, other := range s.members {
			if m.hasSeat(k, p.current) && other.current == p.current && other.signing() && other.notes == bit {
				signers |= 1 << k
			}
		}
		if m.NoRoll {
			t.signed[plan] = signers
		}
		if count(signers) >= m.q-m.f {
			t.stamped |= bit
			m.stamping |= 1 << p.current
		}
		m.next(t, "and the others that hold it sign the plan", i, plan)
	}
}

func (m *model) joinSteps(s state, i int) {
	p := s.members[i]
	for k, other := range s.members {
		answers := other.hasNotesFor(p.current) && (other.current == p.current || m.StoppedAnswer)
		if t := s; k != i && m.hasSeat(k, p.current) && answers && p.joined>>k&1 == 0 {
			t.members[i].notes |= other.notes
			t.members[i].joined |= 1 << k
			m.next(t, "copies from", i, k)
		}
	}
	recovery, newcomer, t := 2*m.f+1, m.f+1, s
	if m.ShortRecovery {
		recovery--
	}
	if m.ShortNewcomer {
		newcomer--
	}
	answers, next := count(p.joined)+m.f, &t.members[i]
	if (p.lost && answers >= recovery) || (!p.lost && answers >= newcomer) {
		next.lost, next.complete = false, p.current
	}
	next.compared = p.compared || answers >= min(recovery, m.q-1) || m.NoComparing
	if m.NoCopying && !p.lost {
		next.complete = p.current
	}
	if next.signing() {
		next.joined, t.old = 0, s.old&^(1<<i)
	}
	if next.complete == 1 {
		next.stopped, next.copied = 0, 0
	}
	m.next(t, "has heard enough", i, -1)
}

func (m *model) closeSteps(s state, i int) {
	p := s.members[i]
	for k, other := range s.members {
		if !m.hasSeat(k, 0) || !other.hasNotesFor(0) || (other.current == 0 && !m.NoStopping) {
			continue
		}
		if t := s; p.copied == 0 && !m.OnePass {
			t.members[i].stopped |= 1 << k
			m.next(t, "hears of the stop of", i, k)
		}
		if t := s; p.stopped>>k&1 == 1 || m.OnePass {
			t.members[i].notes |= other.notes
			t.members[i].copied |= 1 << k
			m.next(t, "copies the last notes of", i, k)
		}
	}
	if t := s; count(p.copied)+m.f >= m.q {
		t.members[i].complete, t.members[i].stopped, t.members[i].copied = 1, 0, 0
		m.next(t, "has closed the first committee", i, -1)
	}
}

func (m *model) faultSteps(s state, i int) {
	p := s.members[i]
	for k, other := range s.members {
		if s.old>>k&1 == 1 && !other.compared {
			return
		}
		s.members[k].stopped &^= 1 << i // its next answer will show another process
	}
	restarted := member{notes: p.notes, current: p.current, complete: p.complete, lost: p.lost}
	t := s
	t.members[i] = restarted
	if m.NoFsync {
		t.members[i].notes = 0
	}
	// With a whole disk a restart only undoes a poll and adds notes, so the larger models can leave it out.
	if !m.Handover {
		m.next(t, "restarts", i, -1)
	}
	polling := slices.ContainsFunc(s.members[:m.honest], func(p member) bool { return !p.signing() })
	if t := s; m.Rollback && !polling {
		t.members[i], t.old = member{}, 1<<i
		m.next(t, "comes back with an old disk", i, -1)
	}
	if t := s; m.Losses < 0 || int(s.losses) < m.Losses {
		t.members[i] = member{lost: true}
		if m.Losses > 0 {
			t.losses++
		}
		m.next(t, "loses its notes", i, -1)
	}
}

func begin(rules Rules) (*model, state) {
	m := &model{Rules: rules, f: (rules.N - 1) / 3}
	m.q = rules.N - m.f
	m.honest = m.q
	var start state
	for i := range m.honest {
		start.members[i].compared = true
	}
	if rules.Handover { // the newcomer can do nothing before it
		start.members[m.honest] = member{current: 1}
	}
	return m, start
}

func describe(step string, member, other int) string {
	if other < 0 {
		return fmt.Sprint("member ", member, " ", step)
	}
	return fmt.Sprint("member ", member, " ", step, " ", other)
}

// Play follows a story, for a beacon that is too large to search. It fails unless each step is allowed, and both plans end up stamped.
func Play(rules Rules, story []string) error {
	m, now := begin(rules)
	for _, line := range story {
		allowed := false
		m.next = func(s state, step string, member, other int) {
			if describe(step, member, other) == line {
				now, allowed = s, true
			}
		}
		if m.steps(now); !allowed {
			return fmt.Errorf("the rules do not allow that %s", line)
		}
	}
	if now.stamped != 3 {
		return errors.New("the story gives no two stamps")
	}
	return nil
}

// A Result says what a search has seen.
type Result struct {
	States int
	// Stamps has a bit for each committee that was seen to give a stamp. A model in which none can proves nothing.
	Stamps uint8
	// Story is the shortest way to two stamps, or nil if there is none.
	Story []string
}

// Search visits every state, breadth first.
func Search(rules Rules) (result Result) {
	type arrival struct {
		from          int32
		member, other int8
		step          string
	}
	m, start := begin(rules)
	queue, arrivals, seen := []state{start}, []arrival{{}}, map[state]struct{}{start: {}}
	at := 0
	m.next = func(s state, step string, member, other int) {
		if _, known := seen[s]; !known {
			seen[s] = struct{}{}
			queue, arrivals = append(queue, s), append(arrivals, arrival{int32(at), int8(member), int8(other), step})
		}
	}
	for ; at < len(queue) && queue[at].stamped != 3; at++ {
		m.steps(queue[at])
	}
	result.States, result.Stamps = len(queue), m.stamping
	for ; at > 0 && at < len(queue); at = int(arrivals[at].from) {
		a := arrivals[at]
		line := describe(a.step, int(a.member), int(a.other))
		result.Story = slices.Insert(result.Story, 0, line)
	}
	return result
}
