package main

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A command that ends with one round has no later chance to hear of a handover. If it asked only
// two mirrors, and those held a quorum's retired keys, they could forge the round of a draw.
func TestAWaitForOneRoundAsksEveryMirrorForItsLineage(t *testing.T) {
	network := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2})
	upstream, stop := apitest.Live(network, 3)
	t.Cleanup(stop)
	var asked atomic.Int64
	urls := make([]string, 6)
	for i := range urls {
		count := sync.OnceFunc(func() { asked.Add(1) })
		urls[i] = relay(t, upstream, func(path string, body []byte) []byte {
			if strings.HasSuffix(path, "/v1/lineage") {
				count()
			}
			return body
		})
	}
	c := chaintest.Must(client.New(chaintest.Must(beacon.ParseInfo(network.Info())), urls))
	if _, err := c.Wait(t.Context(), 2); err != nil {
		t.Fatal(err)
	}
	apitest.Eventually(t, "every mirror is asked", func() bool { return int(asked.Load()) == len(urls) })
}

func TestTheSoonestClosingTimeFollowsAChangedLookahead(t *testing.T) { findSoonest(t, 1) }

// A mirror that has just restarted names no total until the next block, and in a rolling restart none does.
func TestTheSoonestClosingTimeIsFoundWhileEveryMirrorRestarts(t *testing.T) {
	findSoonest(t, spec.UnknownTotal)
}

func findSoonest(t *testing.T, total uint64) {
	network := chaintest.New(5, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})
	motion := network.Move(nil, nil)
	motion.LookaheadMS = 800_000
	network.Change(2, spec.Changes{Motion: network.Approve(motion)})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		page := network.LineagePage(chaintest.Must(strconv.ParseUint(r.FormValue("from"), 10, 64)), r.FormValue("changes") != "")
		page.Total = total
		w.Write(page.JSON())
	}))
	defer server.Close()
	chain := chaintest.Must(beacon.ParseInfo(network.Info()))
	chaintest.Must(0, chain.VerifyLineage(network.LineageJSON(1, false))) // as any read leaves it
	now := time.Now().Truncate(time.Minute)
	closes, err := cli.Soonest(t.Context(), chaintest.Must(client.New(chain, []string{server.URL})), now)
	if err != nil || closes.Sub(now) < 13*time.Minute {
		t.Errorf("with a lookahead of 800 s, it closes in %v: %v", closes.Sub(now), err)
	}
}

func TestOneForgerDoesNotTurnNotYetIntoAForgery(t *testing.T) {
	network := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2})
	honest, stop := apitest.Live(network, 3)
	t.Cleanup(stop)
	forger := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("{}")) }))
	defer forger.Close()
	var f getFlags
	f.Chain, f.URLs = network.Hash().String(), []string{forger.URL, honest}
	_, err := f.get(t.Context(), []string{"1000"})
	if !errors.Is(err, client.ErrNotYet) || cli.IsInvalid(err) {
		t.Errorf("got %#v", err)
	}
}
