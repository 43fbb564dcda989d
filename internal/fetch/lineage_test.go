package fetch_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

var anHourAgo = anHourBefore(time.Now())

// beforeBubble is for a chain whose rounds are overdue by a fake clock.
var beforeBubble = anHourBefore(bubble.Start)

func anHourBefore(now time.Time) spec.Params {
	return spec.Params{StartMS: now.Add(-time.Hour).UnixMilli(), RoundsPerEpoch: 2, EpochsPerBlock: 1}
}

// serving serves a network through the rounds of a height, with each answer held up by hold.
func serving(t *testing.T, n *chaintest.Network, height uint64, hold func(*http.Request)) *upstream.Server {
	address, stop := apitest.Live(n, n.RoundsThrough(height))
	t.Cleanup(stop)
	proxy := httputil.NewSingleHostReverseProxy(chaintest.Must(url.Parse(address)))
	proxy.Transport = bubble.Transport
	held := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hold(r)
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(held.Close)
	return apitest.Upstream(held.URL)
}

func atOnce(*http.Request) {}

func restoreFrom(t *testing.T, n *chaintest.Network, servers ...*upstream.Server) (*fetch.Fetcher, error) {
	f := emptyFetcher(t, n, servers...)
	return f, f.Restore(t.Context(), false)
}

func emptyFetcher(t *testing.T, n *chaintest.Network, servers ...*upstream.Server) *fetch.Fetcher {
	chain := n.AtGenesis()
	s := chaintest.Must(store.Open(t.TempDir(), chain, apitest.Quiet))
	t.Cleanup(func() { s.Close() })
	return fetch.New(fetch.Config{
		Chain: chain, Store: s, Servers: servers, Log: apitest.Quiet, Failed: fetch.WarnOf(apitest.Quiet),
	})
}

// The thieves go on as if the genesis's committee had never retired.
func TestARestoreTakesNothingFromOneServerOfThree(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		truth, fork := chaintest.Changing(1, beforeBubble), chaintest.New(1, 7, beforeBubble)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		if testing.Short() { // it gives up only after a minute
			defer time.AfterFunc(3*hearing.Patience, stop).Stop()
		}
		thieves := serving(t, fork, 7, atOnce)
		down := func(*http.Request) { panic(http.ErrAbortHandler) }
		f := emptyFetcher(t, truth, thieves, serving(t, truth, 7, down), serving(t, truth, 7, down))
		err := f.Restore(ctx, false)
		if block := f.Store.Head().Certified; block > 0 || (ctx.Err() == nil && !errors.Is(err, fetch.ErrUnconfirmed)) {
			t.Errorf("it holds block %d, and ended with %v", block, err)
		}
	})
}

func TestARestoreFailsIfEvenASlowServerProvesAnotherLineage(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		truth, fork := chaintest.Changing(1, beforeBubble), chaintest.New(1, 7, beforeBubble)
		fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
		slowly := func(*http.Request) { time.Sleep(1200 * time.Millisecond) }
		_, err := restoreFrom(t, truth, serving(t, fork, 7, atOnce), serving(t, truth, 7, slowly))
		if !errors.Is(err, spec.ErrConflict) {
			t.Errorf("it ended with %v", err)
		}
	})
}

// No block of the new committee exists, and it can make none without the old one's last.
func TestAChainThatHaltedAtItsHandoverIsRestored(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := chaintest.New(1, 4, beforeBubble)
		n.Change(6, spec.Changes{Renewals: n.Renew(6, 0)})
		if f, err := restoreFrom(t, n, serving(t, n, 5, atOnce)); err != nil || f.Lacking() != "" {
			t.Errorf("it lacks %q (error: %v)", f.Lacking(), err)
		}
	})
}

// The good mirror's newest block is taken only after a wait, and the other has denied everything long before that.
func TestAMirrorThatIsBehindDoesNotEndARestoreAtAHandover(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := chaintest.New(1, 4, beforeBubble)
		n.Change(6, spec.Changes{Renewals: n.Renew(6, 0)})
		f, err := restoreFrom(t, n, serving(t, n, 0, atOnce), serving(t, n, 5, atOnce))
		if round := f.Store.Head().Round; err != nil || round != n.RoundsThrough(5) || len(f.Unheard()) > 0 {
			t.Errorf("it reaches round %d, lacks %q, and has not heard %v (error: %v)", round, f.Lacking(), f.Unheard(), err)
		}
	})
}
