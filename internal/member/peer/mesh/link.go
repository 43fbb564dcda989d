package mesh

import (
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	queueLength    = 256
	queueSlack     = 64 << 10 // bytes of unpaced messages that may wait behind the largest
	writeTimeout   = time.Minute
	packetOverhead = 80 // bytes that TLS, TCP and IP add to a write

	// A link that has sent nothing for between one and two keepalives sends an empty message,
	// and one that has heard nothing for idleTimeout is closed. That finds a peer whose process hangs.
	keepalive   = 15 * time.Second
	idleTimeout = 3 * keepalive

	// farTrip is about a thousand kilometres there and back, and far more than a busy network within one site takes.
	farTrip = 15 * time.Millisecond
)

// ackTimeout is how long a peer's machine may acknowledge nothing before the link is closed. A new link is then
// up sooner than TCP would try the old one again. The fast lane takes its twin with it.
func (l Lane) ackTimeout() time.Duration {
	if l == Bulk {
		return idleTimeout // its reader may be slow on purpose
	}
	return 10 * time.Second
}

// A link is one connection.
type link struct {
	conn   *tls.Conn
	raw    *meteredConn // under conn
	lane   Lane
	peer   *peer
	close  context.CancelFunc
	closed atomic.Bool
	ended  chan struct{} // closed once it has left its peer's slot
	wake   chan struct{}
	since  time.Time
	far    bool // its round trip is at least farTrip
	second bool // it was dialled by the end that leaves the first try to the other
	paced  pacedState
	// unfinished is the bytes of the messages that are being read, or have yet to be delivered.
	unfinished atomic.Int64
	asked      atomic.Uint64 // the mesh's count of questions, at the last one to this peer

	mu     sync.Mutex
	sentAt time.Time // when send was last called
	queue  []frame   // unpaced messages
	queued int       // their bytes
	turn   []frame   // what the uplink has let go
}

// serve runs a link until it fails. A peer's new link replaces its old one, unless it [link.yields].
func (m *Mesh) serve(ctx context.Context, conn *tls.Conn, peer *peer, lane Lane) {
	ctx, cancel := peer.during(account.With(ctx, &peer.account))
	m.strangers.Proved(conn.RemoteAddr(), &peer.account)
	l := &link{
		conn: conn, raw: conn.NetConn().(*meteredConn), lane: lane, ended: make(chan struct{}),
		peer: peer, close: cancel, wake: make(chan struct{}, 1), since: time.Now(),
	}
	l.far = leastTrip(l.raw.Conn) >= farTrip
	l.second = peer.Dials && peer.Accepts && peer.waits() == l.raw.dialled
	defer close(l.ended)
	tune(l.raw.Conn, m.uplink.turnSize, lane.ackTimeout())
	context.AfterFunc(ctx, func() {
		l.closed.Store(true)
		l.raw.Close()
	})
	slot := &peer.links[lane]
	if !l.takeOver(slot) {
		cancel()
		return
	}
	m.linkChanges.Add(1)
	defer m.linkChanges.Add(1)
	l.sizeBuffers()
	m.running.Go(func() { m.write(ctx, l); cancel() })
	if lane == Fast {
		m.Linked(ctx, peer.number)
	}
	err := m.read(ctx, l, peer)
	cancel()
	if twin := peer.links[Bulk].Load(); slot.CompareAndSwap(l, nil) && twin != nil {
		twin.close()
	}
	m.Log.Debug("link closed", "member", peer.Name, "lane", lane, "error", err)
}

// takeOver puts a link in its slot, and closes the one that was there. It reports false if the link yields.
func (l *link) takeOver(slot *atomic.Pointer[link]) bool {
	for {
		old := slot.Load()
		if old != nil && l.yields(old) {
			return false
		}
		if !slot.CompareAndSwap(old, l) {
			continue
		}
		if old != nil {
			old.close()
		}
		return true
	}
}

// yields settles it when both ends have dialled at once. Each sees the two connections
// in its own order, and would otherwise close the one that the other has kept.
func (l *link) yields(old *link) bool {
	return l.second && !old.second && l.raw.since.Sub(old.since) < handshakeTimeout
}

// limit bounds one message. It grows and shrinks with the committees.
func (l *link) limit() int { return l.raw.mesh.limit(l.lane) }

// sizeBuffers bounds the kernel's memory for the link.
func (l *link) sizeBuffers() {
	limits := l.peer.account.Limits()
	if size := [lanes]int{Fast: limits.FastSocket, Bulk: limits.BulkSocket}[l.lane]; size > 0 {
		limitBuffers(l.raw.Conn, size)
	}
}

// bulkOfSeat returns the bulk lanes of all the links to this one's seat, with the oldest keys first.
func (l *link) bulkOfSeat() (links []*link) {
	for _, p := range *l.peer.seat.Load() {
		if other := p.links[Bulk].Load(); other != nil && !other.closed.Load() {
			links = append(links, other)
		}
	}
	return links
}

// backedUp reports whether the peer is slow to take unpaced messages.
func (l *link) backedUp() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.queued > recordSize
}

// send only queues. The busier the machine, the more messages then share a packet.
func (l *link) send(message []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sentAt = time.Now()
	if len(l.queue) < queueLength && l.queued <= l.limit()+queueSlack {
		l.queue = append(l.queue, frame{data: message})
		l.queued += len(message)
	}
	delay.Wake(l.wake)
}

func (l *link) idle() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(l.sentAt) >= keepalive
}

func (l *link) sendTurn(frames []frame) {
	l.mu.Lock()
	l.turn = frames
	l.mu.Unlock()
	delay.Wake(l.wake)
}

// write sends what is queued, until the link fails.
func (m *Mesh) write(ctx context.Context, l *link) {
	for err := error(nil); err == nil && delay.Until(ctx, l.wake); {
		err = m.writeQueued(l)
	}
}

func (m *Mesh) writeQueued(l *link) error {
	l.mu.Lock()
	unpaced, turn := l.queue, l.turn
	l.queue, l.queued, l.turn = nil, 0, nil
	l.mu.Unlock()
	l.conn.SetWriteDeadline(m.deadline(time.Now().Add(writeTimeout)))
	if err := writeFrames(l.conn, append(unpaced, turn...)); err != nil {
		return err
	}
	if turn != nil {
		m.uplink.written(l)
	}
	return nil
}

// deadline returns the last beat before a moment. The runtime wakes up for a deadline even if that has been
// moved since, and hundreds of links would each have their own.
func (m *Mesh) deadline(latest time.Time) time.Time {
	return latest.Add(offpeak.UntilBeat(m.Chain.Params, latest, time.Second) - time.Second)
}

// sendKeepalives sends an empty message on each link that has been idle. All members do so at the same
// moments, half way between two rounds, since a member that is woken once for many pays little for each.
func (m *Mesh) sendKeepalives(ctx context.Context) {
	period := m.Chain.Period()
	every := keepalive
	if period < keepalive {
		every -= keepalive % period
	}
	for delay.Sleep(ctx, untilBeat(m.Chain.Due(0).Add(period/2), every)) {
		for _, p := range m.table.Load().peers {
			for lane := range lanes {
				if l := p.links[lane].Load(); l != nil && l.idle() {
					l.send(nil)
				}
			}
		}
	}
}

// untilBeat returns the time until the next moment that is a whole number of intervals from start.
func untilBeat(start time.Time, interval time.Duration) time.Duration {
	return interval - (time.Since(start)%interval+interval)%interval
}
