package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/socket"
)

// maxRefusing is how many connections may be being told that there is no room.
// Any more are closed without a word.
const maxRefusing = 256

// A roster is a door's open connections.
type roster struct {
	mu        sync.Mutex
	open      map[net.Conn]struct{}
	byAddress map[netip.Prefix]int
}

// serve takes connections until ctx ends, and returns once all have ended.
func (d *door) serve(ctx context.Context, l net.Listener, secure *tls.Config) error {
	var conversations sync.WaitGroup
	defer conversations.Wait()
	defer d.closeAll()
	defer l.Close()
	defer context.AfterFunc(ctx, func() { l.Close() })()
	socket.BoundUnsent(l)
	accepts, refusing := rate.NewLimiter(rate.Inf, 0), make(chan struct{}, maxRefusing)
	if d.limits.Rate > 0 {
		accepts = rate.NewLimiter(rate.Limit(d.limits.Rate)/4, d.limits.Connections)
	}
	// Connections beyond the rate stay in the kernel's queue, at no cost to us.
	for accepts.Wait(ctx) == nil || ctx.Err() == nil {
		accepted, err := l.Accept()
		if errors.Is(err, net.ErrClosed) && ctx.Err() == nil {
			d.stop() // or those who wait would hold this error up
			return fmt.Errorf("serving on %v: %w", l.Addr(), err)
		} else if err != nil { // out of descriptors, most likely, which passes
			time.Sleep(10 * time.Millisecond)
			continue
		}
		x := d.newExchange(accepted, secure)
		why := d.admit(accepted)
		if why == nil {
			conversations.Go(func() {
				defer d.release(accepted)
				x.converse()
			})
			continue
		}
		select {
		case refusing <- struct{}{}:
			go func() {
				x.turnAway(why)
				accepted.Close()
				<-refusing
			}()
		default:
			accepted.Close()
		}
	}
	return nil
}

func (x *exchange) turnAway(why error) {
	x.closing = true
	// A client takes an answer that comes before its request for a fault.
	_ = x.conn.SetDeadline(time.Now().Add(time.Second))
	_, _ = x.conn.Read(make([]byte, maxRequest))
	x.refuse(why)
}

// network returns the addresses that count as one client.
func network(c net.Conn) (p netip.Prefix) {
	if tcp, ok := c.RemoteAddr().(*net.TCPAddr); ok {
		ip := tcp.AddrPort().Addr().Unmap()
		p, _ = ip.Prefix(min(64, ip.BitLen())) // the length is in range
	}
	return p
}

func (d *door) admit(c net.Conn) error {
	r, from := &d.roster, network(c)
	r.mu.Lock()
	defer r.mu.Unlock()
	if d.limits.PerAddress > 0 && r.byAddress[from] >= d.limits.PerAddress {
		return errCrowding
	} else if len(r.open) >= d.limits.Connections {
		return errFull
	}
	r.open[c] = struct{}{}
	r.byAddress[from]++
	d.metrics.connections.Inc()
	return nil
}

func (d *door) release(c net.Conn) {
	r, from := &d.roster, network(c)
	c.Close()
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.open, c)
	if r.byAddress[from]--; r.byAddress[from] == 0 {
		delete(r.byAddress, from)
	}
	d.metrics.connections.Dec()
}

func (d *door) closeAll() {
	d.roster.mu.Lock()
	defer d.roster.mu.Unlock()
	for c := range d.roster.open {
		c.Close()
	}
}
