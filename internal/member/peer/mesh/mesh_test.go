package mesh

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var four = sync.OnceValue(func() *chaintest.Network { return chaintest.New(1, 4, spec.Params{}) })

// A port is a listener in memory, so that the tests can run on a fake clock.
type port struct {
	conns  chan net.Conn
	closed chan struct{}
}

func newPort() port { return port{make(chan net.Conn), make(chan struct{})} }

func (p port) Addr() net.Addr { return &net.TCPAddr{} }
func (p port) Close() error   { close(p.closed); return nil }

func (p port) Accept() (net.Conn, error) {
	select {
	case c := <-p.conns:
		return c, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

type delivery struct {
	from    int
	message []byte
}

type end struct {
	*Mesh
	got  chan delivery
	stop func()
}

type wires struct {
	t     *testing.T
	mu    sync.Mutex
	ports map[int]port
	seen  bytes.Buffer // all that diallers wrote

	configure func(*Config) // if set, for each member that starts
}

type tapped struct {
	net.Conn
	w         *wires
	forgotten *atomic.Bool // by a firewall, which drops what it carries
}

func (c tapped) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || !c.forgotten.Load() {
			return n, err
		}
	}
}

func (c tapped) Write(b []byte) (int, error) {
	if c.forgotten.Load() {
		return len(b), nil
	}
	c.w.mu.Lock()
	c.w.seen.Write(b)
	c.w.mu.Unlock()
	return c.Conn.Write(b)
}

func (w *wires) dial(_ context.Context, member int) (net.Conn, error) {
	w.mu.Lock()
	p, ok := w.ports[member]
	w.mu.Unlock()
	if ok {
		near, far := net.Pipe()
		select {
		case p.conns <- far:
			return tapped{near, w, new(atomic.Bool)}, nil
		case <-p.closed:
		}
	}
	return nil, net.ErrClosed
}

func (w *wires) start(chain *spec.Chain, self int, key ed25519.PrivateKey) end {
	p, got := newPort(), make(chan delivery, 8)
	w.mu.Lock()
	w.ports[self] = p
	w.mu.Unlock()
	cfg := Config{
		Chain: chain, Self: self, Key: key, Listener: p, Dial: w.dial, MaxBulkMessage: 1 << 20, Log: slog.New(slog.DiscardHandler),
		Linked: func(context.Context, int) {}, Answer: func([]byte) []byte { return nil },
		Deliver: func(ctx context.Context, from int, _ Lane, message []byte) error {
			select {
			case got <- delivery{from, message}:
			case <-ctx.Done():
			}
			return nil
		},
	}
	if w.configure != nil {
		w.configure(&cfg)
	}
	m := chaintest.Must(New(cfg))
	ctx, cancel := context.WithCancel(w.t.Context())
	var running sync.WaitGroup
	running.Go(func() { m.Run(ctx) })
	w.t.Cleanup(running.Wait)
	return end{m, got, func() { cancel(); running.Wait() }}
}

func (w *wires) member(self int) end { return w.start(four().Chain, self, four().Keys[self].Link) }

// scenario runs on a fake clock, where a sleep takes no time.
func scenario(t *testing.T, run func(*testing.T, *wires)) {
	four()
	synctest.Test(t, func(t *testing.T) { run(t, &wires{t: t, ports: map[int]port{}}) })
}

func settle() { time.Sleep(3 * maxRedial) }

func TestMessagesArriveEncryptedAndAttributed(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		a, b := w.member(0), w.member(2)
		time.Sleep(10 * idleTimeout) // keepalives keep an idle link up
		for lane, message := range map[Lane][]byte{Fast: []byte("a share in the clear"), Bulk: bytes.Repeat([]byte("block"), 1e5)} {
			a.Send(lane, 2, message)
			b.Send(lane, 0, message)
			if d, e := <-b.got, <-a.got; d.from != 0 || e.from != 2 || !bytes.Equal(d.message, message) || !bytes.Equal(e.message, message) {
				t.Errorf("lane %d garbled a message", lane)
			}
			w.mu.Lock()
			if bytes.Contains(w.seen.Bytes(), message[:20]) {
				t.Errorf("lane %d is not encrypted", lane)
			}
			w.mu.Unlock()
		}
	})
}

func TestAnybodyElseIsTurnedAway(t *testing.T) {
	otherChain := chaintest.New(1, 4, spec.Params{StartMS: 1}) // with the same keys
	stranger := ed25519.NewKeyFromSeed(make([]byte, 32))
	for name, start := range map[string]func(*wires){
		"a stranger dials":               func(w *wires) { w.start(four().Chain, 0, stranger) },
		"a stranger answers":             func(w *wires) { w.start(four().Chain, 2, stranger) },
		"a member answers for another":   func(w *wires) { w.start(four().Chain, 2, four().Keys[3].Link) },
		"a member dials for other chain": func(w *wires) { w.start(otherChain.Chain, 0, four().Keys[0].Link) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, w *wires) {
				honest := w.member(1)
				start(w)
				time.Sleep(3 * handshakeTimeout)
				if peers := honest.Peers(); len(peers) > 0 {
					t.Errorf("linked to %v", peers)
				}
			})
		})
	}
}

func TestIdleStrangersDoNotKeepMembersOut(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		b := w.member(1)
		for range 3 * handshakesPerSec {
			go io.Copy(io.Discard, chaintest.Must(w.dial(t.Context(), 1)))
		}
		w.member(0)
		if time.Sleep(maxRedial); len(b.Peers()) != 1 {
			t.Error("the member was kept out")
		}
	})
}

func TestAPeerIsRedialledAfterADay(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		a, b := w.member(2), w.member(3)
		settle()
		b.stop()
		if time.Sleep(24 * time.Hour); len(a.Peers()) != 0 {
			t.Fatal("a dead peer is listed")
		}
		w.member(3)
		if settle(); len(a.Peers()) != 1 {
			t.Error("it was not redialled")
		}
	})
}

// A firewall may forget one connection of the two, and most likely the idler one.
func TestALaneThatSilentlyStopsIsReplaced(t *testing.T) {
	for lane := range lanes {
		scenario(t, func(t *testing.T, w *wires) {
			a, b := w.member(0), w.member(1)
			settle()
			old := a.link(1, lane)
			if time.Sleep(time.Hour); a.link(1, lane) != old {
				t.Fatalf("lane %d was dropped for being idle", lane)
			}
			old.raw.Conn.(tapped).forgotten.Store(true)
			time.Sleep(time.Minute)
			a.Send(lane, 1, []byte("still there?"))
			if settle(); len(b.got) != 1 {
				t.Errorf("lane %d stayed dead", lane)
			}
		})
	}
}

func TestAnOversizedMessageIsNotDeliveredAndAQueueIsBounded(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		a, b := w.member(0), w.member(1)
		settle()
		a.Send(Fast, 1, make([]byte, MaxFastMessage(a.Chain, 4)+1))
		if settle(); len(b.got) > 0 || len(a.Peers()) != 1 {
			t.Fatal("the message was delivered, or the link did not come back")
		}
		for range 1000 { // b reads only the first few
			a.Send(Bulk, 1, make([]byte, 100_000))
			synctest.Wait()
		}
		l := a.link(1, Bulk)
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.queued > 2*l.limit() {
			t.Errorf("%d bytes are queued", l.queued)
		}
	})
}

func TestABurstKeepsItsOrderAndSharesRecords(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		const count, recordOverhead = 100, 22
		a, b := w.member(0), w.member(2)
		settle()
		before, _ := a.Traffic()
		for i := range byte(count) {
			a.Send(Fast, 2, []byte{i})
		}
		for i := range byte(count) {
			if got := <-b.got; got.message[0] != i {
				t.Fatalf("message %d came in place %d", got.message[0], i)
			}
		}
		if after, _ := a.Traffic(); after-before >= count*(1+headSize+recordOverhead) {
			t.Error("each message had a record of its own")
		}
	})
}
