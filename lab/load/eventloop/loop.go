// Package eventloop serves thousands of sockets from one goroutine, with epoll and no allocation
// for a message. The load and the stub are built on it, so that they take little of the machine
// whose servers they measure. It works only on Linux.
package eventloop

import (
	"container/heap"
	"context"
	"sync"
	"time"
)

// tick is the least time between two looks at the sockets, unless there is work in hand. A loop
// that woke for every message would cost itself, and the sender, more than the message does.
const tick = 250 * time.Microsecond

// alert is how long after its last message a loop goes on looking at each tick. While it does, no sender
// has to wake it, which would cost a server under test what a client on another machine would not.
const alert = 10 * time.Millisecond

// So many deferred tasks, or else dials, run between two looks at the sockets.
const taskChunk, dialChunk = 32, 8

// A Loop runs the handlers of its sockets, its timers and its tasks, one at a time.
// Only [Loop.Post] may be called from another goroutine.
type Loop struct {
	// Tick may be raised before the loop runs, if its messages can wait so long.
	Tick time.Duration

	poller    *poller
	sockets   []*Socket // by file descriptor
	timers    timers
	deferred  tasks
	dials     tasks
	stopped   bool
	raw, text []byte // what was just read from a socket, and the same decrypted

	mu     sync.Mutex
	posted []func()
	ended  bool
}

// New returns a loop, which must be run to free its files.
func New() (*Loop, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	return &Loop{Tick: tick, poller: p, raw: make([]byte, 64<<10), text: make([]byte, 16<<10)}, nil
}

// Run works until [Loop.Stop] or the end of ctx, and then closes every socket.
func (l *Loop) Run(ctx context.Context) {
	defer l.close()
	release := context.AfterFunc(ctx, func() { l.Post(l.Stop) })
	defer release()
	var patience time.Duration
	var heard time.Time
	for !l.stopped {
		events := l.poller.wait(patience)
		began := time.Now()
		for _, e := range events {
			heard = began
			l.handle(e)
		}
		patience = 0
		// What has arrived comes first, or a timer could blame a server for the loop's own delay.
		if len(events) == maxEvents {
			continue
		}
		l.fireTimers()
		if l.deferred.run(taskChunk) && l.dials.run(dialChunk) && !l.stopped {
			sleep(l.Tick - time.Since(began))
			if began.Sub(heard) > alert {
				patience = l.timers.untilNext()
			}
		}
	}
}

func (l *Loop) handle(e event) {
	fd := int(e.Fd)
	if fd == l.poller.bell {
		l.poller.silence()
		l.runPosted()
	} else if s := l.sockets[fd]; s != nil {
		s.ready(hasFailed(e))
	}
}

// Stop makes [Loop.Run] return.
func (l *Loop) Stop() { l.stopped = true }

func (l *Loop) close() {
	l.mu.Lock()
	l.ended = true
	l.mu.Unlock()
	l.runPosted() // they may bring sockets
	for _, s := range l.sockets {
		if s != nil {
			s.Close()
		}
	}
	l.poller.close()
}

// Post has the loop run a task, and reports false if the loop has ended.
func (l *Loop) Post(task func()) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended {
		return false
	}
	l.posted = append(l.posted, task)
	if len(l.posted) == 1 {
		l.poller.ring()
	}
	return true
}

func (l *Loop) runPosted() {
	l.mu.Lock()
	tasks := l.posted
	l.posted = nil
	l.mu.Unlock()
	for _, task := range tasks {
		task()
	}
}

// Defer runs a task as soon as no socket has anything to read.
func (l *Loop) Defer(task func()) { l.deferred = append(l.deferred, task) }

type tasks []func()

// run runs the first few, and reports whether none is left.
func (t *tasks) run(most int) bool {
	for range min(most, len(*t)) {
		task := (*t)[0]
		*t = (*t)[1:]
		task()
	}
	return len(*t) == 0
}

// A Timer calls a function in its loop.
type Timer struct {
	loop *Loop
	fire func()
	when time.Time // zero if stopped
	// Most timers are put off again and again and never fire. So a timer keeps
	// its place in the heap, under an earlier time, until that time has come.
	key   time.Time
	index int // in the heap, or -1
}

// NewTimer returns a timer that is stopped.
func (l *Loop) NewTimer(fire func()) *Timer { return &Timer{loop: l, fire: fire, index: -1} }

// Set makes the timer fire once, at a time.
func (t *Timer) Set(when time.Time) {
	t.when = when
	switch {
	case t.index < 0:
		t.key = when
		heap.Push(&t.loop.timers, t)
	case when.Before(t.key):
		t.key = when
		heap.Fix(&t.loop.timers, t.index)
	}
}

// Stop keeps the timer from firing.
func (t *Timer) Stop() { t.when = time.Time{} }

func (l *Loop) fireTimers() {
	now := time.Now()
	for len(l.timers) > 0 && !l.timers[0].key.After(now) {
		t := heap.Pop(&l.timers).(*Timer)
		if t.when.After(now) {
			t.Set(t.when)
		} else if !t.when.IsZero() {
			t.Stop()
			t.fire()
		}
	}
}

// timers is a heap, with the earliest on top.
type timers []*Timer

func (h timers) untilNext() time.Duration {
	if len(h) == 0 {
		return time.Minute
	}
	return min(time.Until(h[0].key), time.Minute)
}

func (h timers) Len() int           { return len(h) }
func (h timers) Less(i, j int) bool { return h[i].key.Before(h[j].key) }

func (h timers) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timers) Push(x any) {
	t := x.(*Timer)
	t.index = len(*h)
	*h = append(*h, t)
}

func (h *timers) Pop() any {
	t := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	t.index = -1
	return t
}
