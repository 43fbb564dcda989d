package apitest

import (
	"net/http"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Wires hold the servers of a test in a bubble of testing/synctest, and stop them when it ends.
type Wires struct{ t *testing.T }

// NewWires must be called in the bubble.
func NewWires(t *testing.T) *Wires {
	t.Cleanup(func() { time.Sleep(time.Hour) }) // for the clients' last requests to end
	return &Wires{t}
}

// Live is [Live] by the bubble's clock.
func (w *Wires) Live(network *chaintest.Network, last uint64) (url string) {
	return w.live(network, last, 0)
}

// LiveAhead is [Wires.Live], but seals each block while the one before it runs, as postmarks need.
func (w *Wires) LiveAhead(network *chaintest.Network, last uint64) (url string) {
	return w.live(network, last, 1)
}

func (w *Wires) live(network *chaintest.Network, last, ahead uint64) (url string) {
	url, stop := liveAt(w.t.Context(), Listen(), network, last, ahead)
	w.t.Cleanup(stop)
	return url
}

// Serve starts any other server.
func (w *Wires) Serve(handler http.Handler) (url string) {
	l, server := Listen(), &http.Server{Handler: handler}
	go server.Serve(l)
	w.t.Cleanup(func() { server.Close() })
	return "http://" + l.Addr().String()
}

// Client reaches these servers, and none outside a bubble.
func (w *Wires) Client() *http.Client { return &http.Client{Transport: w} }

// RoundTrip makes the wires a client's transport.
func (w *Wires) RoundTrip(r *http.Request) (*http.Response, error) {
	return bubble.Transport.RoundTrip(r)
}
