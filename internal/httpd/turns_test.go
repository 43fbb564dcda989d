package httpd

import (
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"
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
		paths := slices.Repeat([]string{"/a"}, 20)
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

// With a budget that all pipelining clients shared, these strangers would leave it half a minute in debt.
// The honest client would wait that long, and the strangers' dead connections would keep their places.
func TestStrangersWhoPipelineAndLeaveCostNobodyAnything(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const strangers, each = 900, 9
	var answered atomic.Int64
	s := startServer(t, "plain", func(s *testServer) {
		s.hook = func(c *Conn) {
			if string(c.Path) == "/slow" {
				c.Pause(2 * time.Millisecond)
				answered.Add(1)
			}
		}
	})
	var flood []*testClient
	for range strangers {
		flood = append(flood, s.dial().ask(slices.Repeat([]string{"/slow"}, each)...))
	}
	s.eventually("most have been answered", func() bool { return answered.Load() >= strangers*(each-1) })
	for _, c := range flood {
		c.Close()
	}
	paths := slices.Repeat([]string{"/a"}, 20)
	s.dial().ask(paths...).want(paths...)
	s.eventually("the strangers' places are free", func() bool { return level(s.metrics.connections) == 1 })
}

// One worker serves all, and all the requests have arrived before it starts on the second.
func TestPipeliningGainsNothing(t *testing.T) {
	needEpoll(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const count = 20
	order, release := make(chan string, 2*count+2), make(chan struct{})
	s := startServer(t, "plain", func(s *testServer) {
		s.hook = func(c *Conn) {
			if string(c.Path) != "/hello" {
				order <- string(c.Path)
				<-release
			}
		}
	})
	flooder, replayer, reader := s.dial(), s.dial(), s.dial()
	for _, c := range []*testClient{flooder, replayer, reader} {
		c.ask("/hello").want("/hello")
	}
	time.Sleep(20 * time.Millisecond) // until they are parked
	flooder.ask(slices.Repeat([]string{"/flood"}, count)...)
	<-order
	replayer.ask(fmt.Sprint("/replay/", count))
	reader.ask("/read")
	close(release)
	var got []string
	for range 2 * count {
		got = append(got, <-order)
	}
	// The replay's later steps have no path.
	if at := slices.Index(got, "/read"); at < 0 || at > 4 || !slices.Contains(got[count-3:count+3], "") ||
		!slices.Contains(got[count-3:count+3], "/flood") {
		t.Errorf("the order was %q", got)
	}
}

// The time that the client took before it asked is not held against it.
func TestATurnIsNotTimedFromAnEarlierAnswer(t *testing.T) {
	const timeout = 300 * time.Millisecond
	t.Parallel()
	s := startServer(t, "plain", func(s *testServer) { s.limits.WriteTimeout = timeout })
	c := s.dial().ask("/a").want("/a")
	time.Sleep(timeout + timeout/4)
	c.ask("/replay/2", "/b").want("/b")
}

// Its answers fill the socket, so its next turn never comes.
func TestAClientThatPipelinesAndDoesNotReadIsClosed(t *testing.T) {
	eachWay(t, func(t *testing.T, start func(...func(*testServer)) *testServer) {
		s := start(func(s *testServer) {
			s.limits.WriteTimeout = 50 * time.Millisecond
			s.hook = func(c *Conn) { c.Write(make([]byte, 1000)) }
		})
		s.dial().ask("/replay/1000000")
		s.eventually("it is served", func() bool { return level(s.metrics.connections) == 1 })
		s.eventually("it is closed", func() bool { return level(s.metrics.connections) == 0 })
	})
}
