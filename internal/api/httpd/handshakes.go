package httpd

import (
	"container/list"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync"
	"time"
)

// helloWait is the longest that a handshake may wait for its turn. Without a limit, a long queue
// would have the server sign only for clients that are about to give up.
const helloWait = 3 * time.Second

// handshakeCores leaves a core free if there are two. Go looks at the network only every
// 10 ms while all its cores are busy, and a new round would wait for that.
func handshakeCores() int { return max(1, min(mostCores(), runtime.GOMAXPROCS(0)-1)) }

// A handshakeQueue lets a few TLS handshakes compute at a time, so that the connections
// that are open already still find a core.
//
// Networks take turns, so a flood from one delays the others by a single handshake.
// Within a network the newest goes first, since its client is the likeliest to be there still.
type handshakeQueue struct {
	mu    sync.Mutex
	free  int // places; it is 0 while anybody waits
	lines map[netip.Prefix]*line
	turns list.List // of *line, the next first
}

// A line holds the handshakes that wait from one network. It is never empty.
type line struct {
	network netip.Prefix
	turn    *list.Element
	waiting list.List // of channels that are closed to give a place, the newest first
}

func newHandshakeQueue(places int) *handshakeQueue {
	return &handshakeQueue{free: places, lines: map[netip.Prefix]*line{}}
}

// enter waits for a place, which the caller must leave. It fails within helloWait, or once gone is closed.
func (q *handshakeQueue) enter(network netip.Prefix, gone <-chan struct{}) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.free > 0 {
		q.free--
		return true
	}
	l := q.lines[network]
	if l == nil {
		l = &line{network: network}
		q.lines[network], l.turn = l, q.turns.PushBack(l)
	}
	given := make(chan struct{})
	own := l.waiting.PushFront(given)
	q.mu.Unlock()
	select {
	case <-given:
	case <-gone:
	case <-time.After(helloWait - rand.N(helloWait/3)): // or those who came together would all come back together
	}
	q.mu.Lock()
	select {
	case <-given: // perhaps just as the wait ended, and then the place must not be lost
		return true
	default:
		q.remove(l, own)
		return false
	}
}

// leave passes a place to the network whose turn it is.
func (q *handshakeQueue) leave() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.turns.Len() == 0 {
		q.free++
		return
	}
	l := q.turns.Front().Value.(*line)
	q.turns.MoveToBack(l.turn)
	close(q.remove(l, l.waiting.Front()))
}

func (q *handshakeQueue) remove(l *line, e *list.Element) chan struct{} {
	given := l.waiting.Remove(e).(chan struct{})
	if l.waiting.Len() == 0 {
		q.turns.Remove(l.turn)
		delete(q.lines, l.network)
	}
	return given
}
