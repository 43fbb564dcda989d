package httpd

import (
	"cmp"
	"crypto/tls"
	"errors"
	"runtime"

	"tallyglass.example/tallyglass/internal/api/httpd/socket"
)

// Package tls gathers messages of up to 64 KiB, which on every connection would come to
// gigabytes. So a client may send only this much for its handshake, and for each request.
const (
	handshakeBytes = 8 << 10  // a post-quantum hello has about 2 KiB
	requestBytes   = 17 << 10 // one record of the greatest size
)

var (
	errAllowance = errors.New("the client has sent too much without asking for anything")
	errNoTurn    = errors.New("the handshake did not get its turn")
)

// A tlsSocket is what lies under TLS. It holds a place in the handshake queue only while
// it is not waiting for the network, so a slow or silent client keeps nobody else out.
type tlsSocket struct {
	*socket.Conn
	conn      *Conn
	allowance int  // bytes that may still be read
	costly    bool // the hello has come, and a signature or a key exchange is still to be computed
	holding   bool // a place in the queue
}

// queued returns a configuration whose handshakes wait for their turn once the whole
// hello has come, and before anything is computed for it.
//
// A client can put off the costly part: by offering no key, so that it is asked for a second
// hello, or by speaking TLS 1.2. So each further read waits for a turn as well, until package
// tls calls VerifyConnection. What it reads after that is cheap, and is never dropped.
func queued(config *tls.Config) *tls.Config {
	outer := config.Clone()
	outer.GetConfigForClient = func(hello *tls.ClientHelloInfo) (chosen *tls.Config, err error) {
		s := hello.Conn.(*tlsSocket)
		s.costly = true
		if err := s.acquire(); err != nil {
			return nil, err
		}
		if config.GetConfigForClient != nil {
			chosen, err = config.GetConfigForClient(hello)
		}
		chosen = cmp.Or(chosen, config).Clone()
		chosen.VerifyConnection = func(tls.ConnectionState) error { // readers have no certificates to verify
			s.costly = false
			return nil
		}
		return chosen, err
	}
	return outer
}

// secure puts TLS on a new connection.
func (c *Conn) secure(config *tls.Config) {
	c.underTLS = &tlsSocket{Conn: c.socket, conn: c, allowance: handshakeBytes}
	c.stream = tls.Server(c.underTLS, config)
}

// allowRequest lets the client send one more request.
func (c *Conn) allowRequest() {
	if c.underTLS != nil {
		c.underTLS.allowance = requestBytes
	}
}

// handshake reports whether the connection is ready for requests.
func (c *Conn) handshake() bool {
	s := c.underTLS
	if s == nil {
		return true
	}
	c.Detach()
	c.idleSince.Store(0) // or a newcomer could waste the work on it, and a crowd would never get in
	err := c.stream.(*tls.Conn).Handshake()
	c.becomeIdle()
	s.release()
	c.allowRequest()
	return err == nil
}

func (s *tlsSocket) Read(b []byte) (int, error) {
	s.release()
	if s.allowance == 0 {
		return 0, errAllowance
	}
	n, err := s.Conn.Read(b[:min(len(b), s.allowance)])
	s.allowance -= n
	if err == nil && s.costly {
		if err := s.acquire(); err != nil {
			return 0, err // with any bytes, package tls would overlook the error
		}
	}
	return n, err
}

func (s *tlsSocket) Write(b []byte) (int, error) {
	if !s.holding {
		return s.Conn.Write(b)
	}
	sent := s.TryWrite(b)
	if sent == len(b) {
		return sent, nil
	}
	s.release() // little is left to compute before the next read
	n, err := s.Conn.Write(b[sent:])
	return sent + n, err
}

// acquire waits for a place, and then for the end of any broadcast.
func (s *tlsSocket) acquire() error {
	e := s.conn.endpoint
	s.holding = e.handshakes.enter(s.conn.from, s.conn.left)
	if !s.holding {
		e.metrics.turnedAway.Inc()
		return errNoTurn
	}
	runtime.Gosched() // or each handshake would pass its core straight to the next, and reads would starve
	e.broadcaster.awaitWrites()
	return nil
}

func (s *tlsSocket) release() {
	if s.holding {
		s.holding = false
		s.conn.endpoint.handshakes.leave()
	}
}
