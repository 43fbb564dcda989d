package mesh

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestADirectConnectionWaitsForRoomAndHeedsDeadlines(t *testing.T) {
	listener := chaintest.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	sender := direct(chaintest.Must(net.Dial("tcp", listener.Addr().String())))
	receiver := direct(chaintest.Must(listener.Accept()))
	defer receiver.Close()
	limitBuffers(sender, 64<<10)

	receiver.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := receiver.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read of nothing gave %v", err)
	}
	receiver.SetReadDeadline(time.Time{})
	sent := make([]byte, 8<<20)
	rand.Read(sent)
	go func() {
		sender.Write(sent)
		sender.Close()
	}()
	if got, err := io.ReadAll(receiver); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d of %d bytes came, and then %v", len(got), len(sent), err)
	}
}
