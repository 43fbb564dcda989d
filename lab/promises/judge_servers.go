//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// values judges what was given: that it verifies, is what was asked for, is not early, and is the same everywhere.
func (j *judge) values() {
	first, transcripts, lies := map[uint64]event{}, map[uint64]event{}, 0
	for _, e := range j.events { // what the rig has verified is the measure of what clients returned
		if _, known := first[e.round]; !known && isRound(e) && strings.HasPrefix(e.kind, "http-") &&
			e.kind != "http-transcript" {
			first[e.round] = e
		}
	}
	for _, e := range j.events {
		raw := strings.HasPrefix(e.kind, "http-")
		switch {
		case e.kind == "seen" && e.code != "ok" && strings.HasPrefix(e.note, "it has not recovered") &&
			j.saturation("members", e.got-60_000, e.got) > 50_000:
			j.verdicts[e.who].unsure++
		case e.kind == "seen":
			j.expect(e.who, e.code == "ok", e, "")
		case e.kind == "lie":
			lies++
		case raw && e.code != "0":
			j.expect(46, true, e, "") // the reader has judged the headers
			j.expect(3, e.code != "false", e, "it does not verify")
			if e.who >= j.Members && lies > 0 {
				j.expect(6, e.code != "false", e, "it does not verify")
			}
		}
		if !isRound(e) {
			continue
		}
		j.expect(5, e.got >= j.due(e.round), e, "it came before it was due")
		switch e.kind {
		case "http-range", "http-first", "http-second":
			j.expect(4, e.round == e.num, e, "it is out of its place")
		case "http-round", "http-transcript":
			j.expect(3, e.round == e.num, e, "it is another round")
		case "get", "transcript":
			j.expect(j.either(e, 28, 40), e.round == e.num, e, "it is another round")
		}
		known, ok := first[e.round]
		if !ok {
			continue
		}
		j.expect(1, e.value == known.value, e, "its value differs from that of "+j.Names[known.who])
		if !raw {
			j.expect(j.either(e, 28, 40), e.value == known.value, e, "its value is not the verified one")
		}
		if e.kind == "http-transcript" {
			known = cmp.Or(transcripts[e.round], e)
			transcripts[e.round] = known
		}
		j.expect(2, e.bytes == known.bytes, e, "its bytes differ from those of "+j.Names[known.who])
	}
}

// servers judges each server by its plain answers: it keeps its streams alive, and never takes back what it served.
func (j *judge) servers() {
	served := map[int][]event{} // each time that a server gave a higher round
	public := map[int]event{}   // for a server with a new disk, the round that was public when it started
	swept := map[[3]uint64]bool{}
	for _, e := range j.events {
		switch e.kind {
		case "new-disk":
			e.round = j.newestBefore(e.got)
			public[e.who] = e
		case "heartbeat", "silence", "http-first", "http-second":
			if !j.isBad(e.who, e.sent, e.got) {
				j.within(48, 3000, e, e.sent, "the stream was silent")
			}
			if at, ok := j.firsts[[2]uint64{uint64(e.who), e.round}]; ok && e.kind == "http-second" && e.sent < at-500 &&
				!j.isBad(e.who, at, e.got) && !j.during("sweep", at, e.got) {
				j.within(49, 300, e, at, "the second stream had it")
			}
		case "http-health":
			if e.code == "200" {
				j.expect(47, e.sent-j.due(e.num+1) <= 3000, e, "the next round was over 3 s late")
			}
		}
		if !strings.HasPrefix(e.kind, "http-") || e.kind == "http-draw" || e.kind == "http-health" {
			continue
		}
		list, before := served[e.who], uint64(0)
		if i := sort.Search(len(list), func(i int) bool { return list[i].got >= e.sent }); i > 0 {
			before = list[i-1].round
		}
		holds := func(promise int, round uint64) {
			if e.code == "404" {
				j.expect(promise, max(e.num, 1) > round, e, fmt.Sprint("round ", round, " was out"))
			} else if e.kind == "http-latest" && isRound(e) {
				j.expect(promise, e.round >= round, e, fmt.Sprint("round ", round, " was out"))
			}
		}
		holds(13, before)
		if disk, ok := public[e.who]; ok && e.sent >= disk.got && e.sent < disk.got+60_000 {
			holds(14, disk.round)
		}
		for _, s := range j.spans["halt"] {
			if e.kind == "http-round" && s.from < e.sent && e.got < s.to && e.num <= before && e.code != "429" {
				j.expect(26, e.code == "200", e, "it was up, and had served that")
			}
		}
		if !isRound(e) {
			continue
		}
		if len(list) == 0 || e.round > list[len(list)-1].round {
			served[e.who] = append(list, e)
		}
		for i, s := range j.spans["sweep"] {
			if s.meets(e.got, e.got) {
				swept[[3]uint64{uint64(i), uint64(e.who), e.round}] = true
			}
		}
	}
	j.sweeps(swept)
}

// sweeps checks that in each sweep, each server gave each round that was out. Those three are the keys of swept.
func (j *judge) sweeps(swept map[[3]uint64]bool) {
	for i, s := range j.spans["sweep"] {
		promise, last := map[string]int{"11": 11, "17": 17, "18": 18, "75": 75}[s.note], j.newestBefore(s.from-500)
		for server := range j.Names {
			for round := uint64(1); round <= last; round++ {
				j.expect(promise, swept[[3]uint64{uint64(i), uint64(server), round}],
					event{kind: "http-range", who: server, num: round, got: s.to}, "it was not served again")
			}
		}
	}
}

// headStart is P23's one limit, in ms: a round whose early shares have left may open as a halt begins.
const headStart = 200

// beacon judges when rounds first appeared, anywhere and at each mirror: in time, and never in a halt.
func (j *judge) beacon() {
	last := j.newestBefore(never)
	for r := uint64(2); r <= last+1; r++ {
		before, e := j.anywhere[r-1], event{kind: "beacon", num: r, got: cmp.Or(j.anywhere[r], j.end)}
		j.expect(4, r > last || j.anywhere[r] > 0, e, "nobody ever saw it")
		for _, s := range j.spans["halt"] {
			if j.due(r)-headStart > s.from && j.due(r) < s.to {
				j.expect(23, e.got >= s.to, e, "it was published in a halt")
			}
		}
		for _, s := range j.spans["beyond"] {
			if before < s.to && s.to <= e.got {
				j.within(24, 60_000, e, s.to, "it came")
			}
		}
		if j.during("f-down", j.due(r), j.due(r)) {
			j.expect(10, e.got < j.due(r)+roundLimit, e, "it was not opened without f members")
		}
		if before == 0 || j.during("beyond", before, e.got) {
			continue
		}
		j.within(20, roundLimit, e, before, "it came")
		if promise, ok := map[string]int{"upgrade": 92, "upgrade-again": 92, "members-move": 96}[j.step(e.got)]; ok {
			j.within(promise, roundLimit, e, before, "it came")
		}
		j.noteTime(e.got, beaconGap, e.got-before)
		for server := j.Members; server < len(j.Names) && e.got-before <= roundLimit && r < last; server++ {
			from, to := j.firsts[[2]uint64{uint64(server), r - 1}], cmp.Or(j.firsts[[2]uint64{uint64(server), r}], j.end)
			excused := slices.ContainsFunc(j.bad[server], func(s stretch) bool {
				return s.note != "besieged" && s.meets(from-2000, to)
			})
			if from > 0 && !excused && !j.during("beyond", from, to) {
				j.within(22, roundLimit, event{kind: "http-first", who: server, num: r, got: to}, from, "it came")
			}
		}
	}
	for _, e := range j.events {
		if e.kind == "handover" && e.num > 1 && e.num < last {
			j.expect(61, j.anywhere[e.num] > 0, e, "the new committee's first round never came")
		}
	}
}
