package member

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/member/peer/inbox"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

// links is the mesh as a [Transport].
type links struct {
	mesh  *mesh.Mesh
	dial  func(ctx context.Context, name string) (net.Conn, error)
	peers atomic.Pointer[map[int]mesh.Peer]

	answered func(name, machine string) // is told of each call that succeeds; see [Services.machineOf]

	mu sync.Mutex
	// The last paced message of each kind. A block is sent to one peer after
	// another, and again later, and all those queues share one copy of its bytes.
	last map[*route]encoded
}

type encoded struct {
	message wire.Message
	data    []byte
}

func newLinks() *links { return &links{last: map[*route]encoded{}} }

func (l *links) Peers() []int                { return l.mesh.Peers() }
func (l *links) LinkedAt(peer int) time.Time { return l.mesh.LinkedAt(peer) }
func (l *links) Refund(peer, size int)       { l.mesh.Refund(peer, size) }
func (l *links) Refused(peer int) error      { return l.mesh.Refused(peer) }

func (l *links) SetPeers(peers map[int]mesh.Peer, sizes mesh.Sizes) error {
	l.peers.Store(&peers)
	return l.mesh.SetPeers(peers, sizes)
}

func (l *links) dialPeer(ctx context.Context, number int) (net.Conn, error) {
	peer, current := (*l.peers.Load())[number]
	if !current {
		return nil, net.ErrClosed
	}
	return l.dial(ctx, peer.Name)
}

func (l *links) Call(ctx context.Context, name string, message wire.Message) (wire.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, mesh.Patience)
	defer cancel()
	conn, err := l.mesh.Connect(ctx, func(ctx context.Context) (net.Conn, error) { return l.dial(ctx, name) })
	if err != nil {
		return nil, err
	}
	machine := name // unless the connection has an address, which a pipe has not
	if address, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
		machine = address.String()
	}
	answer, own, err := l.mesh.CallAnybody(ctx, conn, wire.Encode(message))
	if err != nil {
		return nil, err
	}
	if own {
		machine = hearing.Itself
	}
	l.answered(name, machine)
	return wire.Parse(answer)
}

func (l *links) Send(message wire.Message, to ...int) {
	if len(to) == 0 {
		return
	}
	r := routeOf(message)
	data := l.encode(r, message)
	drawsLarge := slices.ContainsFunc(r.answers, func(class mesh.Class) bool { return class > mesh.CatchUp })
	for _, peer := range to {
		if drawsLarge {
			l.mesh.Asked(peer)
		}
		if r.class == mesh.Unpaced {
			l.mesh.Send(r.lane, peer, data)
		} else {
			l.mesh.SendPaced(r.class, peer, data)
		}
	}
}

func (l *links) encode(r *route, message wire.Message) []byte {
	if r.class == mesh.Unpaced {
		return wire.Encode(message)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.last[r].message != message {
		l.last[r] = encoded{message, wire.Encode(message)}
	}
	return l.last[r].data
}

// receive parses a peer's message and passes it to in, unless it is a question
// for whose answer there is no room.
func (l *links) receive(ctx context.Context, in Receiver, from int, lane mesh.Lane, data []byte) error {
	message, err := wire.Parse(data)
	if errors.Is(err, wire.ErrUnknown) {
		return nil // the mesh has charged for it, and a penalty would hold up the shares of a later release
	}
	if err != nil {
		return err
	}
	r := routeOf(message)
	if r == nil || r.lane != lane {
		return fmt.Errorf("a %T does not belong on lane %d", message, lane)
	}
	if r.answers != nil {
		answerable := func() bool {
			return !slices.ContainsFunc(r.answers, func(class mesh.Class) bool { return !l.mesh.HasRoom(class, from) })
		}
		if !answerable() {
			return nil
		}
		// The room may be gone when its turn comes, since several can wait together.
		ctx = inbox.OnlyIf(ctx, answerable)
	}
	in(ctx, from, message, len(data))
	return nil
}
