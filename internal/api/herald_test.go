package api

import (
	"bytes"
	"io"
	"net"
	"testing"

	"tallyglass.example/tallyglass/internal/chaintest"
)

func TestTheHeraldLeavesAFullSocketToItsOwner(t *testing.T) {
	l := chaintest.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	client := chaintest.Must(net.Dial("tcp", l.Addr().String()))
	defer client.Close()
	socket := chaintest.Must(l.Accept())
	x := new(door).newExchange(socket, nil)
	x.seat = seat{form: asEvent, wake: make(chan struct{}, 1)}

	event := make([]byte, 32<<20) // more than a socket holds
	io.ReadFull(chaintest.Random(1), event)
	empty := newDocument(nil, typeJSON)
	if done := deliver(&rendered{json: empty, binary: empty, event: event}, []*exchange{x}); len(done) > 0 || len(x.seat.wake) != 1 {
		t.Fatal("the owner was not woken at once")
	}
	socket.Close()
	if got := chaintest.Must(io.ReadAll(client)); !bytes.Equal(append(got, x.seat.rest...), event) {
		t.Errorf("%d bytes sent and %d left are not the event", len(got), len(x.seat.rest))
	}
}
