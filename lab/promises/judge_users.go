//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/beacon"
)

// waits judges what Watch and Wait gave each user, and the wait that was still open at the end.
func (j *judge) waits() {
	previous, woke := map[int]event{}, map[int]int64{}
	for _, e := range j.events {
		if e.kind == "round" {
			j.oneWait(e, previous, woke)
		} else if e.kind == "nap" {
			woke[e.who] = e.got + int64(e.num)
		}
	}
	for who, user := range j.joined {
		end := min(j.end, cmp.Or(j.left[who/perWorker], never))
		if user.num > 0 && user.got < end && previous[who].code != "failed" {
			open := event{kind: "round", who: who, code: "never", round: max(user.num, previous[who].round+1), got: end}
			j.oneWait(open, previous, woke)
		}
	}
}

// oneWait judges one round that a user waited for.
// By user, previous has its last round, and woke the end of its last nap.
func (j *judge) oneWait(e event, previous map[int]event, woke map[int]int64) {
	user, before := j.joined[e.who], previous[e.who]
	class, wanted := user.code, max(user.num, before.round+1)
	_, relayBack := j.badRelays(user, before.got, e.got)
	before.got = max(before.got, woke[e.who], relayBack)
	previous[e.who] = e
	order := j.either(e, 29, 41)
	if class == "command" {
		order = 69
	}
	j.expect(order, e.code != "failed" && e.round == wanted, e, fmt.Sprint("it wanted round ", wanted))
	if e.round != wanted {
		return
	}
	out, ok := j.mirrored[e.round]
	if !ok || (e.code == "never" && out > e.got) {
		return
	}
	switch {
	case before.round == 0 && class == "far":
		j.within(30, roundLimit, e, user.got, "its first round came")
		return
	case before.round == 0:
		j.within(j.either(e, 34, 42), roundLimit, e, user.got, "its first round came")
		return
	case before.got < user.got+10_000 && strings.HasSuffix(class, "-first"):
		j.within(34, roundLimit, e, before.got, "it came")
	case j.onTime(j.due(e.round-1), j.due(e.round)) && !j.during("beyond", before.got-4000, e.got):
		j.within(j.either(e, 30, 42), roundLimit, e, before.got, "it came")
	default:
		j.within(j.either(e, 32, 42), roundLimit, e, max(before.got, out), "a good mirror had it, and it came")
	}
	if strings.HasSuffix(class, "-first") {
		j.noteTime(e.got, crowdLag, e.got-out)
		return
	}
	if user.round > 0 || relaysOf[class] != nil { // it is on a slow link, or a hop further away
		return
	}
	j.noteTime(e.got, timedLag, e.got-max(out, woke[e.who]))
	if at, ok := j.firsts[[2]uint64{uint64(len(j.Names) - 1), e.round}]; ok && class == "pinned" &&
		!j.isBad(len(j.Names)-1, at-10_000, e.got) {
		j.within(33, 1000, e, max(at, before.got), "its pinned mirror had it, and it came")
	}
	if class != "command" && user.note == "" && before.got < out {
		j.strongerWait(e, out)
	}
	step := j.step(e.got)
	if strings.HasPrefix(step, "one-") && class != "command" && user.note == "" {
		j.within(j.either(e, 31, 43), oneBad, e, j.atEveryGoodMirror(e.round, out), "every good mirror had it, and it came")
	} else if step == "mirror-full" {
		j.within(50, roundLimit, e, before.got, "it came")
	} else if class == "leased" && strings.HasPrefix(j.step(j.due(e.round)), "datagrams-") {
		j.within(leasePromise, roundLimit, e, before.got, "it came")
	}
}

// leases checks that the loss of all datagrams held most of their users up. The others had kept their streams.
func (j *judge) leases() {
	users, heldUp := map[int]bool{}, map[int]bool{}
	for _, e := range j.events {
		if e.kind == "round" && j.joined[e.who].code == "leased" && j.step(e.got) == "datagrams-lost" {
			users[e.who] = true
			if e.got > cmp.Or(j.mirrored[e.round], e.got)+oneBad {
				heldUp[e.who] = true
			}
		}
	}
	if v := &j.verdicts[leasePromise]; 2*len(heldUp) < len(users) {
		v.missed = append(v.missed, fmt.Sprintf("only %d of %d users relied on datagrams", len(heldUp), len(users)))
	}
}

// reads judges the clients' single reads. Which promise applies depends on the user, and on how many mirrors were bad.
func (j *judge) reads() {
	for _, e := range j.events {
		if e.kind != "latest" && e.kind != "get" && e.kind != "future" && e.kind != "transcript" {
			continue
		}
		user, current := j.joined[e.who], j.either(e, 38, 45)
		bad, hung := j.badMirrors(e.sent-1000, e.got)
		if some, back := j.badRelays(user, e.sent-1000, e.got); back > 0 {
			bad = mirrors // it can reach none
		} else if some {
			bad = max(bad, 1)
		}
		switch out, ok := j.mirrored[e.num]; {
		case e.kind == "future":
			j.expect(current, e.code != "ok" || e.got >= j.due(e.num), e, "it does not exist")
			if bad == 0 && j.onTime(e.sent-3000, e.got) && e.got-e.sent < readLimit && e.got > user.got+10_000 {
				j.timely(current, excessUnless(e.code == "not-yet"), e, e.sent, "it should be refused as not yet published")
			}
			continue
		case e.kind == "latest":
			if e.code == "ok" {
				j.expect(current, e.round >= e.num, e, "it had returned a newer round")
				j.expect(current, e.sent-j.due(e.round+1) <= 3000, e, "it is stale")
			} else if e.code == "stale" {
				j.verdicts[current].checks++
			}
			for _, s := range j.spans["halt"] {
				if bad == 0 && e.sent > s.from+6000 && e.got < s.to {
					j.timely(current, excessUnless(e.code == "stale"), e, e.sent, "in a halt it should be called stale, but it ended")
				}
			}
			if !j.onTime(e.sent-3000, e.got) {
				continue
			}
		case !ok || out > e.sent-1000:
			continue
		}
		if e.code != "ok" || e.got-e.sent > 1000 { // a mirror that has fallen behind by itself is not good either
			bad = max(bad, j.lacking(max(1, j.chain.RoundAt(time.UnixMilli(e.sent-1000))), e.sent))
		}
		if bad == mirrors {
			continue
		}
		promise, limit := j.either(e, 35, 44), int64(readLimit)
		switch {
		case user.code == "newcomer" && (hung >= 3 || j.lacksMajority(e)):
			promise, limit = 37, 3000+100
		case user.code == "newcomer":
			promise, limit = 37, 1000+100
		case strings.HasSuffix(user.code, "-first") && e.sent < user.got+10_000:
			promise = 34
		case bad > 1 || (bad == 1 && user.note != ""):
			promise = j.either(e, 36, 44)
		}
		j.noteTime(e.sent, readTime, e.got-e.sent)
		if e.code != "ok" {
			j.timely(promise, excessUnless(false), e, e.sent, "it failed")
		} else {
			j.within(promise, limit, e, e.sent, "it was answered")
		}
		if e.code == "ok" && bad > 0 {
			j.strongerRead(e)
		}
	}
}

// stampLimit is the milliseconds that P56 allows for registering.
func stampLimit(chain *beacon.Chain) int64 {
	return max(60_000, 5*int64(chain.RoundsPerBlock())*chain.Period().Milliseconds())
}

// draws judges registrations and look-ups: an ID has one plan and one result, in time, and keeps them.
func (j *judge) draws() {
	claims, drawn, results := map[string][]event{}, map[string]event{}, map[string]uint64{}
	confirmedAt, open := map[string]int64{}, map[string]event{}
	limit := stampLimit(j.chain)
	registered := func(e event, id string) {
		from := e.sent
		for _, s := range j.spans["beyond"] {
			if s.meets(from, e.got) && s.from-from <= limit {
				from = min(s.to, e.got) // the pools may have been emptied, so its time begins again
			}
		}
		j.within(56, limit, e, from, "it had its stamp")
		delete(open, fmt.Sprint(id, e.sent))
	}
	for _, e := range j.events {
		id, _, _ := strings.Cut(e.note, " ")
		switch e.kind {
		case "claim":
			claims[id], open[fmt.Sprint(id, e.sent)] = append(claims[id], e), e
			continue
		case "registered":
			j.expect(56, e.code == "ok", e, "Register failed")
			registered(e, id)
		case "find":
			if !j.lacksMajority(e) && e.sent > drawn[id].got+2000 && j.mirrorsKnow(e.sent, e.got) {
				j.timely(55, excessUnless(e.code == "ok"), e, e.sent, "it is confirmed, but the look-up ended")
			}
			if e.sent > drawn[id].got+2000 {
				j.strongerFind(e)
			}
		case "http-draw":
			key := fmt.Sprint(e.who, id)
			if at, ok := confirmedAt[key]; ok && at < e.sent {
				j.expect(54, e.code != "pending" && e.code != "void" && e.code != "404", e, "it had confirmed that")
			} else if !ok && e.code == "ok" {
				confirmedAt[key] = e.got
			}
		case "result":
		default:
			continue
		}
		if e.code != "ok" {
			continue
		}
		first := cmp.Or(drawn[id], e)
		first.bytes = cmp.Or(first.bytes, e.bytes)
		drawn[id] = first
		j.expect(52, e.round == first.round && (e.bytes == 0 || e.bytes == first.bytes), e,
			"it has had another plan or round")
		if e.value != 0 {
			results[id] = cmp.Or(results[id], e.value)
			j.expect(57, e.value == results[id], e, "it has had another result")
		}
		if i := slices.IndexFunc(claims[id], func(c event) bool { return c.bytes == e.bytes }); e.kind == "registered" {
			j.expect(52, i >= 0, e, "nobody sent that plan")
			if i >= 0 {
				j.expect(53, claims[id][i].sent < cmp.Or(j.anywhere[e.round], never), e,
					"its round was public before the claim was sent")
			}
			j.expect(53, j.due(e.round) >= int64(e.num)+2*j.chain.Period().Milliseconds()+5000, e,
				"its round is too near its closing time")
		}
	}
	for id, e := range open {
		e.got, e.code = j.end, "never"
		registered(e, id)
	}
}
