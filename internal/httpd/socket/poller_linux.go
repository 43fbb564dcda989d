package socket

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// coresPerLoop share one epoll set. With a set for each core, a moderate load would
	// wake a thread for nearly every request, and that costs more than answering it.
	coresPerLoop = 8
	// batchSize is how many events a worker takes at a time.
	batchSize = 32
	// A busy loop naps to let requests gather, since being woken costs several times what a request does.
	// journal/gathering-requests.md has the figures.
	shortestNap, longestNap = 100 * time.Microsecond, 4 * time.Millisecond
	// A nap is at most this part of the time that the clients leave between their requests.
	// So those who ask again as soon as they are answered are not slowed.
	napPart = 4
	// batchesPerYield lets the process's other goroutines in. So does each full batch, or a backlog of reads would
	// keep broadcasts, handshakes and the listener from the cores. As many full ones in a row call for another worker.
	batchesPerYield = 8
	// markerID names a loop's marker in its events, and no socket.
	markerID = -1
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
	cores   int
	begin   sync.Once // with the first socket, since a worker that sleeps in the kernel would stop a fake clock
	helpers atomic.Int32
	working sync.WaitGroup
	closed  atomic.Bool

	// The kernel reports events in the order in which they came. To learn how long that line is, a busy
	// loop puts an eventfd at its end.
	marker   int
	markedAt atomic.Int64 // counted from started; 0 unless the marker is in the line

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
		l.gate, l.cores = gate, min(coresPerLoop, runtime.GOMAXPROCS(0))
		p.loops = append(p.loops, l)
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
	marker, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, errors.Join(err, unix.Close(epoll), unix.Close(sleep))
	}
	marked := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: markerID}
	err = errors.Join(unix.SetNonblock(sleep, true),
		unix.EpollCtl(sleep, unix.EPOLL_CTL_ADD, epoll, &unix.EpollEvent{}),
		unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, marker, &marked))
	if err != nil {
		return nil, errors.Join(err, unix.Close(epoll), unix.Close(sleep), unix.Close(marker))
	}
	file := os.NewFile(uintptr(sleep), "epoll")
	return &loop{epoll: epoll, sleep: file, marker: marker, sockets: map[int]*polled{}}, nil
}

// Close stops the workers. Every watched connection must have been closed.
func (p *Poller) Close() {
	for _, l := range p.loops {
		l.closed.Store(true)
		l.sleep.Close()
		l.working.Wait()
		unix.Close(l.epoll)
		unix.Close(l.marker)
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
	local, _ := c.LocalAddr().(*net.TCPAddr)
	remote, _ := c.RemoteAddr().(*net.TCPAddr)
	s.local, s.remote = local.AddrPort(), remote.AddrPort() // which are zero for nil
	if l.watch(s) != nil {
		unix.Close(fd)
		return
	}
	c.Conn.Close()
	c.Conn, c.direct = s, s
	l.begin.Do(func() { l.startWorker(false) })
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
	full        int  // batches in a row

	// Since the last nap or sleep:
	served    int
	tolerated time.Duration // the sum of the naps that each event's client would not notice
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
	if b.taken%batchesPerYield == 0 || b.count == batchSize {
		b.yield()
	}
	for !b.poll() && !b.helper && !l.closed.Load() {
		switch nap := b.nextNap(); {
		case b.contended: // a nap would keep the core from a broadcast, and Go would end a sleep late
			b.yield()
		case nap >= shortestNap:
			l.nap(nap)
		default:
			l.awaitEvents()
		}
	}
	l.awaitGate()
	if b.count == batchSize {
		b.full++
		l.mark()
	} else {
		b.full = 0
	}
	if b.full >= batchesPerYield {
		l.addHelper()
	}
	now := time.Since(started)
	l.mu.RLock()
	defer l.mu.RUnlock()
	for i, event := range b.events[:b.count] {
		s := l.sockets[int(event.Fd)]
		b.sockets[i] = s
		if s != nil {
			b.note(now - time.Duration(s.lastEvent.Swap(int64(now))))
		} else if event.Fd == markerID {
			l.markedAt.Store(0)
		}
	}
	return b.count > 0
}

// mark puts the marker at the end of the line, unless it is in it.
func (l *loop) mark() {
	if l.markedAt.CompareAndSwap(0, int64(time.Since(started))) {
		_, _ = unix.Write(l.marker, binary.NativeEndian.AppendUint64(nil, 1)) // its counter has 64 bits
	}
}

func (p *polled) behind() time.Duration {
	if at := p.loop.markedAt.Load(); at != 0 {
		return time.Since(started) - time.Duration(at)
	}
	return 0
}

var started = time.Now()

// note counts an event, which came some time after its connection's last.
func (b *batch) note(gap time.Duration) {
	b.served++
	b.tolerated += min(longestNap, gap/napPart)
}

// nextNap returns how long to nap. A single event is no sign of load, and a lone client should not wait.
func (b *batch) nextNap() (nap time.Duration) {
	if b.served > 1 {
		nap = b.tolerated / time.Duration(b.served)
	}
	b.served, b.tolerated = 0, 0
	return nap
}

// nap keeps its processor, if Go has another. Otherwise Go's monitor would take it away, and then look for
// more to take every 20 µs, which costs a sixth of the process's time. The collector's signal ends the nap.
func (l *loop) nap(d time.Duration) {
	length := unix.NsecToTimespec(d.Nanoseconds())
	if l.cores == 1 {
		_ = unix.Nanosleep(&length, nil)
	} else {
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0)
	}
}

func (b *batch) yield() {
	began := time.Now()
	runtime.Gosched()
	b.contended = time.Since(began) > shortestNap
}

func (l *loop) awaitGate() {
	l.gate.Lock()
	defer l.gate.Unlock()
}

// poll does not wait, so Go's scheduler is not told of it, as in [polled.transfer].
func (b *batch) poll() bool {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(b.loop.epoll),
		uintptr(unsafe.Pointer(&b.events)), batchSize, 0, 0, 0)
	b.next, b.count = 0, 0
	if errno == 0 { // only a signal can make it fail
		b.count = int(count)
	}
	return b.count > 0
}

func (l *loop) addHelper() {
	if int(l.helpers.Add(1)) < l.cores {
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
