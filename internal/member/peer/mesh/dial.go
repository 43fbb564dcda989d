package mesh

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"time"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	// headStart is that of one end, if either may dial. A handshake across the world takes half as long.
	headStart = time.Second
	// The other end's dials are spread out, since the first end is slower the more handshakes it has to make.
	spreadPerMember = 25 * time.Millisecond
)

// redial keeps one lane up. The bulk lane is dialled only while the fast one is
// up, so a dead peer costs one dial.
func (m *Mesh) redial(ctx context.Context, peer *peer, lane Lane) {
	backoff := delay.Backoff{Min: minRedial, Max: maxRedial}
	for ctx.Err() == nil {
		if lane == Fast && !m.awaitTurn(ctx, peer) {
			return
		}
		if conn, err := m.handshake(ctx, peer, lane); err != nil {
			m.Log.Debug("dial failed", "member", peer.Name, "error", err)
		} else if conn.ConnectionState().NegotiatedProtocol == introduction {
			m.refuse(ctx, conn, peer, true)
		} else {
			start := time.Now()
			linked, unlink := context.WithCancel(ctx)
			if lane == Fast {
				m.running.Go(func() { m.redial(linked, peer, Bulk) })
			}
			m.serve(linked, conn, peer, lane)
			unlink()
			if time.Since(start) > maxRedial {
				backoff.Reset()
			}
		}
		wait := backoff.Next()
		// All of a member's dials fall on one beat, and share a wake-up.
		delay.Sleep(ctx, wait-time.Since(m.startedAt)%wait)
	}
}

// awaitTurn waits until a peer is to be dialled, and reports whether ctx has lasted.
// One end has a head start, since a handshake is wasted if both dial at once.
func (m *Mesh) awaitTurn(ctx context.Context, p *peer) bool {
	for ctx.Err() == nil {
		if p.waits() {
			spread := max(headStart, time.Duration(m.table.Load().Members)*spreadPerMember)
			delay.Sleep(ctx, headStart+rand.N(spread))
		}
		l := p.links[Fast].Load()
		if l == nil {
			break
		}
		delay.Until(ctx, l.ended)
	}
	return ctx.Err() == nil
}

// Connect dials for a link or a call. The connection fails as soon as a link would, if the other machine falls silent.
func (m *Mesh) Connect(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	raw, err := dial(ctx)
	if err == nil {
		tune(raw, m.uplink.turnSize, Fast.ackTimeout())
	}
	return raw, err
}

func (m *Mesh) handshake(ctx context.Context, peer *peer, offered ...Lane) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	raw, err := m.Connect(ctx, func(ctx context.Context) (net.Conn, error) { return m.Dial(ctx, peer.number) })
	if err != nil {
		return nil, err
	}
	m.strangers.Dialled(raw.RemoteAddr(), &peer.account)
	metered := m.meter(raw)
	metered.dialled = true
	conn := tls.Client(metered, m.clientConfig(peer, offered...))
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}
