package mirror_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
)

// The other upstream keeps the request waiting, as does a mirror that has just started with no genesis.
func TestAnUpstreamIsAskedForTheGenesisAgainWhileAnotherHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		node := apitest.Start(t)
		node.Open(4)
		var hanging atomic.Bool
		var isAsked atomic.Bool
		givenUp := make(chan struct{}) // a wait for a sync.Once would stop the clock
		other := proxy(t, node.URL, func(r *http.Request, body []byte) []byte {
			if !isAsked.Swap(true) {
				hanging.Store(true)
				<-r.Context().Done()
				hanging.Store(false)
				close(givenUp)
			}
			<-givenUp
			return nil
		})
		pin := proxy(t, node.URL, func(r *http.Request, body []byte) []byte {
			if strings.HasSuffix(r.URL.Path, "/v1/info") && !hanging.Load() {
				return nil
			}
			return body
		})
		c := config(t.TempDir(), node.Now, pin, other)
		c.Pinned = pin
		start(t, c).matches(4)
	})
}
