//go:build goroutines

// This file takes the place of the event loops in internal/httpd/socket: see build.sh.
// Each connection has a goroutine, which waits in Go's own poller. All else is the
// product's, including the broadcast. It does not notice a client that hangs up while it waits.

package socket

import (
	"net"
	"sync"
	"syscall"
)

// A Poller leaves the waiting to Go.
type Poller struct{}

// NewPoller cannot fail.
func NewPoller(sync.Locker) (*Poller, error) { return new(Poller), nil }

// Close does nothing.
func (*Poller) Close() {}

// BoundBuffers does nothing.
func BoundBuffers(net.Listener) {}

// Watch lets a broadcast write to a connection without giving it a goroutine.
func (*Poller) Watch(c *Conn) {
	tcp := c.Conn.(*net.TCPConn)
	raw, err := tcp.SyscallConn()
	if err != nil {
		return
	}
	s := &blocking{TCPConn: tcp, conn: c, raw: raw}
	c.Conn, c.direct = s, s
	c.readable.Store(true) // so it is never parked
}

type blocking struct {
	*net.TCPConn
	conn *Conn
	raw  syscall.RawConn
}

func (s *blocking) Read(b []byte) (int, error) {
	s.conn.Detach()
	return s.TCPConn.Read(b)
}

func (s *blocking) Write(b []byte) (int, error) {
	sent := 0
	if s.conn.worker != nil {
		sent = s.tryWrite(b)
	}
	if sent == len(b) {
		return sent, nil
	}
	s.conn.Detach()
	n, err := s.TCPConn.Write(b[sent:])
	return sent + n, err
}

func (s *blocking) tryWrite(b []byte) (sent int) {
	_ = s.raw.Write(func(fd uintptr) bool {
		sent, _ = syscall.Write(int(fd), b)
		return true
	})
	return max(0, sent)
}

func (s *blocking) announce() {
	if s.conn.unpark() {
		go s.conn.owner.Serve(nil)
	}
}

func (s *blocking) shutdown() { s.Close() }

func (*blocking) unsent() int     { return 0 }
func (*blocking) resetOnClose()   {}
func (*blocking) holdUntilClose() {}
