// Package bubble lets a test's servers and clients run on the fake clock of testing/synctest. That clock
// stands still while anything computes or writes, so no busy machine can make them late.
//
// A wait for a socket would stop it for good. So inside a bubble these functions give connections in memory,
// and outside they give the kernel's. A fixture that is built on them serves both kinds of test.
package bubble

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// Start is what a bubble's clock says at first.
var Start = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// Test runs f on a fake clock. Like [synctest.Test], it fails if f leaves a goroutine that never ends.
func Test(t *testing.T, f func(*testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for the last requests to end, once the servers have stopped
		f(t)
	})
}

// Inside reports whether the caller is in a bubble, where the clock has no monotonic reading.
func Inside() bool {
	now := time.Now()
	return now == now.Round(0)
}

// Listen is [net.Listen] for TCP. In a bubble the host must be an IP address.
func Listen(address string) (net.Listener, error) {
	if !Inside() {
		return net.Listen("tcp", address)
	}
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	l := &listener{queue: make(chan net.Conn, backlog), closed: make(chan struct{})}
	l.transport.DialContext = Dial
	ports.Lock()
	defer ports.Unlock()
	if at.Port() == 0 {
		at = netip.AddrPortFrom(at.Addr(), nextPort())
	}
	if ports.open[at] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: net.TCPAddrFromAddrPort(at), Err: syscall.EADDRINUSE}
	}
	l.at, ports.open[at] = at, l
	return l, nil
}

// Dial is [net.Dialer.DialContext]. In a bubble it reaches only listeners in memory.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return DialFrom(nil)(ctx, network, address)
}

// DialFrom returns a [Dial] whose connections come from a certain address of this machine.
func DialFrom(ip net.IP) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		from, dialer := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}, new(net.Dialer)
		if ip != nil {
			from.IP, dialer.LocalAddr = ip, from
		}
		if !Inside() {
			return dialer.DialContext(ctx, network, address)
		} else if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		ports.Lock()
		defer ports.Unlock()
		at, _ := netip.ParseAddrPort(address) // nothing listens at one that is malformed
		if l := ports.open[at]; l != nil && len(l.queue) < backlog {
			l.callers++
			from.Port = firstPort + l.callers%portCount
			near, far := pipe(from, l.Addr())
			l.queue <- far
			return near, nil
		}
		return nil, &net.OpError{Op: "dial", Net: network, Addr: net.TCPAddrFromAddrPort(at), Err: syscall.ECONNREFUSED}
	}
}

// Transport is [http.DefaultTransport] outside a bubble, and reaches the listeners in memory inside one.
var Transport http.RoundTripper = transport{}

// Client uses [Transport].
var Client = &http.Client{Transport: Transport}

type transport struct{}

// RoundTrip keeps idle connections with their listener, since no bubble may touch those of another.
func (transport) RoundTrip(r *http.Request) (*http.Response, error) {
	if !Inside() {
		return http.DefaultTransport.RoundTrip(r)
	}
	at, _ := netip.ParseAddrPort(r.URL.Host)
	ports.Lock()
	l := ports.open[at]
	ports.Unlock()
	if l == nil {
		return (&http.Transport{DialContext: Dial, DisableKeepAlives: true}).RoundTrip(r)
	}
	return l.transport.RoundTrip(r)
}

// NewServer is [httptest.NewServer] on [Listen].
func NewServer(handler http.Handler) *httptest.Server {
	l, err := Listen("127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	server := &httptest.Server{Listener: l, Config: &http.Server{Handler: handler}}
	server.Start()
	return server
}

const (
	backlog              = 4096
	firstPort, portCount = 1024, 64000
)

// ports are shared by all bubbles, as a machine's are by its processes.
var ports = struct {
	sync.Mutex
	open  map[netip.AddrPort]*listener
	given int
}{open: map[netip.AddrPort]*listener{}}

// nextPort gives each in turn, so that a server which has stopped finds its own still free.
func nextPort() uint16 {
	ports.given++
	return uint16(firstPort + ports.given%portCount)
}

type listener struct {
	at        netip.AddrPort
	queue     chan net.Conn
	closed    chan struct{}
	callers   int // under the lock of ports
	transport http.Transport
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.at) }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.queue:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	ports.Lock()
	defer ports.Unlock()
	if ports.open[l.at] != l {
		return net.ErrClosed
	}
	delete(ports.open, l.at)
	close(l.closed)
	for {
		select {
		case c := <-l.queue:
			c.Close()
		default:
			return nil
		}
	}
}
