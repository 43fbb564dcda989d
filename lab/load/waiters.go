package load

import (
	"math/rand/v2"
	"net/http"
	"time"

	"tallyglass.example/tallyglass/lab/load/eventloop"
)

// silence is how long after a round's due time a waiter gives up on a server that says nothing.
const silence = Grace/2 + time.Second

// A waiter is one of the crowd that has one connection. It follows the stream,
// or else asks for each round the moment that it has the one before.
type waiter struct {
	*worker
	id       *identity
	timer    *eventloop.Timer
	conn     *conn
	at       int // the server that it uses
	stream   bool
	next     uint64
	failures int
}

// addWaiter adds the crowd's i-th client, which connects at a time and then wants every round through the last.
func (w *worker) addWaiter(i int, connect time.Time) {
	next := min(w.first, w.chain.RoundAt(connect)+1)
	if next > w.last {
		return
	}
	w.unfinished++
	if w.Shipped && i < w.Waiters {
		w.addStreamer(i, next, connect)
		return
	}
	c := &waiter{worker: w, id: w.identityOf(i), at: w.serverAt(w.FirstClient + i), stream: i >= w.Waiters, next: next}
	c.timer = w.loop.NewTimer(c.wake)
	c.timer.Set(connect)
}

// giveUpAt returns when a server that is asked for a round now has been silent for too long.
func (w *worker) giveUpAt(round uint64) time.Time {
	return later(w.chain.Due(round), time.Now()).Add(silence)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// wake ends a pause, or a server's silence.
func (c *waiter) wake() {
	if c.conn.open() && c.conn.asked {
		c.move()
	} else {
		c.ask()
	}
}

func (c *waiter) ask() {
	if !c.conn.open() {
		c.conn = c.dial(c.servers[c.at], c.id, c)
		c.conn.stream = c.stream
	}
	if c.stream {
		c.conn.send("/v1/stream?from=", int64(c.next), "")
	} else {
		c.conn.send("/v1/rounds/", int64(c.next), "?wait=30s")
	}
	c.timer.Set(c.giveUpAt(c.next))
}

func (c *waiter) answered(from *conn, answer *response) {
	if c.next > c.last {
		return
	} else if answer.status != http.StatusOK {
		c.checkRefusal(answer)
		c.move()
		return
	}
	c.check(document{kind: numbered, number: c.next}, from.server, answer)
	c.deliver(c.next, answer)
	c.next++
	c.failures = 0
	c.timer.Stop()
	switch {
	case c.next > c.last:
		c.finish()
	case c.stream:
		c.timer.Set(c.giveUpAt(c.next))
	default: // real waiters have machines of their own, so one's request must not delay another's round
		c.loop.Defer(c.ask)
	}
}

func (c *waiter) broken(from *conn) {
	switch {
	case !from.asked || c.next > c.last:
	case from.dropped:
		c.ask()
	default:
		c.move()
	}
}

// move goes to any other server, so that a dead one's crowd spreads evenly. Jitter keeps it from arriving as one.
func (c *waiter) move() {
	c.tally.Counts[moved]++
	c.conn.close()
	c.at = (c.at + 1 + rand.IntN(max(1, len(c.servers)-1))) % len(c.servers)
	c.failures++
	c.timer.Set(time.Now().Add(rand.N(min(time.Duration(c.failures)*100*time.Millisecond, time.Second))))
}
