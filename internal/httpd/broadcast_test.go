package httpd

import (
	"fmt"
	"io"
	"net/netip"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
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
		s.eventually("the furthers are counted", func() bool { return len(s.loans[lastRank].items()) == furthers })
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
	s.eventually("none is further", func() bool { return len(s.loans[lastRank].items()) == 0 })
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
		return c
	}
	for i := range 10 * turnSize {
		wait(fmt.Sprint("192.0.2.", i%256))
	}
	reader := wait("198.51.100.1")
	order := b.takeWaves(2)[0].conns
	if at := slices.Index(order, reader); at != turnSize || len(order) != 10*turnSize+1 {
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

// ranked has the request for /R wait in rank R, and tells served of it.
func ranked(wait time.Duration, served func(rank int)) func(*testServer) {
	return func(s *testServer) {
		s.newHandler = func(c *Conn) Handler {
			return func() *Problem {
				rank, err := strconv.Atoi(string(c.Path[1:]))
				if err != nil {
					return s.handle(c)
				}
				c.WaitInRank(uint8(rank), 0, 1, 0, wait, ResumeFunc(func(bool) *Problem { served(rank); return nil }))
				return nil
			}
		}
	}
}

func TestRanksAreWrittenToInOrderAndNoneBeforeItsTime(t *testing.T) {
	const step = 20 * time.Millisecond
	began, served := make(chan time.Time, 1), make(chan int, 4)
	s := startServer(t, "plain", func(s *testServer) { s.broadcaster.RankStep = step }, ranked(time.Hour, func(rank int) {
		start := <-began
		if took := time.Since(start); took < step*time.Duration(min(rank, 7)) {
			t.Errorf("rank %d was served after %v", rank, took)
		}
		began <- start
		served <- rank
	}))
	for _, path := range []string{"/200", "/3", "/0", "/1"} {
		s.dial().ask(path)
	}
	s.awaitWaiters(4)
	began <- time.Now()
	s.broadcast(1, []byte("one"))
	s.eventually("all are served", func() bool { return len(served) == 4 })

	for _, rank := range []uint8{9, 200, 0, 8} {
		c := &Conn{}
		c.WaitInRank(rank, 0, 2, 0, time.Hour, nil)
		s.broadcaster.join(c)
	}
	if w := s.broadcaster.takeWaves(3); w[0].rank != 0 || w[1].rank != 8 || w[2].rank != 9 || w[3].rank != 200 {
		t.Errorf("the order is %d, %d, %d, %d", w[0].rank, w[1].rank, w[2].rank, w[3].rank)
	}
}

func TestNoRankIsHeldBackBeyondTheEndOfItsWait(t *testing.T) {
	s := startServer(t, "plain", func(s *testServer) { s.broadcaster.RankStep = time.Hour }, ranked(time.Hour, func(int) {}))
	c := s.dial().ask("/7")
	s.awaitWaiters(1)
	waves := s.broadcaster.takeWaves(2)
	waves[0].forms = [][]byte{NewDocument([]byte("one"), binaryType).Answer(CacheAsk)}
	waves[0].end -= time.Hour // as if the item had come at the last moment
	go s.broadcaster.sendRanks(waves, clock())
	c.want("one")
}

// More are stuck than there are workers, and they stay so until everybody else has been served.
func TestStuckWritesHoldUpNoWaiterAndNoRequest(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	release := make(chan struct{})
	defer close(release)
	s := startServer(t, "TLS", ranked(time.Hour, func(int) { <-release }))
	var clients []*testClient
	for _, path := range []string{"/0", "/0", "/0", "/1", "/1", "/2"} {
		clients = append(clients, s.dial().ask(path))
	}
	s.awaitWaiters(len(clients))
	go s.broadcast(1, []byte("one"))
	for _, c := range clients {
		c.want("one")
	}
	s.dial().ask("/a").want("/a")
}

// Until the request is answered, rank 0 moves at a pace at which it would take two seconds.
func TestRequestsAreAnsweredWhileALongRankIsWritten(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const crowd = 400
	var served atomic.Int64
	var answered atomic.Bool
	s := startServer(t, "plain", ranked(time.Hour, func(int) {
		if served.Add(1); !answered.Load() {
			time.Sleep(5 * time.Millisecond)
		}
	}))
	for range crowd {
		s.dial().ask("/0")
	}
	s.awaitWaiters(crowd)
	go s.broadcast(1, []byte("one"))
	s.eventually("it has begun", func() bool { return served.Load() > 0 })
	s.dial().ask("/a").want("/a")
	if served.Load() == crowd {
		t.Error("the request waited for the whole rank")
	}
	answered.Store(true)
}

func TestAFullServerGivesAwayTheLastRankFirst(t *testing.T) {
	s := startServer(t, "plain", ranked(time.Hour, func(int) {}), func(s *testServer) {
		s.conns.limit, s.conns.idle = 5, func(c *Conn) bool { return c.idleFor(0) }
	})
	clients := map[int]*testClient{}
	for _, rank := range []int{9, 0, 5, 1, 2} {
		clients[rank] = s.dial().ask(fmt.Sprint("/", rank))
	}
	s.awaitWaiters(5)
	for _, rank := range []int{9, 5, 2, 1} {
		newcomer := s.dial()
		clients[rank].wantClosed()
		s.awaitWaiters(4)
		newcomer.ask("/0")
		s.awaitWaiters(5)
	}
	s.dial().ask("/0").wantClosed()
	s.broadcast(1, []byte("one"))
	clients[0].want("one")
}

func TestEachWaitEndsAtItsOwnTime(t *testing.T) {
	s := startServer(t, "plain", func(s *testServer) {
		s.newHandler = func(c *Conn) Handler {
			return func() *Problem {
				wait, began := chaintest.Must(time.ParseDuration(string(c.Path[1:]))), time.Now()
				c.Wait(1, 0, wait, func(served bool) *Problem {
					c.Send(NewDocument(fmt.Append(nil, served, time.Since(began) >= wait), binaryType), CacheAsk)
					return nil
				})
				return nil
			}
		}
	})
	long := s.dial().ask("/1h")
	s.awaitWaiters(1)
	for _, c := range []*testClient{s.dial().ask("/60ms"), s.dial().ask("/20ms"), s.dial().ask("/25ms")} {
		c.want("false true")
	}
	s.awaitWaiters(1)
	s.broadcast(1, []byte("one"))
	long.want("one", "true false")
}

// The test holds the gate open, as a worker does for a moment, so a head start cannot begin and stays to be seen.
func TestReadsPauseForARankThatIsLate(t *testing.T) {
	s := startServer(t, "plain", ranked(time.Hour, func(int) {}))
	c := s.dial().ask("/7")
	s.awaitWaiters(1)
	waves, gate := s.broadcaster.takeWaves(2), &s.broadcaster.writing
	waves[0].forms = [][]byte{NewDocument([]byte("one"), binaryType).Answer(CacheAsk)}
	gate.RLock()
	letGo := sync.OnceFunc(gate.RUnlock)
	defer letGo()
	go s.broadcaster.sendRanks(waves, clock()-lateRank)
	s.eventually("reads are shut out", func() bool {
		open := gate.TryRLock()
		if open {
			gate.RUnlock()
		}
		return !open
	})
	letGo()
	c.want("one")
}
