package httpd

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestANetworksManyLongPollsWakeOnlyAfterTheBroadcast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		metrics := NewMetrics()
		e, changed := NewEndpoint(Limits{}, metrics, NewBroadcaster(metrics), nil), make(chan struct{})
		var ready atomic.Bool
		var woken atomic.Int64
		for _, older := range []int{turnSize - 1, turnSize, 100 * turnSize} {
			c := connFrom("192.0.2.1")
			c.endpoint, c.place.older = e, older
			go func() {
				if c.Await(time.Hour, func() (bool, <-chan struct{}) { return ready.Load(), changed }) {
					woken.Add(1)
				}
			}()
		}
		synctest.Wait()
		ready.Store(true)
		close(changed)
		synctest.Wait()
		before := woken.Load()
		e.broadcaster.Advance(1, nil)
		synctest.Wait()
		if before != 1 || woken.Load() != 3 {
			t.Errorf("%d woke before the broadcast, and %d in all", before, woken.Load())
		}
	})
}
