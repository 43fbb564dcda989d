package mesh

import (
	"net"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestTheKernelTimesTheTripAtBothEnds(t *testing.T) {
	listener := chaintest.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialled := chaintest.Must(net.Dial("tcp", listener.Addr().String()))
	defer dialled.Close()
	accepted := chaintest.Must(listener.Accept())
	defer accepted.Close()
	for _, conn := range []net.Conn{dialled, accepted} {
		for range 20 { // so that one stall of the machine does not set the least
			chaintest.Must(conn.Write([]byte{1}))
		}
		if trip := leastTrip(conn); trip <= 0 || trip >= farTrip {
			t.Errorf("on loopback, a trip takes %v", trip)
		}
	}
}

func TestOnlyFarPeersThatAreLinkedCount(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		a, b := w.member(0), w.member(1)
		w.member(2)
		settle()
		if far := a.FarPeers(); far != 0 {
			t.Fatalf("%d peers are far, by links that no kernel has timed", far)
		}
		a.link(1, Fast).far = true
		a.linkChanges.Add(1)
		if far := a.FarPeers(); far != 1 {
			t.Errorf("%d peers are far, not 1", far)
		}
		b.stop()
		if settle(); a.FarPeers() != 0 {
			t.Error("a peer that has gone still counts")
		}
	})
}
