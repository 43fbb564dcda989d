package httpd

import (
	"container/list"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"
)

// helloWait is the longest that a handshake may wait for its turn. Without a limit, a long queue
// would have the server sign only for clients that are about to give up.
const helloWait = 3 * time.Second

// A handshakeQueue lets a few TLS handshakes compute at a time, so that the connections
// that are open already still find a core.
//
// Networks take turns, and so do the addresses within one, so a flood from one address delays the
// others by a handshake or two. Within an address the newest goes first, since its client is the
// likeliest to be there still.
type handshakeQueue struct {
	mu    sync.Mutex
	free  int // places; it is 0 while anybody waits
	all   line
	lines map[netip.Prefix]*line
}

// A line holds the handshakes that wait from one network. Only the outermost is ever empty.
type line struct {
	network netip.Prefix
	parent  *line
	turn    *list.Element // in parent.waiting
	// These are the lines of narrower networks, the next first. In the narrowest
	// they are channels that are closed to give a place, the newest first.
	waiting list.List
}

func newHandshakeQueue(places int) *handshakeQueue {
	return &handshakeQueue{free: places, lines: map[netip.Prefix]*line{}}
}

// crowdNetworks is how many networks make a crowd. Hellos are not counted, since one stranger can send any number.
const crowdNetworks = 64

func (q *handshakeQueue) isCrowded() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.all.waiting.Len() >= crowdNetworks
}

// enter waits for a place, which the caller must leave. It fails within helloWait, or once gone is closed.
func (q *handshakeQueue) enter(from netip.Addr, gone <-chan struct{}) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.free > 0 {
		q.free--
		return true
	}
	l := &q.all
	for _, network := range prefixesOf(from) {
		if q.lines[network] == nil {
			narrower := &line{network: network, parent: l}
			q.lines[network], narrower.turn = narrower, l.waiting.PushBack(narrower)
		}
		l = q.lines[network]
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

// leave passes a place to the address whose turn it is.
func (q *handshakeQueue) leave() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for l := &q.all; l.waiting.Len() > 0; {
		switch next := l.waiting.Front().Value.(type) {
		case *line:
			l.waiting.MoveToBack(next.turn)
			l = next
		case chan struct{}:
			q.remove(l, l.waiting.Front())
			close(next)
			return
		}
	}
	q.free++
}

func (q *handshakeQueue) remove(l *line, e *list.Element) {
	l.waiting.Remove(e)
	if l.waiting.Len() == 0 && l.parent != nil {
		delete(q.lines, l.network)
		q.remove(l.parent, l.turn)
	}
}
