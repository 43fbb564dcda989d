package mesh

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/tlstest"
)

// The error shows which check came first: that of the kind of key, or that of the signature.
func TestACostlyKeyIsRefusedBeforeItsSignatureIsChecked(t *testing.T) {
	m := chaintest.Must(New(Config{Chain: four().Chain}))
	costly := baseConfig()
	costly.Certificates, costly.NextProtos = []tls.Certificate{tlstest.CostlyCertificate()}, []string{CallProtocol(m.Chain)}

	listener := chaintest.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	connect := func() (near, far net.Conn) {
		return chaintest.Must(net.Dial("tcp", listener.Addr().String())), chaintest.Must(listener.Accept())
	}

	near, far := connect()
	defer far.Close()
	go io.Copy(io.Discard, tls.Client(near, costly))
	if err := tls.Server(far, m.serverConfig()).Handshake(); !errors.Is(err, errKindOfKey) {
		t.Errorf("a caller was refused with: %v", err)
	}

	near, far = connect()
	go io.Copy(io.Discard, tls.Server(far, costly))
	if _, err := m.Call(t.Context(), near, nil); !errors.Is(err, errKindOfKey) {
		t.Errorf("a member that was called was refused with: %v", err)
	}
}

func TestLargeCallsAreReadSlowlyAndDoNotHoldUpSmallOnes(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		const size, calls = 100_000, 20
		w.configure = func(c *Config) { c.MaxCall, c.Answer = size, func([]byte) []byte { return nil } }
		m, start := w.member(1), time.Now()
		call := func(size int) time.Duration {
			before := time.Now()
			chaintest.Must(m.Call(t.Context(), chaintest.Must(w.dial(t.Context(), 1)), make([]byte, size)))
			return time.Since(before)
		}
		for range calls {
			call(size)
		}
		if speed := (calls - 2) * size / time.Since(start).Seconds(); speed > callsPart*m.speed() || call(1000) > 0 {
			t.Errorf("they were read at %.0f bytes a second, or a small one waited", speed)
		}
	})
}
