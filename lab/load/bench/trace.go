package bench

import (
	"cmp"
	"slices"

	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/phases"
)

// What time is spent on.
const (
	computing = "computing"
	sending   = "sending"
	onDisk    = "disk"
	waiting   = "waiting"
)

// A leg is a stretch of a round's way from its due time to a server's readers.
type leg struct {
	At    string // the kind of server
	Phase phases.Phase
	Use   string
	What  string
}

// These two have no phase of their own, and come before a round arrives.
const (
	forStart   = "for its own start"
	forUnknown = "for a source that has no notes"
)

// A way is one round's way to the readers of one server.
type way struct {
	server *server
	note   note
	source string // the upstream that gave the round first
	lag    Millis
	legs   map[leg]spent
}

type spent struct {
	time Millis
	// onCore is the process's CPU time meanwhile, for each thread that had work. It is negative if not measured.
	onCore Millis
}

// trace follows a round back from the readers of a server, through the upstreams that gave it first, to its due time.
func trace(s *server, round uint64, byURL map[string]*server) way {
	n := s.Notes[round]
	w := way{server: s, note: n, lag: n.lag(phases.Served), legs: map[leg]spent{}}
	if w.lag == never {
		return w
	}
	if upstream := byURL[n.From]; upstream != nil {
		w.source = upstream.Name
	}
	// Each leg ends where the one after it began, so they add up to the lag even where two clocks differ.
	end := max(0, w.lag)
	back := func(l leg, begin, onCore Millis) {
		begin = min(max(0, begin), end)
		w.legs[l], end = spent{end - begin, onCore}, begin
	}
	threads := Millis(httpd.Workers(n.Readers, n.Threads))
	back(leg{s.Kind, phases.Served, sending, "to its readers"}, n.lag(phases.Stored), n.cpu(phases.Served)/threads)
	for {
		if s.Kind == relay {
			back(leg{relay, phases.Stored, computing, "storing the round"}, n.lag(phases.Checked), n.cpu(phases.Stored))
		} else {
			back(leg{s.Kind, phases.Stored, onDisk, "storing the round"}, n.lag(phases.Checked), -1)
		}
		back(leg{s.Kind, phases.Checked, computing, "checking the opening"}, n.lag(phases.Arrived), n.cpu(phases.Checked))
		upstream, ready := byURL[n.From], n.lag(phases.Released)
		if upstream != nil && upstream.Kind != s.Kind {
			ready = upstream.Notes[round].lag(phases.Stored)
		}
		switch {
		case ready == never:
			back(leg{s.Kind, phases.Arrived, waiting, forUnknown}, n.Started, -1)
		case s.Kind == member:
			back(leg{member, phases.Arrived, waiting, "for the others' shares"}, ready, -1)
			back(leg{member, phases.Released, waiting, "for its timer"}, n.Started, -1)
		default:
			back(leg{s.Kind, phases.Arrived, sending, "from its upstream"}, max(ready, n.Started), -1)
			if n.Started < ready {
				s, n = upstream, upstream.Notes[round]
				continue
			}
		}
		if end > 0 {
			back(leg{s.Kind, phases.Released, waiting, forStart}, 0, -1)
		}
		return w
	}
}

// A Use is the mean time that rounds spent on one leg of their way.
type Use struct {
	Server string `json:"server"`
	Use    string `json:"use"` // computing, sending, disk or waiting
	What   string `json:"what"`
	// Most is over the quickest 90% of the ways, and Last over the slowest 10%.
	Most Millis `json:"first_90_ms"`
	Last Millis `json:"last_10_ms"`
}

// usesOf sums up ways, given quickest first. Of a leg that needs a core, what was not spent on one counts as waiting.
func usesOf(ways []way) (uses []Use) {
	most, last := ways[:rank(len(ways), 90)+1], ways[len(ways)*9/10:]
	for _, l := range legsOf(ways) {
		a, b := mean(most, l), mean(last, l)
		if a.onCore < 0 || b.onCore < 0 {
			uses = append(uses, Use{l.At, l.Use, l.What, a.time, b.time})
			continue
		}
		// Means are compared, since the kernel counts a running thread's time only at its ticks.
		a.onCore, b.onCore = min(a.onCore, a.time), min(b.onCore, b.time)
		uses = append(uses, Use{l.At, l.Use, l.What, a.onCore, b.onCore},
			Use{l.At, waiting, "for a core or a lock, meanwhile", a.time - a.onCore, b.time - b.onCore})
	}
	return uses
}

// legsOf returns all legs of some ways, in the order in which a round takes them.
func legsOf(ways []way) (legs []leg) {
	for _, w := range ways {
		for l := range w.legs {
			if !slices.Contains(legs, l) {
				legs = append(legs, l)
			}
		}
	}
	slices.SortFunc(legs, func(a, b leg) int { // the kinds happen to be in the order of the alphabet
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Phase, b.Phase), cmp.Compare(a.What, b.What))
	})
	return legs
}

func mean(ways []way, l leg) (m spent) {
	for _, w := range ways {
		m.time += w.legs[l].time / Millis(len(ways))
		m.onCore += w.legs[l].onCore / Millis(len(ways))
	}
	return m
}

// Why a server was the last to serve a round.
const (
	aFault        = "a fault"
	waitingOthers = "waiting for others"
	moreWork      = "more work"
	slowerMachine = "a slower machine"
)

// blame compares the last way of a round with the middle one, and names the leg on which it lost most.
func blame(last, middle way) (cause, detail string) {
	if last.lag == never {
		return aFault, "it has no notes of the round"
	}
	lost := func(l leg) Millis { return last.legs[l].time - middle.legs[l].time }
	worst := slices.MaxFunc(legsOf([]way{last}), func(a, b leg) int { return cmp.Compare(lost(a), lost(b)) })
	detail = worst.At + " " + worst.Use + ": " + worst.What
	switch {
	case worst.What == forStart || worst.What == forUnknown:
		return aFault, detail
	case worst.At != last.server.Kind || worst.Phase == phases.Arrived:
		return waitingOthers, detail
	case worst.Phase == phases.Served && 2*last.note.Readers > 3*middle.note.Readers:
		return moreWork, detail
	}
	return slowerMachine, detail
}
