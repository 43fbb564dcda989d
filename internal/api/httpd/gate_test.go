package httpd

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadsGoOnDuringABroadcastOnlyIfThereAreCoresForBoth(t *testing.T) {
	for _, c := range []struct{ cores, waiters, rate, writers, spare int }{
		{7, 10000, 75000, 4, 3},
		{7, 10000, 0, 7, 3},
		{6, 10000, 75000, 6, 0},
		{4, 10000, 0, 4, 0},
		{2, 2500, 1000, 2, 1},
		{2, 10, 50000, 2, 0},
		{1, 2500, 1, 1, 0},
		{8, 2500, 1000000, 8, 0},
	} {
		if writers, spare := divideCores(c.cores, c.waiters, float64(c.rate)); writers != c.writers || spare != c.spare {
			t.Errorf("%+v: got %d writers and %d spare", c, writers, spare)
		}
	}
}

func TestASpareCoreServesCheapReadsAndCountsThem(t *testing.T) {
	needEpoll(t)
	var detached atomic.Bool
	s := startServer(t, "plain", func(s *testServer) {
		s.hook = func(c *Conn) {
			if string(c.Path) == "/costly" {
				c.Detach()
				detached.Store(true)
			}
		}
	})
	cheap, costly := s.dial().ask("/a").want("/a"), s.dial().ask("/a").want("/a")
	s.broadcaster.shut(0)
	costly.ask("/costly")
	cheap.ask("/cheap").want("/cheap")
	time.Sleep(100 * time.Millisecond)
	if reads := s.broadcaster.reads.Load(); detached.Load() || reads == 0 {
		t.Errorf("%d reads were counted, and a costly one competed with the broadcast: %v", reads, detached.Load())
	}
	s.broadcaster.open()
	costly.want("/costly")
}

func TestANetworksManyLongPollsWakeOnlyAfterTheBroadcast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		metrics := NewMetrics()
		e, changed := NewEndpoint(Limits{}, metrics, NewBroadcaster(metrics), nil), make(chan struct{})
		var ready atomic.Bool
		var woken atomic.Int64
		for _, older := range []int{rankSize - 1, rankSize, 100 * rankSize} {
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
