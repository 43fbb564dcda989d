package httpd

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"tallyglass.example/tallyglass/internal/httpd/socket"
)

// A Conn is one connection, and the request that it is on. fasthttp parses
// requests. Answers are written here, from bytes that were rendered once.
//
// One goroutine has it at a time. While it is idle or waits for a broadcast it has
// neither a goroutine nor a buffer.
type Conn struct {
	// Path and Query are as they were sent, and not decoded, so that each document
	// has one name in a cache. They are good until the handler returns.
	Path, Query []byte
	// OverRate says that the request is answered only because it is vital, so its answer must be small.
	OverRate bool

	endpoint *Endpoint
	socket   *socket.Conn
	stream   net.Conn    // the socket, or TLS over it
	secure   *tls.Config // nil without TLS
	underTLS *tlsSocket  // nil until the handshake is over
	in       *input      // nil while there is nothing in it
	peer     netip.Addr  // at the other end, by which connections are shared
	from     netip.Addr  // of the request's reader, by which work is shared; see [readerOf]
	fromMu   sync.Mutex  // held to change from, and to read it without having the connection
	place    place
	loan     loan
	handle   Handler // nil until the first bytes have come

	closed    chan struct{} // once the connection is evicted or the server stops
	left      chan struct{} // then too, or once the client has hung up
	closeOnce sync.Once
	hasLeft   atomic.Bool

	head    bool // the request's method is HEAD
	closing bool // after this request
	broken  bool // a write has failed
	yielded bool // it is in the poller's line for its next turn

	proxied  bool // its last request said that it came through a proxy, trusted or not
	visiting bool // it has no place

	readBy, writeBy time.Time    // the connection's deadlines
	idleSince       atomic.Int64 // by [clock]; 0 during a handshake or a request, but see [Conn.idleIfSpare]
	wasBehind       atomic.Bool  // at some time it had not taken what was written
	footprint       footprint
	waiter          waiter
}

// An input is the memory for reading requests.
type input struct {
	*bufio.Reader
	header fasthttp.RequestHeader
}

var inputs = sync.Pool{New: func() any { return &input{Reader: bufio.NewReaderSize(nil, maxRequest)} }}

func (e *Endpoint) newConn(accepted net.Conn, secure *tls.Config) *Conn {
	c := &Conn{endpoint: e, closed: make(chan struct{}), left: make(chan struct{}), secure: secure}
	c.socket = socket.New(accepted, c)
	c.socket.Backlogged = c.backlogged
	c.stream = c.socket
	if tcp, ok := accepted.RemoteAddr().(*net.TCPAddr); ok {
		c.peer = tcp.AddrPort().Addr()
	}
	c.from = c.peer
	return c
}

// Header returns one of the request's headers, which [usedHeader] must name.
func (c *Conn) Header(name string) []byte {
	if c.Path == nil {
		return nil
	}
	return c.in.header.Peek(name)
}

// Network returns the widest network by which the fair shares of the request's reader are counted.
func (c *Conn) Network() netip.Prefix { return prefixesOf(c.from)[0] }

// IsPost reports whether the request's method is POST.
func (c *Conn) IsPost() bool { return c.in.header.IsPost() }

// Detach gives the request a goroutine of its own. A handler starts on one that serves
// many connections, so it must call Detach before it waits for anything or does much
// work. The methods of this package do so themselves.
func (c *Conn) Detach() { c.socket.Detach() }

// close may be called from any goroutine. Whoever has the connection then releases it.
func (c *Conn) close() {
	c.closeOnce.Do(func() {
		c.socket.Shutdown()
		close(c.closed)
		c.HungUp()
	})
}

const (
	methods   = "GET, HEAD, OPTIONS"
	preflight = "Access-Control-Allow-Methods: " + methods + "\r\n" +
		"Access-Control-Allow-Headers: Accept, Cache-Control, If-None-Match, Last-Event-ID\r\n" +
		"Access-Control-Max-Age: 86400\r\n"
)

// Serve gives the connection a turn, in which it gets one answer, or one piece of a stream. It returns once
// the connection is parked, waits for a broadcast, or has ended. Only whoever has the connection may call it.
func (c *Conn) Serve(w *socket.Worker) {
	c.socket.RunOn(w)
	if c.handle == nil {
		c.handle = c.endpoint.newHandler(c)
		c.broken = !c.handshake()
	} else if c.yielded {
		c.yielded, c.broken = false, time.Now().After(c.writeBy)
	}
	for hadTurn := false; ; hadTurn = true {
		then := c.waiter.then
		if then == nil {
			if c.closing || c.broken {
				break
			} else if err := c.awaitRequest(); err == socket.ErrIdle {
				if c.socket.Park() {
					return
				}
				continue
			} else if err != nil {
				break
			}
		}
		if hadTurn && c.yield() {
			return
		} else if then == nil {
			c.answer()
			c.endpoint.loans.review(c)
			c.noteFootprint()
			c.giveWayToCrowd()
			c.endpoint.broadcaster.giveWayToFirsts()
		} else {
			c.waiter.then = nil
			c.finish(then.Resume(c.waiter.served))
		}
		if c.waiter.then != nil && !c.broken && c.endpoint.broadcaster.join(c) {
			return
		}
	}
	c.endpoint.release(c)
}

// yield sends a connection that has more to do to the back of the poller's line, and reports
// whether the caller has given it up. So a client gains nothing by sending requests ahead of
// their answers. If it kept its goroutine, Go would run that for 10 ms whenever its turn came,
// and a few dozen of those would make a round seconds late.
func (c *Conn) yield() bool {
	if c.broken {
		return false
	} else if !c.socket.Polled() {
		c.endpoint.broadcaster.awaitWrites()
		return false
	}
	// The next turn needs room for an answer, so it must come within the time that a write is given.
	keepDeadline(&c.writeBy, c.endpoint.limits.WriteTimeout, c.stream.SetWriteDeadline)
	c.yielded, c.readBy = true, c.writeBy
	_ = c.stream.SetReadDeadline(c.readBy) // it cannot fail on a polled socket
	c.socket.Requeue()
	return true
}

// awaitRequest returns nil once a request has begun to arrive.
func (c *Conn) awaitRequest() error {
	if c.in == nil {
		c.in = inputs.Get().(*input)
		c.in.Reset(c.stream)
	}
	c.socket.Idle = true
	_, err := c.in.Peek(1)
	c.socket.Idle = false
	c.releaseInput()
	return err
}

func (c *Conn) releaseInput() {
	if c.in != nil && c.in.Buffered() == 0 {
		c.in.Reset(nil)
		inputs.Put(c.in)
		c.in = nil
	}
}

// answer reads one request, and answers it or leaves it waiting.
func (c *Conn) answer() {
	c.idleSince.Store(0)
	wrong := c.readRequest()
	c.allowRequest()
	switch {
	case wrong != nil:
		c.closing = true
		c.socket.HoldUntilClose()
		c.refuse(wrong)
		linger(c.stream)
	case !c.withinRate():
		c.finish(errRate)
	case c.in.header.IsOptions() && !c.probesHealth():
		c.Reply(http.StatusNoContent, nil, preflight)
		c.finish(nil)
	default:
		c.finish(c.handle())
	}
}

// probesHealth reports whether an OPTIONS request is a balancer's check, which must be able to fail.
func (c *Conn) probesHealth() bool {
	isHealth := c.endpoint.IsHealth
	return isHealth != nil && isHealth(c.Path) && len(c.Header("Access-Control-Request-Method")) == 0
}

// finish follows a handler.
func (c *Conn) finish(why *Problem) {
	if why != nil {
		c.refuse(why)
	}
	c.Path, c.Query = nil, nil
	c.releaseInput()
	if c.waiter.then == nil {
		keepDeadline(&c.readBy, c.endpoint.limits.IdleTimeout, c.stream.SetReadDeadline)
		c.becomeIdle()
	}
}

var started = time.Now()

// clock is monotonic, and costs half of what [time.Now] does.
func clock() time.Duration { return time.Since(started) }

func (c *Conn) becomeIdle() { c.idleSince.Store(int64(clock())) }

// idleFor reports whether a time has passed with no request, or with only a spare stream.
// It may be called from any goroutine.
func (c *Conn) idleFor(d time.Duration) bool {
	since := time.Duration(c.idleSince.Load())
	return since != 0 && clock()-since >= d
}

// reject tells a connection without TLS that there is no room for it.
func (c *Conn) reject(why *Problem) {
	c.closing = true
	// A client takes an answer that comes before its request for a fault.
	_ = c.stream.SetDeadline(time.Now().Add(time.Second))
	_, _ = c.stream.Read(make([]byte, maxRequest))
	c.refuse(why)
}

// keepDeadline keeps a deadline between a timeout and an eighth more away.
// Setting it for every request would cost more than routing does.
func keepDeadline(deadline *time.Time, timeout time.Duration, set func(time.Time) error) {
	if left := time.Until(*deadline); left < timeout || left > timeout+timeout/8 {
		*deadline = time.Now().Add(timeout + timeout/8)
		_ = set(*deadline) // the next read or write reports a closed connection
	}
}

func (c *Conn) readRequest() *Problem {
	if arrived, _ := c.in.Peek(c.in.Buffered()); !bytes.HasSuffix(arrived, []byte("\r\n\r\n")) || arrived[0] <= ' ' {
		keepDeadline(&c.readBy, c.endpoint.limits.ReadTimeout, c.stream.SetReadDeadline)
	}
	header := &c.in.header
	err := c.in.readHead(c.allowRequest)
	c.head = header.IsHead()
	if err != nil {
		*header = fasthttp.RequestHeader{} // or the pool would keep whatever was parsed before the error
		return c.unreadable(err)
	}
	target := header.RequestURI()
	if _, rest, absolute := bytes.Cut(target, []byte("://")); absolute && target[0] != '/' {
		target = rest[max(0, bytes.IndexByte(rest, '/')):]
	}
	path, query, _ := bytes.Cut(target, []byte("?"))
	allowedPost := header.IsPost() && c.endpoint.TakesPost != nil && c.endpoint.TakesPost(path)
	if !header.IsGet() && !c.head && !header.IsOptions() && !allowedPost {
		return errMethod
	} else if length := header.ContentLength(); length > 0 || length == -1 { // -1 is chunked
		return errBody
	}
	c.Path, c.Query = path, query
	c.fromMu.Lock()
	c.from = readerOf(c)
	c.fromMu.Unlock()
	c.proxied = len(header.Peek("X-Forwarded-For")) > 0
	c.closing = header.ConnectionClose() || !header.IsHTTP11()
	return nil
}

// unreadable says why a request could not be read.
func (c *Conn) unreadable(err error) *Problem {
	if err == errTooLong {
		return errTooLong
	} else if time.Now().After(c.readBy) {
		return errTooSlow
	}
	return errNotHTTP
}

// linger lets a last answer arrive. Closing on unread bytes would reset the
// connection, and the client could lose it.
func linger(c net.Conn) {
	if half, ok := c.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite()
	}
	_ = c.SetReadDeadline(time.Now().Add(time.Second))
	_, _ = io.CopyN(io.Discard, c, 16*maxRequest)
}
