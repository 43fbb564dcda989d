package model

import (
	"fmt"
	"slices"
	"strings"
)

// This is a model of the mirrors' half of the guard, which guard.go takes on trust. All members act as one, and no peer
// has stayed up. They seal blocks, take a snapshot, restart and are restored, while two mirrors follow them, miss
// blocks, fail to answer and lose their stores. A mirror is a *witness* if it had the newest block when the members
// last asked before their snapshot. No height that a witness has ever held may be sealed again.

const guestMirrors = 2

// guestRules are the product's if all the flags are false. Each weakens one.
type guestRules struct {
	heights int8

	noID         bool // a guest counts whatever its store
	oneSuffices  bool
	anyMirror    bool // one that is no guest stands in for one that is
	copyKeepsID  bool // as a snapshot of a mirror's whole disk does
	listsWaiting bool // a member renews its list before it has leave
	keepsBlock   bool // it has leave before it has taken the guests' newest block
	anyAge       bool // with no list, a store counts however new it is
}

// A standing is what a member has noted of a mirror's ID.
type standing int8

const (
	unlisted standing = iota
	sameStore
	otherStore
)

// A guestDisk is what a snapshot holds.
type guestDisk struct {
	sealed  int8
	list    [guestMirrors]standing
	witness [guestMirrors]bool // which no member knows
}

type guestState struct {
	guestDisk
	snapshot guestDisk // of height 0 until one is taken
	leave    bool
	answered [guestMirrors]bool
	// Each mirror's store, the most that it has ever held, and its last word to this process.
	holds, served, said [guestMirrors]int8
	saidOf              [guestMirrors]standing
	best                int8
	// madeAfter is a height on which work had begun when each store was made. It is kept only if the snapshot has no list.
	madeAfter [guestMirrors]int8
	forked    bool
}

// relist renews the list, after a set of mirrors has answered.
func (s guestState) relist(set int) guestState {
	var list [guestMirrors]standing
	for m := range guestMirrors {
		if set>>m&1 == 1 {
			s.said[m], s.saidOf[m] = min(s.holds[m], s.sealed), sameStore
		}
		s.best = max(s.best, s.said[m])
	}
	for m := range guestMirrors {
		if s.said[m]+1 >= s.best {
			list[m] = s.saidOf[m]
		}
		if s.leave && set != 0 {
			s.witness[m] = set>>m&1 == 1 && s.holds[m] == s.sealed
		}
	}
	if list != [guestMirrors]standing{} {
		s.list = list
	}
	return s
}

func (s guestState) restarted(disk guestDisk) guestState {
	next := guestState{guestDisk: disk, snapshot: s.snapshot, holds: s.holds, served: s.served, saidOf: disk.list}
	next.madeAfter = s.madeAfter
	for m := range guestMirrors {
		if disk.list[m] != unlisted {
			next.said[m] = disk.sealed
		}
	}
	return next
}

// withOtherStore gives a mirror a store that holds less.
func (r guestRules) withOtherStore(s guestState, m int, holds int8) guestState {
	s.holds[m] = holds
	if s.snapshot.sealed > 0 && s.snapshot.list == [guestMirrors]standing{} {
		s.madeAfter[m] = s.served[m]
	}
	for _, noted := range []*standing{&s.list[m], &s.snapshot.list[m], &s.saidOf[m]} {
		if *noted == sameStore && !r.noID && !(r.copyKeepsID && holds > 0) {
			*noted = otherStore
		}
	}
	return s
}

func (r guestRules) givesLeave(s guestState) bool {
	awaited, answers := 0, 0
	for m := range guestMirrors {
		guest := s.list[m] != unlisted || s.list == [guestMirrors]standing{}
		if guest {
			awaited++
		}
		tooNew := s.list == [guestMirrors]standing{} && s.madeAfter[m] > s.sealed && !r.anyAge
		if s.answered[m] && (guest || r.anyMirror) && !tooNew {
			answers++
		}
	}
	return answers >= awaited || (r.oneSuffices && answers > 0)
}

func (r guestRules) steps(s guestState, visit func(guestState, string)) {
	step := func(allowed bool, what string, change func(t *guestState)) {
		if t := s; allowed {
			change(&t)
			visit(t, what)
		}
	}
	step(s.leave && s.sealed < r.heights, "seal", func(t *guestState) { t.sealed++ })
	step(s.leave && s.snapshot.sealed == 0, "snapshot", func(t *guestState) {
		if t.snapshot = s.guestDisk; s.list == [guestMirrors]standing{} {
			t.snapshot.witness = [guestMirrors]bool{true, true}
		}
	})
	visit(s.restarted(s.guestDisk), "restart")
	step(s.snapshot.sealed > 0, "restore", func(t *guestState) { *t = s.restarted(s.snapshot) })
	step(!s.leave && r.givesLeave(s), "leave", func(t *guestState) {
		t.leave, t.answered = true, [guestMirrors]bool{}
		for m := range guestMirrors {
			t.forked = t.forked || (s.witness[m] && s.served[m] > s.sealed)
			t.served[m], t.holds[m] = min(s.served[m], s.sealed), min(s.holds[m], s.sealed) // a fork that no witness saw
			t.madeAfter[m] = min(s.madeAfter[m], s.sealed)
		}
	})
	for set := range 1 << guestMirrors {
		step(s.leave || r.listsWaiting, fmt.Sprintf("list, as %02b answer", set), func(t *guestState) { *t = s.relist(set) })
	}
	for m := range guestMirrors {
		step(s.holds[m] < s.sealed, fmt.Sprint(m, " copies the members"), func(t *guestState) {
			t.holds[m], t.served[m] = s.sealed, max(s.served[m], s.sealed)
		})
		for holds := range s.holds[m] {
			visit(r.withOtherStore(s, m, holds), fmt.Sprint(m, " gets a store of height ", holds))
		}
		step(!s.leave, fmt.Sprint(m, " answers"), func(t *guestState) {
			if t.answered[m] = s.list[m] != otherStore; !r.keepsBlock {
				t.sealed = max(s.sealed, s.holds[m])
			}
		})
	}
}

// searchGuests visits every state, and returns how many there are, and a shortest story of a fork if there is one.
func (r guestRules) searchGuests() (states int, fork string) {
	return shortestStory(guestState{guestDisk: guestDisk{sealed: 1}, leave: true}, r.steps, func(s guestState) bool { return s.forked })
}

// shortestStory searches by breadth for a bad state. It returns how many states it has seen, and the steps to that one.
func shortestStory[S comparable, Step any](first S, steps func(S, func(S, Step)), isBad func(S) bool) (int, string) {
	type edge struct {
		from S
		what Step
	}
	seen := map[S]edge{first: {}}
	for queue := []S{first}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if isBad(s) {
			var told []string
			for ; s != first; s = seen[s].from {
				told = slices.Insert(told, 0, fmt.Sprint(seen[s].what))
			}
			return len(seen), strings.Join(told, "; ")
		}
		steps(s, func(t S, what Step) {
			if _, ok := seen[t]; !ok {
				seen[t], queue = edge{s, what}, append(queue, t)
			}
		})
	}
	return len(seen), ""
}
