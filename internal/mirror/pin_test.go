package mirror_test

import (
	"bytes"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/mirror"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func pinningLast(c mirror.Config) mirror.Config {
	c.Pinned = c.Upstreams[len(c.Upstreams)-1].URL
	return c
}

// withASecondHonest returns another mirror's settings. It has a bad upstream and an honest one, and gets a third.
func withASecondHonest(t *testing.T, c mirror.Config) mirror.Config {
	bad, honest := c.Upstreams[0].URL, c.Upstreams[1].URL
	other := config(t.TempDir(), c.Now, bad, honest, proxy(t, honest, same))
	other.Hash = c.Hash
	return other
}

func fourHonest(t *testing.T, member string, slowness time.Duration) (urls []string) {
	for range 4 {
		urls = append(urls, proxy(t, member, func(r *http.Request, body []byte) []byte {
			delay.Sleep(r.Context(), slowness)
			return body
		}))
	}
	return urls
}

// wantNoRound lets a mirror hold many hearings. asked counts its requests for lineage.
func wantNoRound(t *testing.T, m running, asked *atomic.Int32, last uint64) {
	t.Helper()
	began := time.Now()
	apitest.Eventually(t, "it has asked again and again", func() bool {
		for _, round := range []uint64{1, last} {
			if apitest.Get(fmt.Sprint(m.url, "/v1/rounds/", round)).Status == 200 {
				t.Fatalf("it serves round %d on the word of one upstream in two", round)
			}
		}
		return asked.Load() > 3 && time.Since(began) > 2*hearing.Patience
	})
}

func TestAMirrorThatHearsOnlyItsFirstUpstreamTakesNothing(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c, truth := startBesideThieves(t, false, time.Minute)
		var asked atomic.Int32
		c.Upstreams = config("", nil, counting(t, c.Upstreams[0].URL, &asked), c.Upstreams[1].URL).Upstreams
		c.Upstreams = append(c.Upstreams, c.Upstreams[0]) // nor does a repeat count
		wantNoRound(t, start(t, c), &asked, truth.RoundsThrough(7))
	})
}

func TestAFirstUpstreamDoesNotOutvoteFourHonestOnes(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		p := spec.Params{StartMS: time.Now().Add(-time.Hour).UnixMilli(), RoundsPerEpoch: 2, EpochsPerBlock: 1}
		truth, other := chaintest.New(1, 4, p), chaintest.New(1, 4, p).DealOtherwise()
		for _, n := range []*chaintest.Network{truth, other} {
			n.Change(6, spec.Changes{Renewals: n.Renew(6, 0)})
		}
		member, stopMember := apitest.Live(truth, truth.RoundsThrough(8))
		t.Cleanup(stopMember)
		forger, stopForger := apitest.Live(other, other.RoundsThrough(5))
		t.Cleanup(stopForger)
		for _, slowness := range []time.Duration{100 * time.Millisecond, time.Second} {
			c := config(t.TempDir(), nil, append([]string{forger}, fourHonest(t, member, slowness)...)...)
			c.Hash = truth.Hash()
			m := start(t, c)
			m.awaitStatus(fmt.Sprint("/v1/rounds/", truth.RoundsThrough(8)), 200)
			if !bytes.Equal(m.awaitStatus("/v1/rounds/1", 200).Body, truth.Open(1).JSON()) {
				t.Errorf("round 1 is forged, if the honest ones take %v", slowness)
			}
		}
	})
}

// The honest ones fail at first, which must not count against the store.
func TestNoOneUpstreamEndsASoundMirrorBesideFourHonestOnes(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		p := spec.Params{StartMS: time.Now().Add(-time.Hour).UnixMilli(), RoundsPerEpoch: 2, EpochsPerBlock: 1}
		truth, fork := chaintest.Changing(1, p), chaintest.New(1, 7, p)
		fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
		last := truth.RoundsThrough(8)
		member, stopMember := apitest.Live(truth, last)
		t.Cleanup(stopMember)
		thieves, stopThieves := apitest.Live(fork, 2*last)
		t.Cleanup(stopThieves)
		c := config(t.TempDir(), nil, member)
		c.Hash = truth.Hash()
		m := start(t, c)
		m.awaitStatus(fmt.Sprint("/v1/rounds/", last), 200)
		m.stop()
		for _, pin := range []string{"", thieves} {
			back := time.Now().Add(500 * time.Millisecond)
			failing := proxy(t, member, func(_ *http.Request, body []byte) []byte {
				if time.Now().Before(back) {
					panic(http.ErrAbortHandler)
				}
				return body
			})
			c.Upstreams = config("", nil, append([]string{thieves}, fourHonest(t, failing, 0)...)...).Upstreams
			c.Listener, c.Pinned = apitest.Listen(), pin
			m := start(t, c)
			apitest.Eventually(t, "the thieves have objected", func() bool {
				return m.count("tallyglass_upstream_failures_total", thieves, "invalid") > 0
			})
			time.Sleep(8 * time.Second) // which outlasts the others' time to stand by the store
			m.wantStatus(fmt.Sprint("/v1/rounds/", last), 200)
			m.stop()
		}
	})
}

// The guide's list has 2f + 1 upstreams, and f is 3 here.
func TestAMirrorStartsAndGoesOnWithItsOwnMemberAmongTheDead(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		node, dir, dead := apitest.Start(t), t.TempDir(), "http://127.0.0.1:1/"
		urls := append([]string{dead + "own", dead + "other", silent(t)}, fourHonest(t, node.URL, 0)...)
		for _, round := range []uint64{3, 11} { // the second time it has a folder
			node.Open(round)
			c := config(dir, node.Now, urls...)
			c.Pinned = urls[0]
			m := start(t, c)
			m.awaitStatus("/v1/rounds/latest", 200)
			node.Open(round + 6)
			m.matches(round + 6)
			m.stop()
		}
	})
}
