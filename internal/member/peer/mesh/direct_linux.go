package mesh

import (
	"cmp"
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A directConn reads and writes without telling Go's scheduler, which it may since its calls cannot block. Telling it
// wakes the runtime's monitor, and that costs an idle member more than the call. See journal/a-members-cost.md.
// One goroutine may read while one writes, which is how TLS uses a connection.
type directConn struct {
	*net.TCPConn
	socket           syscall.RawConn
	reading, writing transfer
}

// direct leaves a connection as it is unless that is plain TCP.
func direct(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	c := &directConn{TCPConn: tcp, socket: socketOf(tcp)}
	c.reading.call, c.reading.try = unix.SYS_READ, c.reading.attempt
	c.writing.call, c.writing.try = unix.SYS_WRITE, c.writing.attempt
	return c
}

func (c *directConn) Read(b []byte) (int, error) {
	n, err := c.reading.do(b, c.socket.Read)
	if n == 0 && err == nil && len(b) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *directConn) Write(b []byte) (sent int, err error) {
	for n := 0; sent < len(b) && err == nil; sent += n {
		n, err = c.writing.do(b[sent:], c.socket.Write)
	}
	return sent, err
}

// A transfer is one direction's system call, with its argument and its results.
type transfer struct {
	call uintptr
	try  func(fd uintptr) bool // attempt, bound once so that no call allocates
	data []byte
	done int
	err  error
}

// do makes the call once it can succeed. until is the socket's wait for that, which heeds deadlines.
func (t *transfer) do(data []byte, until func(func(fd uintptr) bool) error) (int, error) {
	t.data, t.done, t.err = data, 0, nil
	err := until(t.try)
	t.data = nil
	return t.done, cmp.Or(err, t.err)
}

func (t *transfer) attempt(fd uintptr) (over bool) {
	n, _, errno := unix.RawSyscall(t.call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(t.data))), uintptr(len(t.data)))
	switch errno {
	case 0:
		t.done = int(n)
	case unix.EAGAIN:
		return false
	case unix.EINTR:
		return t.attempt(fd)
	default:
		t.err = errno
	}
	return true
}
