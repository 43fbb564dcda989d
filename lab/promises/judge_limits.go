//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

// The limits, in milliseconds.
const (
	roundLimit = 5000
	readLimit  = 5000
	leaveLimit = 60_000     // until a member that may vote does
	saleLimit  = 3000 + 100 // the promise, and an allowance for the call
	oneBad     = 250 + 100  // the promise, and an allowance for the broadcast itself
	setUpTrips = 6          // round trips that a client on a slow link is allowed on top of every limit
	never      = int64(1) << 62
)

// fine are the promises with limits of a second or less. Six mirrors that share a few cores cannot be held to those
// while the cores are full, nor while a crowd arrives and they have only the cores that the guide gives it.
var fine = []int{31, 33, 37, 43, 49}

// A verdict is all that the judge has found about one promise.
type verdict struct {
	checks, failures, unsure int
	worst                    int64
	steps                    map[string]*breach
	missed                   []string // why the promise was not wholly put to the test
}

// A breach is all the failures of one promise in one step.
type breach struct {
	count, saturated int
	weight           int64 // of the example, which is the longest wait with cores to spare
	example          string
}

// expect counts a check that no lack of cores can excuse.
func (j *judge) expect(promise int, kept bool, e event, problem string) {
	j.verdicts[promise].checks++
	if !kept {
		j.fail(promise, e.got, 0, false, func() string { return strings.TrimSuffix(j.describe(e)+": "+problem, ": ") })
	}
}

// within holds a wait to a limit, less the time for which the waiting process itself stood still.
func (j *judge) within(promise int, limit int64, e event, from int64, problem string) {
	if slices.Contains(fine, promise%strong) && strings.HasPrefix(j.step(from), "crowd-") {
		return
	}
	took, v := e.got-from, &j.verdicts[promise]
	if e.who >= perWorker {
		took -= setUpTrips * int64(j.joined[e.who].round)
	}
	if process := e.who / perWorker; took > min(limit, v.worst) {
		for _, s := range j.stalls[process] {
			took -= max(0, min(s.to, e.got)-max(s.from, from))
		}
	}
	if took <= limit {
		v.worst = max(v.worst, took)
	}
	j.timely(promise, took-limit, e, from, problem)
}

// timely is expect for a wait that is over its limit by some excess, which starved cores could cause. Users share cores
// here as they never would in life. So if theirs were full for half as long as the excess during the wait or just
// before it, the wait is not judged. If the servers' cores were, it counts, and is marked, unless the limit is a
// fine one.
func (j *judge) timely(promise int, excess int64, e event, from int64, problem string) {
	v := &j.verdicts[promise]
	v.checks++
	if excess <= 0 {
		return
	}
	own := "rig"
	if user, ok := j.joined[e.who]; ok && e.who >= perWorker {
		own = "timed"
		if strings.HasSuffix(user.code, "-first") {
			own = "crowd"
		}
	} else if e.kind == "order" { // offices run there
		own = "crowd"
	}
	enough, since := (excess+1)/2, from-min(5000, 4*(e.got-from))
	members, mirrors := j.saturation("members", from, e.got), j.saturation("mirrors", from, e.got)
	serverFull := (e.who < j.Members && members >= enough) || (e.who >= j.Members && mirrors >= enough)
	starved := (slices.Contains(fine, promise%strong) && mirrors >= enough) || (promise%strong == 48 && serverFull)
	if (j.saturation(own, since, e.got) >= enough && e.kind != "beacon") || starved {
		v.checks, v.unsure = v.checks-1, v.unsure+1
		return
	}
	v.worst = max(v.worst, e.got-from)
	j.fail(promise, from, e.got-from, max(members, mirrors) >= enough, func() string {
		text := fmt.Sprintf("%s: %s after %d ms", j.describe(e), problem, e.got-from)
		if members+mirrors > 0 {
			text += fmt.Sprintf(" (the members' cores were full for %d ms of that, and the mirrors' for %d)", members, mirrors)
		}
		return text
	})
}

// excessUnless gives a call that has failed an excess, such that a second of full cores leaves it unjudged.
func excessUnless(kept bool) int64 {
	if kept {
		return 0
	}
	return 2000
}

// fail counts a failure. Its step's example is the one that took longest, of those with cores to spare if any had them.
func (j *judge) fail(promise int, t, took int64, saturated bool, example func() string) {
	v, step := &j.verdicts[promise], j.step(t)
	v.failures++
	if v.steps == nil {
		v.steps = map[string]*breach{}
	}
	b := cmp.Or(v.steps[step], &breach{weight: -never})
	v.steps[step] = b
	b.count++
	if saturated {
		b.saturated, took = b.saturated+1, took-never/2
	}
	if took > b.weight {
		b.weight, b.example = took, time.UnixMilli(t).UTC().Format("15:04:05.000 ")+example()
	}
}

// userless are the beginnings of the kinds of event that speak of no user or server.
var userless = []string{"tile", "ticket", "total", "order", "parked", "voters", "all-vote", "slow-"}

func (j *judge) describe(e event) string {
	who := strings.TrimSpace(fmt.Sprintf("%s user %d %s", j.joined[e.who].code, e.who, j.joined[e.who].note))
	if e.kind == "seen" {
		return e.note
	} else if strings.HasPrefix(e.kind, "http-") || e.kind == "heartbeat" || e.kind == "silence" {
		who = j.Names[e.who]
	} else if strings.HasPrefix(e.kind, "relay-") {
		who = fmt.Sprint("relay-", e.who)
	} else if slices.ContainsFunc(userless, func(kind string) bool { return strings.HasPrefix(e.kind, kind) }) {
		return fmt.Sprintf("%s %d -> %s, %.400s", e.kind, e.num, e.code, e.note)
	} else if e.kind == "beacon" {
		return fmt.Sprint("round ", e.num, " of the beacon")
	}
	return strings.TrimSpace(fmt.Sprintf("%s, %s %d -> %s %d %.330s", who, e.kind, e.num, e.code, e.round, e.note))
}

// saturation returns for how long a pool of cores was at least 90% busy.
func (j *judge) saturation(pool string, from, to int64) (ms int64) {
	samples := j.cpu[pool]
	first := sort.Search(len(samples), func(i int) bool { return samples[i].got > from })
	for i := first; i < len(samples) && samples[i].got < to+250; i++ {
		if samples[i].num >= 90 {
			ms += 250
		}
	}
	return ms
}

// busy returns how busy a pool of cores was, in percent.
func (j *judge) busy(pool string, from, to int64) uint64 {
	samples := j.cpu[pool]
	var sum, count uint64
	first := sort.Search(len(samples), func(i int) bool { return samples[i].got > from })
	for i := first; i < len(samples) && (count == 0 || samples[i].got <= to+125); i++ {
		sum, count = sum+samples[i].num, count+1
	}
	return sum / max(1, count)
}
