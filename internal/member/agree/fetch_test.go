package agree

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// The first seven members that are asked keep silent, so the answers come eight at a time.
func TestALargeBlockArrivesThoughManyAnswerAtOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("it sends hundreds of megabytes")
	}
	synctest.Test(t, func(t *testing.T) {
		s := &sources{block: make([]byte, 11_000_000), silent: 7}
		s.link(t, 1000, 240) // as many as a minute's search can ask
		if !s.search(1000, time.Minute) {
			t.Errorf("no copy arrived in a minute: %d members were asked, and %d links were closed", s.asked, s.redials.Load())
		}
	})
}

func TestABlockOf300MembersArrivesThroughAFlood(t *testing.T) {
	fetchThroughFlood(t, 300, 1_300_000, 30*time.Second)
}

func TestABlockOf1000MembersArrivesThroughAFlood(t *testing.T) {
	if known.Bug(t, "LB2", `no copy arrived`) {
		return
	}
	fetchThroughFlood(t, 1000, 11_000_000, time.Minute)
}

// fetchThroughFlood has all the colluders fill the downlink of a member that lacks a block.
func fetchThroughFlood(t *testing.T, members, blockSize int, within time.Duration) {
	if testing.Short() {
		t.Skip("it sends hundreds of megabytes")
	}
	synctest.Test(t, func(t *testing.T) {
		s := &sources{block: make([]byte, blockSize)}
		s.link(t, members, spec.Quorum(members))
		s.flood(t, spec.Faults(members), 50_000_000/members)
		if !s.search(members, within) {
			t.Errorf("no copy arrived in %v: %d members were asked", within, s.asked)
		}
	})
}

// sources is the network of a member that lacks a block. It has real links to peers that hold it.
type sources struct {
	*mesh.Mesh
	peers         []*mesh.Mesh
	block         []byte
	silent, asked int // questions
	arrived       atomic.Bool
	redials       atomic.Int64
}

func (s *sources) Send(_ wire.Message, to ...int) {
	for _, peer := range to {
		s.Asked(peer)
		s.asked++
		if s.asked > s.silent {
			s.peers[peer].SendPaced(mesh.ThisHeight, 0, s.block)
		}
	}
}

// flood has the first peers each send so many bytes a second, unasked.
func (s *sources) flood(t *testing.T, colluders, bytes int) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		for delay.Sleep(t.Context(), time.Second) {
			noise := make([]byte, bytes)
			for _, peer := range s.peers[:colluders] {
				peer.SendPaced(mesh.ThisHeight, 0, noise)
			}
		}
	})
	time.Sleep(2 * time.Second)
}

// search runs a member's search with a committee's default schedule, and reports whether a copy arrived in time.
func (s *sources) search(members int, within time.Duration) bool {
	m := &Machine{Config: Config{Net: s, Random: rand.New(rand.NewPCG(1, 0))}}
	m.schedule = chaintest.Must(schedule.Derive(spec.Params{PeriodMS: 2000}, members))
	h := &height{Machine: m, received: &received{}}
	f := &fetch{value: make(Value, vouchedSize+m.signers.Size()), asked: map[int]bool{}, width: 1}
	for start := time.Now(); !s.arrived.Load() && time.Since(start) < within; time.Sleep(tick) {
		m.now = time.Now()
		h.search(f)
	}
	return s.arrived.Load()
}

// link gives every link the limits of a committee. It starts only so many peers.
func (s *sources) link(t *testing.T, members, started int) {
	chain, random := chaintest.New(1, 4, spec.Params{}).Chain, chaintest.Random(2)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	door := newPipes()
	start := func(listener pipes, peers map[int]mesh.Peer) *mesh.Mesh {
		m := chaintest.Must(mesh.New(mesh.Config{
			Chain: chain, Listener: listener, Dial: door.dial, UplinkMbit: mesh.DefaultUplinkMbit, Log: slog.New(slog.DiscardHandler),
			Answer: func([]byte) []byte { return nil },
			Linked: func(context.Context, int) {},
			Deliver: func(_ context.Context, _ int, _ mesh.Lane, message []byte) error {
				s.arrived.CompareAndSwap(false, len(message) == len(s.block))
				return nil
			},
		}))
		if err := m.SetPeers(peers, mesh.Sizes{Members: members, MaxBulkMessage: len(s.block)}); err != nil {
			t.Fatal(err)
		}
		running.Go(func() { m.Run(t.Context()) })
		return m
	}
	door.dials = &s.redials
	public, private, _ := ed25519.GenerateKey(random)
	peers := map[int]mesh.Peer{}
	for i := range started {
		key, own, _ := ed25519.GenerateKey(random)
		peers[i] = mesh.Peer{Name: strconv.Itoa(i), Key: key, Own: private, Accepts: true}
		s.peers = append(s.peers, start(newPipes(), map[int]mesh.Peer{0: {Key: public, Own: own, Dials: true}}))
	}
	s.Mesh = start(door, peers)
	for began := time.Now(); len(s.Peers()) < len(peers); time.Sleep(time.Second) {
		if time.Since(began) > time.Minute {
			t.Fatalf("only %d links came up", len(s.Peers()))
		}
	}
	s.redials.Store(0)
}

// pipes is a listener in memory, which works on a fake clock.
type pipes struct {
	conns  chan net.Conn
	closed chan struct{}
	dials  *atomic.Int64
}

func newPipes() pipes { return pipes{conns: make(chan net.Conn), closed: make(chan struct{})} }

func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }
func (p pipes) Close() error   { close(p.closed); return nil }

func (p pipes) Accept() (net.Conn, error) {
	select {
	case c := <-p.conns:
		return c, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p pipes) dial(context.Context, int) (net.Conn, error) {
	p.dials.Add(1)
	near, far := net.Pipe()
	select {
	case p.conns <- far:
		return near, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}
