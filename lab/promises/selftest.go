//go:build linux

package main

import (
	"fmt"
	"runtime"
	"slices"
	"sync"

	"tallyglass.example/tallyglass/beacon"
)

// A plant is a fault that is put into a copy of a record. It changes the first good event of a kind, by a class of
// user, in a step. The judge must then count more failures of its promise than it did before.
type plant struct {
	promise     int
	what        string
	kind, class string
	step        string
	change      func(e *event)
}

// every, in place of a class, has all the events that suit changed.
const every = "*"

func lose(e *event) { e.kind = "lost" }

func otherValue(e *event) { e.value++ }

func otherBytes(e *event) { e.bytes++ }

func failed(e *event) { e.code = "failed" }

func coded(code string) func(*event) { return func(e *event) { e.code = code } }

func older(e *event) { e.round -= 5 }

func later(ms int64) func(*event) { return func(e *event) { e.got += ms } }

func sooner(ms int64) func(*event) { return func(e *event) { e.sent -= ms } }

func oneMore(e *event) { e.num++ }

// unplanted has judged the record as it is.
var unplanted *judge

var plants = []plant{
	{1, "a second value", "http-round", "", "calm", otherValue},
	{2, "other bytes", "http-round", "", "calm", otherBytes},
	{3, "an answer that does not verify", "http-round", "", "calm", func(e *event) { e.code = "false" }},
	{4, "a gap in a stream", "http-first", "", "calm", func(e *event) { e.round++ }},
	{5, "an early round", "http-first", "", "calm", later(-1000)},
	{11, "rounds lost in a crash", "http-range", every, "kill-everything", lose},
	{13, "a 404 after a 200", "http-latest", "", "calm", func(e *event) {
		e.kind, e.code, e.round, e.num = "http-round", "404", 0, e.round-5
	}},
	{13, "an older latest", "http-latest", "", "calm", older},
	{14, "an old latest from an old disk", "http-latest", every, "old-disks", older},
	{17, "rounds lost with the data folders", "http-range", every, "all-lose-data", lose},
	{18, "rounds lost to a bad byte", "http-range", every, "bad-bytes", lose},
	{20, "6 s between rounds", "", every, "calm", later(4000)},
	{22, "6 s between rounds at mirrors", "http-first", every, "calm", later(4000)},
	{23, "a round in a halt", "http-first", every, "halt-with-traitors", later(-30_000)},
	{24, "70 s to resume", "", every, "", func(e *event) {
		if halts := unplanted.spans["beyond"]; len(halts) > 0 && e.got >= halts[0].to {
			e.got += 70_000
		}
	}},
	{26, "no past in a halt", "http-round", every, "halt-with-traitors", func(e *event) { e.code = "503" }},
	{28, "a forged round", "get", "sentinel", "calm", otherValue},
	{29, "a skipped round", "round", "sentinel", "calm", lose},
	{30, "6 s between a client's rounds", "round", every, "calm", later(4000)},
	{31, "500 ms lost to one mirror", "round", "sentinel", "one-dies", later(500)},
	{32, "12 s lost after late rounds", "round", every, "late-then-death", later(12_000)},
	{33, "a pinned client 1.5 s late", "round", "pinned", "calm", later(1500)},
	{35, "a failed read", "get", "sentinel", "calm", failed},
	{36, "failed reads", "get", every, "three-hang", failed},
	{37, "a newcomer's read of 1.5 s", "get", "newcomer", "calm", later(1500)},
	{38, "a stale latest", "latest", "sentinel", "calm", older},
	{40, "a forged round", "get", "typescript", "calm", otherValue},
	{41, "a skipped round", "round", "typescript", "calm", lose},
	{42, "6 s between a client's rounds", "round", every, "calm", later(4000)},
	{43, "500 ms lost to one mirror", "round", "typescript", "one-dies", later(500)},
	{44, "a failed read", "get", "typescript", "calm", failed},
	{45, "a stale latest", "latest", "typescript", "calm", older},
	{47, "healthy though late", "http-health", "", "calm", func(e *event) { e.num -= 3 }},
	{48, "a silent stream", "http-first", "", "calm", func(e *event) { e.sent -= 4000 }},
	{49, "a late second stream", "http-second", "", "calm", later(400)},
	{52, "a second plan", "http-draw", "", "f-die", otherBytes},
	{53, "a draw by a round that was public", "registered", every, "", func(e *event) { e.round = 1 }},
	{54, "a lost stamp", "http-draw", every, "afterwards", func(e *event) { e.code = "pending" }},
	{55, "failed look-ups", "find", every, "f-die", failed},
	{56, "stamps that never come", "registered", every, "", lose},
	{57, "a second result", "find", every, "afterwards", otherValue},
	{69, "a skipped round", "round", "command", "calm", lose},
	{91, "a forged round", "get", "relay", "calm", otherValue},
	{91, "a skipped round", "round", "relay", "calm", lose},
	{91, "a failed read", "get", "relay", "calm", failed},
	{91, "12 s lost after a relay's return", "round", every, "relay-dies", later(12_000)},
	{90, "an answer that does not verify", "relay-round", "", "relays-restart", func(e *event) { e.code = "false" }},
	{100, "an old latest from a new relay", "relay-round", "", "relays-restart", older},
	{100, "a 404 from a new relay", "relay-round", "", "relay-dies", func(e *event) { e.code, e.round = "404", 0 }},
	{100, "a stamp lost by a new relay", "relay-draw", "", "relay-dies", func(e *event) { e.code = "pending" }},
	{100, "7 s for a relay to start", "relay-back", "", "relays-restart", func(e *event) { e.sent -= 7000 }},
	{100, "a skipped round", "round", "relayed", "relays-restart", lose},
	{100, "6 s lost to one relay", "round", "relayed", "relay-dies", later(6000)},
	{100, "a failed read beside a dead relay", "get", "relayed", "relay-dies", failed},
	{28, "a forged datagram", "round", "leased", "calm", otherValue},
	{29, "a round skipped on leases", "round", "leased", "calm", lose},
	{31, "500 ms lost to one mirror's lease", "round", "leased", "one-dies", later(500)},
	{101, "6 s lost with the datagrams", "round", every, "datagrams-lost", later(6000)},
	{101, "6 s lost to spoiled datagrams", "round", every, "datagrams-spoiled", later(6000)},
	{88, "a tile that does not verify", "tile", "", "export", coded("false")},
	{88, "a tile with other bytes", "tile", "", "export", otherBytes},
	{88, "other rounds in the tiles", "tile-round", every, "", otherBytes},
	{88, "a tile that is immutable too soon", "tile", "", "export", func(e *event) {
		e.value, e.got = 1, unplanted.due(finalFrom(unplanted.chain, e.num))-1
	}},
	{5, "an early tile", "tile", "", "export", func(e *event) { e.num += 100 }},
	{98, "an export with another tile", "tile-file", "", "export", otherBytes},
	{98, "an export with a gap", "tile-file", "", "export", coded("false")},
	{83, "a ticket's second result", "ticket-result", "", receiptsStep, otherValue},
	{83, "a ticket that closed after its round", "ticket-result", "", receiptsStep, func(e *event) { e.bytes *= 2 }},
	{83, "one code for all tickets", "ticket", every, "", func(e *event) { e.note = "the-same" }},
	{85, "a withheld ticket", "ticket-result", "", receiptsStep, coded("withheld")},
	{85, "a forgotten ticket", "ticket-prove", "", receiptsStep, lose},
	{85, "a sale at the end of a long halt", "ticket", "", "", func(e *event) {
		for _, s := range unplanted.spans["halt"] {
			if s.to-s.from > 30_000 {
				e.sent, e.got = s.to-20, s.to-10
			}
		}
	}},
	{96, "6 s between rounds in a move", "", every, "members-move", later(4000)},
	{92, "6 s between rounds in an upgrade", "", every, "upgrade", later(4000)},
	{75, "rounds lost in an upgrade", "http-range", every, "upgrade", lose},
	{92, "6 s between rounds in the later upgrade", "", every, "upgrade-again", later(4000)},
	{30, "6 s lost with the name servers", "round", every, "name-servers-die", func(e *event) {
		if user := unplanted.joined[e.who]; user.note == byName && e.round > user.num {
			e.got += 6000
		}
	}},
	{strong + 23, "a round that opens with no head start", "http-first", every, "halts-in-the-head-start", later(-3000)},
	{guardPromise, "a vote beside a dead guest", "voters", "", "", oneMore},
	{leavePromise, "a member that waits for its mirrors", "all-vote", "", "", sooner(leaveLimit + 1)},
	{slowDiskPromise, "a block after its rounds are due", "slow-block", "", "", func(e *event) {
		e.sent -= unplanted.chain.Lookahead().Milliseconds()
	}},
	{namingPromise, "a slow disk that status does not name", "slow-named", "", "", oneMore},
	{parkedPromise, "a parked stream that breaks", "parked", "", "", failed},
	{parkedPromise, "a parked stream that skips", "parked", "", "", func(e *event) { e.value -= 2 }},
	{parkedPromise, "a parked stream that is silent", "parked", "", "", sooner(3001)},
	{parkedPromise, "parked streams that stay behind", "parked", every, "", func(e *event) { e.num, e.value = 1, 1 }},
	{5, "an early parked copy", "parked", "", "", func(e *event) { e.num += 100 }},
	{postmarkPromise, "a postmark that closed after its round", "order", "", "calm", func(e *event) { e.bytes *= 2 }},
	{postmarkPromise, "a drawn ticket that is accepted", "order-accepted", "", "calm", later(10_000)},
	{postmarkPromise, "a postmark's second result", "order-result", "", postmarksStep, otherValue},
	{postmarkPromise, "a postmark that does not verify", "order-result", "", "", failed},
	{postmarkPromise, "postmarks with no result", "order-result", every, "", lose},
	{orderPromise, "an order's second ticket", "order-again", "", postmarksStep, otherValue},
	{orderPromise, "an order that is forgotten", "order-again", "", postmarksStep, lose},
	{orderPromise, "one ticket for all orders", "order", every, "", func(e *event) { e.value = 1 }},
	{orderPromise, "a gap in a studio's numbers", "order-audit", "", "", oneMore},
	{promptPromise, "sales of over 3 s", "order", every, "calm", later(saleLimit)},
	{strong + 13, "tiles taken back", "tile", every, "export", coded("404")},
	{strong + 13, "handovers taken back", "total", every, "export", func(e *event) { e.num = 0 }},
	{strong + 14, "tiles denied by old disks", "tile", every, "all-on-old-disks", coded("404")},
	{strong + 14, "no handovers on old disks", "total", every, "all-on-old-disks", func(e *event) { e.num = 0 }},
	{strong + 14, "draws pending on old disks", "http-draw", every, "all-on-old-disks", coded("pending")},
	{strong + 23, "a round with over f dead", "http-first", every, "restart-in-a-halt", later(-3000)},
	{strong + 26, "no past after a start in a halt", "http-round", every, "restart-in-a-halt", coded("503")},
	{strong + 30, "rounds 2.1 s late", "round", every, "calm", later(2100)},
	{strong + 31, "500 ms lost to three mirrors", "round", every, "three-hang", later(500)},
	{strong + 36, "reads of 3.5 s", "get", every, "three-hang", later(3500)},
	{strong + 42, "rounds 2.1 s late", "round", every, "calm", later(2100)},
	{strong + 43, "300 ms lost to three mirrors", "round", every, "three-hang", later(300)},
	{strong + 44, "reads of 2.5 s", "get", every, "three-hang", later(2500)},
	{strong + 47, "unhealthy though on time", "http-health", every, "calm", coded("503")},
	{strong + 48, "a stream silent for 2.7 s", "http-first", "", "calm", func(e *event) { e.sent = e.got - 2700 }},
	{strong + 55, "look-ups that wait for a majority", "find", every, "half-of-the-list-dies", later(6000)},
	{strong + 55, "look-ups that fail without one", "find", every, "half-of-the-list-dies", failed},
}

func (f plant) suits(e event) bool {
	user := unplanted.joined[e.who]
	return (e.code == "ok" || e.code == "200") &&
		((f.kind == "" && isRound(e)) || e.kind == f.kind) &&
		(f.step == "" || (unplanted.step(e.got) == f.step && unplanted.played[f.step])) &&
		(f.class == "" || f.class == every || (user.code == f.class && user.note == ""))
}

// try plants the fault in a copy of a record. It returns "caught", "MISSED", or "no place" if no event suited it.
func (f plant) try(p plan, chain *beacon.Chain, record []event) string {
	events := slices.Clone(record)
	result := "no place"
	for i, e := range events {
		if f.suits(e) {
			f.change(&events[i])
			if events[i] != e {
				result = "MISSED"
			}
			if f.class != every {
				break
			}
		}
	}
	if judgeAll(p, chain, events).verdicts[f.promise].failures > unplanted.verdicts[f.promise].failures {
		result = "caught"
	}
	return result
}

// selfTest shows that the judge can fail.
// It leaves the crowd out, to be quick, and the meters, which could excuse a plant.
func selfTest(dir string) (status int) {
	p, chain := loadPlan(dir)
	record := slices.DeleteFunc(loadRecord(dir), func(e event) bool {
		return (e.who >= perWorker && e.who < (p.Workers+1)*perWorker) || (e.kind == "http-range" && e.who > 1) ||
			e.kind == "cpu" || e.kind == "stall"
	})
	unplanted = judgeAll(p, chain, record) // which sorts it
	results, turns := make([]string, len(plants)), make(chan struct{}, min(8, runtime.NumCPU()))
	var all sync.WaitGroup
	for n, f := range plants {
		all.Go(func() {
			turns <- struct{}{}
			defer func() { <-turns }()
			results[n] = f.try(p, chain, record)
		})
	}
	all.Wait()
	counts := map[string]int{}
	say := func(result string, promise int, what string) {
		counts[result]++
		fmt.Printf("%-8s %-4s %s\n", result, label(promise), what)
	}
	for n, f := range plants {
		say(results[n], f.promise, f.what)
	}
	unplayed := slices.DeleteFunc(slices.Clone(record), func(e event) bool {
		return e.kind == "played" && e.note == "all-lose-data"
	})
	result := "MISSED"
	if judgeAll(p, chain, unplayed).word(17) != "kept" {
		result = "caught"
	}
	say(result, 17, "a step that was not played is not called kept")
	fmt.Printf("The judge caught %d planted faults and missed %d. For %d the record had no place.\n", counts["caught"],
		counts["MISSED"], counts["no place"])
	return min(2, 2*counts["MISSED"])
}
