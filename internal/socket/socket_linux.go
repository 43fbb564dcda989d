package socket

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

func call(number, fd uintptr, b []byte) (int, syscall.Errno) {
	n, _, err := unix.RawSyscall(number, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if err != 0 {
		return 0, err
	}
	return int(n), 0
}

func (t *transfer) read(fd uintptr) bool {
	t.n, t.err = call(unix.SYS_READ, fd, t.b)
	return t.err != unix.EAGAIN
}

func (t *transfer) write(fd uintptr) bool {
	for t.err = 0; t.err == 0 && t.n < len(t.b); {
		var n int
		n, t.err = call(unix.SYS_WRITE, fd, t.b[t.n:])
		t.n += n
	}
	return t.err != unix.EAGAIN
}

// run repeats a step, and waits for the socket between tries.
func (t *transfer) run(name string, wait func(step func(uintptr) bool) error, b []byte) (int, error) {
	t.b, t.n = b, 0
	err := wait(t.step)
	if t.b = nil; err == nil && t.err != 0 {
		err = os.NewSyscallError(name, t.err)
	}
	return t.n, err
}

func (c *Conn) Read(b []byte) (int, error) {
	if c.raw == nil || len(b) == 0 {
		return c.Conn.Read(b)
	} else if c.read.step == nil {
		c.read.step = c.read.read
	}
	n, err := c.read.run("read", c.raw.Read, b)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (c *Conn) Write(b []byte) (int, error) {
	if c.raw == nil {
		return c.Conn.Write(b)
	} else if c.written.step == nil {
		c.written.step = c.written.write
	}
	return c.written.run("write", c.raw.Write, b)
}

// TryWrite returns how much of b the socket took without waiting. A failure is
// left for the ordinary write of the rest to find.
func (c *Conn) TryWrite(b []byte) (n int) {
	if c.raw != nil {
		_ = c.raw.Control(func(fd uintptr) { n, _ = call(unix.SYS_WRITE, fd, b) })
	}
	return n
}

// HungUp reports whether the peer has closed its end, even behind unread bytes.
func (c *Conn) HungUp() (gone bool) {
	if c.raw != nil {
		_ = c.raw.Control(func(fd uintptr) {
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			gone = ready > 0
		})
	}
	return gone
}

// BoundUnsent keeps a reader that never reads from pinning megabytes of the
// kernel's memory. Accepted sockets inherit the setting.
func BoundUnsent(l net.Listener) {
	tcp, ok := l.(*net.TCPListener)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		// Without it we only lose the bound, so errors are not worth stopping for.
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 64<<10) })
	}
}
