package eventloop

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"slices"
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
