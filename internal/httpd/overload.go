package httpd

import "time"

// All connections take turns, so a waiter's next request lies behind one answer to every reader. A small answer costs
// no more than a refusal, which would only send its reader to another server, and what is rendered for one reader has
// a [Queue]. That leaves the large documents that are shared, of which thousands in a line would take seconds.

// longestLine is how long others may have waited for their turns, before those documents are refused.
const longestLine = time.Second

// isOverloaded reports whether a large document must be refused for the sake of those who wait behind it.
// A network's first connections have twice the time of its others, so one stranger has only its own refused.
func (c *Conn) isOverloaded() bool {
	limit := longestLine
	if c.place.older >= turnSize {
		limit /= 2
	}
	return c.socket.Behind() >= limit
}

// A server that has just started owes every waiter a handshake, while readers come with all that has piled up. Later
// on, a crowd of hellos gets only its share of the cores, since a stranger can send one.
const (
	starting  = 10 * time.Second
	readPause = 100 * time.Millisecond // well short of the time after which a client asks another server
)

// giveWayToCrowd follows each answer, and may put a reader's next turn off.
func (c *Conn) giveWayToCrowd() {
	e := c.endpoint
	if c.waiter.then == nil && !c.closing && time.Since(e.began) < starting && e.handshakes.isCrowded() {
		c.Pause(readPause)
	}
}
