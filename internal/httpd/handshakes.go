package httpd

import (
	"math/rand/v2"
	"net/netip"
	"time"
)

// helloWait is the longest that a handshake may wait for its turn. Without a limit, a long queue
// would have the server sign only for clients that are about to give up.
const helloWait = 3 * time.Second

// A handshakeQueue lets a few TLS handshakes compute at a time, so that the connections
// that are open already still find a core.
//
// Within an address the newest goes first, since its client is the likeliest to be there still.
type handshakeQueue struct{ *rota }

func newHandshakeQueue(places int) *handshakeQueue { return &handshakeQueue{newRota(places, true)} }

// crowdNetworks is how many networks make a crowd. Hellos are not counted, since one stranger can send any number.
const crowdNetworks = 64

func (q *handshakeQueue) isCrowded() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.all.waiting.Len() >= crowdNetworks
}

// enter waits for a place, which the caller must leave. It fails within helloWait, or once gone is closed.
func (q *handshakeQueue) enter(from netip.Addr, gone <-chan struct{}) bool {
	return q.take(from, func(given <-chan struct{}) {
		select {
		case <-given:
		case <-gone:
		case <-time.After(helloWait - rand.N(helloWait/3)): // or those who came together would all come back together
		}
	})
}
