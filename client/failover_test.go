package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A mirror serves HTTP over TLS to the client's own transport, through pipes.
type mirror struct {
	*httptest.Server
	incoming            chan net.Conn
	silent              atomic.Bool // its packets vanish, both ways
	dials               atomic.Int64
	handshakeTime       atomic.Int64
	handshakes, resumed atomic.Int64
}

func startMirror(t *testing.T, s server, changes ...func(*httptest.Server)) *mirror {
	m := &mirror{incoming: make(chan net.Conn)}
	handler := func(w http.ResponseWriter, r *http.Request) {
		if response, err := s(r); err == nil {
			maps.Copy(w.Header(), response.Header)
			w.WriteHeader(response.StatusCode)
			io.Copy(flushing{w}, response.Body)
		}
	}
	count := func(state tls.ConnectionState) error {
		m.handshakes.Add(1)
		if state.DidResume {
			m.resumed.Add(1)
		}
		return nil
	}
	dawdle := func(*tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(time.Duration(m.handshakeTime.Load()))
		return nil, nil
	}
	m.Server = &httptest.Server{Listener: pipeListener(m.incoming),
		TLS: &tls.Config{VerifyConnection: count, GetConfigForClient: dawdle},
		Config: &http.Server{
			Handler: http.HandlerFunc(handler), IdleTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0)}}
	for _, change := range changes {
		change(m.Server)
	}
	m.StartTLS()
	t.Cleanup(func() { m.Config.Close() })
	return m
}

type flushing struct{ http.ResponseWriter }

func (w flushing) Write(b []byte) (int, error) {
	defer w.ResponseWriter.(http.Flusher).Flush()
	return w.ResponseWriter.Write(b)
}

type pipeListener chan net.Conn

func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }
func (l pipeListener) Close() error   { close(l); return nil }

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, ok := <-l; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (m *mirror) dial() net.Conn {
	m.dials.Add(1)
	near, nearRelay := net.Pipe()
	far, farRelay := net.Pipe()
	relay := func(to, from net.Conn) {
		defer to.Close()
		for buffer := make([]byte, 64<<10); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			} else if !m.silent.Load() {
				to.Write(buffer[:n])
			}
		}
	}
	go relay(nearRelay, farRelay)
	go relay(farRelay, nearRelay)
	m.incoming <- far
	return addressed{near}
}

// mirrorsAddress is where the pipes seem to lead. No packet is sent there.
var mirrorsAddress = netip.MustParseAddr("192.0.2.1")

type addressed struct{ net.Conn }

func (addressed) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(mirrorsAddress, 443))
}

type mirrors []*mirror

func startMirrors(t *testing.T, count int, s server, changes ...func(*httptest.Server)) (all mirrors) {
	for range count {
		all = append(all, startMirror(t, s, changes...))
	}
	return all
}

func (all mirrors) handshakes() (sum int64) {
	for _, m := range all {
		sum += m.handshakes.Load()
	}
	return sum
}

// client is past its first comparison of lineages, so that a test can count handshakes from zero.
func (all mirrors) client(options ...client.Option) *client.Client {
	return client.AfterFirstComparison(all.clientOf(reader(), options...))
}

// clientOf has every default, but for its network, whose certificates it trusts, and the order of its mirrors.
func (all mirrors) clientOf(chain *beacon.Chain, options ...client.Option) *client.Client {
	return chaintest.Must(client.New(chain, all.urls(), append(all.options(), options...)...))
}

func (all mirrors) urls() (urls []string) {
	for i := range all {
		urls = append(urls, fmt.Sprintf("https://%d.example.com", i))
	}
	return urls
}

func (all mirrors) options() []client.Option {
	return []client.Option{client.InOrder(all.urls()), client.AdjustTransport(func(transport *http.Transport) {
		transport.Proxy = nil
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		transport.TLSClientConfig.RootCAs.AddCert(all[0].Certificate())
		transport.DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
			number, _, _ := strings.Cut(address, ".")
			return all[chaintest.Must(strconv.Atoi(number))].dial(), nil
		}
	})}
}

// reader is shared, so that many clients check each opening once.
var reader = sync.OnceValue(network().Reader)

// watch follows the rounds from first to last, and fails if one is later than allowed.
func watch(t *testing.T, c *client.Client, first, last uint64, allowed time.Duration) {
	t.Helper()
	for number := first; number <= last; number++ {
		r, err := c.Wait(t.Context(), number)
		wantRound(t, number, r, err)
		if late := time.Since(r.Due); late > allowed {
			t.Errorf("round %d came %v late", number, late)
		}
	}
}

// spread is the time within which a client picks its moment to dial, after a stream has failed.
const spread = 250 * time.Millisecond

func offeringHTTP2(s *httptest.Server) { s.EnableHTTP2 = true }

func TestASilentMirrorCostsNoHandshakeAndLittleTime(t *testing.T) {
	for protocol, changes := range map[string][]func(*httptest.Server){"HTTP/1.1": nil, "HTTP/2": {offeringHTTP2}} {
		bubble(t, "watching over "+protocol, func(t *testing.T) {
			all := startMirrors(t, 3, honest, changes...)
			c := all.client()
			watch(t, c, 1, 50, step) // longer than an idle connection lasts, and through many blocks
			if got := all.handshakes(); got != 3 {
				t.Fatalf("%d handshakes, want one for each stream", got)
			}
			time.AfterFunc(time.Until(c.Due(51))-time.Millisecond, func() { all[0].silent.Store(true) })
			watch(t, c, 51, 51, secondsLag+step)
			if got := all.handshakes(); got != 3 {
				t.Errorf("%d handshakes after the failover", got)
			}
			watch(t, c, 52, 59, secondsLag+step)
			if all[2].handshakes.Load() != 1 {
				t.Fatal("the third mirror did not keep its one stream")
			}
			all[2].silent.Store(true)
			watch(t, c, 60, 60, secondsLag+step)
		})
	}
	bubble(t, "reading", func(t *testing.T) {
		advanceTo(1)
		all := startMirrors(t, 3, honest)
		c := all.client()
		for i := range 12 {
			all[0].silent.Store(i >= 9)
			start := time.Now()
			r, err := c.Get(t.Context(), 1)
			wantRound(t, 1, r, err)
			if took := time.Since(start); took > 250*time.Millisecond || (i != 9 && took > 0) || all.handshakes() > 2 {
				t.Errorf("read %d took %v, after %d handshakes", i, took, all.handshakes())
			}
			time.Sleep(period)
		}
	})
	bubble(t, "the second died first", func(t *testing.T) {
		all := startMirrors(t, 3, honest)
		c := all.client()
		watch(t, c, 1, 8, step)
		all[1].silent.Store(true)
		watch(t, c, 9, 39, step)
		all[0].silent.Store(true)
		watch(t, c, 40, 40, secondsLag+step)
	})
}

func TestClientsWithOneListPickDifferentServers(t *testing.T) {
	bubble(t, "", func(t *testing.T) {
		advanceTo(1)
		f := newFleet(dead, honest, honest, honest)
		for range 100 {
			r, err := chaintest.Must(client.New(reader(), f.urls(), f.option())).Get(t.Context(), 1)
			wantRound(t, 1, r, err)
		}
		if slices.Min(f.asked) == 0 {
			t.Errorf("the servers got %v requests", f.asked)
		}
	})
}

func TestAReconnectionResumesItsSession(t *testing.T) {
	bubble(t, "", func(t *testing.T) {
		all := startMirrors(t, 1, honest)
		c := all.client()
		watch(t, c, 1, 2, step)
		time.AfterFunc(period-step, all[0].CloseClientConnections)
		watch(t, c, 3, 3, spread)
		watch(t, c, 4, 4, step)
		if all.handshakes() != 2 || all[0].resumed.Load() != 1 {
			t.Errorf("%d of %d handshakes resumed", all[0].resumed.Load(), all.handshakes())
		}
	})
}

// lateBy is a beacon whose rounds, from some number on, are as late as it is told.
func lateBy(from uint64, lag *atomic.Int64) server {
	return upTo(func() uint64 {
		return max(min(from-1, current()), network().RoundAt(time.Now().Add(-time.Duration(lag.Load()))))
	})
}

func lagOf(d time.Duration) *atomic.Int64 {
	lag := new(atomic.Int64)
	lag.Store(int64(d))
	return lag
}

// keepReading asks for the latest round ten times a second, until the function that it returns is called.
func keepReading(t *testing.T, c *client.Client) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	calls.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			calls.Go(func() { client.LatestFromServers(ctx, c) })
		}
	})
	return func() {
		cancel()
		calls.Wait()
	}
}

func TestALateBeaconStartsNoStampede(t *testing.T) {
	bubble(t, "rounds that stay a little late cost no handshake", func(t *testing.T) {
		all := startMirrors(t, 5, lateBy(9, lagOf(400*time.Millisecond)))
		c := all.client()
		watch(t, c, 1, 8, step)
		watch(t, c, 9, 20, 400*time.Millisecond+step)
		if got := all.handshakes(); got != 5 {
			t.Errorf("%d handshakes", got)
		}
	})
	bubble(t, "nor does one that is as late as the beacon may be, however many reads there are", func(t *testing.T) {
		const late = 2500 * time.Millisecond
		lag := lagOf(late)
		all := startMirrors(t, 8, lateBy(20, lag))
		c := all.client()
		watch(t, c, 1, 2, step)
		defer keepReading(t, c)()
		watch(t, c, 3, 19, step)
		before := all.dials()
		watch(t, c, 20, 20, late+step)
		lag.Store(0)
		watch(t, c, 21, 22, late-period+secondsLag+step)
		if got := all.dials() - before; got > 0 {
			t.Errorf("%d new connections, though no mirror failed", got)
		}
	})
	bubble(t, "a very late round costs the first and the second stream one each, if nobody reads", func(t *testing.T) {
		all := startMirrors(t, 10, stuckAt(8))
		c := all.client()
		watch(t, c, 1, 8, step)
		ctx, cancel := context.WithTimeout(t.Context(), period+5*time.Second)
		defer cancel()
		c.Wait(ctx, 9)
		if got := all.dials(); got > 10+2 {
			t.Errorf("%d connections to 10 mirrors", got)
		}
	})
	// A read may call a round late only on every mirror's word. So what is limited is how often each is troubled.
	for reads, from := range map[string]uint64{"stale": 9, "refused": 1} {
		bubble(t, "a very late round costs few, however many reads are "+reads, func(t *testing.T) {
			var lag atomic.Int64
			var all mirrors
			var asked [10]atomic.Int64
			for i := range asked {
				all = append(all, startMirror(t, func(r *http.Request) (*http.Response, error) {
					if strings.HasSuffix(r.URL.Path, "/latest") {
						asked[i].Add(1)
					}
					return lateBy(from, &lag)(r)
				}))
			}
			c := all.client()
			watch(t, c, 1, 8, step)
			synctest.Wait() // until every mirror has seen round 8, or some would hold it back and rightly be dialled again
			for _, m := range all {
				m.dials.Store(0)
			}
			lag.Store(int64(time.Hour))
			const seconds = 7
			ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
			defer cancel()
			defer keepReading(t, c)()
			c.Wait(ctx, 9)
			var requests int64
			for i, m := range all {
				if requests += asked[i].Load(); m.dials.Load() > 2 { // one for a stream, and one for reads
					t.Errorf("mirror %d was dialled %d times", i, m.dials.Load())
				}
			}
			// Each read asks two mirrors, and all reads together ask each mirror once more a second.
			if requests > 2*10*seconds+10*seconds {
				t.Errorf("%d reads made %d requests", 10*seconds, requests)
			}
		})
	}
	bubble(t, "a client that only reads asks no third mirror", func(t *testing.T) {
		all := startMirrors(t, 8, lateBy(9, lagOf(2500*time.Millisecond)))
		advanceTo(1)
		defer keepReading(t, all.client())()
		advanceTo(20)
		if got := all.dials(); got != 2 {
			t.Errorf("%d connections", got)
		}
	})
	bubble(t, "in a halt, one request is held at each mirror", func(t *testing.T) {
		f := newFleet(slices.Repeat([]server{stuckAt(0)}, 22)...)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		go f.client().Wait(ctx, 1)
		var sum, samples int64
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			sum, samples = sum+f.open.Load(), samples+1
		}
		if atOnce := float64(sum) / float64(samples); atOnce > 22 {
			t.Errorf("%.1f requests were held at a time", atOnce)
		}
	})
}

// Round 9 is a second late. The reading goroutine is held up just as it finds its answer stale, and the round comes meanwhile.
func TestARefusalThatCrossesItsRoundCostsNoHandshake(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		var answered atomic.Bool
		all := startMirrors(t, 2, func(r *http.Request) (*http.Response, error) {
			answered.Store(strings.HasSuffix(r.URL.Path, "/latest"))
			return lateBy(9, lagOf(time.Second))(r)
		})
		c := all.client(client.WithClock(func() time.Time {
			if answered.Swap(false) {
				time.Sleep(2 * step)
			}
			return time.Now()
		}))
		watch(t, c, 1, 8, step)
		synctest.Wait()                                          // until the streams hold their connections again
		chaintest.Must(client.GetFromServers(t.Context(), c, 1)) // which opens the connection for reads
		go c.Wait(t.Context(), 9)
		time.Sleep(time.Until(c.Due(9)) + time.Second - step)
		before := all.dials()
		r, err := client.LatestFromServers(t.Context(), c)
		if wantRound(t, 9, r, err); all.dials() > before {
			t.Errorf("%d new connections, though no mirror failed", all.dials()-before)
		}
	})
}

func TestARunningClientStillFindsTheOneGoodServer(t *testing.T) {
	for kind, bad := range map[string]server{"silent": silent, "stale": stuckAt(8), "dead": dead} {
		start := func(t *testing.T) *client.Client {
			turning := func(r *http.Request) (*http.Response, error) {
				if current() <= 8 {
					return honest(r)
				}
				return bad(r)
			}
			advanceTo(8)
			c := newFleet(turning, turning, turning, turning, turning, honest).client()
			watch(t, c, 8, 8, period/2)
			advanceTo(12)
			return c
		}
		allowed := period/2 + 4*3*time.Second + 10*step // for four more servers
		if kind == "dead" {
			allowed = period / 2
		}
		bubble(t, kind+"/waiting", func(t *testing.T) { watch(t, start(t), 12, 12, allowed) })
		bubble(t, kind+"/reading", func(t *testing.T) {
			c := start(t)
			for _, err := c.Latest(t.Context()); err != nil; _, err = c.Latest(t.Context()) {
				if time.Since(c.Due(12)) > allowed {
					t.Fatal(err)
				}
				time.Sleep(step)
			}
		})
	}
}

func TestSlowServersAreNotGivenAHandshakeForEveryRead(t *testing.T) {
	bubble(t, "handshakes are slow", func(t *testing.T) {
		advanceTo(1)
		all := startMirrors(t, 4, honest)
		c := all.client()
		for _, m := range all {
			m.silent.Store(true)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		var reads sync.WaitGroup
		for range 20 {
			reads.Go(func() { c.Get(ctx, 1) })
		}
		time.Sleep(2 * time.Second)
		for i, m := range all {
			if got := m.dials.Load(); got > 1 {
				t.Errorf("mirror %d was dialled %d times", i, got)
			}
		}
		reads.Wait()
	})
	bubble(t, "answers are slow", func(t *testing.T) {
		advanceTo(1)
		all := mirrors{startMirror(t, slow(300*time.Millisecond, honest)), startMirror(t, slow(3*time.Second, honest))}
		c := all.client()
		for range 5 {
			r, err := c.Get(t.Context(), 1)
			wantRound(t, 1, r, err)
			time.Sleep(4 * time.Second)
		}
		if got := all[1].handshakes.Load(); got > 1 {
			t.Errorf("the slower mirror made %d handshakes", got)
		}
	})
	bubble(t, "a held request does not keep the turn", func(t *testing.T) {
		all := startMirrors(t, 2, honest)
		all[0].silent.Store(true)
		c := all.client()
		var waits sync.WaitGroup
		for range 20 {
			waits.Go(func() { watch(t, c, 1, 1, 250*time.Millisecond) })
		}
		waits.Wait()
	})
}

func TestAServerCannotTeachAClientToWait(t *testing.T) {
	bubble(t, "", func(t *testing.T) {
		var lag atomic.Int64
		c := newFleet(lateBy(1, &lag), honest).client()
		for number := uint64(1); number <= 40; number++ {
			lag.Store(int64(number) * int64(15*time.Millisecond))
			watch(t, c, number, number, 250*time.Millisecond)
		}
		watch(t, c, 41, 41, secondsLag+step)
	})
}

func TestServersThatGiveTheGenesisSlowlyCostTheFirstReadUnderASecond(t *testing.T) {
	byEitherRule(t, "", true, func(t *testing.T, rule client.Option, limit time.Duration) {
		advanceTo(2)
		bad := func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/v1/info") {
				return slow(700*time.Millisecond, honest)(r)
			}
			return silent(r)
		}
		f := newFleet(bad, bad, bad, bad, bad, bad, bad, honest)
		c, err := client.Dial(t.Context(), beacon.Hash(network().Hash()), f.urls(), f.option(), client.InOrder(f.urls()), rule)
		if err != nil {
			t.Fatal(err)
		}
		start := time.Now()
		if _, err := c.Get(t.Context(), 1); err != nil || time.Since(start) >= limit {
			t.Errorf("got %v after %v", err, time.Since(start))
		}
	})
}

func TestAWrongClockDelaysNothing(t *testing.T) {
	for _, skew := range []time.Duration{0, -700 * time.Millisecond, -15 * time.Second, -time.Hour, 2200 * time.Millisecond, time.Hour} {
		bubble(t, fmt.Sprint("off by ", skew), func(t *testing.T) {
			lag := lagOf(1900 * time.Millisecond)
			all := startMirrors(t, 2, lateBy(16, lag))
			c := all.client(client.WithClock(func() time.Time { return time.Now().Add(skew) }))
			advanceTo(9)
			start := time.Now()
			watch(t, c, 2, 9, time.Hour)
			if took := time.Since(start); took > 0 {
				t.Errorf("catching up took %v", took)
			}
			watch(t, c, 10, 15, step)
			// A late round must not put off the one after it.
			watch(t, c, 16, 16, period)
			lag.Store(0)
			watch(t, c, 17, 30, step)
			all[0].silent.Store(true)
			watch(t, c, 31, 31, secondsLag+step)
		})
	}
}

func TestAMirrorThatDawdlesLosesItsRank(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		var lag atomic.Int64
		c := newFleet(lateBy(1, &lag), honest).client()
		for number := uint64(1); number <= 40; number++ {
			lag.Store(int64(number) * int64(15*time.Millisecond))
			watch(t, c, number, number, 250*time.Millisecond)
		}
		watch(t, c, 41, 41, step)
	})
}
