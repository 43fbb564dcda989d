package mesh

import (
	"context"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// The budget may be saved up for this long, which makes up for late timers. It is
// also about the longest that paced traffic can delay a share in the network.
const uplinkBurst = 10 * time.Millisecond

// An uplink paces everything but the unpaced class. It gives the bulk links turns, in
// each of which one class sends a few kilobytes. A link that is still writing its last
// turn is passed over, so a slow reader holds up nothing but its own queues.
type uplink struct {
	budget   account.Bucket
	turnSize int // bytes
	wake     chan struct{}

	mu      sync.Mutex
	waiting []*link // those with anything queued
	clock   uint64  // counts messages and turns, to order them
}

// pacedState is the part of a link that the uplink's lock guards.
type pacedState struct {
	queues   [classes]pacedQueue
	lastTurn [classes]uint64 // by rank
	writing  bool
}

type pacedQueue struct {
	messages []pacedMessage
	bytes    int
	offset   int // how much of the first message has left
}

type pacedMessage struct {
	data   []byte
	queued uint64
}

func newUplink(bytesPerSecond float64) *uplink {
	u := &uplink{
		turnSize: max(recordSize, int(bytesPerSecond/2000)), // fast links would drown in small turns
		wake:     make(chan struct{}, 1),
	}
	u.budget.SetRate(account.Rate{PerSecond: bytesPerSecond, Saved: bytesPerSecond * uplinkBurst.Seconds()})
	return u
}

// hasRoom reports whether a queue takes one more message, of any size. It needs the uplink's lock.
func (l *link) hasRoom(class Class) bool {
	q, limits := &l.paced.queues[class], l.peer.account.Limits()
	switch {
	case len(q.messages) >= queueLength:
		return false
	case class == CatchUp:
		return q.bytes < limits.QueuedCatchUp
	case class != History:
		return q.bytes < limits.QueuedBlocks
	}
	room, queued, links := limits.QueuedHistory, 0, l.bulkOfSeat()
	for _, other := range links {
		queued += other.paced.queues[History].bytes
	}
	// The newest keys have room beyond all that a thief of older ones can fill.
	if len(links) > 0 && l == links[len(links)-1] {
		return q.bytes < room && queued < 2*room+l.raw.mesh.table.Load().MaxBulkMessage
	}
	return queued < room
}

// mayBegin reports whether the peer has room for a class's next message, beside those of other classes
// that are partly sent. If not, those must be finished first. It needs the uplink's lock.
func (l *link) mayBegin(class Class) bool {
	size := len(l.paced.queues[class].messages[0].data)
	together := size
	for other, q := range l.paced.queues {
		if Class(other) != class && q.offset > 0 {
			together += len(q.messages[0].data)
		}
	}
	return together == size || together <= l.peer.account.Limits().Unfinished
}

// ready reports whether a class has anything that can be sent. It needs the uplink's lock.
func (l *link) ready(class Class) bool {
	q := &l.paced.queues[class]
	return len(q.messages) > 0 && (q.offset > 0 || l.mayBegin(class))
}

func (u *uplink) hasRoom(l *link, class Class) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return l.hasRoom(class)
}

func (u *uplink) send(l *link, class Class, data []byte) {
	u.mu.Lock()
	defer u.mu.Unlock()
	q := &l.paced.queues[class]
	same := func(m pacedMessage) bool { return &m.data[0] == &data[0] && len(m.data) == len(data) }
	if len(data) == 0 || !l.hasRoom(class) || slices.ContainsFunc(q.messages, same) {
		return
	}
	u.clock++
	q.messages = append(q.messages, pacedMessage{data, u.clock})
	q.bytes += len(data)
	if !slices.Contains(u.waiting, l) {
		u.waiting = append(u.waiting, l)
	}
	delay.Wake(u.wake)
}

// written tells that a link is ready for another turn.
func (u *uplink) written(l *link) {
	u.mu.Lock()
	defer u.mu.Unlock()
	l.paced.writing = false
	delay.Wake(u.wake)
}

func (u *uplink) run(ctx context.Context) {
	for ctx.Err() == nil {
		if wait := u.budget.Overdrawn(); wait > 0 {
			delay.Sleep(ctx, wait)
		} else if !u.giveTurn() {
			delay.Until(ctx, u.wake)
		}
	}
}

// A claim is a queue's case for the next turn.
type claim struct {
	link  *link
	class Class
	rank  Class
	since uint64
}

func (c claim) beats(other claim) bool {
	if c.rank != other.rank {
		return c.rank < other.rank
	}
	return c.since < other.since
}

func (l *link) claim(class Class) claim {
	c := claim{link: l, class: class, rank: class}
	if a := class.allowance(&l.peer.account); a != nil && a.Overdrawn() > 0 {
		c.rank = History
	}
	c.since = l.paced.lastTurn[c.rank]
	if class == OwnBlock {
		// Half a block is of no use to anybody, so the oldest is finished first.
		c.since = l.paced.queues[class].messages[0].queued
	}
	return c
}

// giveTurn gives one turn to the best claim, and reports whether there was any.
func (u *uplink) giveTurn() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.waiting = slices.DeleteFunc(u.waiting, func(l *link) bool { return l.closed.Load() || l.paced.empty() })
	best := claim{rank: classes}
	for _, l := range u.waiting {
		for class := range classes {
			if l.paced.writing || !l.ready(class) {
				continue
			}
			if c := l.claim(class); c.beats(best) {
				best = c
			}
		}
	}
	l := best.link
	if l == nil {
		return false
	}
	frames, size := l.take(best.class, u.turnSize)
	u.budget.Spend(float64(size + packetOverhead))
	if a := best.rank.allowance(&l.peer.account); a != nil {
		a.Spend(float64(size + packetOverhead))
	}
	u.clock++
	l.paced.lastTurn[best.rank] = u.clock
	l.paced.writing = true
	l.sendTurn(frames)
	return true
}

func (p *pacedState) empty() bool {
	return !slices.ContainsFunc(p.queues[:], func(q pacedQueue) bool { return len(q.messages) > 0 })
}

// take removes at most limit bytes of frames from a queue.
func (l *link) take(class Class, limit int) (frames []frame, size int) {
	q := &l.paced.queues[class]
	for l.ready(class) && size+headSize < limit {
		whole := q.messages[0].data
		end := min(len(whole), q.offset+limit-size-headSize)
		f := frame{class: class, more: end < len(whole), data: whole[q.offset:end]}
		frames = append(frames, f)
		size += headSize + len(f.data)
		q.offset = end
		if !f.more {
			q.messages = slices.Delete(q.messages, 0, 1)
			q.bytes -= len(whole)
			q.offset = 0
		}
	}
	return frames, size
}
