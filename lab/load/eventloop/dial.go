package eventloop

import (
	"crypto/tls"
	"errors"
	"iter"
	"net"
	"net/netip"
	"syscall"
)

// A Dialer is a handler that makes its own connection.
type Dialer interface {
	Handler
	// Dialled says that the socket may be written to, or why it could not be made.
	// A connection that the other end refuses is only broken.
	Dialled(err error)
}

// A Secure returns [tls.Client] or [tls.Server] of its argument. It is nil for a socket without TLS.
type Secure func(net.Conn) *tls.Conn

func newSocket(secure Secure, peer netip.AddrPort) *Socket {
	s := &Socket{fd: -1}
	if secure != nil {
		s.tls = secure(transport{socket: s, peer: peer})
	}
	return s
}

// Take takes over a connection from Go's own poller, for [Loop.Add].
func Take(tcp *net.TCPConn, secure Secure) (*Socket, error) {
	defer tcp.Close()
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := newSocket(secure, tcp.RemoteAddr().(*net.TCPAddr).AddrPort())
	errControl := raw.Control(func(fd uintptr) { s.fd, err = duplicate(int(fd)) })
	return s, errors.Join(err, errControl)
}

// Dial connects to a server, from an address unless that is zero. It begins only once the loop has nothing else to do.
// A loop that is short of cores thus finishes what it has begun, and a dial that is given up meanwhile costs nothing.
func (l *Loop) Dial(from netip.Addr, to netip.AddrPort, secure Secure, d Dialer) *Socket {
	s := newSocket(secure, to)
	s.dialer = d
	l.dials = append(l.dials, func() {
		if s.dialer == nil {
			return
		}
		var err error
		if s.fd, err = connect(from, to); err != nil {
			d.Dialled(err)
			return
		}
		s.connecting = true
		l.Add(s, d)
	})
	return s
}

// begin follows the connection's start. Package tls can only block in a handshake, so that is a coroutine of the loop.
// As goroutines, thousands of them would keep the loop itself from its core.
func (s *Socket) begin() {
	if s.tls == nil {
		s.open()
		return
	}
	s.resume, s.abandon = iter.Pull(func(yield func(error) bool) {
		s.yield = yield
		err := s.tls.Handshake()
		s.yield = nil
		yield(err)
	})
	s.shake()
}

// shake takes the handshake as far as it can go, and reports whether it is done.
func (s *Socket) shake() bool {
	err, _ := s.resume()
	if err == syscall.EAGAIN {
		return false
	} else if err != nil {
		s.fail()
		return false
	}
	s.abandon()
	s.resume, s.abandon = nil, nil
	s.open()
	return true
}

func (s *Socket) open() {
	if s.dialer != nil {
		s.dialer.Dialled(nil)
	}
}

// Resumed reports whether the socket's TLS handshake resumed a session.
func (s *Socket) Resumed() bool { return s.tls != nil && s.tls.ConnectionState().DidResume }

// A transport lies under TLS.
type transport struct {
	net.Conn // nil; package tls needs only the methods below
	socket   *Socket
	peer     netip.AddrPort
}

// RemoteAddr names the server, for its sessions.
func (t transport) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(t.peer) }

func (t transport) Read(b []byte) (int, error) {
	s := t.socket
	for len(s.records) == 0 {
		if s.yield == nil || !s.yield(syscall.EAGAIN) {
			return 0, syscall.EAGAIN // it is a temporary net.Error, after which TLS can go on
		}
	}
	n := copy(b, s.records)
	s.records = s.records[n:]
	return n, nil
}

func (t transport) Write(b []byte) (int, error) {
	t.socket.send(b)
	return len(b), nil
}
