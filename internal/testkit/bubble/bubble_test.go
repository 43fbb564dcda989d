package bubble

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"
)

// onBoth holds connections in memory to what the kernel's do.
func onBoth(t *testing.T, f func(t *testing.T, l net.Listener, near, far net.Conn)) {
	play := func(t *testing.T) {
		l := must(Listen("127.0.0.1:0"))
		defer l.Close()
		near := must(Dial(t.Context(), "tcp", l.Addr().String()))
		defer near.Close()
		far := must(l.Accept())
		defer far.Close()
		if _, isKernels := near.(*net.TCPConn); isKernels != (time.Now().Year() > 2000) {
			t.Fatalf("at %v it gives a %T", time.Now(), near)
		}
		f(t, l, near, far)
	}
	t.Run("sockets", play)
	t.Run("memory", func(t *testing.T) { Test(t, play) })
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestBytesArriveWholeAndInOrderAfterAClose(t *testing.T) {
	onBoth(t, func(t *testing.T, _ net.Listener, near, far net.Conn) {
		sent, sizes := make([]byte, 8*room), rand.New(rand.NewPCG(1, 2))
		rand.NewChaCha8([32]byte{}).Read(sent)
		go func() {
			for rest := sent; len(rest) > 0; {
				rest = rest[must(near.Write(rest[:min(len(rest), sizes.IntN(2*room))])):]
			}
			near.Close()
		}()
		if got := must(io.ReadAll(far)); !bytes.Equal(got, sent) {
			t.Errorf("%d of %d bytes came, or they differ", len(got), len(sent))
		}
		if near.LocalAddr().String() != far.RemoteAddr().String() {
			t.Errorf("%v is seen as %v", near.LocalAddr(), far.RemoteAddr())
		}
	})
}

func TestADeadlineEndsAWaitUntilItIsLifted(t *testing.T) {
	onBoth(t, func(t *testing.T, _ net.Listener, near, far net.Conn) {
		near.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
		if _, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a read of nothing: %v", err)
		}
		near.SetWriteDeadline(time.Now().Add(10 * time.Millisecond))
		if _, err := near.Write(make([]byte, 64<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a write that nobody reads: %v", err)
		}
		near.SetDeadline(time.Time{})
		must(far.Write([]byte{1}))
		must(near.Read(make([]byte, 1)))
	})
}

func TestAnAddressHasOneListenerAtATime(t *testing.T) {
	onBoth(t, func(t *testing.T, l net.Listener, _, _ net.Conn) {
		address := l.Addr().String()
		if _, err := Listen(address); !errors.Is(err, syscall.EADDRINUSE) {
			t.Errorf("a second listener: %v", err)
		}
		queued := must(Dial(t.Context(), "tcp", address))
		defer queued.Close()
		l.Close()
		if _, err := queued.Read(make([]byte, 1)); err == nil {
			t.Error("a connection that was never accepted gave a byte")
		}
		if _, err := Dial(t.Context(), "tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a call after the close: %v", err)
		}
		must(Listen(address)).Close()
	})
}

func TestTheClockMovesWhileARequestWaits(t *testing.T) {
	Test(t, func(t *testing.T) {
		server := NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(24 * time.Hour) }))
		defer server.Close()
		began := time.Now()
		must(Client.Get(server.URL)).Body.Close()
		if took := time.Since(began); took != 24*time.Hour {
			t.Errorf("it took %v", took)
		}
	})
}
