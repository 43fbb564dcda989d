package member_test

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/inbox"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const (
	self, peer = 3, 0
	pacedSpeed = 0.75 * 1e6 / 8 // bytes a second, at 1 Mbit/s
)

// A pair is a running member on an uplink of 1 Mbit/s, and a peer that is only links.
// The test speaks and listens in place of the member's services.
type pair struct {
	t        *testing.T
	out      wire.Network // the member's
	peer     *mesh.Mesh
	received chan received // by the member
	arrived  chan received // at the peer
}

type received struct {
	wire.Message
	ctx  context.Context
	lane mesh.Lane
}

type silent struct{ wire.Network }

func (silent) Send(wire.Message, ...int) {}

func linkPair(t *testing.T) *pair {
	chain := chaintest.New(1, 4, spec.Params{})
	p := &pair{t: t, received: make(chan received, 1000), arrived: make(chan received, 1000)}
	outs, addresses, quiet := make(chan wire.Network, 1), make(chan string, 1), slog.New(slog.DiscardHandler)
	cfg := member.Config{
		Chain: chain.Chain, Keys: chain.Keys[self], Record: filepath.Join(t.TempDir(), "record"), Dir: t.TempDir(),
		Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", UplinkMbit: 1, Log: quiet,
		Dial:      func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed },
		Accepting: func(l net.Listener) net.Listener { addresses <- l.Addr().String(); return l },
		Links: func(out wire.Network, _ member.Receiver) (wire.Network, member.Receiver) {
			outs <- out
			return silent{out}, func(ctx context.Context, _ int, m wire.Message, _ int) {
				p.received <- received{Message: m, ctx: ctx}
			}
		},
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := run(t.Context(), cfg); err != nil {
			panic(err)
		}
	})
	address := <-addresses
	p.out = <-outs
	p.peer = chaintest.Must(mesh.New(mesh.Config{
		Chain: chain.Chain, Self: peer, Key: chain.Keys[peer].Link, MaxBulkMessage: 1 << 20, Log: quiet,
		Linked: func(context.Context, int) {}, Answer: func([]byte) []byte { return nil },
		Listener: chaintest.Must(bubble.Listen("127.0.0.1:0")),
		Dial: func(_ context.Context, to int) (net.Conn, error) {
			if to != self {
				return nil, net.ErrClosed
			}
			return bubble.Dial(t.Context(), "tcp", address)
		},
		Deliver: func(_ context.Context, _ int, lane mesh.Lane, data []byte) error {
			p.arrived <- received{Message: chaintest.Must(wire.Parse(data)), lane: lane}
			return nil
		},
	}))
	running.Go(func() { p.peer.Run(t.Context()) })
	for poll := time.Tick(10 * time.Millisecond); len(p.peer.Peers()) == 0; {
		<-poll
	}
	p.peer.Send(mesh.Fast, self, wire.Encode(&wire.RevealedShares{}))
	p.next(p.received) // which shows that the member has its mesh
	for poll := time.Tick(10 * time.Millisecond); len(p.out.Peers()) == 0; {
		<-poll
	}
	return p
}

func (p *pair) next(c chan received) received {
	p.t.Helper()
	select {
	case r := <-c:
		return r
	case <-time.After(30 * time.Second):
		p.t.Fatal("no message came")
		return received{}
	}
}

// filled returns a message of some kind, with size bytes in its last field that takes bytes.
func filled(kind wire.Message, size int) wire.Message {
	m := reflect.New(reflect.TypeOf(kind).Elem())
	for i := m.Elem().NumField() - 1; ; i-- {
		if field := m.Elem().Field(i); field.Type() == reflect.TypeFor[[]byte]() {
			field.SetBytes(make([]byte, size))
			return m.Interface().(wire.Message)
		}
	}
}

// largeKinds are the messages that could fill an uplink.
var largeKinds = []wire.Message{&wire.Openings{}, &wire.History{}, &wire.Dealings{}, &wire.Block{}, &wire.Candidate{}, &wire.LongRoll{}}

func TestSharesTakeTheFastLane(t *testing.T) {
	p := linkPair(t)
	p.out.Send(&wire.RevealedShares{}, peer)
	if r := p.next(p.arrived); r.lane != mesh.Fast {
		t.Errorf("shares came on lane %d", r.lane)
	}
}

// Only a least time is asked for, so a busy machine cannot fail this.
func TestLargeMessagesArePacedByTheUplink(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const size, lastTurn = 40_000, 16 << 10
		p := linkPair(t)
		for _, kind := range largeKinds {
			start := time.Now()
			p.out.Send(filled(kind, size), peer)
			p.next(p.arrived)
			if took := time.Since(start); took.Seconds() < (size-lastTurn)/pacedSpeed {
				t.Errorf("a %T of %d bytes took only %v", kind, size, took)
			}
		}
	})
}

func TestABlockThatIsStillQueuedIsNotQueuedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := linkPair(t)
		block, last := filled(&wire.Block{}, 70_000), filled(&wire.Block{}, 1)
		for _, m := range []wire.Message{block, block, last} {
			p.out.Send(m, peer)
		}
		p.next(p.arrived)
		if !reflect.DeepEqual(p.next(p.arrived).Message, last) {
			t.Error("it came twice")
		}
	})
}

func TestAMessageOnTheWrongLaneIsRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := linkPair(t)
		p.peer.Send(mesh.Bulk, self, wire.Encode(&wire.RevealedShares{}))
		p.peer.Send(mesh.Bulk, self, wire.Encode(&wire.Openings{}))
		if m, ok := p.next(p.received).Message.(*wire.RevealedShares); ok {
			t.Errorf("%+v was delivered", m)
		}
	})
}

func TestAQuestionIsDroppedUnlessItsAnswerHasRoom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := linkPair(t)
		question := &wire.WantHistory{}
		ask := func() { p.peer.Send(member.LaneOf(question), self, wire.Encode(question)) }
		ask()
		early, waiting := p.next(p.received), inbox.New(account.Rest)
		waiting.Put(early.ctx, peer, early.Message, 1)

		for range 3 {
			p.out.Send(filled(&wire.History{}, 1<<20-1000), peer)
		}
		_ = waiting.Handle(<-waiting.C, func(int, wire.Message) error {
			t.Error("a question that was waiting was handled")
			return nil
		})
		ask()
		p.peer.Send(member.LaneOf(question), self, wire.Encode(&wire.Openings{}))
		if _, ok := p.next(p.received).Message.(*wire.WantHistory); ok {
			t.Error("a new question was delivered")
		}
	})
}

// A false claim of a height is enough to be asked for a block, so being asked must not earn the bytes of one.
func TestMessagesComeWithTheSendersAccountAndQuestionsAddNothingToIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := linkPair(t)
		p.peer.Send(mesh.Bulk, self, wire.Encode(&wire.HeightClaim{Certified: 1000}))
		sender := account.From(p.next(p.received).ctx)
		if sender == nil {
			t.Fatal("the message was free")
		}
		sender.Bulk.Bytes.Suspend(time.Hour)
		for range 200 {
			p.out.Send(&wire.WantHistory{First: 1000, End: 1001}, peer)
		}
		if sender.Bulk.Bytes.Overdrawn() < 59*time.Minute {
			t.Error("it may send more now")
		}
	})
}

// A member that has restarted knows nobody's address, so a flood of strangers can keep out all who dial it.
// The others still know its own, and would let it in.
func TestTheLastMemberLinksThoughItAdmitsNobody(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		chain, quiet := chaintest.New(1, 4, spec.Params{}), slog.New(slog.DiscardHandler)
		addresses, linked := make(chan string, 1), make(chan struct{}, 1)
		address := sync.OnceValue(func() string { return <-addresses })
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		for _, number := range []int{peer, self} {
			cfg := member.Config{
				Chain: chain.AtGenesis(), Keys: chain.Keys[number], Record: filepath.Join(t.TempDir(), "record"), Dir: t.TempDir(),
				Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Log: quiet,
				Dial: func(_ context.Context, name string) (net.Conn, error) {
					if name != chain.Members[peer].Name {
						return nil, net.ErrClosed
					}
					return bubble.Dial(t.Context(), "tcp", address())
				},
			}
			if number == peer {
				cfg.Accepting = func(l net.Listener) net.Listener { addresses <- l.Addr().String(); return l }
				cfg.Links = func(out wire.Network, _ member.Receiver) (wire.Network, member.Receiver) {
					return out, func(context.Context, int, wire.Message, int) {
						select {
						case linked <- struct{}{}:
						default:
						}
					}
				}
			}
			running.Go(func() {
				if err := run(t.Context(), cfg); err != nil {
					panic(err)
				}
			})
		}
		select {
		case <-linked:
		case <-time.After(20 * time.Second):
			t.Error("it did not dial")
		}
	})
}
