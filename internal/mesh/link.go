package mesh

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	queueLength  = 256
	minBeat      = 100 * time.Millisecond
	writeTimeout = time.Minute // or as little as half of it
	penalty      = time.Second // for a malformed message
)

// heartbeat is how long a link may send nothing before it sends an empty message.
// The bulk lane is idle for minutes and in no hurry, so it can spare the cost.
func (l Lane) heartbeat() time.Duration {
	if l == Bulk {
		return 10 * time.Second
	}
	return 2500 * time.Millisecond
}

// silence is how long a link may hear nothing before it is closed. The fast
// lane takes its twin with it.
func (l Lane) silence() time.Duration { return 4 * l.heartbeat() }

// A link is one connection. On it, a message is its length in four bytes and
// then its bytes.
type link struct {
	conn  *tls.Conn
	limit int // on one message
	close context.CancelFunc
	wake  chan struct{}

	mu     sync.Mutex
	queue  [][]byte
	queued int  // bytes
	spoke  bool // since the last heartbeat
}

// serve runs a link until it fails. A peer's new link replaces its old one.
func (m *Mesh) serve(ctx context.Context, conn *tls.Conn, peer int, lane Lane) {
	ctx, cancel := context.WithCancel(ctx)
	l := &link{conn: conn, limit: MaxFastMessage, close: cancel, wake: make(chan struct{}, 1)}
	if lane == Bulk {
		l.limit = m.MaxBulkMessage
	}
	context.AfterFunc(ctx, func() { conn.NetConn().Close() })
	slot := &m.links[peer][lane]
	if old := slot.Swap(l); old != nil {
		old.close()
	}
	m.running.Go(func() { l.write(ctx); cancel() })
	err := m.read(ctx, l, peer, lane)
	cancel()
	if twin := m.links[peer][Bulk].Load(); slot.CompareAndSwap(l, nil) && twin != nil {
		twin.close()
	}
	m.Log.Debug("link closed", "member", m.Chain.Members[peer].Name, "lane", lane, "error", err)
}

func (m *Mesh) read(ctx context.Context, l *link, peer int, lane Lane) error {
	var head [4]byte
	var extended, beat time.Time
	for {
		if now := time.Now(); now.Sub(extended) > lane.heartbeat()/2 {
			extended = now
			l.conn.SetReadDeadline(now.Add(lane.silence()))
		}
		if _, err := io.ReadFull(l.conn, head[:]); err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(head[:])
		if uint64(size) > uint64(l.limit) {
			return fmt.Errorf("a message of %d bytes is over the limit", size)
		}
		if size == 0 {
			// Heartbeats are not delivered, so no budget slows a flood of them.
			if early := minBeat - time.Since(beat); early > 0 {
				sleep(ctx, early)
			}
			beat = time.Now()
			continue
		}
		message := make([]byte, size)
		if _, err := io.ReadFull(l.conn, message); err != nil {
			return err
		}
		if err := m.Deliver(ctx, peer, message); err != nil {
			m.complain(peer, "refused a member's message", err)
			sleep(ctx, penalty)
		}
	}
}

func (l *link) send(message []byte) {
	l.mu.Lock()
	if len(l.queue) < queueLength && l.queued <= l.limit+MaxFastMessage {
		l.queue, l.queued, l.spoke = append(l.queue, message), l.queued+len(message), true
	}
	l.mu.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *link) write(ctx context.Context) {
	var extended time.Time // moving a deadline costs a tenth as much as the write
	for {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
		l.mu.Lock()
		batch := l.queue
		l.queue, l.queued = nil, 0
		l.mu.Unlock()
		if now := time.Now(); now.Sub(extended) > writeTimeout/2 {
			extended = now
			l.conn.SetWriteDeadline(now.Add(writeTimeout))
		}
		if writeBatch(smallRecords{l.conn}, batch) != nil {
			return
		}
	}
}

// writeBatch joins small messages into one write, and does not copy large ones.
func writeBatch(w io.Writer, batch [][]byte) error {
	var joined []byte
	for _, message := range batch {
		joined = binary.BigEndian.AppendUint32(joined, uint32(len(message)))
		if len(message) <= MaxFastMessage {
			joined = append(joined, message...)
			continue
		}
		for _, b := range [][]byte{joined, message} {
			if _, err := w.Write(b); err != nil {
				return err
			}
		}
		joined = joined[:0]
	}
	_, err := w.Write(joined)
	return err
}

// beat sends a lane's heartbeats. On the fast one, shares make them unnecessary while rounds open.
func (m *Mesh) beat(ctx context.Context, lane Lane) {
	for ; ctx.Err() == nil; sleep(ctx, lane.heartbeat()) {
		for i := range m.links {
			l := m.links[i][lane].Load()
			if l == nil {
				continue
			}
			l.mu.Lock()
			spoke := l.spoke
			l.spoke = false
			l.mu.Unlock()
			if !spoke {
				l.send(nil)
			}
		}
	}
}
