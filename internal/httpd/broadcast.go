package httpd

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/httpd/socket"
	"tallyglass.example/tallyglass/internal/sys/background"
)

// A Broadcaster delivers each of a series of numbered items to all who wait for it. A waiter has no goroutine.
//
// Rank 0 is written to at once, on every core. The other ranks expect the item from elsewhere first, so each
// waits for its time, and then gives way to requests. journal/sending-by-rank.md has the reasons.
type Broadcaster struct {
	// RankStep is the time from the end of rank 0 to the start of rank 1, and from each start to the next. SecondsWithin
	// is how long after the last [First] every [Second] is to be served. Both must be set before any other use.
	RankStep, SecondsWithin time.Duration

	metrics *Metrics

	mu       sync.Mutex
	next     uint64 // the first item that has not been delivered
	news     uint64 // the last announcement
	cohorts  map[wish]*cohort
	advanced chan struct{} // is closed, and replaced, at the end of each Advance

	writing sync.RWMutex // is locked during a rank's head start, for which requests and handshakes pause

	dueAt, firstsTakenAt atomic.Int64 // by [clock]; see [Broadcaster.inRush]
	giveWay              func()
}

// NewBroadcaster returns a broadcaster whose first item is number 0.
func NewBroadcaster(m *Metrics) *Broadcaster {
	b := &Broadcaster{metrics: m, cohorts: map[wish]*cohort{}, advanced: make(chan struct{}), giveWay: background.GiveWay}
	b.firstsTakenAt.Store(math.MinInt64)
	return b
}

// A wave is the waiters for one item in one rank or role, in the order of their turns.
type wave struct {
	wish
	conns   []*Conn
	forms   [][]byte      // nil if the item cannot be rendered
	end     time.Duration // about when the first of their waits would have ended
	workers int
}

// Advance delivers every item before next, and returns once rank 0 has them, with the number of those waiters.
// render gives an item's bytes in each form. Calls must not overlap.
func (b *Broadcaster) Advance(next uint64, render func(number uint64) (forms [][]byte, err error)) (served int) {
	defer b.endAdvance()
	var firsts, ranks, roles []*wave
	for _, v := range b.takeWaves(next) {
		if forms, err := render(v.number); err == nil {
			v.forms = forms
		}
		switch {
		case v.role != First:
			roles = append(roles, v)
		case v.rank > 0:
			ranks = append(ranks, v)
		default:
			firsts, served = append(firsts, v), served+len(v.conns)
		}
	}
	if firsts != nil {
		b.sendFirsts(firsts)
		b.firstsTakenAt.Store(int64(clock() + b.RankStep))
	}
	if ranks != nil {
		go b.sendRanks(ranks, clock())
	}
	if roles != nil {
		go b.sendRoles(roles, clock())
	}
	return served
}

func (b *Broadcaster) endAdvance() {
	b.mu.Lock()
	defer b.mu.Unlock()
	close(b.advanced)
	b.advanced = make(chan struct{})
}

func (b *Broadcaster) nextAdvance() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.advanced
}

// takeWaves returns all who wait for an item before next, in the order of writing.
func (b *Broadcaster) takeWaves(next uint64) (waves []*wave) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.next = max(b.next, next)
	var due []*cohort
	for _, g := range b.cohorts {
		if g.number < next {
			due = append(due, g)
			b.take(g)
		}
	}
	slices.SortFunc(due, func(a, b *cohort) int {
		return cmp.Or(int(a.role-b.role), int(a.rank-b.rank), cmp.Compare(a.number, b.number), a.turn-b.turn)
	})
	var v *wave
	for _, g := range due {
		if wanted := (wish{number: g.number, role: g.role, rank: g.rank}); v == nil || v.wish != wanted {
			v = &wave{wish: wanted, end: math.MaxInt64}
			waves = append(waves, v)
		}
		v.conns, v.end = append(v.conns, g.conns...), min(v.end, g.sweepAt)
		g.conns = nil // or one connection that never waits again would keep all the others in memory
	}
	return waves
}

func (b *Broadcaster) sendFirsts(waves []*wave) {
	b.writing.Lock()
	open := sync.OnceFunc(b.writing.Unlock)
	defer open()
	defer time.AfterFunc(headStart, open).Stop()
	for _, v := range waves {
		v.workers = runtime.GOMAXPROCS(0)
		forEach(len(v.conns), v.workers, v.serve)
	}
}

// sendRanks counts from the end of rank 0, so ranks come later where that took long. But it holds no waiter back
// beyond the end of its wait, after which its client would take the server for dead.
func (b *Broadcaster) sendRanks(waves []*wave, firstsDone time.Duration) {
	for i, v := range waves {
		latest := slices.MinFunc(waves[i:], func(a, b *wave) int { return cmp.Compare(a.end, b.end) }).end
		begin := min(latest, firstsDone+b.RankStep*time.Duration(v.others()))
		if clock() < begin+lateRank {
			b.sendAt(begin, v)
		} else {
			b.sendFirsts(waves[i : i+1])
		}
	}
}

// sendRoles begins the seconds after three fifths of their time. That wait lets a client tell which of two
// servers is serving it first, even if that one is further away. However many the further waiters are, they
// make no second late.
func (b *Broadcaster) sendRoles(waves []*wave, firstsDone time.Duration) {
	for _, v := range waves {
		wait := b.SecondsWithin
		if v.role == Second {
			wait = wait * 3 / 5
		}
		<-b.sendAt(firstsDone+wait, v)
	}
}

func (b *Broadcaster) sendAt(begin time.Duration, v *wave) (finished <-chan struct{}) {
	time.Sleep(begin - clock())
	v.workers = spareCores()
	return forEach(len(v.conns), v.workers, func(w *socket.Worker, i int) {
		b.giveWayToRequests(v, i, begin)
		if i%batch == 0 {
			b.awaitWrites() // in a backlog, the next item's rank 0 may be due already
		}
		v.serve(w, i)
	})
}

// serve waits for no socket. A connection that cannot take its item at once keeps the goroutine, and goes on by itself.
func (v *wave) serve(w *socket.Worker, i int) {
	fetchAhead(v.conns[i:], v.workers)
	c := v.conns[i]
	if v.forms != nil {
		c.socket.RunOn(w)
		c.waiter.served = true
		c.Write(v.forms[c.waiter.form])
	}
	if w.Replaced() {
		w = nil
	}
	c.Serve(w)
}
