package mirror_test

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// only relays to a server the requests that allow picks, and refuses the rest.
func only(t *testing.T, target string, allow func(*http.Request) bool) string {
	relay := httputil.NewSingleHostReverseProxy(chaintest.Must(url.Parse(target)))
	relay.Transport = bubble.Transport
	relay.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	s := bubble.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if allow(r) {
			relay.ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	t.Cleanup(s.Close)
	return s.URL
}

// A true block from far ahead leaves a hole in the seals. The honest upstream answers only what a mirror waits for.
func TestABlockFromFarAheadDoesNotHoldUpTheComingSeals(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		node, dir := apitest.Start(t), t.TempDir()
		node.Open(4)
		m := start(t, config(dir, node.Now, node.URL))
		m.complete()
		m.stop()

		node.Seal(6)
		m = start(t, config(dir, node.Now, only(t, node.URL, func(r *http.Request) bool {
			return apitest.Asks(r, history.Blocks) || apitest.AsksFor(r, history.Seals, 2) && r.URL.Query().Has("wait")
		})))
		m.awaitStatus(fmt.Sprintf("/v1/epochs/%d/seal", net.FirstEpoch(6)), 200)
		m.stop()

		m = start(t, config(dir, node.Now, only(t, node.URL, func(r *http.Request) bool { return r.URL.Query().Has("wait") })))
		node.Open(16)
		m.awaitStatus("/v1/rounds/16", 200)
	})
}
