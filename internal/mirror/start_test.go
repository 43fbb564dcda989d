package mirror_test

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/apitest"
)

// The other upstream keeps the request waiting, as does a mirror that has just started with no genesis.
func TestAnUpstreamIsAskedForTheGenesisAgainWhileAnotherHangs(t *testing.T) {
	node := apitest.Start(t)
	node.Open(4)
	var hanging atomic.Bool
	var once sync.Once
	other := proxy(t, node.URL, func(r *http.Request, body []byte) []byte {
		once.Do(func() {
			hanging.Store(true)
			<-r.Context().Done()
			hanging.Store(false)
		})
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
}
