package mesh

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestTheKernelHoldsLittleThatIsUnsentAndFindsADeadMachine(t *testing.T) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var meshes [2]*Mesh
	heard := make(chan struct{}, 1)
	for _, self := range []int{1, 0} {
		meshes[self] = chaintest.Must(New(Config{
			Chain: four().Chain, Self: self, Key: four().Keys[self].Link, MaxBulkMessage: 1,
			Linked: func(context.Context, int) {}, Answer: func([]byte) []byte { return nil },
			Log:      slog.New(slog.DiscardHandler),
			Listener: chaintest.Must(net.Listen("tcp", "127.0.0.1:0")),
			Deliver:  func(context.Context, int, Lane, []byte) error { delay.Wake(heard); return nil },
			Dial: func(_ context.Context, member int) (net.Conn, error) {
				if member != 1 {
					return nil, net.ErrClosed
				}
				return net.Dial("tcp", meshes[1].Listener.Addr().String())
			},
		}))
		chaintest.Must(0, meshes[self].SetPeers(GenesisPeers(four().Chain, self, four().Keys[self].Link), Sizes{120, 1, 0}))
		running.Go(func() { meshes[self].Run(t.Context()) })
	}
	for len(heard) == 0 {
		meshes[0].Send(Bulk, 1, []byte{1})
		delay.Sleep(t.Context(), 20*time.Millisecond)
	}
	for self, m := range meshes { // one has dialled, and the other has accepted
		for m.link(1-self, Fast) == nil {
			delay.Sleep(t.Context(), 20*time.Millisecond)
		}
		option := func(lane Lane, level, name int) (value int) {
			var err error
			socketOf(m.link(1-self, lane).raw.Conn).Control(func(fd uintptr) {
				value, err = unix.GetsockoptInt(int(fd), level, name)
			})
			if err != nil {
				t.Skip("this kernel has no such option:", err)
			}
			return value
		}
		if limit := option(Bulk, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT); limit != recordSize {
			t.Errorf("the limit is %d", limit)
		}
		for _, buffer := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF} {
			if size := option(Bulk, unix.SOL_SOCKET, buffer); size != 400<<10 {
				t.Errorf("in a large committee, a buffer has %d bytes", size)
			}
		}
		timeout, idle := option(Fast, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT), option(Fast, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
		if timeout != 10_000 || idle != 5 || option(Fast, unix.SOL_SOCKET, unix.SO_KEEPALIVE) == 0 {
			t.Errorf("the fast lane gives up after %d ms, and is probed after %d s or not at all", timeout, idle)
		}
	}
}
