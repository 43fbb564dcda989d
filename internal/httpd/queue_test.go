package httpd

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/httpd/socket"
)

func connFrom(address string) *Conn {
	return &Conn{from: netip.MustParseAddr(address), socket: socket.New(nil, nil)}
}

func TestOneAddressCannotFillAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, hog := NewQueue(1, 8), connFrom("192.0.2.1")
		job := func() error { time.Sleep(time.Millisecond); return nil }
		var refused atomic.Int64
		for range 20 {
			go func() {
				if q.Run(hog, job) != nil {
					refused.Add(1)
				}
			}()
		}
		synctest.Wait()
		if err := q.Run(connFrom("192.0.2.2"), job); err != nil || refused.Load() != 12 {
			t.Errorf("another address got %v, and the hog %d refusals", err, refused.Load())
		}
		time.Sleep(maxQueueWait) // the hog's jobs end last
	})
}

func TestAClosedConnectionWaitsInNoQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, c, began := NewQueue(0, 8), connFrom("192.0.2.1"), time.Now()
		c.closed = make(chan struct{})
		close(c.closed)
		if q.Run(c, nil) == nil || q.resume(c, nil, nil) == nil || time.Since(began) > 0 {
			t.Errorf("it waited for %v", time.Since(began))
		}
	})
}
