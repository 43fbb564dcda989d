package mesh

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/tlstest"
)

type stranger struct{ net.Conn }

func (stranger) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

// The strangers wait in line at the port, as in a listener's backlog, in such
// numbers that a dial would time out before its turn.
func TestAFloodOfConnectionsDoesNotKeepMembersOut(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		b, p := w.member(1), w.ports[1]
		for range 10 * handshakesPerSec {
			go func() {
				for {
					near, far := net.Pipe()
					select {
					case p.conns <- stranger{far}:
						go io.Copy(io.Discard, near)
						time.Sleep(time.Second)
					case <-p.closed:
						return
					}
				}
			}()
		}
		time.Sleep(time.Second / 2)
		w.member(0)
		if time.Sleep(maxRedial); len(b.Peers()) != 1 {
			t.Error("the member was kept out")
		}
		b.stop()
		time.Sleep(time.Second)
	})
}

// The flood comes from the member's own network, and takes all that strangers have.
func TestAMemberThatWasLinkedGetsBackThroughAnyFlood(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		a, b := w.member(0), w.member(1)
		settle()
		a.stop()
		neighbour := &net.TCPAddr{IP: net.IPv4(192, 0, 2, 2)}
		b.strangers.Proved(stranger{}.RemoteAddr(), &b.peer(0).account)
		for b.strangers.Admit(neighbour, b.table.Load().accounts) {
		}
		near, far := net.Pipe()
		w.ports[1].conns <- stranger{far}
		if _, err := tlstest.Client(near, four().Keys[0].Link, Protocol(four().Chain, Fast)); err != nil {
			t.Error("it was kept out:", err)
		}
		near.Close()
	})
}

func TestAFloodOfHeartbeatsIsReadSlowly(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		a, b := w.member(0), w.member(1)
		settle()
		for range 100 {
			a.Send(Bulk, 1, nil)
		}
		a.Send(Bulk, 1, []byte("after them"))
		began := time.Now()
		if <-b.got; time.Since(began) < 5*time.Second {
			t.Errorf("100 keepalives were read in %v", time.Since(began))
		}
	})
}

type from struct {
	net.Conn
	host byte
}

func (c from) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)} }

// Neither end remembers the other's address, and the flood takes all that strangers have, just before each dial.
func TestMembersThatRestartTogetherLinkThroughAnyFlood(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		const other = 4 // a number that no peer has yet
		var ends []end
		w.configure = func(c *Config) {
			self := c.Self
			c.Dial = func(ctx context.Context, peer int) (net.Conn, error) {
				if peer != other {
					return nil, net.ErrClosed
				}
				member := 1 - self
				for e := ends[member]; e.strangers.Admit(from{host: 99}.RemoteAddr(), e.table.Load().accounts); {
				}
				near, far := net.Pipe()
				select {
				case w.ports[member].conns <- from{far, byte(self)}:
					return from{near, byte(member)}, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
		}
		ends = []end{w.member(0), w.member(1)}
		for self, e := range ends {
			chaintest.Must(0, e.SetPeers(map[int]Peer{other: either(e.Key, ends[1-self].Key)}, small))
		}
		time.Sleep(5 * time.Second)
		if len(ends[0].Peers()) != 1 {
			t.Error("they have no link after 5 s")
		}
	})
}
