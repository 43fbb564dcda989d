package harness

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"net"
	"time"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	packetSize = 1400
	// retransmit is the least time in which Linux sends a lost packet again.
	retransmit = 200 * time.Millisecond
	chunkSize  = 16 << 10
	inFlight   = 64 // chunks, after which the sender blocks as on a full window
	recheck    = 100 * time.Millisecond
)

// A link is the path between two members. The one that dials applies the
// conditions to both directions, below TLS, where a network would.
type link struct {
	*gauge
	self, peer int
	delay      time.Duration // each way, whatever the weather
}

func (l link) blocked(from, to int) bool { return l.read().Blocked[from][to] != 0 }

func (l link) resets() int {
	c := l.read()
	return c.Resets[l.self] + c.Resets[l.peer]
}

func (l link) dial(ctx context.Context, address string) (net.Conn, error) {
	for l.blocked(l.self, l.peer) || l.blocked(l.peer, l.self) {
		if !delay.Sleep(ctx, recheck) { // as if the first packet were dropped
			return nil, ctx.Err()
		}
	}
	far, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return l.wrap(far), nil
}

func (l link) wrap(far net.Conn) net.Conn {
	near, inner := net.Pipe()
	resets := l.resets()
	go l.carry(inner, far, l.self, l.peer, resets)
	go l.carry(far, inner, l.peer, l.self, resets)
	return near
}

type chunk struct {
	data []byte // empty for the end of the stream
	due  time.Time
}

// carry moves one direction's bytes, in order. A block holds them back, and the
// news of a closed connection too.
func (l link) carry(in, out net.Conn, from, to, resets int) {
	queue := make(chan chunk, inFlight)
	go func() {
		defer close(queue)
		for buffer := make([]byte, chunkSize); ; {
			n, _ := in.Read(buffer)
			weather := l.read().Weather
			weather.Delay += l.delay
			queue <- chunk{bytes.Clone(buffer[:n]), time.Now().Add(weather.transit(n))}
			if n == 0 {
				return
			}
		}
	}()
	for c := range queue {
		time.Sleep(time.Until(c.due))
		for l.blocked(from, to) && l.resets() == resets {
			time.Sleep(recheck)
		}
		if len(c.data) == 0 || l.resets() != resets {
			break
		} else if _, err := out.Write(c.data); err != nil {
			break
		}
	}
	in.Close()
	out.Close()
	for range queue { // lets the reader end
	}
}

// transit draws the time that some bytes take to cross.
func (w Weather) transit(size int) time.Duration {
	d := w.Delay + rand.N(w.Jitter+1)
	if packets := float64(size/packetSize + 1); rand.Float64() > math.Pow(1-w.Loss, packets) {
		d += retransmit + 2*w.Delay
	}
	return d
}
