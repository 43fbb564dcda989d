package socket

import (
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// coresPerLoop share one epoll set. With a set for each core, a moderate load would
	// wake a thread for nearly every request, and that costs more than answering it.
	coresPerLoop = 8
	// batchSize is how many events a worker takes at a time. A full batch calls for another worker.
	batchSize = 32
	// nap is how long a busy loop lets requests gather, rather than be woken for each.
	nap = 100 * time.Microsecond
	// batchesPerYield lets the process's other goroutines in, about once a millisecond.
	batchesPerYield = 8
)

// A Poller watches connections, and serves those that are parked when bytes arrive.
// While none do, it holds no thread and uses no CPU.
type Poller struct {
	loops   []*loop
	watched int
}

// A loop is one epoll set, with between one worker and a worker for each core.
type loop struct {
	epoll int
	// The first worker sleeps in Go's own poller, on this second set, which holds only
	// epoll. It is armed for the sleep alone, or each event would wake an idle thread.
	sleep   *os.File
	gate    sync.Locker
	helpers atomic.Int32
	working sync.WaitGroup
	closed  atomic.Bool

	mu      sync.RWMutex
	sockets map[int]*polled // not by descriptor, since a late event could name one that was used again
}

// NewPoller starts a poller, which the caller must close. Its workers pass through
// gate before each batch of events, so whoever holds that shut has the cores to itself.
func NewPoller(gate sync.Locker) (*Poller, error) {
	p := new(Poller)
	for range (runtime.GOMAXPROCS(0) + coresPerLoop - 1) / coresPerLoop {
		l, err := newLoop()
		if err != nil {
			p.Close()
			return nil, fmt.Errorf("making an epoll set: %w", err)
		}
		l.gate = gate
		p.loops = append(p.loops, l)
		l.startWorker(false)
	}
	return p, nil
}

func newLoop() (*loop, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	sleep, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(epoll))
	}
	err = errors.Join(unix.SetNonblock(sleep, true), unix.EpollCtl(sleep, unix.EPOLL_CTL_ADD, epoll, &unix.EpollEvent{}))
	if err != nil {
		return nil, errors.Join(err, unix.Close(epoll), unix.Close(sleep))
	}
	return &loop{epoll: epoll, sleep: os.NewFile(uintptr(sleep), "epoll"), sockets: map[int]*polled{}}, nil
}

// Close stops the workers. Every watched connection must have been closed.
func (p *Poller) Close() {
	for _, l := range p.loops {
		l.closed.Store(true)
		l.sleep.Close()
		l.working.Wait()
		unix.Close(l.epoll)
	}
}

// Watch takes a new connection away from Go's own poller, so that it can be parked.
// If that fails, the connection works as it did. Calls must not overlap.
func (p *Poller) Watch(c *Conn) {
	fd, ok := duplicate(c.Conn)
	if !ok {
		return
	}
	p.watched = (p.watched + 1) % math.MaxInt32
	l := p.loops[p.watched%len(p.loops)]
	s := &polled{conn: c, loop: l, id: p.watched, fd: fd, wake: make(chan struct{}, 1)}
	s.local, s.remote = c.LocalAddr(), c.RemoteAddr()
	if l.watch(s) != nil {
		unix.Close(fd)
		return
	}
	c.Conn.Close()
	c.Conn, c.direct = s, s
}

// duplicate returns a second descriptor for a connection's socket, if it has one.
func duplicate(c any) (fd int, ok bool) {
	system, ok := c.(syscall.Conn)
	if !ok {
		return 0, false
	}
	raw, err := system.SyscallConn()
	if err != nil {
		return 0, false
	}
	closed := raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, closed == nil && err == nil
}

func (l *loop) watch(s *polled) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sockets[s.id] != nil {
		return unix.EEXIST
	}
	if err := s.register(unix.EPOLL_CTL_ADD); err != nil {
		return err
	}
	l.sockets[s.id] = s
	return nil
}

func (p *polled) register(operation int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(p.id)}
	return unix.EpollCtl(p.loop.epoll, operation, p.fd, &event)
}

// announce has the kernel report the socket again if it is ready, behind all that it has yet to report.
func (p *polled) announce() {
	p.closing.Lock()
	defer p.closing.Unlock()
	_ = p.register(unix.EPOLL_CTL_MOD) // it fails only if the socket has been closed since it was parked
}

// forget leaves the epoll set alone, since closing a socket takes it out.
func (l *loop) forget(s *polled) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.sockets, s.id)
}

// A batch is the events that one worker has taken.
type batch struct {
	loop   *loop
	helper bool // it ends when the loop has caught up

	events      [batchSize]unix.EpollEvent
	sockets     [batchSize]*polled // nil for one that has been closed
	next, count int
	taken       int  // batches so far
	contended   bool // at the last yield, other goroutines wanted the core
}

func (l *loop) startWorker(helper bool) {
	l.working.Add(1)
	go Work((&batch{loop: l, helper: helper}).step)
}

func (b *batch) step(w *Worker) bool {
	if b.next == b.count && !b.refill() {
		if b.helper {
			b.loop.helpers.Add(-1)
		}
		b.loop.working.Done()
		return false
	}
	s, events := b.sockets[b.next], b.events[b.next].Events
	b.sockets[b.next] = nil
	b.next++
	if s != nil {
		s.notify(w, events)
	}
	return true
}

// refill takes the next batch, and reports whether this worker is to go on.
func (b *batch) refill() bool {
	l := b.loop
	b.taken++
	if b.taken%batchesPerYield == 0 {
		b.yield()
	}
	// A batch of one is no sign of load, and a lone client should not wait for a nap.
	busy := b.count > 1
	for !b.poll() && !b.helper && !l.closed.Load() {
		switch {
		case b.contended: // a nap would keep the core from a broadcast, and Go would end a sleep late
			b.yield()
		case busy:
			busy = false
			_ = unix.Nanosleep(new(unix.NsecToTimespec(nap.Nanoseconds())), nil) // a shorter nap does no harm
		default:
			l.awaitEvents()
		}
	}
	l.awaitGate()
	if b.count == batchSize {
		l.addHelper()
	}
	l.mu.RLock()
	defer l.mu.RUnlock()
	for i, event := range b.events[:b.count] {
		b.sockets[i] = l.sockets[int(event.Fd)]
	}
	return b.count > 0
}

func (b *batch) yield() {
	began := time.Now()
	runtime.Gosched()
	b.contended = time.Since(began) > nap
}

func (l *loop) awaitGate() {
	l.gate.Lock()
	defer l.gate.Unlock()
}

func (b *batch) poll() bool {
	count, _ := unix.EpollWait(b.loop.epoll, b.events[:], 0) // only a signal can make it fail
	b.next, b.count = 0, max(0, count)
	return b.count > 0
}

func (l *loop) addHelper() {
	if int(l.helpers.Add(1)) < min(coresPerLoop, runtime.GOMAXPROCS(0)) {
		l.startWorker(true)
	} else {
		l.helpers.Add(-1)
	}
}

// awaitEvents sleeps until there may be events, or the loop is closed. The calls fail only in the second case.
func (l *loop) awaitEvents() {
	raw, err := l.sleep.SyscallConn()
	if err != nil {
		return
	}
	armed := false
	_ = raw.Read(func(fd uintptr) (woken bool) { // it is called before the sleep, and again after
		sleep := int(fd)
		if !armed {
			armed = true
			_ = unix.EpollCtl(sleep, unix.EPOLL_CTL_MOD, l.epoll, &unix.EpollEvent{Events: unix.EPOLLIN})
			// Arming may not announce an event that has come already.
			if ready, _ := unix.EpollWait(sleep, make([]unix.EpollEvent, 1), 0); ready == 0 {
				return false
			}
		}
		_ = unix.EpollCtl(sleep, unix.EPOLL_CTL_MOD, l.epoll, &unix.EpollEvent{})
		return true
	})
}
