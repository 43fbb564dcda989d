package mesh

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var small = Sizes{Members: 4, MaxBulkMessage: 1 << 20}

func either(own, other ed25519.PrivateKey) Peer {
	return Peer{Key: other.Public().(ed25519.PublicKey), Own: own, Dials: true, Accepts: true}
}

// Member 1 renews. Member 0 then has two peers at one address, and may or may not know that address.
func TestNewKeysGetALinkOfTheirOwnAndOldOnesLoseTheirs(t *testing.T) {
	for _, dials := range [][2]bool{{true, false}, {false, true}, {true, true}} {
		scenario(t, func(t *testing.T, w *wires) {
			const renewed = 4
			w.configure = func(c *Config) {
				self := c.Self
				c.Dial = func(ctx context.Context, peer int) (net.Conn, error) {
					if peer != 1-self && (peer != renewed || !dials[self]) {
						return nil, net.ErrClosed
					}
					return w.dial(ctx, 1-self)
				}
			}
			a, b := w.member(0), w.member(1)
			settle()
			old, own, fresh := a.link(1, Fast), four().Keys[0].Link, ed25519.NewKeyFromSeed(make([]byte, 32))
			peersOfA, peersOfB := GenesisPeers(a.Chain, 0, own), GenesisPeers(a.Chain, 1, b.Key)
			peersOfA[renewed], peersOfB[renewed] = either(own, fresh), either(fresh, own)
			a.SetPeers(peersOfA, small)
			b.SetPeers(peersOfB, small)
			time.Sleep(5 * time.Second)
			link := a.link(renewed, Fast)
			if time.Sleep(time.Minute); !slices.Equal(a.Peers(), []int{1, renewed}) || a.link(1, Fast) != old || a.link(renewed, Fast) != link {
				t.Fatalf("%v: the peers are %v, or a link was replaced", dials, a.Peers())
			}
			b.Send(Fast, renewed, []byte("hello"))
			if got := <-a.got; got.from != renewed {
				t.Errorf("a message under the new keys came from peer %d", got.from)
			}

			delete(peersOfA, 1)
			a.SetPeers(peersOfA, small)
			thief := w.outsider(1, new(bytes.Buffer))
			if conn, err := thief.handshake(t.Context(), thief.peer(0), Fast); err == nil {
				go thief.serve(t.Context(), conn, thief.peer(0), Fast)
			}
			if time.Sleep(time.Minute); !slices.Equal(b.Peers(), []int{renewed}) || thief.link(0, Fast) != nil {
				t.Errorf("%v: the old keys still have a link", dials)
			}
		})
	}
}

// Each end finishes its own handshake before it sees the other's, as it does if they are far apart.
func TestEndsThatDialAtOnceKeepTheSameConnection(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		const renewed = 4
		var dials atomic.Int32
		w.configure = func(c *Config) {
			self := c.Self
			c.Dial = func(ctx context.Context, peer int) (net.Conn, error) {
				if peer != renewed {
					return nil, net.ErrClosed
				}
				dials.Add(1)
				time.Sleep(untilBeat(time.Unix(0, 0), 4*time.Second))
				conn, err := w.dial(ctx, 1-self)
				return &slowToArrive{Conn: conn}, err
			}
		}
		a, b := w.member(0), w.member(1)
		time.Sleep(untilBeat(time.Unix(0, 0), 4*time.Second))
		a.SetPeers(map[int]Peer{renewed: either(a.Key, b.Key)}, small)
		b.SetPeers(map[int]Peer{renewed: either(b.Key, a.Key)}, small)
		if time.Sleep(time.Minute); len(a.Peers()) != 1 || len(b.Peers()) != 1 || dials.Load() > 4 {
			t.Errorf("after %d dials, the peers are %v and %v", dials.Load(), a.Peers(), b.Peers())
		}
	})
}

// slowToArrive delivers the second write late. That is the dialler's last of a handshake.
type slowToArrive struct {
	net.Conn
	writes atomic.Int32
}

func (c *slowToArrive) Write(b []byte) (int, error) {
	if c.writes.Add(1) != 2 {
		return c.Conn.Write(b)
	}
	b = bytes.Clone(b)
	time.AfterFunc(100*time.Millisecond, func() { c.Conn.Write(b) })
	return len(b), nil
}

func TestAStrangerGetsAnAnswerAndNoLink(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		w.configure = func(c *Config) {
			c.MaxCall = 100_000
			c.Answer = bytes.ToUpper
		}
		member := w.member(1)
		stranger := chaintest.Must(New(Config{Chain: member.Chain, MaxCall: 1 << 20}))
		call := func(size int) ([]byte, error) {
			ctx, cancel := context.WithTimeout(t.Context(), CallTimeout)
			defer cancel()
			return stranger.Call(ctx, chaintest.Must(w.dial(ctx, 1)), bytes.Repeat([]byte("a"), size))
		}
		if _, err := call(100_001); err == nil {
			t.Error("a call that is too long was answered")
		}
		began, answered := time.Now(), 0
		for range 100 {
			if answer, _ := call(100_000); bytes.Equal(answer, bytes.Repeat([]byte("A"), 100_000)) {
				answered++
			}
		}
		speed := float64(answered-2) * 100_000 / time.Since(began).Seconds()
		if answered != 100 || speed > callsPart*member.speed() || len(member.Peers()) > 0 {
			t.Errorf("%d calls were answered, at %.0f bytes a second", answered, speed)
		}
	})
}
