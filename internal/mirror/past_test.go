package mirror_test

import (
	"bytes"
	"fmt"
	"io"
	stdnet "net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/mirror"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func (m running) wantBody(path string, want []byte, headers ...string) {
	m.t.Helper()
	if a := apitest.Get(m.url+path, headers...); !bytes.Equal(a.Body, want) {
		m.t.Errorf("%s gives %d %.100s", path, a.Status, a.Body)
	}
}

// A tile has 120 rounds here, and 60 blocks. The first committee retires in the third tile.
func TestARelayLinksARetiredCommitteesPastWithoutAMajority(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it makes two chains of hundreds of blocks")
	}
	const last = 900 // so that the way to round 5 is longer than one step
	p := spec.Params{StartMS: bubble.Start.Add(-time.Hour).UnixMilli(), RoundsPerEpoch: 2, EpochsPerBlock: 1}
	truth, other := chaintest.New(1, 4, p), chaintest.New(1, 4, p).DealOtherwise()
	for _, n := range []*chaintest.Network{truth, other} {
		n.Change(130, spec.Changes{Renewals: n.Renew(130, 0)})
	}
	live := func(t *testing.T, n *chaintest.Network, last uint64) string {
		url, stop := apitest.Live(n, last)
		t.Cleanup(stop)
		return url
	}
	relay := func(urls ...string) mirror.Config {
		c := config("", func() time.Time { return truth.Due(last) }, urls...)
		c.Hash = truth.Hash()
		return c
	}
	for name, bad := range map[string]func(*testing.T) string{
		"dead":    func(*testing.T) string { return "http://127.0.0.1:1" },
		"silent":  silent,
		"forging": func(t *testing.T) string { return live(t, other, other.RoundsThrough(129)) },
	} {
		t.Run("one mirror of two is "+name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				member, bad := live(t, truth, last), bad(t)
				var first atomic.Pointer[string]
				first.Store(&member)
				m := start(t, relay(switching(t, &first), member))
				m.complete()
				first.Store(&bad)
				m.wantBody("/v1/rounds/5", truth.Open(5).JSON())
			})
		})
	}

	t.Run("two relays list each other, and only one of their mirrors is left", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			member := live(t, truth, last)
			var second atomic.Pointer[string]
			second.Store(&member)
			failing := switching(t, &second)
			a := relay()
			b := relay("http://"+a.Listener.Addr().String(), member, failing)
			a.Upstreams = relay("http://"+b.Listener.Addr().String(), member, failing).Upstreams
			ring := []running{start(t, a), start(t, b)}
			for _, m := range ring {
				m.complete()
			}
			second.Store(new("http://127.0.0.1:1"))
			var reads sync.WaitGroup
			for _, m := range ring {
				reads.Go(func() { m.wantBody("/v1/rounds/125", truth.Open(125).JSON()) }) // their starts have used the first tile
			}
			reads.Wait()
		})
	})
}

func TestARelaysPastOutlastsBadMirrorsAndReaders(t *testing.T) {
	t.Parallel()
	t.Run("a mirror that gives one record at a time is left", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			node := apitest.Start(t)
			node.Open(490)
			var drops atomic.Int32
			dripping := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				path := strings.Replace(r.RequestURI, "wait=10000ms", "wait=50ms", 1)
				if before, rest, ok := strings.Cut(path, "/history/openings/1/"); ok && r.URL.RawQuery == "" {
					var end int
					fmt.Sscan(rest, &end)
					path = fmt.Sprintf("%s/history/openings/%d/%d", before, end-1, end)
					drops.Add(1)
				}
				a := apitest.Get(node.URL+path, "Accept", api.Binary)
				w.Header()["Retry-After"] = a.Header["Retry-After"]
				w.WriteHeader(max(a.Status, http.StatusOK))
				w.Write(a.Body)
			}))
			t.Cleanup(dripping.Close)
			m := start(t, config("", node.Now, dripping.URL, node.URL))
			m.complete()
			drops.Store(0)
			m.wantBody("/v1/rounds/100", apitest.Round(100).JSON())
			if drops.Load() > 30 {
				t.Errorf("it took %d records one by one", drops.Load())
			}
		})
	})

	t.Run("a network whose fetches hang yields to another", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			node := apitest.Start(t)
			node.Open(490)
			var hung atomic.Bool
			release := make(chan struct{})
			c := config("", node.Now, proxy(t, node.URL, func(r *http.Request, body []byte) []byte {
				if apitest.AsksFor(r, history.Shares, 50) {
					hung.Store(true)
					<-release
				}
				return body
			}))
			c.Limits, c.Proxies = api.MirrorLimits(), []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
			c.Limits.Workers = 1
			m := start(t, c)
			m.complete()
			var hogs sync.WaitGroup
			var refused atomic.Bool
			for range 24 {
				hogs.Go(func() {
					apitest.Get(m.url+"/v1/epochs/50/shares", "X-Forwarded-For", "192.0.2.1")
					refused.Store(true)
				})
			}
			defer hogs.Wait()
			defer close(release)
			apitest.Eventually(t, "the hog has every worker", func() bool { return hung.Load() && refused.Load() })
			m.wantBody("/v1/rounds/100", apitest.Round(100).JSON(), "X-Forwarded-For", "198.51.100.1")
		})
	})
}

// smallBuffers keep the kernel from taking a whole answer while its reader pauses.
type smallBuffers struct{ stdnet.Listener }

func (l smallBuffers) Accept() (stdnet.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		err = conn.(*stdnet.TCPConn).SetWriteBuffer(4096)
	}
	return conn, err
}

func TestARelayFinishesARangeThatItHasForgottenMeanwhile(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it makes 850 rounds")
	}
	node := apitest.Start(t)
	node.Open(360)
	c := config("", node.Now, node.URL)
	c.Listener, c.Limits = smallBuffers{c.Listener}, api.MirrorLimits()
	c.Limits.WriteTimeout = time.Hour // a busy machine may take long over the new rounds
	m := start(t, c)
	m.complete()
	const path = "/v1/rounds?from=1&count=360"
	answer := chaintest.Must(bubble.Client.Get(m.url + path))
	defer answer.Body.Close()
	node.Open(850)
	m.awaitStatus("/v1/rounds/850", 200)
	m.complete()
	got, err := io.ReadAll(answer.Body)
	if want := apitest.Get(node.URL + path).Body; !bytes.Equal(got, want) {
		t.Errorf("it gave %d of %d bytes (error: %v)", len(got), len(want), err)
	}
}
