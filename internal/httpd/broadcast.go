package httpd

import (
	"cmp"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/httpd/socket"
)

// A Broadcaster delivers each of a series of numbered items to all who wait for it.
//
// A waiter has no goroutine. Its client's next request costs as much as its answer
// does, so a broadcaster writes to every socket first, and reads from them afterwards.
type Broadcaster struct {
	// SecondsWithin is how long after the last [First] the last [Second]
	// is served. It must be set before any other use.
	SecondsWithin time.Duration

	metrics *Metrics

	mu       sync.Mutex
	next     uint64 // the first item that has not been delivered
	news     uint64 // the last announcement
	waiters  map[wish][]*Conn
	advanced chan struct{} // is closed, and replaced, at the end of each Advance

	writing sync.RWMutex // is locked during the writes, for which requests and handshakes pause
}

// NewBroadcaster returns a broadcaster whose first item is number 0.
func NewBroadcaster(m *Metrics) *Broadcaster {
	return &Broadcaster{metrics: m, waiters: map[wish][]*Conn{}, advanced: make(chan struct{})}
}

// A Role says how much a waiter depends on this server.
type Role int

const (
	// First is served at once.
	First Role = iota
	// Second expects the item from elsewhere too. It is served later, while reads go on, so that it adds nothing
	// to the peak. Its connection counts as idle until its next request. A full server thus takes a client's spare
	// away, rather than refuse a newcomer who may have no stream at all.
	Second
	// Further expects it from two other servers. It is served after the seconds, and has a place only while
	// nobody else needs that.
	Further
)

// A wish is the item that a waiter wants, and in which role.
type wish struct {
	number uint64
	role   Role
	rank   int // the lowest is written to first
	turn   int // and within a rank, the lowest of these
}

// rankSize is how many of one network's connections have each turn. Every network thus has its turn
// before any has another, and a stranger with thousands of connections delays only its own.
const rankSize = 64

// A waiter is a connection's part in a broadcast.
type waiter struct {
	wish
	news uint64 // the last announcement that it knows of
	form int
	end  time.Time
	then func(served bool) *Problem // nil unless the handler has asked to wait

	// It is in Broadcaster.waiters while Broadcaster.next is below until, so a broadcast
	// takes a crowd off the list without touching each. That lock guards until and index.
	until  uint64
	index  int
	served bool
	timer  *time.Timer // kept for the connection's next wait
}

// Plain reports whether this request's answer is the same bytes as that of any
// other plain one, as [Document.Answer] gives them.
func (c *Conn) Plain() bool {
	return !c.head && !c.closing && len(c.Header("If-None-Match")) == 0
}

// Wait has the request held, once its handler has returned nil, and sent an item in
// one of the forms that [Broadcaster.Advance] is given. Afterwards then is called in
// the handler's place, without the request's path, query or headers. It is not served
// if the time runs out, the client leaves, or the item is past or cannot be rendered.
func (c *Conn) Wait(number uint64, form int, wait time.Duration, then func(served bool) *Problem) {
	w := &c.waiter
	w.wish = wish{number: number, turn: c.place.older / rankSize}
	w.news = math.MaxUint64
	w.form, w.end, w.then, w.served = form, time.Now().Add(wait), then, false
}

// WaitAs is [Conn.Wait] in any role.
func (c *Conn) WaitAs(role Role, number uint64, form int, wait time.Duration, then func(served bool) *Problem) {
	c.Wait(number, form, wait, then)
	if role == First {
		return
	}
	c.waiter.role, c.waiter.turn = role, 0
	if c.idleSince.Load() == 0 {
		c.becomeIdle()
	}
}

// WaitInRank is [Conn.Wait] behind all of a lower rank. It also ends when later news is announced.
func (c *Conn) WaitInRank(rank int, news, number uint64, form int, wait time.Duration, then func(bool) *Problem) {
	c.Wait(number, form, wait, then)
	c.waiter.rank, c.waiter.news = rank, news
}

// join takes over a connection, unless its wait is over already.
func (b *Broadcaster) join(c *Conn) bool {
	w := &c.waiter
	b.mu.Lock()
	defer b.mu.Unlock()
	left := time.Until(w.end)
	if w.number < b.next || w.news < b.news || left <= 0 || c.gone() {
		return false
	}
	if w.timer == nil {
		w.timer = time.AfterFunc(left, func() { b.releaseIfOver(c) })
	} else {
		w.timer.Reset(left)
	}
	w.until, w.index = w.number+1, len(b.waiters[w.wish])
	b.waiters[w.wish] = append(b.waiters[w.wish], c)
	b.metrics.waiting.Inc()
	return true
}

// releaseIfOver ends a connection's wait if its time has run out or its client has
// gone. It may be called at any time.
func (b *Broadcaster) releaseIfOver(c *Conn) {
	w := &c.waiter
	b.mu.Lock()
	defer b.mu.Unlock()
	if w.until <= b.next || (time.Until(w.end) > 0 && !c.gone()) {
		return
	}
	b.remove(w)
	go c.Serve(nil)
}

// Announce ends the wait of all who have said that they know only of earlier news.
func (b *Broadcaster) Announce(news uint64) {
	var behind []*Conn
	b.mu.Lock()
	if news > b.news {
		b.news = news
		behind = slices.Concat(slices.Collect(maps.Values(b.waiters))...)
		behind = slices.DeleteFunc(behind, func(c *Conn) bool { return c.waiter.news >= news })
	}
	for _, c := range behind {
		b.remove(&c.waiter)
	}
	b.mu.Unlock()
	if len(behind) > 0 {
		forEach(len(behind), mostCores(), func(w *socket.Worker, i int) { behind[i].Serve(w) })
	}
}

func (b *Broadcaster) remove(w *waiter) {
	list := b.waiters[w.wish]
	last := len(list) - 1
	list[w.index] = list[last]
	list[w.index].waiter.index = w.index
	b.waiters[w.wish] = slices.Delete(list, last, last+1)
	if last == 0 {
		delete(b.waiters, w.wish)
	}
	w.until = 0
	b.metrics.waiting.Dec()
}

// Advance delivers every item before next. render gives an item's bytes in each form.
// Calls must not overlap.
func (b *Broadcaster) Advance(next uint64, render func(number uint64) (forms [][]byte, err error)) {
	defer b.endAdvance()
	due := b.takeWaiters(next)
	var waiters []*Conn
	later := map[uint64][]func(firstsDone time.Time){} // for each item, its seconds and then its further waiters
	inOrder := func(a, b wish) int { return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.role, b.role)) }
	for _, wanted := range slices.SortedFunc(maps.Keys(due), inOrder) {
		list := due[wanted]
		switch forms, err := render(wanted.number); {
		case err != nil:
			waiters = append(waiters, list...)
		case wanted.role == First:
			waiters = append(waiters, b.deliver(forms, list)...)
		default:
			deliver := func(at time.Time) { b.deliverLater(at, wanted.role, forms, list) }
			later[wanted.number] = append(later[wanted.number], deliver)
		}
	}
	firstsDone := time.Now()
	for _, deliveries := range later {
		go func() {
			for _, deliver := range deliveries {
				deliver(firstsDone)
			}
		}()
	}
	if len(waiters) > 0 {
		// Their next requests are in no hurry, so most cores are left to other reads.
		go forEach(len(waiters), runtime.GOMAXPROCS(0)/4, func(w *socket.Worker, i int) { waiters[i].Serve(w) })
	}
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

// takeWaiters joins the ranks into one list, in order, so the wishes that it returns have none.
func (b *Broadcaster) takeWaiters(next uint64) map[wish][]*Conn {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.next = max(b.next, next)
	due := map[wish][]*Conn{}
	var wishes []wish
	for wanted := range b.waiters {
		if wanted.number < next {
			wishes = append(wishes, wanted)
		}
	}
	slices.SortFunc(wishes, func(a, b wish) int { return cmp.Or(a.rank-b.rank, a.turn-b.turn) })
	for _, wanted := range wishes {
		list := b.waiters[wanted]
		delete(b.waiters, wanted)
		wanted.rank, wanted.turn = 0, 0
		due[wanted] = append(due[wanted], list...)
		b.metrics.waiting.Sub(float64(len(list)))
	}
	return due
}

// deliver writes to every socket, and waits for none. A connection that cannot take
// its answer at once goes on by itself. The others are returned.
//
// New requests wait meanwhile. On a busy server they would otherwise share the cores
// with the writes, which makes the round late and clears their own queue no sooner.
func (b *Broadcaster) deliver(forms [][]byte, waiters []*Conn) []*Conn {
	b.writing.Lock()
	defer b.writing.Unlock()
	done := make([]*Conn, len(waiters))
	forEach(len(waiters), runtime.GOMAXPROCS(0), func(w *socket.Worker, i int) {
		c := waiters[i]
		if c.receive(w, forms) {
			done[i] = c
		}
	})
	return slices.DeleteFunc(done, func(c *Conn) bool { return c == nil })
}

// deliverLater spreads the batches of seconds over the last two fifths of SecondsWithin. The wait before
// them lets a client tell which of two servers is serving it first, even if that one is further away.
// Further waiters begin when that time is over and the seconds are served, so however many they are, they make
// no second late.
func (b *Broadcaster) deliverLater(firstsDone time.Time, role Role, forms [][]byte, waiters []*Conn) {
	var spread time.Duration
	if role == Second {
		spread = b.SecondsWithin * 2 / 5
	}
	begin := firstsDone.Add(b.SecondsWithin - spread)
	forEach(len(waiters), mostCores(), func(w *socket.Worker, i int) {
		if i%batch == 0 {
			time.Sleep(time.Until(begin.Add(spread * time.Duration(i) / time.Duration(len(waiters)))))
			b.awaitWrites() // in a backlog, the next item's firsts may be due already
		}
		if c := waiters[i]; c.receive(w, forms) {
			c.Serve(w)
		}
	})
}

// receive writes a waiter's item, and reports whether the caller still has the connection.
// If the socket was full, the connection has kept the goroutine and been served on it.
func (c *Conn) receive(w *socket.Worker, forms [][]byte) bool {
	c.socket.RunOn(w)
	c.waiter.served = true
	c.Write(forms[c.waiter.form])
	if w.Replaced() {
		c.Serve(nil)
	}
	return !w.Replaced()
}

// awaitWrites returns once no broadcast is being written.
func (b *Broadcaster) awaitWrites() {
	b.writing.RLock()
	defer b.writing.RUnlock()
}

// mostCores is how many may go to work that can wait. The rest are for reads.
func mostCores() int {
	cores := runtime.GOMAXPROCS(0)
	return cores - cores/4
}

// batch is how many connections a worker takes on at a time.
const batch = 64

// forEach serves connections 0 to count − 1 on a number of workers. It does not wait
// for those that have kept their goroutines.
func forEach(count, workers int, serve func(w *socket.Worker, i int)) {
	var taken atomic.Int64
	var working sync.WaitGroup
	for range max(1, min(workers, count/batch)) {
		var next, end int
		working.Add(1)
		go socket.Work(func(w *socket.Worker) bool {
			if next == end {
				if end > 0 {
					runtime.Gosched() // so that the process's other work goes on, however few the cores
				}
				end = int(taken.Add(batch))
				next = end - batch
			}
			if next >= count {
				working.Done()
				return false
			}
			next++
			serve(w, next-1)
			return true
		})
	}
	working.Wait()
}
