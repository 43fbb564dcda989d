// Package httpd is an HTTP/1.1 server for requests that have no body. It bounds
// what readers can cost, and can write one answer to thousands who wait for it.
// It knows nothing of the beacon: package api has the routes.
//
// A handler answers in one of these ways, or returns a [Problem]:
//
//   - [Conn.Reply], for a small answer that no cache may keep;
//   - [Conn.Send], for a [Document] that is in memory already;
//   - [Conn.SendShared], for a large document that can only be rendered whole;
//   - [Conn.SendRange], for numbered items that can be rendered a few at a time;
//   - [Conn.BeginStream] and [Conn.Write], for an answer that comes in pieces over time;
//   - [Conn.Wait], for an item that a [Broadcaster] will send to many.
//
// Handlers start on goroutines that serve many connections: see [Conn.Detach].
package httpd

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/httpd/socket"
)

// Limits bound what the readers of one endpoint can cost.
type Limits struct {
	// Connections are open at once. When there are that many, a new one takes the place of
	// one that has it on loan, or failing that of one from the network that holds the most. See [loans].
	Connections int
	PerAddress  int // of those, from one IPv4 address or IPv6 /64; 0 for no limit
	// Rate is requests a second, from everybody together; 0 for no limit. A large
	// answer counts as many, and there may be four times as many new connections.
	Rate       int
	LargeBytes int // of large documents kept whole on their way to readers
	IdleBytes  int // of those kept after their last reader, for readers to come
	// UnsentBytes are kept by the kernel for readers that have not taken them yet; 0 for no limit.
	UnsentBytes int

	ReadTimeout  time.Duration // for a request to arrive, from its first byte
	WriteTimeout time.Duration // for an answer to be taken, or each piece of a large one
	IdleTimeout  time.Duration // for the next request to begin
	// IdleWhenFull is how long a connection must have been idle, or in a second stream,
	// before a newcomer may replace it, rather than be refused; 0 for never.
	IdleWhenFull time.Duration
}

// A Handler answers the request that its connection is on, or returns why it will not.
type Handler func() *Problem

// An Endpoint is one way in, with budgets of its own.
type Endpoint struct {
	// TakesPost, if set, picks the paths that a POST may name. Like any request, it has no body.
	TakesPost func(path []byte) bool
	// IsHealth, if set, picks the paths at which OPTIONS is handled like GET, unless it is a browser's preflight.
	IsHealth func(path []byte) bool
	// Vital, if set, picks requests that are not refused while the rate is spent, since one stranger can spend it.
	// They are held back for the time that it returns, which bounds their cost. For any other it returns 0.
	Vital func(path, query []byte) time.Duration
	// Proxies are believed when they say for whom they make a request.
	Proxies []netip.Prefix
	// HandsOver has each TLS connection keep what [Conn.HandOver] needs.
	HandsOver bool

	limits      Limits
	metrics     *Metrics
	broadcaster *Broadcaster
	newHandler  func(*Conn) Handler

	began      time.Time
	conns      *fairSet[*Conn]
	loans      *loans
	files      chan struct{}  // holds a token for each socket that is open
	serving    sync.WaitGroup // counts those that were admitted, until they are released
	rate       *rate.Limiter  // nil for no limit
	bodies     *bodyCache
	visits     visits
	handshakes *handshakeQueue
	backlog    atomic.Int64 // bytes ever written to clients that were behind
	trimming   sync.Mutex
}

// NewEndpoint calls newHandler once for each connection, so that a request needs no allocation.
func NewEndpoint(l Limits, m *Metrics, b *Broadcaster, newHandler func(*Conn) Handler) *Endpoint {
	e := &Endpoint{limits: l, metrics: m, broadcaster: b, newHandler: newHandler, began: time.Now()}
	e.handshakes = newHandshakeQueue(spareCores())
	e.conns = newFairSet[*Conn](l.Connections, l.PerAddress)
	e.loans = newLoans()
	e.conns.lent = e.loans.recall
	if l.IdleWhenFull > 0 {
		e.conns.idle = func(c *Conn) bool { return c.idleFor(l.IdleWhenFull) }
	}
	e.files = make(chan struct{}, l.Connections+ExtraFiles)
	e.bodies = newBodyCache(l.LargeBytes, l.IdleBytes)
	e.visits.owing = map[netip.Prefix]time.Time{}
	if l.Rate > 0 {
		e.rate = rate.NewLimiter(rate.Limit(l.Rate), 2*l.Rate)
	}
	return e
}

// maxRefusing is how many connections may be being told that there is no room.
// Any more are closed without a word. So are all that speak TLS, where a word would cost
// a handshake, and a crowd that is refused would keep the server from those that it has.
const maxRefusing = 256

// ExtraFiles is how many sockets may be open beyond Limits.Connections: those being refused, and those
// that have lost their place and are yet to be closed. No more are accepted meanwhile, since a
// flood could otherwise use up the process's files, and the store could not open its own.
const ExtraFiles = 2 * maxRefusing

// Serve takes connections until ctx ends. It then closes the listener, lets the connections go
// within [StopWithin], and returns once all have ended. It speaks TLS unless secure is nil.
func (e *Endpoint) Serve(ctx context.Context, l net.Listener, secure *tls.Config) error {
	poller, err := socket.NewPoller(e.broadcaster.writing.RLocker())
	if err != nil {
		return errors.Join(err, l.Close())
	}
	defer poller.Close()
	defer e.serving.Wait()
	defer e.closeAll()
	defer e.visits.closeAll()
	defer l.Close()
	defer context.AfterFunc(ctx, func() { l.Close() })()
	socket.BoundBuffers(l)
	accepts, refusing := rate.NewLimiter(rate.Inf, 0), make(chan struct{}, maxRefusing)
	if secure != nil {
		secure, refusing = queued(secure), nil
	}
	if e.limits.Rate > 0 {
		accepts = rate.NewLimiter(4*rate.Limit(e.limits.Rate), e.limits.Connections)
	}
	// Connections beyond the rate stay in the kernel's queue, at no cost to us. That queue
	// knows nothing of fair shares, so the rate is high enough to empty it within a second.
	for accepts.Wait(ctx) == nil || ctx.Err() == nil {
		select {
		case e.files <- struct{}{}:
		case <-ctx.Done():
			return nil
		}
		accepted, err := l.Accept()
		if errors.Is(err, net.ErrClosed) && ctx.Err() == nil {
			return fmt.Errorf("serving on %v: %w", l.Addr(), err)
		} else if err != nil { // out of descriptors, most likely, which passes
			<-e.files
			time.Sleep(10 * time.Millisecond)
			continue
		}
		e.broadcaster.awaitWrites()
		c := e.newConn(accepted, secure)
		why := e.admit(c)
		if why == nil {
			poller.Watch(c.socket)
			c.start()
			continue
		} else if secure == nil && e.Vital != nil && e.rate != nil { // the rate bounds the visits too
			e.receive(c, why)
			continue
		}
		select {
		case refusing <- struct{}{}:
			go func() {
				c.reject(why)
				e.closeSocket(c)
				<-refusing
			}()
		default:
			e.metrics.turnedAway.Inc()
			e.closeSocket(c)
		}
	}
	return nil
}

func (e *Endpoint) closeSocket(c *Conn) {
	c.socket.Close()
	<-e.files
}

// admit gives a connection a place, which may cost another its own.
func (e *Endpoint) admit(c *Conn) *Problem {
	p, evicted, why := e.conns.add(c.peer, c)
	if why != nil {
		return why
	}
	c.place = p
	e.serving.Add(1)
	e.metrics.connections.Inc()
	if evicted != nil {
		e.metrics.evictions.Inc()
		evicted.close()
	}
	return nil
}

// start leaves a new connection to wait for its first bytes.
func (c *Conn) start() {
	limits := &c.endpoint.limits
	c.becomeIdle()
	keepDeadline(&c.readBy, limits.ReadTimeout, c.stream.SetReadDeadline)
	keepDeadline(&c.writeBy, limits.WriteTimeout, c.stream.SetWriteDeadline) // a TLS handshake writes too
	if !c.socket.Park() {
		go c.Serve(nil)
	}
}

func (e *Endpoint) release(c *Conn) {
	c.drain()
	c.freeProxysPort()
	e.closeSocket(c)
	c.loan.end()
	e.conns.remove(c.place)
	e.metrics.connections.Dec()
	e.serving.Done()
}

const (
	// StopWithin is the longest that a server takes to close its connections.
	StopWithin = 4 * time.Second
	stopStep   = 100 * time.Millisecond
	// stopBatch are closed at each step, or more if the time would not do. It is all that a member has.
	stopBatch = 256
)

func closedAtOnce(of int) int { return max(stopBatch, 1+of/int(StopWithin/stopStep)) }

// closeAll closes a batch at a time, and the rest are served meanwhile. Each client that is
// let go dials another server, and a whole crowd at once would have to queue for its handshakes.
func (e *Endpoint) closeAll() {
	all := e.conns.items()
	size := closedAtOnce(len(all))
	for i, c := range all {
		if i > 0 && i%size == 0 {
			time.Sleep(stopStep)
		}
		c.close()
	}
}
