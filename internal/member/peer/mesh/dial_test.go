package mesh

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A busy connection belongs to a member that takes a while to get round to it.
type busy struct {
	net.Conn
	until time.Time
}

func (c busy) Read(b []byte) (int, error) {
	time.Sleep(time.Until(c.until))
	return c.Conn.Read(b)
}

func TestASlowHandshakeIsNotBegunAgain(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		const other = 4
		var dials atomic.Int32
		w.configure = func(c *Config) {
			self := c.Self
			c.Dial = func(ctx context.Context, peer int) (net.Conn, error) {
				if peer != other {
					return nil, net.ErrClosed
				}
				takes := 12 * time.Second
				if dials.Add(1) == 2 { // the other end's, which must yield however late it is done
					takes *= 2
				}
				conn, err := w.dial(ctx, 1-self)
				return busy{conn, time.Now().Add(takes)}, err
			}
		}
		a, b := w.member(0), w.member(1)
		a.SetPeers(map[int]Peer{other: either(a.Key, b.Key)}, small)
		b.SetPeers(map[int]Peer{other: either(b.Key, a.Key)}, small)
		if time.Sleep(2 * time.Minute); len(a.Peers()) != 1 || len(b.Peers()) != 1 || dials.Load() > 4 {
			t.Errorf("after %d dials, the peers are %v and %v", dials.Load(), a.Peers(), b.Peers())
		}
		if age := time.Since(a.LinkedAt(other)); age != 108*time.Second {
			t.Errorf("the link is %v old, so it is not the first", age)
		}
	})
}

func TestCheapCallsWaitForNoOthersAndAreNotOusted(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		w.configure = func(c *Config) {
			c.MaxCall, c.Answer = 100, func([]byte) []byte { time.Sleep(time.Second); return nil }
			c.AnswerAtOnce = func(message []byte) []byte { return map[string][]byte{"cheap": {1}}[string(message)] }
		}
		m, start := w.member(1), time.Now()
		call := func(message string) ([]byte, error) {
			return m.Call(t.Context(), chaintest.Must(w.dial(t.Context(), 1)), []byte(message))
		}
		var calls sync.WaitGroup
		calls.Go(func() { call("dear") })
		time.Sleep(time.Millisecond)
		for range 3 * m.strangers.Calls {
			calls.Go(func() {
				if answer, err := call("cheap"); len(answer) != 1 || time.Since(start) > time.Millisecond {
					t.Errorf("a call got %v after %v (error: %v)", answer, time.Since(start), err)
				}
			})
		}
		calls.Wait()
	})
}
