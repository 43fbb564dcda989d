package main

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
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
	if _, err := waitOnce(t.Context(), c, 2); err != nil {
		t.Fatal(err)
	}
	apitest.Eventually(t, "every mirror is asked", func() bool { return int(asked.Load()) == len(urls) })
}
