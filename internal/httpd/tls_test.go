package httpd

import (
	"bufio"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/tlstest"
)

// Each message claims 65,280 bytes, which package tls would wait for.
func TestALongTLSMessageIsNotGathered(t *testing.T) {
	s := startServer(t, "TLS")
	raw := s.dialTCP()
	raw.Write(append([]byte{tlstest.Handshake, 3, 1, 0x40, 0, 1, 0, 0xff, 0}, make([]byte, handshakeBytes)...))
	(&testClient{t: t, in: bufio.NewReader(raw)}).wantClosed()

	raw = s.dialTCP()
	_, key, _ := ed25519.GenerateKey(nil)
	stream, err := tlstest.Client(raw, key, "http/1.1")
	if errors.Is(err, tlstest.ErrCipher) {
		t.Skip(err)
	}
	stream.Record(tlstest.Handshake, []byte{24, 0, 0xff, 0}, 0)
	for range 2 {
		stream.Record(tlstest.Handshake, make([]byte, 16<<10), 0)
	}
	raw.Write(stream.Take())
	(&testClient{t: t, in: bufio.NewReader(raw)}).wantClosed()
}

func TestRequestsMayFillTLSRecords(t *testing.T) {
	s := startServer(t, "TLS")
	secure := tls.Client(s.dialTCP(), &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
	c, paths := &testClient{secure, t, bufio.NewReader(secure)}, slices.Repeat([]string{"/a"}, 3000)
	go c.ask(paths...)
	c.want(paths...)
}

func TestAClientMaySendOnlyAFewRecordsForEachRequest(t *testing.T) {
	for updates, served := range map[int]bool{requestRecords - 1: true, 15: false} {
		s := startServer(t, "TLS")
		raw := s.dialTCP()
		_, key, _ := ed25519.GenerateKey(nil)
		stream, err := tlstest.Client(raw, key, "http/1.1")
		if errors.Is(err, tlstest.ErrCipher) {
			t.Skip(err)
		}
		for _, path := range append(slices.Repeat([]string{"/a"}, savedRecords), "/wait/1") {
			for range updates {
				stream.UpdateKey()
			}
			stream.Record(tlstest.Data, requests(path), 0)
		}
		raw.Write(stream.Take())
		if served {
			s.awaitWaiters(1)
		} else {
			(&testClient{t: t, in: bufio.NewReader(raw)}).wantClosed()
		}
	}
}

func TestHandshakesComputeAFewAtATimeAndNotDuringABroadcast(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var computing atomic.Int64
	release := make(chan struct{})
	s := startServer(t, "TLS", func(s *testServer) {
		s.secure.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			computing.Add(1)
			<-release
			return nil, nil
		}
	})
	wantComputing := func(want, waiting int) {
		s.eventually("the queue is full", func() bool {
			return s.handshakes.count() == waiting && int(computing.Load()) >= want
		})
		if got := int(computing.Load()); got != want {
			t.Errorf("%d handshakes are computing, want %d", got, want)
		}
	}
	// These hold the handshakes back until the broadcast begins, since during it no hello is read.
	resume := s.holdHandshakes()
	var clients sync.WaitGroup
	for range 10 {
		c := s.dial()
		clients.Go(func() { c.ask("/a").want("/a") })
	}
	wantComputing(0, 10)
	s.broadcaster.writing.Lock()
	resume()
	time.Sleep(50 * time.Millisecond)
	wantComputing(0, 10-spareCores())
	s.broadcaster.writing.Unlock()
	wantComputing(spareCores(), 10-spareCores())
	close(release)
	clients.Wait()
}

// holdHandshakes takes every place in the queue, until resume is called.
func (s *testServer) holdHandshakes() (resume func()) {
	for range spareCores() {
		if !s.handshakes.enter(netip.Addr{}, nil) {
			panic("a handshake kept its place in the queue")
		}
	}
	return func() {
		for range spareCores() {
			s.handshakes.leave()
		}
	}
}

// A stepped connection sends each of its first writes only when it is told to.
type stepped struct {
	net.Conn
	ready, proceed chan struct{}
}

func (c stepped) Write(b []byte) (int, error) {
	select {
	case c.ready <- struct{}{}:
		<-c.proceed
	case <-c.proceed: // which has been closed
	}
	return c.Conn.Write(b)
}

func TestEveryCostlyStepOfAHandshakeWaitsItsTurnAndNoOtherDoes(t *testing.T) {
	for name, c := range map[string]struct {
		client *tls.Config
		waits  []bool // after each of the client's writes
	}{
		"TLS 1.3": {&tls.Config{CurvePreferences: []tls.CurveID{tls.CurveP256}}, []bool{true, false}},
		"TLS 1.2": {&tls.Config{MaxVersion: tls.VersionTLS12}, []bool{true, true}},
		// The first hello has no key on the server's curve.
		"a second hello": {&tls.Config{}, []bool{true, true, true, false}},
	} {
		t.Run(name, func(t *testing.T) {
			s := startServer(t, "TLS", func(s *testServer) { s.secure.CurvePreferences = []tls.CurveID{tls.CurveP256} })
			raw := stepped{s.dialTCP(), make(chan struct{}), make(chan struct{})}
			c.client.InsecureSkipVerify = true
			secure := tls.Client(raw, c.client)
			var client sync.WaitGroup
			client.Go(func() { (&testClient{secure, t, bufio.NewReader(secure)}).ask("/a").want("/a") })
			for _, waits := range c.waits {
				<-raw.ready
				resume := s.holdHandshakes()
				if waits {
					raw.proceed <- struct{}{}
					s.eventually("the handshake waits", func() bool { return s.handshakes.count() == 1 })
					resume()
				}
			}
			close(raw.proceed)
			client.Wait()
		})
	}
}

func TestAFullServerSpendsNoHandshakeOnARefusal(t *testing.T) {
	var hellos atomic.Int64
	s := startServer(t, "TLS", func(s *testServer) {
		s.conns.limit = 1
		s.secure.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			hellos.Add(1)
			return nil, nil
		}
	})
	s.dial().ask("/a").want("/a")
	s.dial().ask("/a").wantClosed()
	if hellos.Load() != 1 {
		t.Errorf("%d hellos were answered, want 1", hellos.Load())
	}
}

func TestASilentConnectionCountsAsIdle(t *testing.T) {
	s := startServer(t, "TLS", func(s *testServer) {
		s.conns.limit, s.conns.idle = 1, func(c *Conn) bool { return c.idleFor(0) }
	})
	s.dialTCP()
	if err := s.dial().Conn.(*tls.Conn).Handshake(); err != nil {
		t.Fatal(err)
	}
	s.eventually("one that has only shaken hands is idle too", func() bool { return s.conns.items()[0].idleFor(0) })
	s.dial().ask("/a").want("/a")
}

func TestAHandshakeThatWaitsItsTurnIsNotIdle(t *testing.T) {
	s := startServer(t, "TLS", func(s *testServer) {
		s.conns.limit, s.conns.idle = 1, func(c *Conn) bool { return c.idleFor(0) }
	})
	resume, c := s.holdHandshakes(), s.dial()
	var client sync.WaitGroup
	client.Go(func() { c.ask("/a").want("/a") })
	s.eventually("the handshake waits", func() bool { return s.handshakes.count() == 1 })
	(&testClient{t: t, in: bufio.NewReader(s.dialTCP())}).wantClosed()
	resume()
	client.Wait()
}

func TestHellosBehindACrowdTakeNoStreamsPlace(t *testing.T) {
	s := startServer(t, "TLS", func(s *testServer) {
		s.conns.limit = 2
		s.hook = func(c *Conn) { c.WaitAs(Further, 1, 0, time.Hour, func(bool) *Problem { return nil }) }
	})
	stream := s.dial().ask("/further").want("/further")
	s.awaitWaiters(1)
	s.holdHandshakes()
	s.handshakes.mu.Lock()
	for range crowdNetworks {
		s.handshakes.all.waiting.PushBack(new(line))
	}
	s.handshakes.mu.Unlock()
	queued := s.dialTCP()
	queued.Write([]byte{tlstest.Handshake})
	s.eventually("the hello waits", func() bool { return len(s.loans[queuedHello].items()) == 1 })
	s.dialTCP()
	(&testClient{t: t, in: bufio.NewReader(queued)}).wantClosed()
	s.broadcast(1, []byte("one"))
	stream.want("one")
}
