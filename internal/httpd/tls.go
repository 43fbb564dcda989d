package httpd

import (
	"cmp"
	"crypto/tls"
	"errors"
	"runtime"

	"tallyglass.example/tallyglass/internal/httpd/socket"
)

// Package tls gathers messages of up to 64 KiB, which on every connection would come to
// gigabytes. So a client may send only this much for its handshake, and for each request.
const (
	handshakeBytes = 8 << 10  // a post-quantum hello has about 2 KiB
	requestBytes   = 17 << 10 // one record of the greatest size
)

// Each TLS record costs work that no handler sees, above all one that only changes keys, and
// thousands fit in those bytes. So a client may send only a few for each request, and save up some.
const (
	requestRecords = 4
	savedRecords   = 12
	readBytes      = 512 // at a time, since package tls works through all that it has read
)

var (
	errAllowance = errors.New("the client has sent too much without asking for anything")
	errNoTurn    = errors.New("the handshake did not get its turn")
)

// A tlsSocket is what lies under TLS. It holds a place in the handshake queue only while
// it is not waiting for the network, so a slow or silent client keeps nobody else out.
//
// A client can put off the costly part of a handshake: by sending its hello in pieces, by offering no key,
// so that it is asked for a second hello, or by speaking TLS 1.2. So whenever it has been waited for, it
// needs a new turn, until package tls calls VerifyConnection. What comes after that is cheap, and is never dropped.
type tlsSocket struct {
	*socket.Conn
	conn      *Conn
	allowance int // bytes that may still be read
	records   RecordCounter
	costly    bool     // a signature or a key exchange is still to be computed
	holding   bool     // a place in the queue
	sending   *sending // nil unless the stream could be handed over
}

// A RecordCounter counts the TLS records in what a peer sends.
type RecordCounter struct {
	Count  int // less those that requests have paid for
	head   int // bytes of the present record's head that have come
	unread int // of its body
}

// Scan takes the next bytes. It relies on a head having five bytes, of which the last two give the body's length.
func (r *RecordCounter) Scan(b []byte) {
	for len(b) > 0 {
		if r.head < 5 {
			r.head, r.unread, b = r.head+1, (r.unread&0xff)<<8|int(b[0]), b[1:]
		} else {
			n := min(r.unread, len(b))
			r.unread, b = r.unread-n, b[n:]
		}
		if r.head == 5 && r.unread == 0 {
			r.head, r.Count = 0, r.Count+1
		}
	}
}

// queued returns a configuration that tells each [tlsSocket] when the costly part is over.
func queued(config *tls.Config) *tls.Config {
	outer := config.Clone()
	outer.GetConfigForClient = func(hello *tls.ClientHelloInfo) (chosen *tls.Config, err error) {
		if config.GetConfigForClient != nil {
			chosen, err = config.GetConfigForClient(hello)
		}
		chosen = cmp.Or(chosen, config).Clone()
		// The connection keeps the function below, so that must not keep the hello.
		under := hello.Conn.(*tlsSocket)
		chosen.VerifyConnection = func(tls.ConnectionState) error { // readers have no certificates to verify
			under.costly = false
			return nil
		}
		if under.conn.endpoint.HandsOver {
			chosen.KeyLogWriter = keyLog{under}
		}
		return chosen, err
	}
	return outer
}

// allowRequest lets the client send one more request, or the next part of a long one.
func (c *Conn) allowRequest() {
	if c.underTLS != nil {
		c.underTLS.allowance = requestBytes
		c.underTLS.records.Count = max(0, c.underTLS.records.Count-requestRecords)
	}
}

// handshake reports whether the connection is ready for requests. The hello stays in the kernel until its
// turn. Thousands that had been read and parsed would keep the garbage collector busy through every round.
func (c *Conn) handshake() bool {
	if c.secure == nil {
		return true
	}
	c.Detach()
	c.idleSince.Store(0) // or a newcomer could waste the work on it, and a crowd would never get in
	s := &tlsSocket{Conn: c.socket, conn: c, allowance: handshakeBytes, costly: true}
	if s.acquire() != nil {
		return false
	}
	defer s.release()
	stream := tls.Server(s, c.secure)
	err := stream.Handshake()
	c.stream, c.underTLS = stream, s
	c.becomeIdle()
	c.allowRequest()
	return err == nil
}

func (s *tlsSocket) Read(b []byte) (n int, err error) {
	if s.allowance == 0 || s.records.Count > savedRecords {
		return 0, errAllowance
	}
	b = b[:min(len(b), s.allowance, readBytes)]
	if s.holding {
		n = s.TryRead(b)
	}
	if n == 0 {
		s.release()
		n, err = s.Conn.Read(b)
	}
	s.allowance -= n
	s.records.Scan(b[:n])
	if err == nil && s.costly && !s.holding {
		if err := s.acquire(); err != nil {
			return 0, err // with any bytes, package tls would overlook the error
		}
	}
	return n, err
}

func (s *tlsSocket) Write(b []byte) (int, error) {
	if s.sending != nil && !s.sending.note(b, s.conn.closing) {
		return 0, errCutOff
	} else if !s.holding {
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

// acquire waits for a place, and then for the end of any broadcast. Even closing a connection can wait for that.
func (s *tlsSocket) acquire() error {
	e := s.conn.endpoint
	if e.handshakes.isCrowded() {
		s.conn.borrowFrom(e.loans[queuedHello])
	}
	s.holding = e.handshakes.enter(s.conn.peer, s.conn.left)
	s.conn.borrowFrom(nil)
	runtime.Gosched() // or each handshake would pass its core straight to the next, and reads would starve
	e.broadcaster.awaitWrites()
	if s.conn.hasLeft.Load() { // before it found a free place, or since
		s.release()
	}
	if !s.holding {
		e.metrics.turnedAway.Inc()
		return errNoTurn
	}
	return nil
}

func (s *tlsSocket) release() {
	if s.holding {
		s.holding = false
		s.conn.endpoint.handshakes.leave()
	}
}
