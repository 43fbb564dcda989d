package member

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A forwarded connection seems to lead to another address than it does.
type forwarded struct {
	net.Conn
	to net.Addr
}

func (f forwarded) RemoteAddr() net.Addr { return f.to }

func TestACallShowsWhichNamesLeadToOneMachine(t *testing.T) {
	n := chaintest.New(1, 7, spec.Params{})
	addresses := map[string]string{}
	pipe, _ := net.Pipe()
	seeming := map[string]net.Addr{
		"forwarded": &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 7400},
		"piped":     pipe.RemoteAddr(), "piped too": pipe.RemoteAddr(),
	}
	dial := func(ctx context.Context, name string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addresses[name])
		if seeming[name] != nil && err == nil {
			conn = forwarded{conn, seeming[name]}
		}
		return conn, err
	}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	listen := func(names ...string) *member {
		listener, l := chaintest.Must(net.Listen("tcp", "127.0.0.1:0")), newLinks()
		t.Cleanup(func() { listener.Close() })
		for _, name := range names {
			addresses[name] = listener.Addr().String()
		}
		m := &member{openAmong(t, n, l), l}
		m.Dial = dial
		chaintest.Must(0, m.connect(listener))
		return m
	}
	m, peer := listen("own", "forwarded"), listen("peer", "leaver", "piped", "piped too")
	running.Go(func() { m.mesh.Run(ctx) })
	running.Go(func() { peer.mesh.Run(ctx) })
	for name := range addresses {
		chaintest.Must(m.Call(ctx, name, &wire.WantLineage{}))
	}
	for pair, want := range map[[2]string]int{
		{"own", "forwarded"}: 1, {"peer", "leaver"}: 1, {"own", "peer"}: 2, {"piped", "piped too"}: 2,
	} {
		if got := len(slices.Compact([]string{m.machineOf(pair[0]), m.machineOf(pair[1])})); got != want {
			t.Errorf("%v count as %d", pair, got)
		}
	}
}
