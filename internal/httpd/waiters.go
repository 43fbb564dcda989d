package httpd

import (
	"math"
	"time"

	"tallyglass.example/tallyglass/internal/httpd/socket"
)

// A Role says how much a waiter that has no rank depends on this server.
type Role int32

const (
	// First is served at once, with rank 0.
	First Role = iota
	// Second expects the item from elsewhere too, and is served later, so that it adds nothing to the peak.
	// A full server treats it as rank 1.
	Second
	// Further expects it from two other servers, and is served after the seconds.
	// A full server treats it as the last rank.
	Further
)

// A wish is the item that a waiter wants, and its place in the order of writing.
type wish struct {
	number uint64
	role   Role
	rank   int32
	turn   int
}

// turnSize is how many of one network's connections have each turn. Within a rank, every network thus has
// its turn before any has another, and a stranger with thousands of connections delays only its own.
const turnSize = 64

// A waiter is a connection's part in a broadcast.
type waiter struct {
	wish
	news   uint64 // the last announcement that it knows of
	form   int
	end    time.Duration // by [clock]; 0 if it has no time at all
	then   Resumer       // nil unless the handler has asked to wait
	served bool

	// Broadcaster.mu guards these.
	cohort *cohort
	index  int
}

// A Resumer goes on with a request after its wait, as a [Handler] would.
type Resumer interface{ Resume(served bool) *Problem }

// A ResumeFunc is a [Resumer].
type ResumeFunc func(served bool) *Problem

// Resume calls f.
func (f ResumeFunc) Resume(served bool) *Problem { return f(served) }

// A cohort is the waiters that have one wish. They share a timer, since setting one for each would add
// to the cost of every copy. Once a broadcast has taken a cohort, none of its waiters can leave.
type cohort struct {
	wish
	conns   []*Conn
	ends    []time.Duration // of their waits, so that a sweep touches no connection in vain
	timer   *time.Timer
	sweepAt time.Duration
	taken   bool
}

// sweepGap is the least time between two searches of a cohort, and so the most by which a wait ends late.
const sweepGap = 10 * time.Millisecond

// Plain reports whether this request's answer is the same bytes as that of any
// other plain one, as [Document.Answer] gives them.
func (c *Conn) Plain() bool {
	return !c.head && !c.closing && len(c.Header("If-None-Match")) == 0
}

// Wait has the request held, once its handler has returned nil, and sent an item in
// one of the forms that [Broadcaster.Advance] is given. Afterwards then is called in
// the handler's place, without the request's path, query or headers. It is not served
// if the time runs out, the client leaves, or the item is past or cannot be rendered.
func (c *Conn) Wait(number uint64, form int, wait time.Duration, then ResumeFunc) {
	c.wait(number, form, wait, then)
}

func (c *Conn) wait(number uint64, form int, wait time.Duration, then Resumer) {
	w := &c.waiter
	w.wish, w.news = wish{number: number, turn: c.place.older / turnSize}, math.MaxUint64
	w.form, w.end, w.then, w.served = form, 0, then, false
	if wait > 0 {
		w.end = clock() + wait
	}
}

// WaitLeft returns how much of the last wait's time has yet to run out.
func (c *Conn) WaitLeft() time.Duration { return c.waiter.end - clock() }

// WaitAs is [Conn.Wait] in any role.
func (c *Conn) WaitAs(role Role, number uint64, form int, wait time.Duration, then ResumeFunc) {
	c.Wait(number, form, wait, then)
	c.waiter.role = role
	c.idleIfSpare()
}

// WaitInRank is [Conn.Wait] behind all of a lower rank. It also ends when later news is announced.
func (c *Conn) WaitInRank(rank uint8, news, number uint64, form int, wait time.Duration, then Resumer) {
	c.wait(number, form, wait, then)
	c.waiter.rank, c.waiter.news = int32(rank), news
	c.idleIfSpare()
}

// lastRank stands for all later ones too, but for the order of writing.
const lastRank = 7

// others returns how many servers are to give a waiter its item before this one does, up to [lastRank].
func (w wish) others() int {
	return [...]int{First: min(int(w.rank), lastRank), Second: 1, Further: lastRank}[w.role]
}

// idleIfSpare has a client's spare stream count as idle until its next request. A full server
// thus takes that away, rather than refuse a newcomer who may have no stream at all.
func (c *Conn) idleIfSpare() {
	if c.waiter.others() > 0 && c.idleSince.Load() == 0 {
		c.becomeIdle()
	}
}

// join takes over a connection, unless its wait is over already.
func (b *Broadcaster) join(c *Conn) bool {
	w := &c.waiter
	b.mu.Lock()
	defer b.mu.Unlock()
	if w.number < b.next || w.news < b.news || w.end == 0 || c.gone() {
		return false
	}
	g := b.cohorts[w.wish]
	if g == nil {
		g = b.newCohort(w.wish, w.end)
	} else if w.end+sweepGap < g.sweepAt {
		g.setSweep(w.end)
	}
	w.cohort, w.index = g, len(g.conns)
	g.conns, g.ends = append(g.conns, c), append(g.ends, w.end)
	b.metrics.waiting.Inc()
	return true
}

func (b *Broadcaster) newCohort(wanted wish, sweepAt time.Duration) *cohort {
	g := &cohort{wish: wanted, sweepAt: sweepAt}
	g.timer = time.AfterFunc(sweepAt-clock(), func() { resume(b.sweep(g)) })
	b.cohorts[wanted] = g
	return g
}

func (g *cohort) setSweep(at time.Duration) {
	g.sweepAt = at
	g.timer.Reset(at - clock())
}

// sweep removes the waiters whose time has run out, and returns them.
func (b *Broadcaster) sweep(g *cohort) []*Conn {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, soonest := clock(), time.Duration(math.MaxInt64)
	over := b.removeAll(g, func(i int) bool {
		if g.ends[i] > now {
			soonest = min(soonest, g.ends[i])
		}
		return g.ends[i] <= now
	})
	if !g.taken {
		g.setSweep(max(soonest, now+sweepGap))
	}
	return over
}

// Announce ends the wait of all who have said that they know only of earlier news.
func (b *Broadcaster) Announce(news uint64) {
	var behind []*Conn
	b.mu.Lock()
	if news > b.news {
		b.news = news
		for _, g := range b.cohorts {
			behind = append(behind, b.removeAll(g, func(i int) bool { return g.conns[i].waiter.news < news })...)
		}
	}
	b.mu.Unlock()
	resume(behind)
}

// leave ends a connection's wait, if it is in one. It may be called at any time.
func (b *Broadcaster) leave(c *Conn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if g := c.waiter.cohort; g != nil && !g.taken {
		b.remove(g, c.waiter.index)
		go c.Serve(nil)
	}
}

// resume goes on with connections whose waits have ended with nothing.
func resume(conns []*Conn) {
	forEach(len(conns), spareCores(), func(w *socket.Worker, i int) { conns[i].Serve(w) })
}

// removeAll, remove and take need b.mu.
func (b *Broadcaster) removeAll(g *cohort, goes func(index int) bool) (removed []*Conn) {
	for i := len(g.conns) - 1; i >= 0 && !g.taken; i-- {
		if goes(i) {
			removed = append(removed, g.conns[i])
			b.remove(g, i)
		}
	}
	return removed
}

func (b *Broadcaster) remove(g *cohort, i int) {
	last := len(g.conns) - 1
	g.conns[i].waiter.cohort, g.conns[last].waiter.index = nil, i
	g.conns[i], g.ends[i] = g.conns[last], g.ends[last]
	g.conns[last] = nil
	g.conns, g.ends = g.conns[:last], g.ends[:last]
	b.metrics.waiting.Dec()
	if last == 0 {
		b.take(g)
	}
}

func (b *Broadcaster) take(g *cohort) {
	g.taken, g.ends = true, nil
	g.timer.Stop()
	delete(b.cohorts, g.wish)
	b.metrics.waiting.Sub(float64(len(g.conns)))
}
