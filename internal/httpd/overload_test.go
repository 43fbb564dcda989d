package httpd

import (
	"bufio"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/testkit/known"
)

// One goroutine accepts and refuses everybody, so what a refusal costs decides whether the listen queue overflows.
func TestAFullServerRefusesACrowdCheaply(t *testing.T) {
	const newcomers = 1000
	s, looks := newFairSet[string](1000, 0), 0
	s.idle = func(string) bool { looks++; return false }
	take(s, "busy", "192.0.2.1", s.limit)
	if take(s, "newcomer", "192.0.2.1", newcomers); looks > 10*newcomers {
		t.Errorf("each refusal looked at %d connections", looks/newcomers)
	}
	s.idle = func(string) bool { return true }
	if take(s, "newcomer", "192.0.2.1", 1) != 1 {
		t.Error("it has stopped looking for idle places")
	}
}

// Each of the crowd's networks has a first stream and a second, and the office has only firsts.
func TestClientsThatShareAnAddressKeepTheirOnlyStreamsWhileOthersHaveTwo(t *testing.T) {
	const networks, clients = 9000, 40
	s := newFairSet[string](2*networks, 0)
	s.idle = func(who string) bool { return who == "second" }
	take(s, "first", "2001:%x::1*", networks)
	take(s, "second", "2001:%x::1*", networks)
	take(s, "office", "192.0.2.1", clients)
	got := take(s, "newcomer", "2002:%x::1*", 100)
	if held := holdings(s); got != 100 || held["office"] != clients || held["first"] != networks {
		t.Errorf("the places are %v", held)
	}
}

// The only worker is held up twice: until all the requests are in its line, and then until that line is too old.
func TestAServerThatIsBehindRefusesLargeDocumentsAndNothingElse(t *testing.T) {
	needEpoll(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	large, queue := strings.Repeat("x", 2*smallBody), NewQueue(1, 1000)
	held, release := make(chan struct{}), make(chan struct{})
	fallBehind := sync.OnceFunc(func() { time.Sleep(longestLine) })
	s := startServer(t, "plain", func(s *testServer) {
		s.bodies = newBodyCache(1<<20, 1<<20)
		s.newHandler = func(c *Conn) Handler {
			return func() *Problem {
				switch path := string(c.Path); path {
				case "/hold":
					close(held)
					<-release
				case "/slow":
					fallBehind()
				case "/large", "/urgent":
					render := func() (*Document, error) { return NewDocument([]byte(large), binaryType), nil }
					body := SharedBody{Kind: path, Keep: true, Urgent: path == "/urgent", Render: render}
					why, _ := c.SendShared(queue, body, CacheAsk).(*Problem)
					return why
				}
				return s.handle(c)
			}
		}
	})
	paths := []string{"/slow", "/large", "/small", "/wait/1", "/urgent"}
	paths = append(paths, slices.Repeat([]string{"/a"}, 99)...) // several full batches
	var clients []*testClient
	for range paths {
		clients = append(clients, s.dial().ask("/a").want("/a"))
	}
	s.dial().ask("/a").want("/a").ask("/hold") // a first request may get a goroutine of its own
	<-held
	for i, path := range paths {
		clients[i].ask(path)
	}
	close(release)
	clients[1].want(string(errBusy.body()))
	clients[2].want("/small")
	clients[4].want(large)
	s.awaitWaiters(1)
	s.broadcast(1, []byte("one"))
	clients[3].want("one")
	s.eventually("it has caught up", func() bool { return s.conns.items()[0].socket.Behind() == 0 })
	clients[1].ask("/large").want(large)
}

func TestAStrangerCannotSpendAnotherNetworksShareOfTheRate(t *testing.T) {
	if known.Bug(t, "KB24", "the reader must wait") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		e := &Endpoint{rate: rate.NewLimiter(100, 200)}
		stranger := &Conn{endpoint: e, from: netip.MustParseAddr("192.0.2.1")}
		reader := &Conn{endpoint: e, from: netip.MustParseAddr("198.51.100.1")}
		stranger.Charge(200 * bytesPerToken)
		if debt := reader.Charge(bytesPerToken); debt > 0 {
			t.Errorf("the reader must wait for %v", debt)
		}
	})
}

func TestOnlyAfterAStartDoReadsGiveWayToACrowdsHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, metrics := &testServer{hook: func(*Conn) {}}, NewMetrics()
		limits := Limits{Connections: 1, ReadTimeout: time.Hour, WriteTimeout: time.Hour, IdleTimeout: time.Hour}
		e := NewEndpoint(limits, metrics, NewBroadcaster(metrics), func(c *Conn) Handler {
			return func() *Problem { return s.handle(c) }
		})
		near, far := net.Pipe()
		defer e.serving.Wait()
		defer near.Close()
		c, reader := e.newConn(far, nil), &testClient{near, t, bufio.NewReader(near)}
		e.files <- struct{}{}
		e.admit(c)
		c.start()
		wantPause := func(when string, want time.Duration) {
			began := time.Now()
			reader.ask("/a").want("/a").ask("/b").want("/b")
			if took := time.Since(began); took != want {
				t.Errorf("%s, two reads took %v, want %v", when, took, want)
			}
		}
		wantPause("with no crowd", 0)
		for range crowdNetworks {
			e.handshakes.mu.Lock()
			e.handshakes.all.waiting.PushBack(new(line))
			e.handshakes.mu.Unlock()
			synctest.Wait()
		}
		wantPause("beside a crowd", readPause)
		time.Sleep(starting)
		wantPause("beside a later flood", 0)
	})
}
