package mesh

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"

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
