package httpd

import (
	"fmt"
	"io"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// The seconds are written to although the gate is held open, and one that does not read holds up no other.
func TestSecondWaitersStopNeitherReadsNorEachOther(t *testing.T) {
	eachWay(t, func(t *testing.T, start func(...func(*testServer)) *testServer) {
		s := start(func(s *testServer) {
			s.broadcaster.SecondsWithin = 10 * time.Millisecond
			s.newHandler = func(c *Conn) Handler {
				return func() *Problem {
					c.WaitAs(Second, 1, 0, time.Hour, func(bool) *Problem { return nil })
					return nil
				}
			}
		})
		s.dial().ask("/")
		s.awaitWaiters(1)
		reader := s.dial().ask("/")
		s.awaitWaiters(2)
		item := make([]byte, 8<<20) // more than a socket holds
		io.ReadFull(chaintest.Random(1), item)
		s.broadcaster.writing.RLock()
		defer s.broadcaster.writing.RUnlock()
		go s.broadcast(1, item)
		reader.want(string(item))
	})
}

// The sleep stands for a crowd of seconds on a busy server, which takes longer than their time.
func TestFurtherWaitersBeginOnlyWhenTheSecondsAreServed(t *testing.T) {
	served := make(chan Role, 2)
	s := startServer(t, "TLS", func(s *testServer) {
		s.broadcaster.SecondsWithin = time.Millisecond
		s.newHandler = func(c *Conn) Handler {
			return func() *Problem {
				role := map[string]Role{"/second": Second, "/further": Further}[string(c.Path)]
				c.WaitAs(role, 1, 0, time.Hour, func(bool) *Problem {
					if role == Second {
						time.Sleep(200 * time.Millisecond)
					}
					served <- role
					return nil
				})
				return nil
			}
		}
	})
	s.dial().ask("/second")
	s.dial().ask("/further")
	s.awaitWaiters(2)
	s.broadcast(1, []byte("one"))
	if <-served != Second {
		t.Error("a further waiter was served while a second still was")
	}
}

// The sleep stands for a server that is kept from its core while it writes to one of its seconds.
func TestOneSlowWriteMakesNoOtherSecondLate(t *testing.T) {
	if known.Bug(t, "UP1", `a second was served after`) {
		return
	}
	served := make(chan time.Time, 2)
	var once sync.Once
	s := startServer(t, "TLS", func(s *testServer) {
		s.broadcaster.SecondsWithin = time.Millisecond
		s.newHandler = func(c *Conn) Handler {
			return func() *Problem {
				c.WaitAs(Second, 1, 0, time.Hour, func(bool) *Problem {
					served <- time.Now()
					stalls := false
					if once.Do(func() { stalls = true }); stalls {
						time.Sleep(350 * time.Millisecond)
					}
					return nil
				})
				return nil
			}
		}
	})
	s.dial().ask("/second")
	s.dial().ask("/second")
	s.awaitWaiters(2)
	began := time.Now()
	s.broadcast(1, []byte("one"))
	<-served
	if took := (<-served).Sub(began); took > 300*time.Millisecond {
		t.Errorf("a second was served after %v", took)
	}
}

func TestAFullServerGivesASecondsPlaceToANewcomerButNotAFirsts(t *testing.T) {
	s := startServer(t, "TLS", func(s *testServer) {
		s.conns.limit, s.conns.idle = 2, func(c *Conn) bool { return c.idleFor(0) }
		s.hook = func(c *Conn) {
			if string(c.Path) == "/second" {
				c.WaitAs(Second, 1, 0, time.Hour, func(bool) *Problem { return nil })
			}
		}
	})
	first := s.dial().ask("/wait/1")
	s.awaitWaiters(1)
	second := s.dial().ask("/second")
	s.awaitWaiters(2)
	newcomer := s.dial().ask("/a", "/wait/1").want("/a")
	second.wantClosed()
	s.eventually("the second has gone", func() bool { return level(s.metrics.connections) == 2 })
	s.awaitWaiters(2)
	s.dial().ask("/a").wantClosed()
	s.broadcast(1, []byte("one"))
	first.want("one")
	newcomer.want("one")
}

// A connection that has since asked for something else is no longer a further one.
func TestAFullServerGivesTheNewestFurthersPlaceAwayBeforeAnyOther(t *testing.T) {
	s := startServer(t, "TLS", func(s *testServer) {
		s.broadcaster.SecondsWithin = time.Millisecond
		s.conns.limit, s.conns.idle = 4, func(c *Conn) bool { return c.idleFor(0) }
		s.hook = func(c *Conn) {
			if role, ok := map[string]Role{"/second": Second, "/further": Further}[string(c.Path)]; ok {
				c.WaitAs(role, 1, 0, time.Hour, func(bool) *Problem { return nil })
			}
		}
	})
	wait := func(path string, waiters, furthers int) *testClient {
		c := s.dial().ask(path)
		if path != "/wait/1" {
			c.want(path)
		}
		s.awaitWaiters(waiters)
		s.eventually("the furthers are counted", func() bool { return len(s.furthers.items()) == furthers })
		return c
	}
	second, older, newer, first := wait("/second", 1, 0), wait("/further", 2, 1), wait("/further", 3, 2), wait("/wait/1", 4, 2)
	newcomer := s.dial().ask("/a", "/wait/1").want("/a")
	newer.wantClosed()
	s.eventually("the newer has gone", func() bool { return level(s.metrics.connections) == 4 })
	s.awaitWaiters(4)
	s.broadcast(1, []byte("one"))
	for _, c := range []*testClient{first, newcomer, second, older} {
		c.want("one")
	}
	older.ask("/a").want("/a")
	s.eventually("none is further", func() bool { return len(s.furthers.items()) == 0 })
}

func TestFurtherPlacesAreTakenFromTheNetworkThatHasTheMost(t *testing.T) {
	furthers := newFairSet[string](10, 0)
	for _, address := range []string{"192.0.2.1", "192.0.2.1", "198.51.100.1"} {
		furthers.add(netip.MustParseAddr(address), address)
	}
	if got, _ := furthers.takeFromLargest(netip.Prefix{}); got != "192.0.2.1" {
		t.Errorf("%q lost its place", got)
	}
}

func TestANetworkThatTakesEveryPlaceCostsNoOtherItsFurtherStreams(t *testing.T) {
	const limit = 16
	places, furthers := newFairSet[string](limit, 0), newFairSet[place](limit, 0)
	places.lent = furthers.takeFromLargest
	add := func(address, role string) (evicted string) {
		from := netip.MustParseAddr(address)
		p, evicted, refused := places.add(from, address+" "+role)
		if role == "further" && refused == nil {
			furthers.add(from, p)
		}
		return evicted
	}
	add("192.0.2.1", "further")
	add("192.0.2.1", "further")
	for range 2 * limit {
		if evicted := add("203.0.113.1", "first"); evicted != "" {
			t.Errorf("the hog took the place of %s", evicted)
		}
	}
	for i := range 10 { // until it holds a quarter
		if evicted := add(fmt.Sprintf("10.0.%d.1", i), "first"); evicted != "203.0.113.1 first" {
			t.Errorf("a newcomer took the place of %s", evicted)
		}
	}
	if evicted := add("198.51.100.1", "first"); evicted != "192.0.2.1 further" {
		t.Errorf("with no hog, a newcomer took the place of %s", evicted)
	}
}

func TestANetworkWithManyWaitersIsWrittenToLast(t *testing.T) {
	metrics := NewMetrics()
	b, places := NewBroadcaster(metrics), newFairSet[*Conn](1000, 0)
	wait := func(address string) *Conn {
		c := &Conn{}
		c.place, _, _ = places.add(netip.MustParseAddr(address), c)
		c.Wait(1, 0, time.Hour, nil)
		b.join(c)
		c.waiter.timer.Stop()
		return c
	}
	for i := range 10 * rankSize {
		wait(fmt.Sprint("192.0.2.", i%256))
	}
	reader := wait("198.51.100.1")
	order := b.takeWaiters(2)[wish{number: 1}]
	if at := slices.Index(order, reader); at != rankSize || len(order) != 10*rankSize+1 {
		t.Errorf("the reader is number %d of %d", at, len(order))
	}
}

func TestASecondStreamCountsAsIdleFromItsFirstWait(t *testing.T) {
	c := &Conn{}
	c.WaitAs(Second, 1, 0, time.Hour, nil)
	time.Sleep(time.Millisecond)
	if c.WaitAs(Second, 2, 0, time.Hour, nil); !c.idleFor(time.Millisecond) {
		t.Error("each round starts the count again")
	}
}
