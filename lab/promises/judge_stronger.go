//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Some rows of the list say less than the brief or another document has said. The stronger words have verdicts of their
// own, under the row's number plus strong, which the report writes as in P55+.
const strong = 1000

// These are kept in the same way. They have a row with a letter, or only another document's word.
const (
	guardPromise    = strong + 1
	leavePromise    = strong + 16
	slowDiskPromise = strong + 25
	namingPromise   = strong + 67
	postmarkPromise = strong + 83
	orderPromise    = strong + 84
	promptPromise   = strong + 85
	parkedPromise   = strong + 87
)

var lettered = map[int]string{postmarkPromise: "P85a", orderPromise: "P85b", promptPromise: "P85d"}

// stronger has a few words for each. lab/README.md has their sources.
var stronger = map[int]string{
	1:  "no vote beside a dead guest",
	13: "nor a tile, total or draw",
	14: "on those too",
	16: "votes again within a minute",
	23: "halts with over f dead",
	25: "agreement on slow disks",
	26: "the past, restarted in a halt",
	30: "Go: a fresh value every 2 s",
	31: "Go: any bad mirrors cost 250 ms",
	36: "Go: they cost a read about 3 s",
	42: "TS: a fresh value every 2 s",
	43: "TS: any bad mirrors cost 150 ms",
	44: "TS: they cost a read about 2 s",
	47: "/healthz is 200 when on time",
	48: "a heartbeat after 2.5 s",
	55: "look-ups need one good mirror",
	67: "status names slow disks",
	83: "one result a postmark",
	84: "one ticket an order",
	85: "a postmarked ticket in 3 s",
	87: "parked streams",
}

// label names a promise as the report does.
func label(promise int) string {
	if name, ok := lettered[promise]; ok {
		return name
	} else if promise > strong {
		return fmt.Sprintf("P%d+", promise-strong)
	}
	return fmt.Sprint("P", promise)
}

// strongerWait judges a timed client that was already waiting when a mirror first had its round.
func (j *judge) strongerWait(e event, out int64) {
	bad, _ := j.badMirrors(out-2000, e.got)
	if bad == mirrors || !j.onTime(j.due(e.round-1), j.due(e.round)) || j.during("beyond", out-6000, e.got) {
		return
	}
	j.within(strong+j.either(e, 30, 42), j.chain.Period().Milliseconds(), e, out, "a mirror had it, and it came")
	if bad > 0 {
		j.within(strong+j.either(e, 31, 43), int64(j.either(e, oneBad, oneBad-100)), e, j.atEveryGoodMirror(e.round, out),
			"every good mirror had it, and it came")
	}
}

// strongerRead judges a timed client's answered read beside bad mirrors. "About" allows a tenth more.
// The Go client's words leave out mirrors that feign the end of a halt.
func (j *judge) strongerRead(e event) {
	user := j.joined[e.who]
	if user.note != "" || relaysOf[user.code] != nil || strings.HasSuffix(user.code, "-first") {
		return
	}
	if user.code == "typescript" {
		j.within(strong+44, 2200, e, e.sent, "it was answered")
	} else if j.step(e.sent) != "halt-with-traitors" {
		j.within(strong+36, 3300, e, e.sent, "it was answered")
	}
}

// strongerFind holds a look-up to the limit of a read, however few of its mirrors are good. Without a limit, one that
// waits for the others to return would pass.
func (j *judge) strongerFind(e event) {
	until := min(e.got, e.sent+readLimit)
	if bad, _ := j.badMirrors(e.sent-1000, until); bad == mirrors || !j.mirrorsKnow(e.sent, until) {
		return
	}
	if e.code == "ok" || e.got > until {
		j.within(strong+55, readLimit, e, e.sent, "a mirror was good, and the look-up ended")
	} else {
		j.timely(strong+55, excessUnless(false), e, e.sent, "a mirror was good, and the look-up failed")
	}
}

// strongerServers judges the plain answers of single servers.
func (j *judge) strongerServers() {
	for _, e := range j.events {
		switch e.kind {
		case "heartbeat", "silence", "http-first", "http-second":
			if !j.isBad(e.who, e.sent, e.got) {
				j.within(strong+48, 2500+100, e, e.sent, "the stream was silent")
			}
		case "http-health":
			at, ok := j.firsts[[2]uint64{uint64(e.who), j.chain.RoundAt(time.UnixMilli(e.got))}]
			if ok && at < e.sent && e.code != "0" && !j.isBad(e.who, at, e.got) {
				j.expect(strong+47, e.code == "200", e, "it had served the newest round that was due")
			}
		case "http-round":
			for _, s := range j.spans["restarted"] {
				if s.from < e.sent && e.got < s.to && s.note == fmt.Sprint(e.who) && j.due(e.num) < s.from &&
					cmp.Or(j.mirrored[e.num+1], never) < s.from {
					j.expect(strong+26, e.code == "200", e, "it had held that before the halt")
				}
			}
		}
	}
	for _, s := range j.spans["outage"] {
		for r := j.chain.RoundAt(time.UnixMilli(s.from+headStart)) + 1; j.due(r) < s.to; r++ {
			e := event{kind: "beacon", num: r, got: cmp.Or(j.anywhere[r], never)}
			j.expect(strong+23, e.got >= s.to, e, "it was published while over f members were dead")
		}
	}
}

// extent returns what an answer speaks of, and how much of that it says there is. A refusal speaks of nothing.
func extent(e event) (subject string, count uint64) {
	id, _, _ := strings.Cut(e.note, " ")
	switch {
	case e.kind == "total":
		return "handovers", e.num
	case e.kind == "tile" && e.code == "200":
		return fmt.Sprint("tile ", e.num), 1
	case e.kind == "tile" && e.code == "404":
		return fmt.Sprint("tile ", e.num), 0
	case e.kind == "http-draw" && e.code == "ok":
		return id, 1
	case e.kind == "http-draw" && slices.Contains([]string{"pending", "void", "404"}, e.code):
		return id, 0
	}
	return "", 0
}

// denials judges tiles, the lineage's total and draws as P13 and P14 do rounds. No server denies what it has given,
// and none with a new disk denies what anybody had given by its start.
func (j *judge) denials() {
	type fact struct {
		server  int
		subject string
		count   uint64
	}
	const anybody = -1
	given, newDisk := map[fact]int64{}, map[int]int64{}
	for _, e := range j.events {
		if e.kind == "new-disk" {
			newDisk[e.who] = e.got
		}
		subject, count := extent(e)
		if subject == "" {
			continue
		}
		more := func(server int) int64 { return cmp.Or(given[fact{server, subject, count + 1}], never) }
		j.expect(strong+13, more(e.who) >= e.sent, e, "it had given more")
		if started, ok := newDisk[e.who]; ok && started <= e.sent {
			j.expect(strong+14, more(anybody) >= started, e, "more was public as it started")
		}
		for ; count > 0; count-- {
			for _, f := range []fact{{e.who, subject, count}, {anybody, subject, count}} {
				given[f] = cmp.Or(given[f], e.got)
			}
		}
	}
}

// votes judges when members vote, and agreement on slow disks.
func (j *judge) votes() {
	for _, e := range j.events {
		switch e.kind {
		case "voters":
			j.expect(guardPromise, e.num == 0, e, "they voted after a restart of all, while a guest was dead")
		case "all-vote":
			j.within(leavePromise, leaveLimit, e, e.sent, "the wait for them ended")
		case "slow-block":
			j.within(slowDiskPromise, j.chain.Lookahead().Milliseconds(), e, e.sent, "the wait for it ended")
		case "slow-named":
			j.expect(namingPromise, e.num == 0, e, "status is wrong about their disks")
		}
	}
}

// parked judges streams that a keeper holds while their mirror crashes. They last, give true copies in order or repeat
// the newest, are never silent for long, and keep up with the mirror when it is well.
func (j *judge) parked() {
	for _, e := range j.events {
		if e.kind != "parked" {
			continue
		}
		j.expect(parkedPromise, e.code == "ok", e, "")
		if e.code != "ok" {
			continue
		}
		j.expect(parkedPromise, e.num == e.value || e.num == e.value+1, e, fmt.Sprint("it follows round ", e.value))
		j.expect(5, e.got >= j.due(e.num), e, "it came before it was due")
		j.within(parkedPromise, 3000, e, e.sent, "the stream was silent")
		if !j.isBad(e.who, e.got-roundLimit, e.got) && j.onTime(e.got-roundLimit, e.got) {
			j.expect(parkedPromise, e.got < j.due(e.num)+roundLimit, e, "its mirror is well, and it is behind")
		}
	}
}
