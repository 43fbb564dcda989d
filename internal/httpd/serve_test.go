package httpd

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/tlstest"
)

// A testServer answers /wait/N with item N, and any other path with the path. It first calls hook.
type testServer struct {
	*Endpoint
	t       *testing.T
	address string
	secure  *tls.Config
	hook    func(*Conn)
	stop    func()
}

// opaque hides its connections' sockets, so that they are served as on a system without epoll.
type opaque struct{ net.Listener }

func (l opaque) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return struct{ net.Conn }{c}, err
}

// eachWay runs a test with and without TLS, and with and without a poller.
func eachWay(t *testing.T, test func(t *testing.T, start func(...func(*testServer)) *testServer)) {
	for _, way := range []string{"plain", "TLS", "plain unpolled", "TLS unpolled"} {
		t.Run(way, func(t *testing.T) {
			test(t, func(change ...func(*testServer)) *testServer { return startServer(t, way, change...) })
		})
	}
}

func startServer(t *testing.T, way string, change ...func(*testServer)) *testServer {
	l := chaintest.Must(net.Listen("tcp", "127.0.0.1:0"))
	s := &testServer{t: t, address: l.Addr().String(), hook: func(*Conn) {}}
	if strings.Contains(way, "unpolled") {
		l = opaque{l}
	}
	if strings.Contains(way, "TLS") {
		public, private, _ := ed25519.GenerateKey(nil)
		template := &x509.Certificate{SerialNumber: big.NewInt(1)}
		der := chaintest.Must(x509.CreateCertificate(rand.Reader, template, template, public, private))
		s.secure = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}}
	}
	limits := Limits{Connections: 1000, ReadTimeout: time.Hour, WriteTimeout: time.Hour, IdleTimeout: time.Hour}
	metrics := NewMetrics()
	s.Endpoint = NewEndpoint(limits, metrics, NewBroadcaster(metrics), func(c *Conn) Handler {
		return func() *Problem { return s.handle(c) }
	})
	for _, f := range change {
		f(s)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { s.Serve(ctx, l, s.secure) })
	s.stop = func() { cancel(); serving.Wait() }
	t.Cleanup(s.stop)
	return s
}

func (s *testServer) handle(c *Conn) *Problem {
	s.hook(c)
	if text, ok := strings.CutPrefix(string(c.Path), "/replay/"); ok {
		s.replay(c, chaintest.Must(strconv.Atoi(text)))
		return nil
	}
	text, waits := strings.CutPrefix(string(c.Path), "/wait/")
	if !waits {
		c.Send(NewDocument(c.Path, binaryType), CacheAsk)
		return nil
	}
	c.Wait(chaintest.Must(strconv.ParseUint(text, 10, 64)), 0, time.Hour, func(served bool) *Problem {
		if served {
			return nil
		}
		return Refuse(http.StatusNotFound, "not served")
	})
	return nil
}

// replay calls the hook so many more times, as a stream sends stored items.
func (s *testServer) replay(c *Conn, left int) {
	c.Wait(0, 0, 0, func(bool) *Problem {
		if s.hook(c); left > 1 && !c.broken {
			s.replay(c, left-1)
		}
		return nil
	})
}

func (s *testServer) broadcast(number uint64, body []byte) {
	s.broadcaster.Advance(number+1, func(uint64) ([][]byte, error) {
		return [][]byte{NewDocument(body, binaryType).Answer(CacheAsk)}, nil
	})
}

func (s *testServer) eventually(what string, holds func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func level(g prometheus.Gauge) int {
	registry := prometheus.NewRegistry()
	registry.MustRegister(g)
	return int(chaintest.Must(registry.Gather())[0].Metric[0].GetGauge().GetValue())
}

func (s *testServer) awaitWaiters(count int) {
	s.t.Helper()
	s.eventually(fmt.Sprint(count, " wait"), func() bool { return level(s.metrics.waiting) == count })
}

type testClient struct {
	net.Conn
	t  *testing.T
	in *bufio.Reader
}

func (s *testServer) dialTCP() net.Conn {
	c := chaintest.Must(net.Dial("tcp", s.address))
	s.t.Cleanup(func() { c.Close() })
	c.SetDeadline(time.Now().Add(20 * time.Second))
	return c
}

// dial leaves the handshake to the first request.
func (s *testServer) dial() *testClient {
	c := s.dialTCP()
	if s.secure != nil {
		c = tls.Client(c, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}})
	}
	return &testClient{c, s.t, bufio.NewReader(c)}
}

func requests(paths ...string) (b []byte) {
	for _, path := range paths {
		b = fmt.Appendf(b, "GET %s HTTP/1.1\r\nHost: x\r\n\r\n", path)
	}
	return b
}

func (c *testClient) ask(paths ...string) *testClient {
	c.Write(requests(paths...))
	return c
}

func (c *testClient) want(bodies ...string) *testClient {
	c.t.Helper()
	for _, want := range bodies {
		response, err := http.ReadResponse(c.in, nil)
		if err != nil {
			c.t.Errorf("instead of %.40q: %v", want, err)
			break
		}
		if got, err := io.ReadAll(response.Body); string(got) != want {
			c.t.Errorf("got %d bytes, %.80q, want %.40q: %v", len(got), got, want, err)
		}
	}
	return c
}

func (c *testClient) wantClosed() {
	c.t.Helper()
	if _, err := io.Copy(io.Discard, c.in); errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Error("the connection is still open")
	}
}

func needEpoll(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux parks connections")
	}
}

func TestABroadcastLeavesAFullSocketToItsOwner(t *testing.T) {
	eachWay(t, func(t *testing.T, start func(...func(*testServer)) *testServer) {
		s := start()
		var clients []*testClient
		for range 3 {
			clients = append(clients, s.dial().ask("/wait/1", "/next"))
			s.awaitWaiters(len(clients))
		}
		item := make([]byte, 8<<20) // more than a socket holds
		io.ReadFull(chaintest.Random(1), item)
		s.broadcast(1, item) // which returns although nobody is reading
		for i := range clients {
			clients[len(clients)-1-i].want(string(item), "/next")
		}
	})
}

// The next request may be in the server's buffer, in that of TLS, or in the kernel's.
func TestRequestsBehindAWaitAreAnsweredInOrder(t *testing.T) {
	eachWay(t, func(t *testing.T, start func(...func(*testServer)) *testServer) {
		s := start()
		together, apart, late := s.dial().ask("/wait/1", "/a"), s.dial().ask("/wait/1").ask("/a"), s.dial().ask("/wait/1")
		further := s.dial().ask("/wait/2", "/b")
		s.awaitWaiters(4)
		late.ask("/a")
		s.broadcast(1, []byte("one"))
		for _, c := range []*testClient{together, apart, late} {
			c.want("one", "/a")
		}
		s.awaitWaiters(1)
		s.broadcast(2, []byte("two"))
		further.want("two", "/b")
	})
}

func TestNoWaitersNextRequestIsReadUntilAllAreServed(t *testing.T) {
	needEpoll(t)
	for _, way := range []string{"plain", "TLS"} {
		const crowd = 3 * batch
		var early atomic.Int64
		s := startServer(t, way, func(s *testServer) {
			s.hook = func(c *Conn) {
				if !s.broadcaster.writing.TryRLock() {
					early.Add(1)
				} else {
					s.broadcaster.writing.RUnlock()
				}
			}
		})
		var clients []*testClient
		for range crowd {
			clients = append(clients, s.dial().ask("/wait/1", "/next"))
		}
		s.awaitWaiters(crowd)
		s.broadcast(1, []byte("one"))
		for _, c := range clients {
			c.want("one", "/next")
		}
		if early.Load() > 0 {
			t.Errorf("%s: %d requests competed with the broadcast", way, early.Load())
		}
	}
}

func TestANewRequestWaitsForABroadcast(t *testing.T) {
	needEpoll(t)
	var handled atomic.Int64
	s := startServer(t, "plain", func(s *testServer) {
		s.hook = func(*Conn) { handled.Add(1) }
	})
	c := s.dial()
	c.ask("/a").want("/a")
	time.Sleep(100 * time.Millisecond) // until the connection is parked
	s.broadcaster.writing.Lock()
	c.ask("/b")
	time.Sleep(100 * time.Millisecond)
	early := handled.Load() > 1
	s.broadcaster.writing.Unlock()
	c.want("/b")
	if early {
		t.Error("a request competed with the broadcast")
	}
}

func TestIdleAndWaitingConnectionsHaveNoGoroutine(t *testing.T) {
	needEpoll(t)
	for _, way := range []string{"plain", "TLS"} {
		s, before := startServer(t, way), runtime.NumGoroutine()
		for range 40 {
			s.dialTCP()
			s.dial().ask("/a").want("/a")
			s.dial().ask("/wait/1")
		}
		s.awaitWaiters(40)
		s.eventually("the goroutines end", func() bool { return runtime.NumGoroutine() < before+30 })
	}
}

// There are more of each kind than there can be workers or handshakes.
func TestNoConnectionHoldsUpAnother(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	eachWay(t, func(t *testing.T, start func(...func(*testServer)) *testServer) {
		release := make(chan struct{})
		defer close(release)
		q, stuck := NewQueue(100, 0), func() error { <-release; return nil }
		large := NewDocument(make([]byte, 8<<20), binaryType)
		s := start(func(s *testServer) {
			s.hook = func(c *Conn) {
				switch string(c.Path) {
				case "/queue":
					q.Run(c, stuck)
				case "/shared":
					c.SendShared(q, SharedBody{Urgent: true, Render: func() (*Document, error) { return large, stuck() }}, "")
				case "/await":
					c.Await(time.Hour, func() (bool, <-chan struct{}) { return false, nil })
				case "/pause":
					c.Pause(time.Hour)
				case "/large":
					c.Send(large, "")
				}
			}
		})
		for range 3 {
			for _, path := range []string{"/queue", "/shared", "/await", "/pause", "/large"} {
				s.dial().ask("/a").want("/a").ask(path)
			}
			io.WriteString(s.dial().ask("/a").want("/a"), "GET /half")
			if s.secure != nil {
				s.dialTCP().Write([]byte{tlstest.Handshake, 3, 1, 1, 0, 1}) // the start of a hello
				raw := s.dialTCP()
				tls.Client(deaf{raw}, &tls.Config{InsecureSkipVerify: true}).Handshake() // a hello, and no more
			}
		}
		s.dial().ask("/a").want("/a")
	})
}

type deaf struct{ net.Conn }

func (deaf) Read([]byte) (int, error) { return 0, io.EOF }

func TestASilentConnectionIsClosed(t *testing.T) {
	eachWay(t, func(t *testing.T, start func(...func(*testServer)) *testServer) {
		s := start(func(s *testServer) { s.limits.ReadTimeout = 30 * time.Millisecond })
		(&testClient{t: t, in: bufio.NewReader(s.dialTCP())}).wantClosed()

		s = start(func(s *testServer) { s.limits.IdleTimeout = 30 * time.Millisecond })
		s.dial().ask("/a").want("/a").wantClosed()
	})
}

func TestAWaitOutlastsTheOtherTimeouts(t *testing.T) {
	eachWay(t, func(t *testing.T, start func(...func(*testServer)) *testServer) {
		const timeout = 300 * time.Millisecond
		t.Parallel()
		s := start(func(s *testServer) { s.limits.IdleTimeout, s.limits.WriteTimeout = timeout, timeout })
		c := s.dial().ask("/a", "/wait/1", "/b").want("/a")
		s.awaitWaiters(1)
		time.Sleep(timeout + timeout/4)
		s.broadcast(1, []byte("one"))
		c.want("one", "/b")
	})
}

func TestStoppingEndsEveryConnection(t *testing.T) {
	eachWay(t, func(t *testing.T, start func(...func(*testServer)) *testServer) {
		s := start()
		half := s.dial().ask("/a").want("/a")
		io.WriteString(half, "GET /half")
		clients := []*testClient{s.dial(), half, s.dial().ask("/a").want("/a"), s.dial().ask("/wait/1")}
		s.awaitWaiters(1)
		s.stop()
		for _, c := range clients {
			c.wantClosed()
		}
		if open := level(s.metrics.connections); open != 0 {
			t.Errorf("%v connections are left", open)
		}
	})
}

func TestAnyNumberOfConnectionsAreClosedInTime(t *testing.T) {
	for _, count := range []int{256, 18_000, 1_000_000} {
		pauses := (count - 1) / closedAtOnce(count)
		if took := time.Duration(pauses) * stopStep; took > StopWithin || (took == 0) != (count == 256) {
			t.Errorf("%d are closed in %v", count, took)
		}
	}
}

// Each request finds the loop asleep, or about to be.
func TestNoWakeUpIsLost(t *testing.T) {
	c := startServer(t, "plain").dial()
	for i := 0; i < 3000 && !t.Failed(); i++ {
		c.ask("/a").want("/a")
	}
}

// A connection that has lost its place keeps its file until its handler returns.
func TestNoConnectionIsAcceptedWhileTooManyFilesAreOpen(t *testing.T) {
	const files = 3
	var handled atomic.Int64
	release := make(chan struct{})
	s := startServer(t, "plain", func(s *testServer) {
		s.conns.limit, s.conns.idle, s.files = 1, func(*Conn) bool { return true }, make(chan struct{}, files)
		s.hook = func(c *Conn) { c.Detach(); handled.Add(1); <-release }
	})
	for i := range int64(files) {
		s.dial().ask("/a")
		s.eventually("it is handled", func() bool { return handled.Load() == i+1 })
	}
	last := s.dial().ask("/last")
	time.Sleep(50 * time.Millisecond)
	early := handled.Load() > files
	close(release)
	last.want("/last")
	if early {
		t.Error("it was accepted with no file to spare")
	}
}

func TestARefusedConnectionGivesItsFileBack(t *testing.T) {
	eachWay(t, func(t *testing.T, start func(...func(*testServer)) *testServer) {
		s := start(func(s *testServer) { s.conns.limit, s.files = 1, make(chan struct{}, 2) })
		s.dial().ask("/a").want("/a")
		for range 3 {
			s.dial().ask("/a").wantClosed()
		}
	})
}
