package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A listener bounds connections and their rate, and closes them all with itself.
type listener struct {
	net.Listener
	ctx      context.Context
	limits   Limits
	secure   *tls.Config
	metrics  *metrics
	rate     *rate.Limiter
	refusing chan struct{} // a slot for each connection that is being told no

	mu        sync.Mutex
	open      map[*conn]struct{} // nil once closed
	byAddress map[netip.Prefix]int
}

func newListener(ctx context.Context, inner net.Listener, limits Limits, secure *tls.Config, m *metrics) *listener {
	boundUnsent(inner)
	l := &listener{
		Listener: inner, ctx: ctx, limits: limits, secure: secure, metrics: m, rate: rate.NewLimiter(rate.Inf, 0),
		refusing: make(chan struct{}, 256), open: map[*conn]struct{}{}, byAddress: map[netip.Prefix]int{},
	}
	if limits.Rate > 0 {
		l.rate = rate.NewLimiter(rate.Limit(limits.Rate)/4, limits.Connections)
	}
	return l
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		// Connections beyond the rate stay in the kernel's queue, at no cost to us.
		if err := l.rate.Wait(l.ctx); err != nil {
			return nil, err
		}
		inner, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		} else if err != nil { // out of descriptors, most likely, which passes
			time.Sleep(50 * time.Millisecond)
			continue
		}
		c := &conn{Conn: inner, listener: l, from: network(inner.RemoteAddr())}
		if why := l.admit(c); why != nil {
			l.refuse(inner, why)
			continue
		}
		return l.wrap(c), nil
	}
}

func (l *listener) wrap(c net.Conn) net.Conn {
	if l.secure != nil {
		return tls.Server(c, l.secure)
	}
	return c
}

// network returns the addresses that count as one client.
func network(a net.Addr) (p netip.Prefix) {
	if tcp, ok := a.(*net.TCPAddr); ok {
		ip := tcp.AddrPort().Addr().Unmap()
		p, _ = ip.Prefix(min(64, ip.BitLen())) // the length is in range
	}
	return p
}

func (l *listener) admit(c *conn) *problem {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.open == nil:
		return errStopping
	case l.limits.PerAddress > 0 && l.byAddress[c.from] >= l.limits.PerAddress:
		return errCrowding
	case len(l.open) >= l.limits.Connections:
		return errFull
	}
	l.open[c] = struct{}{}
	l.byAddress[c.from]++
	l.metrics.connections.Inc()
	return nil
}

// refuse says why, unless too many are being refused at once for even that.
func (l *listener) refuse(inner net.Conn, why *problem) {
	l.metrics.answered(why.Status)
	select {
	case l.refusing <- struct{}{}:
	default:
		inner.Close()
		return
	}
	go func() {
		defer func() { <-l.refusing }()
		c, body := l.wrap(inner), why.body()
		defer c.Close()
		_ = c.SetDeadline(time.Now().Add(time.Second))
		// Closing on an unread request would reset the connection, and lose the answer.
		_, _ = io.ReadAtLeast(c, make([]byte, 4096), 1)
		fmt.Fprintf(c, "HTTP/1.1 %d %s\r\nContent-Type: %s\r\nContent-Length: %d\r\nRetry-After: 1\r\nCache-Control: no-store\r\n"+
			"Access-Control-Allow-Origin: *\r\nConnection: close\r\n\r\n%s", why.Status, why.title(), typeProblem, len(body), body)
	}()
}

func (l *listener) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open == nil {
		return nil
	}
	err := l.Listener.Close()
	for c := range l.open {
		c.Conn.Close()
	}
	l.metrics.connections.Sub(float64(len(l.open)))
	l.open = nil
	return err
}

type conn struct {
	net.Conn
	listener *listener
	from     netip.Prefix
}

func (c *conn) Close() error {
	l := c.listener
	l.mu.Lock()
	if _, open := l.open[c]; open {
		delete(l.open, c)
		if l.byAddress[c.from]--; l.byAddress[c.from] == 0 {
			delete(l.byAddress, c.from)
		}
		l.metrics.connections.Dec()
	}
	l.mu.Unlock()
	return c.Conn.Close()
}
