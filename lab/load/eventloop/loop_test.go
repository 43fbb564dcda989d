package eventloop

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/chaos/rig"
)

func TestTimersFireOnceAtTheirLastSetting(t *testing.T) {
	l, now := chaintest.Must(New()), time.Now()
	var fired []string
	timer := func(name string, milliseconds ...time.Duration) *Timer {
		timer := l.NewTimer(func() { fired = append(fired, name) })
		for _, ms := range milliseconds {
			timer.Set(now.Add(ms * time.Millisecond))
		}
		return timer
	}
	timer("put off", 1, 40)
	timer("brought forward", 9000, 0)
	timer("stopped", 2).Stop()
	l.NewTimer(l.Stop).Set(now.Add(50 * time.Millisecond))
	l.Run(t.Context())
	if !slices.Equal(fired, []string{"brought forward", "put off"}) {
		t.Error(fired)
	}
}

// An echo returns whole blocks, of a size that no read has.
type echo struct{ *Socket }

const block = 100_001

func (echo) Broken() {}

func (e echo) Received(data []byte) int {
	if len(data) < block {
		return 0
	}
	e.Write(data[:block])
	return block
}

// The client reads nothing until it has sent more than the kernel will hold for it.
func TestNoByteIsLostWhenASocketIsFull(t *testing.T) {
	pem := chaintest.Must(rig.Certificate())
	config := &tls.Config{Certificates: []tls.Certificate{chaintest.Must(tls.X509KeyPair(pem, pem))}, InsecureSkipVerify: true}
	for _, secure := range []func(net.Conn) *tls.Conn{nil, func(c net.Conn) *tls.Conn { return tls.Server(c, config) }} {
		listener, l := apitest.Listen(), chaintest.Must(New())
		defer listener.Close()
		sent, got := make([]byte, 150*block), make([]byte, 150*block)
		rand.Read(sent)
		go func() {
			client := chaintest.Must(net.Dial("tcp", listener.Addr().String()))
			defer client.Close()
			client.SetDeadline(time.Now().Add(time.Minute))
			if secure != nil {
				client = tls.Client(client, config)
			}
			client.Write(sent)
			io.ReadFull(client, got)
			l.Post(l.Stop)
		}()
		socket := chaintest.Must(Take(chaintest.Must(listener.Accept()).(*net.TCPConn), secure))
		l.Add(socket, echo{socket})
		l.Run(t.Context())
		if !bytes.Equal(sent, got) {
			t.Errorf("with TLS %v, other bytes came back", secure != nil)
		}
	}
}

// A caller puts its request off until the loop is free, as the load's waiters do.
type caller struct {
	echo
	dialled func()
}

func (c caller) Dialled(error) { c.dialled() }

// A crowd whose requests waited behind its handshakes gave each connection up as soon as it had paid for it.
func TestACrowdsRequestsDoNotWaitForItsOtherHandshakes(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	var accepted atomic.Int64
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			accepted.Add(1)
		}
	}
	server.StartTLS()
	defer server.Close()
	l, to := chaintest.Must(New()), server.Listener.Addr().(*net.TCPAddr).AddrPort()
	secure := func(c net.Conn) *tls.Conn { return tls.Client(c, &tls.Config{InsecureSkipVerify: true}) }
	const crowd = 100
	left := crowd
	dialled := func() {
		waiting := len(l.dials)
		for range 2 * taskChunk { // other clients' requests
			l.Defer(func() {})
		}
		l.Defer(func() {
			if begun := waiting - len(l.dials); begun > 0 {
				t.Errorf("%d dials went before a request", begun)
			}
			if left--; left == 0 {
				l.Stop()
			}
		})
	}
	for range crowd {
		l.Dial(netip.Addr{}, to, secure, caller{dialled: dialled}).Close()
		l.Dial(netip.Addr{}, to, secure, caller{dialled: dialled})
	}
	l.NewTimer(l.Stop).Set(time.Now().Add(time.Minute))
	l.Run(t.Context())
	if left != 0 || accepted.Load() != crowd {
		t.Errorf("%d requests were not made, and the server had %d connections for %d", left, accepted.Load(), crowd)
	}
}
