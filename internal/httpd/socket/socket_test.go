package socket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"testing"
)

func pair(t *testing.T) (a, b *Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dialled, errDial := net.Dial("tcp", l.Addr().String())
	accepted, errAccept := l.Accept()
	if err := errors.Join(errDial, errAccept); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialled.Close(); accepted.Close() })
	return New(dialled, nil), New(accepted, nil)
}

func TestMoreThanASocketHoldsArrivesWhole(t *testing.T) {
	a, b := pair(t)
	sent := make([]byte, 16<<20)
	rand.Read(sent)
	go func() {
		a.Write(sent[a.TryWrite(sent):])
		a.CloseWrite()
	}()
	if got, err := io.ReadAll(b); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("got %d bytes of %d: %v", len(got), len(sent), err)
	}
}
