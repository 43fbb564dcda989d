package apitest

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Wires join clients to servers without sockets, so that both can be in one bubble of testing/synctest.
// Its clock stands still while anything computes or writes, so no busy machine can make a server late.
type Wires struct {
	t         *testing.T
	transport http.Transport
	listeners sync.Map // by address
	ports     atomic.Int32
}

// NewWires must be called in the bubble. Its servers stop when the test ends.
func NewWires(t *testing.T) *Wires {
	w := &Wires{t: t}
	w.transport.DialContext = w.dial
	t.Cleanup(func() { time.Sleep(time.Hour) }) // for the clients' last requests to end
	return w
}

// Live is [Live] by the bubble's clock.
func (w *Wires) Live(network *chaintest.Network, last uint64) (url string) {
	url, stop := liveAt(w.t.Context(), w.listen(), network, last)
	w.t.Cleanup(stop)
	return url
}

// Serve starts any other server.
func (w *Wires) Serve(handler http.Handler) (url string) {
	l, server := w.listen(), &http.Server{Handler: handler}
	go server.Serve(l)
	w.t.Cleanup(func() { server.Close() })
	return "http://" + l.Addr().String()
}

// Client reaches these servers, and no others.
func (w *Wires) Client() *http.Client { return &http.Client{Transport: w} }

// RoundTrip makes the wires a client's transport.
func (w *Wires) RoundTrip(r *http.Request) (*http.Response, error) { return w.transport.RoundTrip(r) }

func (w *Wires) listen() net.Listener {
	l := &pipeListener{port: int(w.ports.Add(1)), conns: make(chan net.Conn)}
	l.open, l.close = context.WithCancel(context.Background())
	w.listeners.Store(l.Addr().String(), l)
	return l
}

func (w *Wires) dial(_ context.Context, _, address string) (net.Conn, error) {
	found, ok := w.listeners.Load(address)
	if !ok {
		return nil, net.ErrClosed
	}
	l := found.(*pipeListener)
	near, far := net.Pipe()
	select {
	case l.conns <- far:
		return near, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

type pipeListener struct {
	port  int
	conns chan net.Conn
	open  context.Context
	close context.CancelFunc
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: l.port} }
func (l *pipeListener) Close() error   { l.close(); return nil }

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}
