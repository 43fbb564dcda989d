package client

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/sys/dial"
	"tallyglass.example/tallyglass/internal/sys/sessions"
)

const (
	idleLimit = 30 * time.Second // after which a connection gives its place at a mirror back
	// briefLimit is for a connection that was opened because every server was asked. A full mirror closes streams before
	// idle connections, so those would push a crowd's streams out, and each stream that came back would push out another.
	briefLimit = 4 * time.Second
	// A connection whose last answer took longer than quick has a slow server, which a second one would slow further.
	quick = stalled / 2
)

// A connection carries requests to one server. Its line's lock guards it.
type connection struct {
	http  *http.Client
	own   *http.ClientConn // or nil if it stands for all those of [WithHTTPClient]
	peer  netip.Addr       // the server's, if no proxy is in between
	room  int              // for requests at a time
	since time.Time
	// distance is how long its socket took to open. A kernel answers that, so it does not show how busy the server is.
	distance time.Duration
	// alive ends when it seems dead. The requests whose answers have not begun are then sent again on another.
	alive   context.Context
	abandon func()

	askedAt atomic.Int64 // by the listening clock, when the first request since its last answer was sent, or 0
	isQuick atomic.Bool  // its last answer began within [quick]

	spoilt         atomic.Bool // it takes no more requests, and is closed when its last has ended
	users, streams int
	lasts          time.Duration // while it is idle
	idle           *time.Timer
}

func (c *connection) isFree() bool { return c.users < c.room && !c.isDraining() }

// isDraining reports whether no more requests may be sent here, as after a GOAWAY of HTTP/2.
// The connection stays open for those that are under way, and a stream may be for a minute.
func (c *connection) isDraining() bool {
	return c.own != nil && (c.spoilt.Load() || (c.room > 1 && c.own.Available() == 0 && c.own.InFlight() < c.room))
}

func (c *connection) isClosed() bool { return c.own != nil && c.own.Err() != nil }

func (c *connection) close() {
	if c.own != nil {
		c.own.Close()
	}
}

// use changes the number of requests that are under way. One that is lasting earns the connection a long life.
func (c *connection) use(more int, lasting bool) {
	c.users += more
	if lasting {
		c.lasts = idleLimit
	}
	if c.users == 0 && c.spoilt.Load() {
		c.lasts = 0
	}
	if c.own != nil && c.users == 0 && !c.isClosed() {
		c.idle.Reset(c.lasts)
	} else if c.own != nil {
		c.idle.Stop()
	}
}

// doubt reports whether a connection that was quick has fallen silent, as when a NAT has forgotten it. The line then
// sends no more on that one, or on any other that shows no sign of life, so the next request gets a new one.
func (l *line) doubt() (found bool) {
	l.change(func() {
		now := l.client.clock.now()
		for _, conn := range l.conns {
			askedAt := time.Duration(conn.askedAt.Load())
			if conn.own == nil || !conn.isQuick.Load() || askedAt == 0 || now-askedAt < quick {
				continue
			}
			found = true
			if !conn.spoilt.Load() {
				l.spoilUnheard()
			}
		}
	})
	return found
}

func (l *line) spoilUnheard() {
	for _, conn := range l.conns {
		if conn.users == 0 || conn.askedAt.Load() != 0 {
			conn.spoilt.Store(true)
			conn.use(0, false)
		}
	}
}

// newTransport returns one that is used only to dial.
func newTransport() *http.Transport {
	return &http.Transport{
		Proxy:                  http.ProxyFromEnvironment,
		DialContext:            new(dial.Dialler).Dial,
		TLSClientConfig:        sessions.NewConfig(0),
		MaxResponseHeaderBytes: maxRound,
		// A proxy may offer HTTP/2, where a request that times out leaves its dead
		// connection in use. Pings find that out.
		ForceAttemptHTTP2: true,
		HTTP2:             &http.HTTP2Config{SendPingTimeout: timeout, PingTimeout: timeout},
	}
}

// connect makes a handshake. The transport's own limits on that would count a pause of this process against the server.
func (l *line) connect(ctx context.Context) (*connection, error) {
	c := l.client
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	limit := c.clock.afterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	defer limit.stop()
	// A resolver takes 5 s to pass over a dead name server. But once any server has answered, a name that hangs is
	// more likely a bad one, and gets no more time than a silent server.
	ctx = dial.WhileLookingUp(ctx, func() {
		if !slices.ContainsFunc(c.lines, func(other *line) bool { return other.hasAnswered(0) }) {
			limit.putOff(timeout)
			l.change(func() { l.lookingUpAt = c.clock.now() })
		}
	})

	to, _ := url.Parse(c.servers[l.server]) // it has been checked
	conn, transport := &connection{lasts: briefLimit, since: time.Now()}, c.transportFor(to)
	conn.alive, conn.abandon = context.WithCancel(context.Background())
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, took, err := l.openSocket(ctx, network, address)
		conn.distance = took
		if err == nil && proxyFor(transport, to) == nil {
			peer, _ := netip.ParseAddrPort(socket.RemoteAddr().String())
			conn.peer = peer.Addr()
		}
		return socket, err
	}
	own, err := transport.NewClientConn(ctx, to.Scheme, net.JoinHostPort(dial.ASCII(to.Hostname()), to.Port()))
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	// By redirects, a server could have its clients dial any other.
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	conn.http, conn.own, conn.room = &http.Client{Transport: own, CheckRedirect: stay}, own, max(1, own.Available())
	conn.idle = time.AfterFunc(briefLimit, conn.close)
	return conn, nil
}

// hurry is for a hearing's question, which has less time than a kernel may take to repeat a packet that was lost.
func (l *line) hurry() { delay.Wake(l.hurried) }

// openSocket makes another attempt beside one that hangs, if it is hurried. The first to end counts, so the server
// gets only one handshake.
func (l *line) openSocket(ctx context.Context, network, address string) (net.Conn, time.Duration, error) {
	type attempt struct {
		socket net.Conn
		took   time.Duration
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clock, first := l.client.clock, make(chan attempt, 1)
	var isOver atomic.Bool
	open := func(began time.Duration) {
		socket, err := l.client.transport.DialContext(ctx, network, address)
		if !isOver.Swap(true) {
			first <- attempt{socket, clock.now() - began, err}
		} else if err == nil {
			socket.Close()
		}
	}
	for {
		began := clock.now()
		go open(began)
		for clock.now() < began+hearing.Wait {
			select {
			case a := <-first:
				return a.socket, a.took, a.err
			case <-l.hurried:
			}
		}
	}
}

// proxyFor returns nil if a server is reached directly.
func proxyFor(transport *http.Transport, to *url.URL) (proxy *url.URL) {
	if transport.Proxy != nil {
		proxy, _ = transport.Proxy(&http.Request{URL: to}) // the dial reports an error
	}
	return proxy
}
