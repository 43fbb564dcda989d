package keeper

import (
	"io"
	"net"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The end of repair mode clears SO_REUSEADDR, and such a socket holds its port for a minute after it is closed.
func TestAMirrorCanListenAgainAfterAStreamWasGivenBack(t *testing.T) {
	needRoot(t)
	l := chaintest.Must(net.Listen("tcp", "127.0.0.1:0"))
	client := chaintest.Must(net.Dial("tcp", l.Addr().String()))
	defer client.Close()
	conn := chaintest.Must(l.Accept())
	chaintest.Must(conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		chaintest.Must(0, descriptor(fd).freeze())
		chaintest.Must(0, descriptor(fd).thaw())
	})
	conn.Close()
	l.Close()
	io.ReadAll(client)
	again, err := net.Listen("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	again.Close()
}
