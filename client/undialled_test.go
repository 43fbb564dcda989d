package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
)

// throughDialler passes each of a client's dials to a function of the test's own.
func throughDialler(through func(dial func() (net.Conn, error)) (net.Conn, error)) client.Option {
	return client.AdjustTransport(func(transport *http.Transport) {
		dial := transport.DialContext
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			return through(func() (net.Conn, error) { return dial(ctx, network, address) })
		}
	})
}

// Slow reads borrow the stream's connection between its requests, and keep it for longer than the stream likes to wait.
func TestAStreamGoesOnWhileNoConnectionCanBeOpened(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		var down atomic.Bool
		c := startMirrors(t, 1, onReads(slow(400*time.Millisecond, honest))).clientOf(reader(),
			throughDialler(func(dial func() (net.Conn, error)) (net.Conn, error) {
				if down.Load() {
					return nil, errors.New("no name server answers")
				}
				return dial()
			}))
		watch(t, c, 1, 10, promised)
		down.Store(true)
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		go func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				client.GetFromServers(ctx, c, 1)
			}
		}()
		for number := uint64(11); number <= 30; number++ {
			if r, err := c.Wait(ctx, number); err != nil || time.Since(r.Due) > time.Second {
				t.Fatalf("round %d, after %v: %v", number, time.Since(c.Due(number)), err)
			}
		}
	})
}

// A countedConn is among the open ones until it is closed.
type countedConn struct {
	net.Conn
	open   *atomic.Int64
	closed atomic.Bool
}

func (c *countedConn) Close() error {
	if !c.closed.Swap(true) {
		c.open.Add(-1)
	}
	return c.Conn.Close()
}

func TestAClientHangsUpOnItsSurplusHellosAndKeepsTheirSessions(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		var open atomic.Int64
		all := startMirrors(t, 3, honest)
		c := all.client(throughDialler(func(dial func() (net.Conn, error)) (net.Conn, error) {
			conn, err := dial()
			open.Add(1)
			return &countedConn{Conn: conn, open: &open}, err
		}))
		watch(t, c, 1, 10, promised)
		before := all.dials()
		all.cut(2 * time.Second)
		watch(t, c, 11, 11, promised)
		time.Sleep(step)
		if dials := all.dials() - before; dials < 2 || open.Load() != 1 {
			t.Errorf("%d of %d connections are open", open.Load(), dials)
		}
		watch(t, c, 12, 30, promised)
		for i, m := range all {
			if full := m.handshakes.Load() - m.resumed.Load(); full != 1 || m.resumed.Load() == 0 {
				t.Errorf("mirror %d: %d full handshakes, and %d that resumed", i, full, m.resumed.Load())
			}
		}
	})
}
