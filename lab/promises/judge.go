//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tallyglass.example/tallyglass/beacon"
)

// A judge has no network and no clock.
type judge struct {
	plan
	chain    *beacon.Chain
	events   []event // by the time at which they ended
	verdicts [strong + len(promises)]verdict
	spans    map[string][]stretch // by code, and the steps under "step"
	bad      map[int][]stretch    // by server
	stalls   map[int][]stretch    // by process
	cpu      map[string][]event   // by pool
	joined   map[int]event        // by user
	left     map[int]int64        // by process
	played   map[string]bool      // by step
	anywhere map[uint64]int64     // when each round was first seen
	mirrored map[uint64]int64     // and first seen at a mirror that was not hostile
	firsts   map[[2]uint64]int64  // when a mirror's first stream gave a round, by those two
	end      int64
	slowest  map[string]*[4]int64 // by step, and then by the columns below
}

// The columns of the report, each of which has the longest such time in a step.
const (
	beaconGap = iota
	timedLag
	crowdLag
	readTime
)

// A stretch is a span of time, with both its ends.
type stretch struct {
	from, to int64
	note     string
}

func (s stretch) meets(from, to int64) bool { return s.from <= to && from <= s.to }

// judgeAll sorts the events of a record, and holds them to every promise.
func judgeAll(p plan, chain *beacon.Chain, events []event) *judge {
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.got, b.got) })
	j := &judge{
		plan: p, chain: chain,
		spans: map[string][]stretch{}, bad: map[int][]stretch{}, stalls: map[int][]stretch{},
		cpu: map[string][]event{}, joined: map[int]event{}, left: map[int]int64{}, played: map[string]bool{},
		anywhere: map[uint64]int64{}, mirrored: map[uint64]int64{}, firsts: map[[2]uint64]int64{},
		slowest: map[string]*[4]int64{},
	}
	j.sortOut(events)
	for _, s := range steps {
		for _, promise := range s.promises {
			if !j.played[s.name] && !(s.smallOnly && p.large()) {
				j.verdicts[promise].missed = append(j.verdicts[promise].missed, s.name+" was not played")
			}
		}
	}
	j.values()
	j.servers()
	j.beacon()
	j.waits()
	j.reads()
	j.draws()
	j.relays()
	j.leases()
	j.tiles()
	j.tickets()
	j.postmarks()
	j.votes()
	j.parked()
	j.strongerServers()
	j.denials()
	return j
}

// sortOut finds where the record ends, and files each event up to there under what the judge looks it up by.
func (j *judge) sortOut(events []event) {
	ended := false
	// A run that was cut short is judged up to its last whole step, since faults are recorded as they end.
	for _, e := range events {
		if !ended && (e.kind == "end" || e.kind == "played") {
			j.end, ended = e.got, e.kind == "end"
		}
	}
	for _, e := range events {
		switch {
		case e.kind == "span" && e.code == "bad":
			j.bad[e.who] = append(j.bad[e.who], stretch{e.sent, e.got, e.note})
		case e.kind == "span":
			j.spans[e.code] = append(j.spans[e.code], stretch{e.sent, e.got, fmt.Sprint(e.who)})
		case e.kind == "stall":
			j.stalls[e.who] = append(j.stalls[e.who], stretch{from: e.sent, to: e.got})
		case e.kind == "cpu":
			j.cpu[e.code] = append(j.cpu[e.code], e)
		case e.kind == "step":
			j.spans["step"] = append(j.spans["step"], stretch{e.got, max(e.got, j.end), e.note})
		case e.kind == "played":
			j.played[e.note], j.spans["step"][len(j.spans["step"])-1].to = true, e.got
		case e.kind == "missed":
			j.verdicts[e.who].missed = append(j.verdicts[e.who].missed, e.note)
		case e.kind == "leave":
			j.left[e.who] = e.got
		case e.got > j.end && (e.kind != "seen" || (ended && e.who != 1)): // it is too late to count; see lastStep
		case e.kind == "join":
			j.joined[e.who] = e
		default:
			j.events = append(j.events, e)
			if !isRound(e) {
				break
			}
			j.anywhere[e.round] = cmp.Or(j.anywhere[e.round], e.got)
			if e.kind == "http-first" && e.who >= j.Members {
				j.mirrored[e.round] = cmp.Or(j.mirrored[e.round], e.got)
				j.firsts[[2]uint64{uint64(e.who), e.round}] = e.got
			}
		}
	}
}

// isRound reports whether somebody was given a round. Events of draws only name one.
func isRound(e event) bool {
	return e.round > 0 && (e.code == "ok" || e.code == "200") && e.kind != "http-draw" && e.kind != "find" &&
		e.kind != "registered" && e.kind != "result" && e.kind != "relay-draw"
}

func (j *judge) due(round uint64) int64 { return j.chain.Due(round).UnixMilli() }

// step returns the name of the step that was being played at a time.
func (j *judge) step(t int64) string {
	name := "start"
	for _, s := range j.spans["step"] {
		if s.from <= t {
			name = s.note
		}
	}
	return name
}

func (j *judge) during(kind string, from, to int64) bool {
	return slices.ContainsFunc(j.spans[kind], func(s stretch) bool { return s.meets(from, to) })
}

func (j *judge) isBad(server int, from, to int64) bool {
	return slices.ContainsFunc(j.bad[server], func(s stretch) bool { return s.meets(from, to) })
}

// badMirrors counts the mirrors that had a fault in a stretch, and those of them that hung.
func (j *judge) badMirrors(from, to int64) (bad, hung int) {
	for server := j.Members; server < j.Members+mirrors; server++ {
		if i := slices.IndexFunc(j.bad[server], func(s stretch) bool { return s.meets(from, to) }); i >= 0 {
			bad++
			if j.bad[server][i].note == "hung" {
				hung++
			}
		}
	}
	return bad, hung
}

// stillConfirming are the deeds of a traitor that spoils only rounds, and answers every hearing.
var stillConfirming = []string{"lie", "hold", "delay", "refuse", "dawdle", "ignore"}

// lacksMajority reports whether half of a caller's list, or more, could give no confirmation during its call.
func (j *judge) lacksMajority(call event) bool {
	listed, mute := 0, 0
	for mirror := range mirrors {
		entries := 1
		if mirror < mayFail && j.joined[call.who].note == withLongList {
			entries += aliases
		}
		listed += entries
		if slices.ContainsFunc(j.bad[j.Members+mirror], func(s stretch) bool {
			return s.meets(call.sent-1000, call.got) && !slices.Contains(stillConfirming, s.note)
		}) {
			mute += entries
		}
	}
	return 2*mute >= listed
}

// lacking counts the mirrors that had not given a round by some time, if any had.
func (j *judge) lacking(round uint64, t int64) (count int) {
	for server := j.Members; server < j.Members+mirrors; server++ {
		if at, ok := j.firsts[[2]uint64{uint64(server), round}]; !ok || at > t {
			count++
		}
	}
	return count % mirrors
}

// atEveryGoodMirror returns when the slowest good mirror had a round that was out, since a client may follow that one.
func (j *judge) atEveryGoodMirror(round uint64, out int64) int64 {
	for server := j.Members; server < len(j.Names); server++ {
		if at := j.firsts[[2]uint64{uint64(server), round}]; !j.isBad(server, out-2000, max(at, out)) {
			out = max(out, at)
		}
	}
	return out
}

// onTime reports whether mirrors had every round that fell due in a stretch within a second.
func (j *judge) onTime(from, to int64) bool {
	for r := max(1, j.chain.RoundAt(time.UnixMilli(from))); j.due(r) <= to; r++ {
		if at, ok := j.mirrored[r]; !ok || at > j.due(r)+1000 {
			return false
		}
	}
	return true
}

// mirrorsKnow reports whether mirrors could be caught up. While most members are dead, they cannot.
func (j *judge) mirrorsKnow(from, to int64) bool {
	return j.onTime(from-3000, to) || j.during("halt", from, to)
}

// newestBefore returns the highest round that anybody had seen before a time.
func (j *judge) newestBefore(t int64) (newest uint64) {
	for round, at := range j.anywhere {
		if at < t {
			newest = max(newest, round)
		}
	}
	return newest
}

// either picks the Go client's promise or the TypeScript client's. A user of relays has one promise for everything.
func (j *judge) either(e event, inGo, inTypeScript int) int {
	switch j.joined[e.who].code {
	case "typescript":
		return inTypeScript
	case "relay":
		return relayPromise
	case "relayed":
		return failoverPromise
	}
	return inGo
}

// noteTime keeps the longest time of a step for a column of the report.
func (j *judge) noteTime(t int64, column int, took int64) {
	step := j.step(t)
	if j.slowest[step] == nil {
		j.slowest[step] = new([4]int64)
	}
	j.slowest[step][column] = max(j.slowest[step][column], took)
}
