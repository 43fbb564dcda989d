package httpd

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/api/httpd/socket"
)

// A Broadcaster delivers each of a series of numbered items to all who wait for it.
//
// A waiter has no goroutine. Its client's next request costs as much as its answer
// does, so a broadcaster writes to every socket first, and reads from them afterwards.
type Broadcaster struct {
	metrics *Metrics

	mu      sync.Mutex
	next    uint64             // the first item that has not been delivered
	waiters map[uint64][]*Conn // by the item that they wait for

	writing sync.RWMutex // is locked during the writes, for which requests and handshakes pause
}

// NewBroadcaster returns a broadcaster whose first item is number 0.
func NewBroadcaster(m *Metrics) *Broadcaster {
	return &Broadcaster{metrics: m, waiters: map[uint64][]*Conn{}}
}

// A waiter is a connection's part in a broadcast.
type waiter struct {
	number uint64
	form   int
	end    time.Time
	then   func(served bool) *Problem // nil unless the handler has asked to wait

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
	w.number, w.form, w.end, w.then, w.served = number, form, time.Now().Add(wait), then, false
}

// join takes over a connection, unless its wait is over already.
func (b *Broadcaster) join(c *Conn) bool {
	w := &c.waiter
	b.mu.Lock()
	defer b.mu.Unlock()
	left := time.Until(w.end)
	if w.number < b.next || left <= 0 || c.gone() {
		return false
	}
	if w.timer == nil {
		w.timer = time.AfterFunc(left, func() { b.releaseIfOver(c) })
	} else {
		w.timer.Reset(left)
	}
	w.until, w.index = w.number+1, len(b.waiters[w.number])
	b.waiters[w.number] = append(b.waiters[w.number], c)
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
	list := b.waiters[w.number]
	last := len(list) - 1
	list[w.index] = list[last]
	list[w.index].waiter.index = w.index
	b.waiters[w.number] = slices.Delete(list, last, last+1)
	if last == 0 {
		delete(b.waiters, w.number)
	}
	w.until = 0
	b.metrics.waiting.Dec()
	go c.Serve(nil)
}

// Advance delivers every item before next. render gives an item's bytes in each form.
// Calls must not overlap.
func (b *Broadcaster) Advance(next uint64, render func(number uint64) (forms [][]byte, err error)) {
	due := b.takeWaiters(next)
	var waiters []*Conn
	for _, number := range slices.Sorted(maps.Keys(due)) {
		list := due[number]
		if forms, err := render(number); err == nil {
			list = b.deliver(forms, list)
		}
		waiters = append(waiters, list...)
	}
	if len(waiters) > 0 {
		// Their next requests are in no hurry, so most cores are left to other reads.
		go forEach(len(waiters), runtime.GOMAXPROCS(0)/4, func(w *socket.Worker, i int) {
			if i%batch == batch-1 {
				runtime.Gosched() // so that other reads go on, however few the cores
			}
			waiters[i].Serve(w)
		})
	}
}

func (b *Broadcaster) takeWaiters(next uint64) map[uint64][]*Conn {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.next = max(b.next, next)
	due := map[uint64][]*Conn{}
	for number, list := range b.waiters {
		if number >= next {
			continue
		}
		due[number] = list
		delete(b.waiters, number)
		b.metrics.waiting.Sub(float64(len(list)))
	}
	return due
}

// deliver writes to every socket, and waits for none. A connection that cannot take
// its answer at once goes on by itself. The others are returned.
//
// New requests wait meanwhile. On a busy server they would otherwise share the cores
// with the writes, which makes the round late and clears their own queue no sooner.
// The writers never yield, since each yield would cost up to 10 ms for every busy goroutine.
func (b *Broadcaster) deliver(forms [][]byte, waiters []*Conn) []*Conn {
	b.writing.Lock()
	defer b.writing.Unlock()
	done := make([]*Conn, len(waiters))
	forEach(len(waiters), runtime.GOMAXPROCS(0), func(w *socket.Worker, i int) {
		c := waiters[i]
		c.socket.RunOn(w)
		c.waiter.served = true
		c.Write(forms[c.waiter.form])
		if w.Replaced() {
			c.Serve(nil)
		} else {
			done[i] = c
		}
	})
	return slices.DeleteFunc(done, func(c *Conn) bool { return c == nil })
}

// awaitWrites returns once no broadcast is being written.
func (b *Broadcaster) awaitWrites() {
	b.writing.RLock()
	defer b.writing.RUnlock()
}

// mostCores is how many a crowd's handshakes may use. The rest are for reads.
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
