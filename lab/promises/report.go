//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// promises has a few words for each row of docs/PROMISES.md.
var promises = [...]string{
	1:  "one value",
	2:  "identical bytes",
	3:  "answers verify",
	4:  "no gaps",
	5:  "nothing early",
	6:  "mirrors verify",
	7:  "secret until sealed",
	8:  "at most 2 s early",
	9:  "no bias",
	10: "no dealer is needed",
	11: "survives crashes",
	12: "survives power cuts",
	13: "never takes back",
	14: "catches up before it answers",
	15: "no conflicting votes",
	16: "recovers unaided",
	17: "all data folders lost",
	18: "bad bytes",
	19: "nothing is overwritten",
	20: "a round every 5 s",
	21: "the same under attack",
	22: "the same at each mirror",
	23: "halts",
	24: "resumes",
	25: "agreement goes on",
	26: "the past in a halt",
	27: "the full load",
	28: "Go: no forgery",
	29: "Go: every round in order",
	30: "Go: a round every 5 s",
	31: "Go: one bad mirror costs 250 ms",
	32: "Go: on time after a halt",
	33: "Go: pinning",
	34: "Go: a crowd starts",
	35: "Go: reads, one bad mirror",
	36: "Go: reads, several bad",
	37: "Go: a new client's read",
	38: "Go: Latest and Get",
	39: "forks stop a client",
	40: "TS: no forgery",
	41: "TS: every round in order",
	42: "TS: a round every 5 s",
	43: "TS: one bad mirror costs 250 ms",
	44: "TS: reads",
	45: "TS: latest and get",
	46: "statuses and caching",
	47: "/healthz",
	48: "heartbeats and count",
	49: "second streams",
	50: "a full mirror",
	51: "certificates and stopping",
	52: "one plan for an ID",
	53: "plan before value",
	54: "draws are not lost",
	55: "anybody can look up",
	56: "registering",
	57: "one result",
	58: "bad receipts",
	59: "uniform methods",
	60: "void IDs",
	61: "handovers",
	62: "who may change seats",
	63: "erasing keys",
	64: "stays up",
	65: "memory and files",
	66: "five years",
	67: "status",
	68: "restore and audit",
	69: "watch, get and verify",
	70: "lost signing records",
	71: "unreadable files",
	72: "signals",
	73: "what caches keep",
	74: "final handovers",
	75: "a release's files",
	76: "no row goes unseen",
	77: "one reading of a file",
	78: "the page's verdict",
	79: "the page's closing time",
	80: "games",
	81: "matches",
	82: "locked files",
	83: "one result a ticket",
	84: "withheld, not void",
	85: "an office's crash",
	86: "the right chain",
	87: "compact streams", 88: "tiles", 89: "leases", 90: "relays", 91: "a relay's calls",
	92: "upgrades", 93: "pieces", 94: "the lookahead", 95: "large committees",
	96: "learned addresses", 97: "backups", 98: "exports", 99: "Solidity",
	100: "relays fail", 101: "Go: leases fail", 102: "proofs of entry", 103: "retired mirrors", 104: "builds",
}

// elsewhere are the rows that a record cannot judge.
var elsewhere = []int{
	7, 8, 9, 12, 21, 27, 39, 59, 60, 62, 63, 66, 71, 72, 73, 74, 76, 77, 78, 79,
	80, 81, 82, 84, 86, 87, 89, 93, 94, 95, 97, 99, 102, 103, 104,
}

// onlyInSmall are the rows that no step of the full size bears on.
var onlyInSmall = []int{75, 92}

// word is a promise's verdict. It is "kept" only if every fault that bears on it took effect,
// and every wait could be judged.
func (j *judge) word(promise int) string {
	switch v := j.verdicts[promise]; {
	case v.failures > 0:
		return "BROKEN"
	case slices.Contains(elsewhere, promise), j.large() && slices.Contains(onlyInSmall, promise):
		return "elsewhere"
	case len(j.verdicts[promise%strong].missed)+len(v.missed) > 0 || v.checks == 0:
		return "NOT TESTED"
	case v.unsure > 0:
		return "UNSURE"
	}
	return "kept"
}

// report judges a run's record, prints the verdicts, and returns the exit status.
func report(dir string) (status int) {
	p, chain := loadPlan(dir)
	j := judgeAll(p, chain, loadRecord(dir))
	kinds := map[string]int{}
	for _, e := range j.events {
		kinds[e.kind]++
		if strings.HasPrefix(e.kind, "http-") {
			kinds["http"]++
		}
	}
	fmt.Printf("%d members, %d rounds, %d + %d Go and %d TypeScript clients; cores %v, lent %v\n"+
		"%d rounds delivered, %d reads by clients, %d plain answers, %d claims, %d false answers to mirrors\n\n",
		p.Members, len(j.anywhere), p.Clients, sentinels, p.TypeScript, p.Cores, p.Lent, kinds["round"],
		kinds["get"]+kinds["latest"]+kinds["future"], kinds["http"], kinds["claim"], kinds["lie"])
	order := j.printSteps()
	rows := j.printPromises(order)
	for _, word := range []string{"kept", "elsewhere", "UNSURE", "NOT TESTED", "BROKEN"} {
		fmt.Printf("%-10s %2d  %s\n", word, len(rows[word]), strings.Join(rows[word], " "))
	}
	if len(rows["BROKEN"]) > 0 {
		return 1
	} else if len(rows["UNSURE"])+len(rows["NOT TESTED"]) > 0 {
		return 2
	}
	return 0
}

// printSteps prints the table of times, and returns the steps' names in their order.
func (j *judge) printSteps() []string {
	fmt.Println("Worst times in ms, and the busiest second of each pool of cores in percent:")
	fmt.Println("step                     length  beacon's gap  timed lag  crowd's lag   read  " +
		"members mirrors crowd timed rig")
	order := []string{"start"}
	for _, s := range j.spans["step"] {
		j.noteTime(s.from, beaconGap, 0) // so that it has a row
		w, peaks := j.slowest[s.note], []any{}
		for _, pool := range []string{"members", "mirrors", "crowd", "timed", "rig"} {
			peak := uint64(0)
			for t := s.from; t < s.to; t += 250 {
				peak = max(peak, j.busy(pool, t, t+1000))
			}
			peaks = append(peaks, peak)
		}
		order = append(order, s.note)
		fmt.Printf("%-24s %6v %13d %10d %12d %6d %s\n", s.note,
			(time.Duration(s.to-s.from) * time.Millisecond).Round(time.Second), w[beaconGap], w[timedLag], w[crowdLag],
			w[readTime], fmt.Sprintf("%8d %7d %5d %5d %3d", peaks...))
	}
	fmt.Println()
	return order
}

// printPromises prints each verdict, with the worst failure of each step. It returns the promises by their verdicts.
func (j *judge) printPromises(order []string) map[string][]string {
	rows := map[string][]string{}
	titles := map[int]string{}
	for n, title := range promises[1:] {
		titles[1+n] = title
	}
	for n, title := range stronger {
		titles[strong+n] = title
	}
	for _, n := range slices.Sorted(maps.Keys(titles)) {
		v, word := j.verdicts[n], j.word(n)
		rows[word] = append(rows[word], label(n))
		var facts []string
		add := func(when bool, format string, args ...any) {
			if when {
				facts = append(facts, fmt.Sprintf(format, args...))
			}
		}
		add(v.failures > 0, "%d of %d checks", v.failures, v.checks)
		add(v.failures == 0 && word != "elsewhere", "%d checks", v.checks)
		add(v.worst > 0, "worst %d ms", v.worst)
		add(v.unsure > 0, "%d more were late or failed while the cores were full", v.unsure)
		add(len(v.missed) > 0, "%s", strings.Join(slices.Compact(v.missed), ", "))
		fmt.Println(strings.TrimSpace(fmt.Sprintf("%-4s %-32s %-10s %s", label(n), titles[n], word,
			strings.Join(facts, "; "))))
		for _, step := range order {
			if b := v.steps[step]; b != nil {
				full := ""
				if b.saturated > 0 {
					full = fmt.Sprintf(" (%d while servers' cores were full)", b.saturated)
				}
				fmt.Printf("       %s: %d%s. %s\n", step, b.count, full, b.example)
			}
		}
	}
	fmt.Println()
	return rows
}
