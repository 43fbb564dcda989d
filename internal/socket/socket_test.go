package socket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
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
	return New(dialled), New(accepted)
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

func TestDeadlinesAndFailuresAreReported(t *testing.T) {
	a, b := pair(t)
	a.SetDeadline(time.Now().Add(10 * time.Millisecond))
	much := make([]byte, 32<<20)
	if n, err := a.Write(much); n == len(much) || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a write that nobody reads took %d bytes: %v", n, err)
	}
	if n, err := a.Read(much); n != 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a late read gave %d bytes: %v", n, err)
	}
	a.SetDeadline(time.Time{})
	b.Close()
	if _, err := a.Write(much); err == nil {
		t.Error("a write to a closed peer succeeded")
	}
}
