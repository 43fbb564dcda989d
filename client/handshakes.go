package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	mostUnderWay = 3               // handshakes, before a read must wait to reach one more server
	longestQueue = 3 * time.Second // for which it waits, or many servers that hang would hide a good one
)

// queueFor is how long a read waits for a free connection before it opens another, by the number
// that its server has already. So a slow server gets few more connections, however many reads pile up.
var queueFor = [...]time.Duration{0, 20 * time.Millisecond, hedge, time.Second, longestQueue, time.Hour}

// handshakes gives each new connection a turn. Opening one costs both sides as much as many requests. So when
// servers are slow because a crowd is connecting, clients that answered by opening more would keep them slow.
type handshakes struct {
	spend func() time.Duration // draws on the machine's budget, or says how long until it can

	mu       sync.Mutex
	open     map[string]int       // connections, by server
	underWay map[string]time.Time // since when, by server
	quickest time.Duration        // of all that have succeeded, or else the timeout
	changed  chan struct{}        // is closed and replaced when a turn ends
}

// A purpose says why requests are made. It travels in their context.
type purpose struct {
	stream  bool            // the machine has ordered the connection, and has paid for it
	oneOff  bool            // it is for the daily comparison, so it is not kept, and needs no budget
	settled <-chan struct{} // is closed once no answer is wanted
}

type purposeKey struct{}

func (p purpose) attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, purposeKey{}, p)
}

func purposeOf(ctx context.Context) purpose {
	p, _ := ctx.Value(purposeKey{}).(purpose)
	return p
}

// A need is one request's need for a connection. The transport passes it on to the dialer.
type need struct {
	server    string
	since     time.Time
	abandoned <-chan struct{}
	met       atomic.Bool                 // the request has a connection, new or not
	shaken    atomic.Pointer[func(error)] // is called when its handshake is over
}

type needKey struct{}

func withNeed(ctx context.Context, server string) context.Context {
	n := &need{server: server, since: time.Now(), abandoned: ctx.Done()}
	return httptrace.WithClientTrace(context.WithValue(ctx, needKey{}, n), &httptrace.ClientTrace{
		GetConn: func(string) { n.met.Store(false) },
		GotConn: func(httptrace.GotConnInfo) { n.met.Store(true) },
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) {
			if shaken := n.shaken.Load(); shaken != nil {
				(*shaken)(err)
			}
		},
	})
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// inTurn makes dial wait for its turn. A transport dials for every request that finds no idle
// connection, and goes on even if one becomes idle. With this, most such dials never begin.
func (h *handshakes) inTurn(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		n := ctx.Value(needKey{}).(*need)
		if !h.await(n, purposeOf(ctx)) {
			return nil, errSettled
		}
		end := h.ending(n.server)
		n.shaken.Store(&end)
		conn, err := dial(ctx, network, address)
		if err != nil || !strings.HasPrefix(n.server, "https:") {
			end(err)
		}
		if err != nil {
			return nil, err
		}
		h.count(n.server, 1)
		return countedConn{conn, sync.OnceFunc(func() {
			h.count(n.server, -1)
			end(net.ErrClosed)
		})}, nil
	}
}

// await reports whether a turn has begun. None does if the need has passed by then.
func (h *handshakes) await(n *need, p purpose) bool {
	for !n.met.Load() {
		pause, changed := h.beginTurn(n, p)
		if pause == 0 {
			return true
		}
		select {
		case <-time.After(pause):
		case <-changed:
		case <-p.settled:
			return false
		case <-n.abandoned:
			return false
		}
	}
	return false
}

// beginTurn does so, or returns how long to wait if nothing changes. A stream hardly waits but for a handshake
// with its own server, so that a busy reader cannot make its own rounds late.
func (h *handshakes) beginTurn(n *need, p purpose) (pause time.Duration, changed <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	open := h.open[n.server]
	queue := queueFor[min(open, len(queueFor)-1)]
	if p.stream {
		queue = queueFor[min(open, 1)]
	} else if open == 0 && len(h.underWay) >= mostUnderWay {
		queue = longestQueue
	}
	if _, taken := h.underWay[n.server]; taken {
		return time.Hour, h.changed
	}
	pause = max(0, queue-time.Since(n.since))
	if pause == 0 && !p.stream && !p.oneOff {
		pause = h.spend()
	}
	if pause == 0 {
		h.underWay[n.server] = time.Now()
	}
	return pause, h.changed
}

// ending returns what ends a turn that has just begun. The turn outlasts its handshake until an
// answer could have come, since that often makes the next dial needless.
func (h *handshakes) ending(server string) func(error) {
	began, once := time.Now(), new(sync.Once)
	free := func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.underWay, server)
		close(h.changed)
		h.changed = make(chan struct{})
	}
	return func(err error) {
		h.mu.Lock()
		defer h.mu.Unlock()
		if err == nil {
			h.quickest = min(h.quickest, time.Since(began))
		}
		once.Do(func() { time.AfterFunc(min(time.Since(began), hedge*4/5), free) })
	}
}

// excuses reports whether a server is in a handshake that is not slow, beside all that this client has made.
// To turn to other servers then would only cost more handshakes that are as slow.
func (h *handshakes) excuses(server string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	began, ok := h.underWay[server]
	return ok && h.quickest < timeout && time.Since(began) < 2*h.quickest
}

// isNew reports whether a server still waits for its turn behind others, or has had it for less than some time.
func (h *handshakes) isNew(server string, age time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if began, ok := h.underWay[server]; ok {
		return time.Since(began) < age
	}
	return h.open[server] == 0 && len(h.underWay) > 0
}

func (h *handshakes) count(server string, more int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.open[server] += more
}

type countedConn struct {
	net.Conn
	closed func()
}

func (c countedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

// newTransport differs from [http.DefaultTransport] in sparing servers handshakes.
func newTransport(h *handshakes) *http.Transport {
	secure := &tls.Config{
		ClientSessionCache: tls.NewLRUClientSessionCache(0),
		// Every TLS server has P-256, and it is the cheapest key exchange. The default
		// one keeps secrets from quantum computers, but a beacon's answers are public.
		CurvePreferences: []tls.CurveID{tls.CurveP256, tls.CurveP384},
	}
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         h.inTurn((&net.Dialer{Timeout: timeout}).DialContext),
		TLSClientConfig:     secure,
		TLSHandshakeTimeout: timeout,
		MaxIdleConnsPerHost: len(queueFor),
		IdleConnTimeout:     time.Minute, // as long as a proxy commonly allows
		// A proxy may offer HTTP/2, where a request that is given up leaves its dead
		// connection in use. Pings find that out.
		ForceAttemptHTTP2: true,
		HTTP2:             &http.HTTP2Config{SendPingTimeout: timeout, PingTimeout: longestQueue},
	}
}
