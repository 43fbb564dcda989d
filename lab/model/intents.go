package model

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// This file is a second, smaller model, of how a member finds out whether it has voted at a height that is under way.
// It follows one member, the voter, at one height. Members' intents do not bear on each other, so that covers them all.
//
// It takes from the first model that a record is proved or rebuilt for a height only by a process that started before the
// height had a value. It gives back that only a resumed record, or a copy made after its intent, votes there a second time.
// leases.go shows that such a copy contradicts nothing.
//
// Colluders witness every intent, and deny it to every poll. No intent and no answer to one ever expires.

// intentRules is what a test may weaken.
type intentRules struct {
	witnesses, answers, doubted int // how many others must witness, how many must deny, and how many unproved ones are left out

	witnessesNeedNoValue bool
	intentsAreNotSaved   bool
	laterRecordsDeny     bool // those that have noted a later height, or were rebuilt for one
	everyRecordGoesOn    bool // and not only one that shows the intent
	resumesSpeakToLost   bool
}

// A hearing is one case to check.
type hearing struct {
	intentRules
	size, colluders int
	// oldOrResumed is how many honest members may ever come back with such a record.
	oldOrResumed int
	// onlyResumes makes all of those resumed witnesses, and midVoteCopies lets the voter's copy be from after its intent.
	onlyResumes, midVoteCopies bool
}

func newHearing(n, colluders, oldOrResumed int) hearing {
	f := (n - 1) / 3
	rules := intentRules{witnesses: n - f - 1, answers: 2*f + 1, doubted: n - 3*f - 1}
	return hearing{intentRules: rules, size: n, colluders: colluders, oldOrResumed: oldOrResumed}
}

// A denial is the best that the voter's present process has heard from a witness.
type denial uint8

const (
	undenied denial = iota
	deniedUnproved
	deniedProved
)

// A party is the voter, or another honest member.
type party struct {
	lost   bool // it has no record, and so holds the rest in memory only
	intent bool // it holds the voter's
	late   bool // its process started after the height had a value
	proved bool
	harmed bool // it has ever had an old or a resumed record

	// Of the others only.
	later, forgot bool // its record is for a later height, or was resumed at this one
	answered      bool // it has told the voter that it is a witness
	denial        denial
}

type hearingState struct {
	voter       party
	others      [maxHonest]party
	value, told bool  // the height has a value, and the voter has ever sent its intent
	witnessed   bool  // enough have answered that intent
	cleared     bool  // the voter's process knows that no earlier one has voted
	voted       bool  // its record or its memory holds its ballots
	votes       uint8 // how often it has begun to vote with none in there
}

func (h hearing) othersOf(s *hearingState) []party { return s.others[:h.size-h.colluders-1] }

// hear gives the voter every answer that it could have.
func (h hearing) hear(s *hearingState) {
	for i := range h.othersOf(s) {
		p := &s.others[i]
		unsure := p.later && !h.laterRecordsDeny || p.forgot && s.voter.lost && !h.resumesSpeakToLost
		if !p.lost && !p.intent && !unsure {
			p.denial = max(p.denial, deniedUnproved+denial(bit(p.proved)))
		}
	}
}

// settle takes what follows from an event at once, and then drops what no rule will read again, so that fewer states differ.
func (h hearing) settle(s *hearingState) {
	h.hear(s)
	witnesses := h.colluders
	for _, p := range h.othersOf(s) {
		witnesses += int(bit(p.answered))
	}
	s.witnessed = s.witnessed || witnesses >= h.witnesses
	s.cleared = s.cleared || h.clears(s, h.colluders)
	for i := range h.othersOf(s) {
		p := &s.others[i]
		p.answered, p.late = p.answered && !s.witnessed, p.late || p.proved
		if s.cleared {
			p.denial = undenied
		}
		if p.later && !h.laterRecordsDeny {
			p.proved, p.late, p.forgot = true, true, false
		}
	}
	slices.SortFunc(h.othersOf(s), func(a, b party) int { return cmp.Compare(a.rank(), b.rank()) })
}

func (h hearing) clears(s *hearingState, colluders int) bool {
	count := [...]int{deniedUnproved: int(bit(!s.voter.lost && !s.voter.intent)), deniedProved: colluders}
	for _, p := range h.othersOf(s) {
		count[p.denial]++
	}
	return count[deniedProved]+max(0, count[deniedUnproved]-h.doubted) >= h.answers
}

func (h hearing) mayBegin(s *hearingState) bool {
	return s.cleared || !s.voter.lost && (s.voter.intent || h.everyRecordGoesOn)
}

// restartParty keeps what is on the disk.
func (h hearing) restartParty(s *hearingState, p *party) {
	p.late, p.proved = s.value, false
	p.intent = p.intent && !p.lost && (p == &s.voter || !h.intentsAreNotSaved)
	if p == &s.voter {
		s.cleared, s.voted = false, s.voted && !p.lost
		for i := range s.others {
			s.others[i].denial = undenied
		}
	}
}

// replace restarts a member with another record, or with none.
func (h hearing) replace(s *hearingState, p *party, disk party) {
	p.lost, p.intent, p.later, p.forgot = disk.lost, disk.intent, false, disk.forgot
	p.harmed = p.harmed || !disk.lost
	s.voted = s.voted && p != &s.voter
	h.restartParty(s, p)
}

// An event is one thing that can happen to a party, if it is possible.
type event struct {
	name     string
	possible bool
	happen   func(s *hearingState, p *party)
}

func (h hearing) eventsOf(s *hearingState, p *party) []event {
	harmed := bit(s.voter.harmed)
	for _, other := range h.othersOf(s) {
		harmed += bit(other.harmed)
	}
	mayHarm := p.harmed || int(harmed) < h.oldOrResumed
	comesBackWith := func(disk party) func(*hearingState, *party) {
		return func(s *hearingState, p *party) { h.replace(s, p, disk) }
	}
	events := []event{
		{"restarts", true, h.restartParty},
		{"restarts without its record", true, comesBackWith(party{lost: true})},
		{"restarts with an old record", mayHarm && !h.onlyResumes, comesBackWith(party{})},
		{"proves or rebuilds its record", !p.late, func(s *hearingState, p *party) {
			p.lost, p.proved, s.cleared = false, true, s.cleared || p == &s.voter
		}},
	}
	if p != &s.voter {
		return append(events, []event{
			{"is resumed", mayHarm, comesBackWith(party{forgot: true})},
			{"gets a record for a later height", s.value, func(_ *hearingState, p *party) {
				p.lost, p.intent, p.later, p.proved = false, false, true, true
			}},
			{"witnesses the intent", s.told && (s.value || h.witnessesNeedNoValue), func(_ *hearingState, p *party) {
				p.intent, p.answered = !p.later, true
			}},
		}...)
	}
	return append(events, []event{
		{"restarts with a copy from after its intent", mayHarm && h.midVoteCopies && s.told, comesBackWith(party{intent: true})},
		{"is shown the first value", true, func(s *hearingState, _ *party) { s.value = true }},
		{"tells of its intent", h.mayBegin(s) && (s.value || h.witnessesNeedNoValue), func(s *hearingState, p *party) {
			p.intent, s.told = true, true
		}},
		{"votes", h.mayBegin(s) && p.intent && s.value && s.witnessed, func(s *hearingState, _ *party) {
			s.votes, s.voted = s.votes+bit(!s.voted), true
		}},
	}...)
}

// failure says what is wrong with a state, if anything.
func (h hearing) failure(s hearingState) string {
	if s.votes > 1 {
		return "the voter has voted twice"
	}
	// The colluders fall silent, and the voter restarts. If all the others are needed and fit, it must not be stranded.
	others := h.othersOf(&s)
	if len(others) < h.size-(h.size-1)/3-1 || slices.ContainsFunc(others, func(p party) bool { return p.lost || p.later }) {
		return ""
	}
	h.restartParty(&s, &s.voter)
	h.hear(&s)
	shown := slices.ContainsFunc(others, func(p party) bool { return p.intent })
	allSound := !slices.ContainsFunc(others, func(p party) bool { return !p.proved || p.forgot })
	switch {
	case h.mayBegin(&s) || h.clears(&s, 0):
	case !s.voter.lost && !shown:
		return "the voter has a record that neither votes nor is proved stale"
	case !s.told && allSound && h.size%3 != 1: // with 3f + 1 members, only 2f others are up
		return "the voter has lost its record and never voted, but cannot vote"
	}
	return ""
}

// search visits every state, breadth first. It returns how many there are, and the story of the first failure.
func (h hearing) search() (states int, story string) {
	type origin struct {
		parent hearingState
		who    int8
		event  string
	}
	var start hearingState
	h.settle(&start)
	origins := map[hearingState]origin{start: {}}
	for queue := []hearingState{start}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if failure := h.failure(s); failure != "" {
			lines := []string{"Now " + failure + "."}
			for ; s != start; s = origins[s].parent {
				o := origins[s]
				who := []string{"the voter", "another"}[bit(o.who >= 0)]
				lines = append(lines, fmt.Sprintf("%s %s, having been %+v", who, o.event, *o.parent.party(int(o.who))))
			}
			slices.Reverse(lines)
			return len(origins), strings.Join(lines, "\n")
		}
		for i := -1; i < len(h.othersOf(&s)); i++ {
			if i > 0 && s.others[i] == s.others[i-1] {
				continue
			}
			for _, e := range h.eventsOf(&s, s.party(i)) {
				if !e.possible {
					continue
				}
				next := s
				e.happen(&next, next.party(i))
				h.settle(&next)
				if _, seen := origins[next]; !seen {
					origins[next] = origin{s, int8(i), e.name}
					queue = append(queue, next)
				}
			}
		}
	}
	return len(origins), ""
}

// party returns one of the others, or the voter for −1.
func (s *hearingState) party(i int) *party {
	if i < 0 {
		return &s.voter
	}
	return &s.others[i]
}

// rank orders the others, whose names do not matter.
func (p party) rank() int {
	rank := int(p.denial)
	for _, flag := range [...]bool{p.lost, p.intent, p.late, p.proved, p.harmed, p.later, p.forgot, p.answered} {
		rank = rank<<1 | int(bit(flag))
	}
	return rank
}
