package httpd

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"
)

// The requests have been read already, so the poller cannot hold them back.
func TestPipelinedRequestsWaitForABroadcast(t *testing.T) {
	eachWay(t, func(t *testing.T, start func(...func(*testServer)) *testServer) {
		var handled atomic.Int64
		s := start(func(s *testServer) {
			s.hook = func(*Conn) {
				if handled.Add(1) == 1 {
					s.broadcaster.writing.Lock()
				}
			}
		})
		paths := slices.Repeat([]string{"/a"}, 3*workerRequests)
		c := s.dial().ask(paths...).want(paths[0])
		time.Sleep(50 * time.Millisecond)
		early := handled.Load() - 1
		s.broadcaster.writing.Unlock()
		c.want(paths[1:]...)
		if early > 0 {
			t.Errorf("%d requests competed with the broadcast", early)
		}
	})
}

// The budget is in debt for good, so only what costs nothing is answered.
func TestOnlyLongRunsWaitForTheirBudget(t *testing.T) {
	needEpoll(t)
	var flooded atomic.Int64
	s := startServer(t, "plain", func(s *testServer) {
		s.runs = rate.NewLimiter(1, int(dearestRun.Microseconds()))
		for range 2 {
			s.runs.ReserveN(time.Now(), s.runs.Burst())
		}
		s.hook = func(c *Conn) {
			switch string(c.Path) {
			case "/flood":
				flooded.Add(1)
			case "/replay":
				for range 100 {
					if c.Throttle() {
						flooded.Add(1)
					}
				}
			}
		}
	})
	for range 3 {
		s.dial().ask(slices.Repeat([]string{"/flood"}, 100)...)
	}
	s.dial().ask("/replay")
	const free = 4*workerRequests - 1
	s.eventually("the free answers are given", func() bool { return flooded.Load() >= free })

	// This client is never idle either, but each broadcast ends its run.
	waiter := s.dial().ask("/wait/0")
	for number := range uint64(3 * workerRequests) {
		s.awaitWaiters(1)
		waiter.ask(fmt.Sprint("/wait/", number+1))
		s.broadcast(number, []byte("item"))
		waiter.want("item")
	}
	reader := s.dial()
	for range 3 * workerRequests {
		reader.ask("/a").want("/a")
		time.Sleep(2 * time.Millisecond)
	}
	if got := flooded.Load(); got != free {
		t.Errorf("the floods got %d answers, want %d", got, free)
	}
}
