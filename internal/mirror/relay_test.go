package mirror_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func same(_ *http.Request, body []byte) []byte { return body }

// A tile has 120 rounds here, so at round 490 a relay keeps those from 241 on.
func TestRelays(t *testing.T) {
	t.Parallel()
	wantNodes := func(node *apitest.Server, m running, paths ...string) {
		m.t.Helper()
		for _, path := range paths {
			time.Sleep(time.Millisecond) // a relay forgets by the time of use, and a fake clock would stand still
			// The node seals nothing ahead, so a server that has just started cannot vouch for the lineage's total.
			want := bytes.Replace(apitest.Get(node.URL+path).Body, []byte(`"total":0,`), nil, 1)
			if got := apitest.Get(m.url + path); got.Status != 200 || !bytes.Equal(got.Body, want) {
				m.t.Errorf("%s: %d %.200s", path, got.Status, got.Body)
			}
		}
	}

	t.Run("each route reaches the past through two relays, at the first request", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			node := apitest.Start(t)
			node.Open(490)
			for _, path := range []string{
				"/v1/rounds/7", "/v1/rounds/130/transcript", "/v1/rounds?from=100&count=140", "/v1/stream?from=118&count=5",
				"/v1/stream?from=118&count=5&rank=0", "/v1/epochs/3/seal", "/v1/epochs/70/shares", "/v1/tiles/0",
				"/v1/history/claims/2/9", "/v1/lineage?heights=2,40", fmt.Sprint("/v1/draws/", apitest.Claim("registered").ID(net.Hash())),
			} {
				upper := start(t, config("", node.Now, node.URL))
				lower := start(t, config("", node.Now, upper.url))
				lower.awaitStatus("/v1/rounds/latest", 200)
				wantNodes(node, lower, path, "/v1/rounds/latest")
				lower.stop()
				upper.stop()
				if testing.Short() {
					break
				}
			}
		})
	})

	t.Run("a stream with seals reaches the past, and is the node's own", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			node := apitest.Start(t)
			node.Open(490)
			m := start(t, config("", node.Now, node.URL))
			m.awaitStatus("/v1/rounds/latest", 200)
			begins := func(url string) []byte {
				conn := chaintest.Must(bubble.Dial(t.Context(), "tcp", strings.TrimPrefix(url, "http://")))
				defer conn.Close()
				fmt.Fprint(conn, "GET /v1/stream?seals=true&from=100 HTTP/1.1\r\nHost: x\r\n\r\n")
				return chaintest.Must(io.ReadAll(io.LimitReader(chaintest.Must(http.ReadResponse(bufio.NewReader(conn), nil)).Body, 30_000)))
			}
			if got := begins(m.url); !bytes.Equal(got, begins(node.URL)) || !bytes.Contains(got, []byte("event: seal\ndata: 33 0 ")) {
				t.Errorf("it begins with %.300q", got)
			}
		})
	})

	t.Run("a liar's past is not served, and a silent upstream holds nothing up", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			node := apitest.Start(t)
			node.Open(490)
			liar := proxy(t, node.URL, func(r *http.Request, body []byte) []byte {
				for _, part := range history.Tables {
					if apitest.AsksFor(r, part, 3) && len(body) > 0 {
						body[len(body)/2] ^= 1
					}
				}
				return body
			})
			c := config("", node.Now, liar, silent(t), node.URL)
			c.Pinned = node.URL
			m := start(t, c)
			m.awaitStatus("/v1/rounds/latest", 200)
			wantNodes(node, m, "/v1/rounds/7/transcript", "/v1/epochs/3/shares")
			alone := start(t, config("", node.Now, liar))
			alone.awaitStatus("/v1/rounds/latest", 200)
			if a := apitest.Get(alone.url + "/v1/rounds/12"); a.Status != 503 {
				t.Errorf("with only the liar: %d %.100s", a.Status, a.Body)
			}
		})
	})

	t.Run("it waits for over half of its list, whichever is first", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			node := apitest.Start(t)
			node.Open(490)
			var asked atomic.Int32
			m := start(t, config("", node.Now, counting(t, node.URL, &asked), node.URL+"/gone"))
			wantWaiting(t, m, &asked)
			if a := apitest.Get(m.url + "/v1/rounds/490"); a.Status == 200 {
				t.Error("it serves on the word of one upstream in two")
			}
			start(t, config("", node.Now, node.URL+"/gone", node.URL, proxy(t, node.URL, same))).awaitStatus("/v1/rounds/latest", 200)
		})
	})

	t.Run("it fetches the past once, and again only if it had no room for it", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			node := apitest.Start(t)
			node.Open(490)
			for room, want := range map[int64]int32{0: 1, 1: 2} {
				var fetches atomic.Int32
				c := config("", node.Now, proxy(t, node.URL, func(r *http.Request, body []byte) []byte {
					if apitest.AsksFor(r, history.Openings, 100) {
						fetches.Add(1)
					}
					return body
				}))
				c.RelayBytes = room
				m := start(t, c)
				m.awaitStatus("/v1/rounds/latest", 200)
				if fetches.Load() != 0 {
					t.Error("it fetched the past unasked")
				}
				wantNodes(node, m, "/v1/rounds/100", "/v1/rounds/101", "/v1/rounds/200", "/v1/rounds/100", "/v1/rounds/latest")
				if fetches.Load() != want {
					t.Errorf("with room %d it fetched a tile %d times, not %d", room, fetches.Load(), want)
				}
			}
		})
	})
}

// The forger shows the true lineage, answers first, and has other values for the first committee's time.
// At round 500 the first tile is too old to be kept, or the relay might hold the true round 100 from its start.
func TestARelayTakesNoForgedPastFromItsQuickestUpstream(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it makes two chains of 500 rounds")
	}
	bubble.Test(t, func(t *testing.T) {
		p := spec.Params{StartMS: time.Now().Add(-time.Hour).UnixMilli(), RoundsPerEpoch: 2, EpochsPerBlock: 10}
		truth, other := chaintest.New(1, 4, p), chaintest.New(1, 4, p).DealOtherwise()
		for _, n := range []*chaintest.Network{truth, other} {
			n.Change(9, spec.Changes{Renewals: n.Renew(9, 0)})
		}
		member, stopMember := apitest.Live(truth, 500)
		t.Cleanup(stopMember)
		forger, stopForger := apitest.Live(other, other.RoundsThrough(8))
		t.Cleanup(stopForger)
		var hidden atomic.Bool
		hidden.Store(true) // from the start, since a relay that hears the forger first asks for that block as a recent one
		slow := func() string {
			return proxy(t, member, func(r *http.Request, body []byte) []byte {
				delay.Sleep(r.Context(), 20*time.Millisecond)
				if hidden.Load() && apitest.AsksFor(r, history.Seals, 6) {
					return nil
				}
				return body
			})
		}
		c := config("", func() time.Time { return truth.Due(500) }, forger, slow(), slow())
		c.Hash = truth.Hash()
		m := start(t, c)
		m.awaitStatus("/v1/rounds/500", 200)
		if a := apitest.Get(m.url + "/v1/rounds/100"); a.Status != 503 {
			t.Fatalf("while only the forger shows that block: %d, and the true round: %v", a.Status, bytes.Equal(a.Body, truth.Open(100).JSON()))
		}
		hidden.Store(false)
		if !bytes.Equal(m.awaitStatus("/v1/rounds/100", 200).Body, truth.Open(100).JSON()) {
			t.Fatal("round 100 is forged")
		}
	})
}
