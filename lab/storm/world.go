// Package storm simulates a crowd of clients that wait for rounds at mirrors, under faults that a seed picks.
//
// The mirrors pay CPU time for each handshake, request and write, and hold a limited number of connections.
// So clients that answer trouble with more work make more trouble, as they do in life. The clients run
// the real [feeds.Machine], or rules that the caller gives, as experiments/longpolls does.
package storm

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// Period is the time between rounds, unless a scenario has its own.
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
	// Groups, if set, splits the 40,000 into so many groups, each of which lists mirrors of its own. One group is
	// simulated.
	Groups    int
	Client    func(*User) // starts a client that has other rules than the real ones, if it is set
	Admission Admission
	Handshake time.Duration // the CPU time that one costs a mirror
	Places    int           // at each mirror, if not as many as a real one has
	Seed      uint64
	Trace     int // the number of a client, counted from 1, whose every step is printed

	Crowd     int           // real clients in all groups, if not 40,000
	Cores     float64       // that up to eight mirrors have free between them, if not as many as in the guide
	Pace      time.Duration // by which a mirror puts off each rank of its streams
	FreeStart bool          // streams cost nothing until the warm-up is over

	Leases bool          // mirrors offer them
	Copy   time.Duration // the CPU time of one by datagram, if not the usual
	// Rugged loses 1% of datagrams. A tenth of the clients get none at all, and a tenth have NATs that keep rebinding.
	Rugged bool
}

// A Result is what the clients suffered after the warm-up.
type Result struct {
	Wait        time.Duration // the longest that a client went without a round
	Lag         time.Duration // the longest of any delivery; a round that never came counts until the end
	P99         time.Duration // of the lags
	Slow        float64       // the share of deliveries with a lag of over 100 ms
	Rebound     time.Duration // the longest lag of a round that a NAT's rebinding cost; those count nowhere else
	Settled     time.Duration // after this, all clients were on time
	Handshakes  float64       // begun, for each client
	Signed      float64       // those of them that a mirror paid for
	Asks        float64       // datagrams that each client sent
	Load        float64       // the cores that all groups' mirrors used, on average
	FailedReads int

	ReadsSettled time.Duration // after this, no read failed; only overload.go sets it,
	Served       float64       // and the share of the mirrors' capacity that went to reads

	Victim   int           // the client that had the longest wait,
	VictimAt time.Duration // and when that ended, counted from the start of the warm-up
}

// crowd is how many real clients the simulated ones stand for.
func (s Setup) crowd() int { return cmp.Or(s.Crowd, fullCrowd) / max(1, s.Groups) }

func (r Result) String() string {
	text := fmt.Sprintf("wait %5.1f s  lag %5.2f s  p99 %4.2f s  slow %4.1f%%  settled %5.1f s",
		r.Wait.Seconds(), r.Lag.Seconds(), r.P99.Seconds(), 100*r.Slow, r.Settled.Seconds())
	text += fmt.Sprintf("  handshakes %6.2f  signed %5.2f  asks %4.0f  cores %5.2f  failed reads %d",
		r.Handshakes, r.Signed, r.Asks, r.Load, r.FailedReads)
	if r.ReadsSettled > 0 {
		text += fmt.Sprintf(" until %.1f s", r.ReadsSettled.Seconds())
	}
	if r.Rebound > 0 {
		text += fmt.Sprintf("  rebound %.2f s", r.Rebound.Seconds())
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
	lags             []time.Duration
	spent            time.Duration // of the mirrors' CPU time, on the simulated clients
	loss             float64       // the share of datagrams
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
		u.trip += scenario.distance / 2
		u.blocked = setup.Rugged && i%10 == 0
		if setup.Rugged && i%10 == 1 {
			u.keepRebinding()
		}
		w.users = append(w.users, u)
		start := w.Between(w.period(), warmUp*3/4)
		if scenario.together {
			start = warmUp + w.Between(0, 2*time.Second)
		}
		w.After(start, u.start)
	}
	if setup.Rugged {
		w.loss = 0.01
	}
	w.After(w.period(), w.publish)
	w.After(warmUp-time.Millisecond, func() { scenario.script(w) })
	for end := warmUp + scenario.length; w.agenda[0].at < end; {
		next := w.agenda.pop()
		w.now = next.at
		next.do()
	}
	for _, u := range w.users {
		if u.next <= w.newest() && w.now-w.published[u.next] > onTime {
			u.Deliver(u.next)
		}
	}
	slices.Sort(w.lags)
	quick, _ := slices.BinarySearch(w.lags, 100*time.Millisecond+1)
	w.result.P99, w.result.Slow = w.lags[len(w.lags)*99/100], 1-float64(quick)/float64(len(w.lags))
	scale := float64(cmp.Or(w.Crowd, fullCrowd)) / float64(w.Clients)
	w.result.Load = scale * float64(w.spent) / float64(scenario.meteredFor())
	return w.result
}

func (w *world) newest() uint64 { return uint64(len(w.published) - 1) }

func (w *world) period() time.Duration { return cmp.Or(w.scenario.period, Period) }

func (w *world) due(round uint64) time.Duration { return time.Duration(round) * w.period() }

// repeatAfter is how long a mirror leaves a feed without a word.
func (w *world) repeatAfter() time.Duration { return min(w.period()*9/8, 15*time.Second) }

func (w *world) publish() {
	w.published = append(w.published, w.now)
	for _, m := range w.mirrors {
		m.receive(w.newest())
	}
	next := w.newest() + 1
	w.After(max(backlogPace, w.due(next)+w.lateBy[next]-w.now), w.publish)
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
	w.agenda.push(task{w.now + max(0, d), w.planned, do})
}

// A User is what all kinds of client share: a place in the network, a wall clock, and the rounds so far.
type User struct {
	*world
	number        int
	trip          time.Duration // one way
	network, port int
	blocked       bool   // no datagram gets through
	stranded      bool   // its port has changed, and no round has come since
	missed        uint64 // the last round that this may have made late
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
func (u *User) Overdue(round uint64) time.Duration { return u.now + u.clockError - u.due(round) }

// Deliver records that the client has a round.
func (u *User) Deliver(round uint64) {
	if round > u.next {
		panic("a client skipped a round")
	} else if round < u.next {
		return
	}
	lag := u.now - max(u.published[round], u.since)
	missed := u.noteRound(round)
	if missed && u.now >= warmUp {
		u.result.Rebound = max(u.result.Rebound, lag)
	} else if u.now >= warmUp {
		if wait := u.now - u.lastAt; wait > u.result.Wait {
			u.result.Wait, u.result.Victim, u.result.VictimAt = wait, u.number, u.now
		}
		u.result.Lag = max(u.result.Lag, lag)
		u.lags = append(u.lags, lag)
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

func (t task) before(other task) bool {
	return t.at < other.at || (t.at == other.at && t.order < other.order)
}

// An agenda is a heap of tasks, with the soonest on top. With container/heap, each would cost two allocations.
type agenda []task

func (a *agenda) push(t task) {
	*a = append(*a, t)
	a.lift(len(*a)-1, t)
}

func (a *agenda) pop() task {
	top, last, hole := (*a)[0], (*a)[len(*a)-1], 0
	rest := (*a)[:len(*a)-1]
	for child := 1; child < len(rest); child = 2*hole + 1 {
		if child+1 < len(rest) && rest[child+1].before(rest[child]) {
			child++
		}
		rest[hole], hole = rest[child], child
	}
	a.lift(hole, last)
	*a = rest
	return top
}

// lift puts a task into a hole, or as far above that as it belongs.
func (a agenda) lift(hole int, t task) {
	for hole > 0 && t.before(a[(hole-1)/2]) {
		a[hole], hole = a[(hole-1)/2], (hole-1)/2
	}
	a[hole] = t
}
