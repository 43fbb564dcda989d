package eventloop

import (
	"crypto/tls"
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

	fd      int // -1 until its dial begins, and once closed
	loop    *Loop
	handler Handler
	tls     *tls.Conn
	records []byte // read, and not yet given to tls
	unused  []byte
	unsent  []byte

	dialer     Dialer // nil if the socket was accepted, or is closed
	connecting bool
	// These are the two ends of the handshake's coroutine, while that lasts.
	resume  func() (error, bool)
	abandon func()
	yield   func(error) bool
}

// Add has the loop read a socket. The handler may be called before it returns.
func (l *Loop) Add(s *Socket, h Handler) {
	for len(l.sockets) <= s.fd {
		l.sockets = append(l.sockets, nil)
	}
	l.sockets[s.fd], s.loop, s.handler = s, l, h
	if l.poller.add(s.fd) != nil {
		s.fail()
	} else if s.connecting {
		l.poller.watchWrites(s.fd, true)
	} else {
		s.begin()
	}
}

// ready follows any event.
func (s *Socket) ready(failed bool) {
	switch {
	case !s.connecting:
		s.flush()
		s.receive()
	case failed:
		s.fail()
	default:
		s.connecting = false
		s.loop.poller.watchWrites(s.fd, false)
		s.begin()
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
	if s.resume != nil && !s.shake() {
		return
	}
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
	s.dialer = nil
	if s.fd < 0 {
		return
	}
	if s.loop != nil {
		s.loop.sockets[s.fd] = nil
		s.loop.poller.remove(s.fd)
	}
	closeFile(s.fd)
	s.fd = -1
	if s.abandon != nil {
		s.abandon()
	}
}
