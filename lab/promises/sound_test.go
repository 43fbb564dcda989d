//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A recorder makes up the record of a beacon that does no wrong. A kept record would go stale with the formats.
type recorder struct {
	plan
	chain  *beacon.Chain
	events []event
}

const roundsInAStep = 8

// soundUsers has one user of each class that a planted fault asks for.
var soundUsers = map[string]int{
	"command": 1, "sentinel": perWorker, "pinned": perWorker + 1, "typescript": 2 * perWorker, "newcomer": perWorker + 2,
	"relay": relayUser, "leased": 3 * perWorker, "relayed": 4 * perWorker, "named": 5 * perWorker,
}

// soundRecord has some steps of the timetable, with every kind of event that a fault is planted in.
func soundRecord() (plan, *beacon.Chain, []event) {
	r := &recorder{plan: plan{Members: 4}}
	shortBlocks := spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 3} // so that a stamp can be overdue within the record
	r.chain = must(beacon.ParseInfo(chaintest.New(1, r.Members, shortBlocks).Info()))
	for server := range r.Members + mirrors {
		r.Names = append(r.Names, fmt.Sprint("server-", server))
	}
	for class, who := range soundUsers {
		join := event{kind: "join", who: who, code: class, num: 1, got: r.due(1) - 100}
		if class == "newcomer" {
			join.num = 0 // it waits for no round
		} else if class == "named" {
			join.note = byName
		}
		r.add(join)
	}
	first := uint64(1)
	for _, name := range []string{
		"crowd-watches-first", "calm", "one-dies", "three-hang", "f-die", "late-then-death", "old-disks", "bad-bytes",
		"kill-everything", "halt-with-traitors", "afterwards", "all-lose-data", "datagrams-lost", "relay-dies",
		"relays-restart", "half-of-the-list-dies", "members-move", "datagrams-spoiled", "restart-in-a-halt", "export",
		receiptsStep, "upgrade", "all-on-old-disks", "upgrade-again", "name-servers-die", "parked-streams",
		"halts-in-the-head-start", "slow-disks", postmarksStep, "one-member-restores",
	} {
		r.step(name, first)
		first += roundsInAStep
	}
	r.add(event{kind: "end", got: r.due(first) - 100})
	r.span("halt", 0, r.due(1)-60_000, r.due(1)-20_000) // the only one so long that an office must stop selling
	return r.plan, r.chain, r.events
}

func (r *recorder) add(e event) { r.events = append(r.events, e) }

func (r *recorder) due(round uint64) int64 { return r.chain.Due(round).UnixMilli() }

func (r *recorder) span(code string, who int, from, to int64) {
	r.add(event{kind: "span", code: code, who: who, sent: from, got: to})
}

// give records that somebody was given a round, 10 ms after asking.
func (r *recorder) give(kind string, who int, round uint64, at int64) {
	e := event{kind: kind, who: who, num: round, sent: at - 10, got: at, code: "ok"}
	e.round, e.value, e.bytes = round, round, round
	if strings.HasPrefix(kind, "http-") {
		e.code = "200"
	}
	if kind == "http-second" {
		e.sent = at - 1000 // it is timed only if it had been waiting
	}
	r.add(e)
}

// step records the rounds of one step, from first on, and the faults that the judge expects in it.
func (r *recorder) step(name string, first uint64) {
	last := first + roundsInAStep - 1
	from, to := r.due(first)-50, r.due(last)+1800
	r.add(event{kind: "step", note: name, got: from})
	r.add(event{kind: "played", note: name, got: to})
	haltEnds := int64(0)
	switch name {
	case "three-hang", "half-of-the-list-dies":
		for mirror := range 3 {
			r.span("bad", r.Members+mirror, from, to-1000) // a look-up is excused for a second after it
		}
	case "late-then-death":
		r.span("beyond", 0, from, from+40)
	case "old-disks", "all-on-old-disks":
		r.add(event{kind: "new-disk", who: r.Members, got: from})
	case "bad-bytes":
		r.sweep(18, last)
	case "kill-everything":
		r.sweep(11, last)
	case "all-lose-data":
		r.sweep(17, last)
	case "upgrade":
		r.sweep(75, last)
	case "parked-streams":
		at := r.due(first) + 20
		r.add(event{kind: "parked", who: r.Members, num: first, value: first - 1, sent: at - 2000, got: at, code: "ok"})
	case "slow-disks":
		for _, kind := range []string{"voters", "all-vote", "slow-block", "slow-named"} {
			r.add(event{kind: kind, sent: from, got: from + 1000, code: "ok"})
		}
	case "restart-in-a-halt", "halts-in-the-head-start":
		haltEnds = r.due(first+3) - 500
		r.span("outage", 0, from, haltEnds)
		r.span("beyond", 0, from, haltEnds)
		r.span("restarted", r.Members, from, haltEnds)
		r.give("http-round", r.Members, first-2, from+1000)
	case "relay-dies":
		r.restartRelay(0, from, first+2)
	case "relays-restart":
		r.restartRelay(0, from, first)
		r.restartRelay(1, from, first)
	case "halt-with-traitors":
		haltEnds = r.due(first+3) - 500
		r.span("halt", 0, from, haltEnds)
		r.span("beyond", 0, from, haltEnds)
		r.give("http-round", r.Members, first-1, from+1000)
	}
	for round := first; round <= last; round++ {
		r.publish(round, max(r.due(round), haltEnds+100*int64(round-first))+20)
		if r.due(round) > haltEnds && round > 10 {
			r.read(round)
		}
	}
	r.draw(name, first)
	r.tile(name, first)
	r.ticket(name, first)
	r.order(name, first)
}

// order sells two postmarked tickets in the calm, and asks for them again in the end.
func (r *recorder) order(step string, first uint64) {
	kinds := map[string][]string{
		"calm": {"order", "order-accepted", "order-result"}, postmarksStep: {"order-again", "order-result"},
	}[step]
	for n, order := range []string{"one", "another"} {
		for _, kind := range kinds {
			r.add(event{kind: kind, sent: r.due(first) - 10, got: r.due(first), code: "ok", note: order,
				num: 13, value: uint64(7 + n), bytes: uint64(r.due(11))})
		}
	}
	if step == postmarksStep {
		r.add(event{kind: "order-audit", got: r.due(first), code: "ok"})
	}
}

// tile has a mirror give the first tile and the lineage, once that tile is final.
func (r *recorder) tile(step string, first uint64) {
	if first <= finalFrom(r.chain, 0) {
		return
	}
	at := r.due(first)
	r.add(event{kind: "tile", who: r.Members, sent: at - 10, got: at, code: "200", value: 1, bytes: 9})
	r.add(event{kind: "total", who: r.Members, sent: at - 10, got: at, code: "200", num: 1})
	if step == "export" {
		r.add(event{kind: "tile-round", got: at, code: "200", num: 7, bytes: 7})
		r.add(event{kind: "tile-file", got: at, code: "200", bytes: 9})
	}
}

// ticket sells two tickets in the calm, and collects them in the end.
func (r *recorder) ticket(step string, first uint64) {
	for _, code := range []string{"one", "another"} {
		e := event{kind: "ticket", sent: r.due(first) - 10, got: r.due(first), code: "ok", note: code}
		if step == "calm" {
			r.add(e)
		} else if step == receiptsStep {
			e.num, e.value, e.bytes = 30, 5, uint64(r.due(20))
			for _, e.kind = range []string{"ticket-prove", "ticket-result"} {
				r.add(e)
			}
		}
	}
}

// restartRelay has a relay be down from some time until a second after a round.
func (r *recorder) restartRelay(relay int, from int64, round uint64) {
	at := r.due(round) + 1000
	r.span("relay-down", relay, from, at)
	r.add(event{kind: "relay-back", who: relay, sent: at - 100, got: at, code: "200"})
	r.give("relay-round", relay, round, at)
	r.give("relay-draw", relay, 30, at)
}

// publish has a round reach every stream and every user that waits.
func (r *recorder) publish(round uint64, at int64) {
	for mirror := r.Members; mirror < len(r.Names); mirror++ {
		r.give("http-first", mirror, round, at)
		r.give("http-second", mirror, round, at+5)
	}
	for _, class := range []string{"command", "sentinel", "pinned", "typescript", "relay", "leased", "relayed", "named"} {
		r.give("round", soundUsers[class], round, at+10)
	}
}

// read makes one read of each kind, half a second after a round.
func (r *recorder) read(round uint64) {
	at := r.due(round) + 500
	r.give("http-latest", r.Members, round, at)
	r.give("http-round", r.Members, round-1, at)
	r.add(event{kind: "http-health", who: r.Members, num: round, sent: at - 10, got: at, code: "200"})
	for _, class := range []string{"sentinel", "typescript", "newcomer", "relay", "relayed"} {
		r.give("latest", soundUsers[class], round, at)
		r.give("get", soundUsers[class], round-1, at)
	}
}

// sweep has every server give every round, a second after the last.
func (r *recorder) sweep(promise int, last uint64) {
	at := r.due(last) + 1000
	r.span("sweep", promise, at-20, at+20)
	for server := range r.Names {
		for round := uint64(1); round <= last; round++ {
			r.give("http-range", server, round, at)
		}
	}
}

// draw registers one draw in the calm, and looks it up in some later steps.
func (r *recorder) draw(step string, first uint64) {
	at := r.due(first)
	e := event{sent: at - 10, got: at, code: "ok", round: 30, bytes: 7, note: "the-draw"}
	record := func(kind string, who int, value uint64) {
		e.kind, e.who, e.value = kind, who, value
		r.add(e)
	}
	if step == "calm" {
		e.num = uint64(at) // its closing time
		r.add(event{kind: "claim", num: e.num, sent: e.sent, got: e.sent, bytes: e.bytes, note: e.note})
		record("registered", 0, 0)
	} else if slices.Contains([]string{"f-die", "afterwards", "half-of-the-list-dies", "all-on-old-disks"}, step) {
		record("http-draw", r.Members, 0)
		record("find", soundUsers["typescript"], 5)
	}
}
