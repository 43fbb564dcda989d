// Package storm simulates a crowd of clients that wait for rounds at mirrors, under faults that a seed picks.
//
// The mirrors pay CPU time for each handshake, request and write, and hold a limited number of connections.
// So clients that answer trouble with more work make more trouble, as they do in life. The clients run
// the real [follow.Machine], or rules that the caller gives, as experiments/longpolls does.
package storm

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	// Period is the time between rounds.
	Period    = 2 * time.Second
	fullCrowd = 40_000
	networks  = 16
	// backlogPace is the time between rounds that are overdue.
	backlogPace = 100 * time.Millisecond
	// onTime is the longest lag that counts as well. Lag runs from when honest mirrors get a round.
	onTime = 500 * time.Millisecond
	// warmUp is when faults and measurement begin. Until then, clients arrive one by one.
	warmUp = 100 * time.Second
)

// A Setup says who meets a scenario.
type Setup struct {
	// Clients is the size of the crowd. Mirrors shrink with it, so that the load on them is that of 40,000.
	Clients int
	// Groups, if set, splits the 40,000 into so many groups, each of which lists mirrors of its own. One group is simulated.
	Groups    int
	Client    func(*User) // starts a client that has other rules than the real ones, if it is set
	Admission Admission
	Handshake time.Duration // the CPU time that one costs a mirror
	Places    int           // at each mirror, if not as many as a real one has
	Seed      uint64
	Trace     int // the number of a client, counted from 1, whose every step is printed
}

// A Result is what the clients suffered after the warm-up.
type Result struct {
	Wait        time.Duration // the longest that a client went without a round
	Lag         time.Duration // the longest of any delivery; a round that never came counts until the end
	Slow        float64       // the share of deliveries with a lag of over 100 ms
	Settled     time.Duration // after this, all clients were on time
	Handshakes  float64       // begun, for each client
	FailedReads int

	ReadsSettled time.Duration // after this, no read failed; only overload.go sets it,
	Served       float64       // and the share of the mirrors' capacity that went to reads

	Victim   int           // the client that had the longest wait,
	VictimAt time.Duration // and when that ended, counted from the start of the warm-up
}

// crowd is how many real clients the simulated ones stand for.
func (s Setup) crowd() int { return fullCrowd / max(1, s.Groups) }

func (r Result) String() string {
	text := fmt.Sprintf("wait %5.1f s  lag %6.2f s  slow %4.1f%%  settled %5.1f s  handshakes %5.2f  failed reads %d",
		r.Wait.Seconds(), r.Lag.Seconds(), 100*r.Slow, r.Settled.Seconds(), r.Handshakes, r.FailedReads)
	if r.ReadsSettled > 0 {
		text += fmt.Sprintf(" until %.1f s", r.ReadsSettled.Seconds())
	}
	if r.Served > 0 {
		text += fmt.Sprintf("  served %.0f%%", 100*r.Served)
	}
	return text
}

type world struct {
	Setup
	scenario Scenario
	random   *rand.Rand
	fate     *rand.Rand // picks the faults, so that all kinds of client meet the same ones
	now      time.Duration
	agenda   agenda
	planned  uint64

	mirrors   []*mirror
	users     []*User
	published []time.Duration          // by round; round n is due after n periods
	lateBy    map[uint64]time.Duration // by round

	result           Result
	deliveries, slow int
	readRate, served int
}

// Run plays a scenario. The same setup always gives the same result.
func Run(scenario Scenario, setup Setup) Result {
	w := &world{Setup: setup, scenario: scenario, readRate: fullReads, random: rand.New(rand.NewPCG(setup.Seed, 0)),
		fate: rand.New(rand.NewPCG(setup.Seed, 1)), published: []time.Duration{0}, lateBy: map[uint64]time.Duration{}}
	for range scenario.mirrors() {
		w.mirrors = append(w.mirrors, &mirror{world: w})
	}
	for i := range setup.Clients {
		u := &User{world: w, number: i + 1, trip: w.Between(2*time.Millisecond, 20*time.Millisecond)}
		u.network = w.random.IntN(1 + w.random.IntN(networks)) // some are much larger than others
		w.users = append(w.users, u)
		start := w.Between(Period, warmUp*3/4)
		if scenario.together {
			start = warmUp + w.Between(0, 2*time.Second)
		}
		w.After(start, u.start)
	}
	w.After(Period, w.publish)
	w.After(warmUp-time.Millisecond, func() { scenario.script(w) })
	for end := warmUp + scenario.length; w.agenda[0].at < end; {
		next := heap.Pop(&w.agenda).(task)
		w.now = next.at
		next.do()
	}
	for _, u := range w.users {
		if u.next <= w.newest() && w.now-w.published[u.next] > onTime {
			u.Deliver(u.next)
		}
	}
	w.result.Slow = float64(w.slow) / float64(w.deliveries)
	return w.result
}

func (w *world) newest() uint64 { return uint64(len(w.published) - 1) }

func due(round uint64) time.Duration { return time.Duration(round) * Period }

func (w *world) publish() {
	w.published = append(w.published, w.now)
	for _, m := range w.mirrors {
		m.receive(w.newest())
	}
	next := w.newest() + 1
	w.After(max(backlogPace, due(next)+w.lateBy[next]-w.now), w.publish)
}

// Between returns a random duration.
func (w *world) Between(least, most time.Duration) time.Duration {
	return between(w.random, least, most)
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)+1))
}

// Now returns the simulated time.
func (w *world) Now() time.Duration { return w.now }

// After plans something for later.
func (w *world) After(d time.Duration, do func()) {
	w.planned++
	heap.Push(&w.agenda, task{w.now + max(0, d), w.planned, do})
}

// A User is what all kinds of client share: a place in the network, a wall clock, and the rounds so far.
type User struct {
	*world
	number        int
	trip          time.Duration // one way
	network       int
	clockError    time.Duration
	next          uint64
	since, lastAt time.Duration // when it started, and when it last got a round
}

func (u *User) start() {
	u.next, u.since, u.lastAt = u.newest(), u.now, u.now
	if u.Client != nil {
		u.Client(u)
	} else {
		startFollower(u)
	}
}

// Next returns the round that the client waits for.
func (u *User) Next() uint64 { return u.next }

// Mirrors returns the numbers of all mirrors, in a random order.
func (u *User) Mirrors() []int { return u.random.Perm(len(u.mirrors)) }

// Hung reports whether a mirror would leave even a TCP handshake unanswered.
func (u *User) Hung(mirror int) bool { return u.mirrors[mirror].fault == hung }

// Overdue returns how long ago a round was due, by the user's clock.
func (u *User) Overdue(round uint64) time.Duration { return u.now + u.clockError - due(round) }

// Deliver records that the client has a round.
func (u *User) Deliver(round uint64) {
	if round > u.next {
		panic("a client skipped a round")
	} else if round < u.next {
		return
	}
	if u.now >= warmUp {
		lag := u.now - max(u.published[round], u.since)
		if wait := u.now - u.lastAt; wait > u.result.Wait {
			u.result.Wait, u.result.Victim, u.result.VictimAt = wait, u.number, u.now
		}
		u.result.Lag = max(u.result.Lag, lag)
		u.deliveries++
		if lag > 100*time.Millisecond {
			u.slow++
		}
		if lag > onTime {
			u.result.Settled = u.now - warmUp
		}
	}
	u.next, u.lastAt = round+1, u.now
}

type task struct {
	at    time.Duration
	order uint64
	do    func()
}

// An agenda is a heap of tasks, with the soonest on top.
type agenda []task

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(t any)   { *a = append(*a, t.(task)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || (a[i].at == a[j].at && a[i].order < a[j].order)
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
