package eventloop

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"time"
)

// A Handler hears from one socket.
type Handler interface {
	// Received gets all that has come and was not used before, and returns how much of it it has used.
	Received(data []byte) (used int)
	// Broken says that the other end has closed the socket, or that it failed. It is closed already.
	Broken()
}

// A Socket is a TCP connection, with or without TLS, that a loop reads.
type Socket struct {
	// Arrived is when the kernel got the last bytes that were read.
	Arrived time.Time

	fd      int // -1 once closed
	loop    *Loop
	handler Handler
	tls     *tls.Conn
	records []byte // read, and not yet given to tls
	unused  []byte
	unsent  []byte
}

// Take takes over a connection from Go's own poller. If secure is not nil, it must return
// [tls.Client] or [tls.Server] of its argument, and Take first waits for the handshake.
func Take(ctx context.Context, tcp *net.TCPConn, secure func(net.Conn) *tls.Conn) (*Socket, error) {
	defer tcp.Close()
	s := new(Socket)
	under := &transport{Conn: tcp}
	if secure != nil {
		s.tls = secure(under)
		if err := s.tls.HandshakeContext(ctx); err != nil {
			return nil, err
		}
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	errControl := raw.Control(func(fd uintptr) { s.fd, err = duplicate(int(fd)) })
	if err := errors.Join(err, errControl); err != nil {
		return nil, err
	}
	under.socket = s
	return s, nil
}

// Resumed reports whether the socket's TLS handshake resumed a session.
func (s *Socket) Resumed() bool { return s.tls != nil && s.tls.ConnectionState().DidResume }

// A transport lies under TLS. It is the blocking connection for the handshake, and then the socket.
type transport struct {
	net.Conn
	socket *Socket
}

func (t *transport) Read(b []byte) (int, error) {
	s := t.socket
	if s == nil {
		return t.Conn.Read(b)
	} else if len(s.records) == 0 {
		return 0, syscall.EAGAIN // it is a temporary net.Error, after which TLS can go on
	}
	n := copy(b, s.records)
	s.records = s.records[n:]
	return n, nil
}

func (t *transport) Write(b []byte) (int, error) {
	if t.socket == nil {
		return t.Conn.Write(b)
	}
	t.socket.send(b)
	return len(b), nil
}

// Add has the loop read a socket. The handler may be called before it returns.
func (l *Loop) Add(s *Socket, h Handler) {
	for len(l.sockets) <= s.fd {
		l.sockets = append(l.sockets, nil)
	}
	l.sockets[s.fd], s.loop, s.handler = s, l, h
	if l.poller.add(s.fd) != nil {
		s.fail()
	} else if s.tls != nil {
		s.Arrived = time.Now()
		s.decrypt(nil) // the handshake may have read beyond its end
	}
}

func (s *Socket) receive() {
	n, arrived, err := s.loop.poller.read(s.fd, s.loop.raw)
	s.Arrived = arrived
	switch {
	case err == syscall.EAGAIN:
	case err != nil || n == 0:
		s.fail()
	case s.tls != nil:
		s.decrypt(s.loop.raw[:n])
	default:
		s.deliver(s.loop.raw[:n])
	}
}

func (s *Socket) decrypt(records []byte) {
	s.records = records
	for s.fd >= 0 {
		n, err := s.tls.Read(s.loop.text)
		if n > 0 {
			s.deliver(s.loop.text[:n])
		}
		if err == syscall.EAGAIN {
			return
		} else if err != nil {
			s.fail()
		}
	}
}

func (s *Socket) deliver(data []byte) {
	if len(s.unused) > 0 {
		s.unused = append(s.unused, data...)
		data = s.unused
	}
	for len(data) > 0 && s.fd >= 0 {
		used := s.handler.Received(data)
		if used == 0 {
			break
		}
		data = data[used:]
	}
	if len(data) != len(s.unused) {
		s.unused = append(s.unused[:0], data...)
	}
}

// Write sends bytes, and keeps those that the kernel will not take yet, so the caller must bound
// what it writes. It never calls the handler: a failure shows when the socket is next read.
func (s *Socket) Write(b []byte) {
	if s.tls != nil {
		_, _ = s.tls.Write(b)
	} else {
		s.send(b)
	}
}

func (s *Socket) send(b []byte) {
	if s.fd < 0 {
		return
	} else if len(s.unsent) > 0 {
		s.unsent = append(s.unsent, b...)
	} else if n := write(s.fd, b); n < len(b) {
		s.unsent = append(s.unsent, b[n:]...)
		s.loop.poller.watchWrites(s.fd, true)
	}
}

func (s *Socket) flush() {
	if len(s.unsent) == 0 {
		return
	}
	s.unsent = s.unsent[write(s.fd, s.unsent):]
	if len(s.unsent) == 0 {
		s.loop.poller.watchWrites(s.fd, false)
	}
}

func (s *Socket) fail() {
	if s.fd >= 0 {
		s.Close()
		s.handler.Broken()
	}
}

// Close hangs up. The handler is not called again.
func (s *Socket) Close() {
	if s.fd < 0 {
		return
	}
	if s.loop != nil {
		s.loop.sockets[s.fd] = nil
		s.loop.poller.remove(s.fd)
	}
	closeFile(s.fd)
	s.fd = -1
}
