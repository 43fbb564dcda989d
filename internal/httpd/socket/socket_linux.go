package socket

import (
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A polled socket never blocks in the kernel. It waits for its event loop instead.
type polled struct {
	conn          *Conn
	loop          *loop
	id, fd        int
	local, remote netip.AddrPort // a quarter of the memory of a net.Addr

	wake            chan struct{} // holds a token if anything has happened since the last wait
	lastEvent       atomic.Int64  // counted from started
	hungUp          atomic.Bool
	readBy, writeBy time.Time
	readTimer       *time.Timer
	unchecked       int // bytes sent since the last look at the kernel's queue

	closing sync.Mutex // keeps other goroutines from a descriptor that has been used again
	shut    atomic.Bool
}

// notify passes an event to whoever has the connection, or serves it if nobody has.
func (p *polled) notify(w *Worker, events uint32) {
	const ended = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	c := p.conn
	if events&ended != 0 {
		p.hungUp.Store(true)
		c.owner.HungUp()
	}
	if events&(unix.EPOLLIN|ended) != 0 {
		c.readable.Store(true)
	}
	if c.unpark() {
		c.owner.Serve(w)
		return
	}
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

func (p *polled) Read(b []byte) (int, error) {
	for c := p.conn; !p.shut.Load(); {
		if c.readable.Swap(false) || p.hungUp.Load() { // the timer sets readable too
			if passed(p.readBy) {
				c.readable.Store(true)
				return 0, os.ErrDeadlineExceeded
			}
			n, err := p.transfer(unix.SYS_RECVFROM, b)
			if n == len(b) { // a shorter read has emptied the socket, which saves asking again
				c.readable.Store(true)
			}
			switch {
			case n > 0:
				return n, nil
			case err == nil:
				return 0, io.EOF
			case err != unix.EAGAIN:
				return 0, err
			}
		}
		if c.Idle {
			return 0, ErrIdle
		}
		c.Detach()
		<-p.wake
	}
	return 0, net.ErrClosed
}

func (p *polled) Write(b []byte) (sent int, err error) {
	for !p.shut.Load() {
		n, err := p.send(b[sent:])
		sent += n
		switch {
		case sent == len(b):
			return sent, nil
		case err == unix.EAGAIN:
			if !p.awaitRoom() {
				return sent, os.ErrDeadlineExceeded
			}
		case err != nil:
			return sent, err
		}
	}
	return sent, net.ErrClosed
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && time.Until(deadline) <= 0 }

// awaitRoom reports whether a write is worth trying again.
func (p *polled) awaitRoom() bool {
	p.conn.Detach()
	var late <-chan time.Time
	if !p.writeBy.IsZero() {
		late = time.After(time.Until(p.writeBy))
	}
	select {
	case <-p.wake:
		return !passed(p.writeBy)
	case <-late:
		return false
	}
}

func (p *polled) tryWrite(b []byte) int {
	n, _ := p.send(b)
	return n
}

// checkEvery is how many bytes are sent between two looks at the kernel's queue.
const checkEvery = 8 << 10

func (p *polled) send(b []byte) (int, error) {
	n, err := p.transfer(unix.SYS_SENDTO, b)
	p.unchecked += n
	if p.unchecked >= checkEvery {
		if report := p.conn.Backlogged; report != nil && p.unsent() > FewUnsent {
			report(p.unchecked)
		}
		p.unchecked = 0
	}
	return n, err
}

func (p *polled) unsent() int {
	p.closing.Lock()
	defer p.closing.Unlock()
	var memory [unix.SK_MEMINFO_VARS]uint32 // it stays zero if the call fails
	size := uint32(unsafe.Sizeof(memory))
	_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(p.fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
	return int(memory[unix.SK_MEMINFO_WMEM_QUEUED])
}

func (p *polled) descriptor() int { return p.fd }

func (p *polled) resetOnClose() {
	_ = unix.SetsockoptLinger(p.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // the socket is open
}

func (p *polled) holdUntilClose() {
	_ = unix.SetsockoptInt(p.fd, unix.IPPROTO_TCP, unix.TCP_CORK, 1) // the socket is open
}

// transfer receives or sends. These calls skip the file layer that read and write go through.
//
// They cannot block, so Go's scheduler is not told of them. When every core is busy, as in a broadcast, it
// would take a call of over 20 µs for a wait, and wake another thread to take the caller's place.
func (p *polled) transfer(call uintptr, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(p.fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)),
		unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// SetReadDeadline also has a parked connection served at that time.
func (p *polled) SetReadDeadline(t time.Time) error {
	p.readBy = t
	switch {
	case t.IsZero():
	case p.readTimer == nil:
		p.readTimer = time.AfterFunc(time.Until(t), func() { p.notify(nil, unix.EPOLLIN) })
	default:
		p.readTimer.Reset(time.Until(t))
	}
	return nil
}

func (p *polled) SetWriteDeadline(t time.Time) error {
	p.writeBy = t
	return nil
}

func (p *polled) SetDeadline(t time.Time) error {
	p.writeBy = t
	return p.SetReadDeadline(t)
}

func (p *polled) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(p.local) }
func (p *polled) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(p.remote) }
func (p *polled) CloseWrite() error    { return unix.Shutdown(p.fd, unix.SHUT_WR) }

// shutdown makes the kernel report a hang-up, which reaches the owner as any other does.
func (p *polled) shutdown() {
	p.closing.Lock()
	defer p.closing.Unlock()
	if !p.shut.Swap(true) {
		_ = unix.Shutdown(p.fd, unix.SHUT_RDWR) // it fails only if the connection has ended already
	}
}

func (p *polled) Close() error {
	p.closing.Lock()
	defer p.closing.Unlock()
	if p.fd < 0 {
		return net.ErrClosed
	}
	if p.readTimer != nil {
		p.readTimer.Stop()
	}
	p.shut.Store(true)
	p.loop.forget(p)
	fd := p.fd
	p.fd = -1
	return unix.Close(fd)
}

// BoundBuffers limits the kernel's memory that a client can pin, by sending what is
// not read or by not reading what it is sent. Accepted sockets inherit the settings.
func BoundBuffers(l net.Listener) {
	tcp, ok := l.(*net.TCPListener)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		// Without it we only lose the bound, so errors are not worth stopping for.
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 64<<10)
			// The kernel doubles it, for its own records. That leaves room for the longest request.
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 6<<10)
		})
	}
}
