package httpd

import (
	"container/list"
	"maps"
	"net/netip"
	"sync"
	"time"
)

// Strangers can always take every place, since nothing tells them from those who need one. So a vital request
// needs no place. Its connection is a visit: it gets one answer, at once, where it would have got a refusal.
// Whoever cannot wait here can then still ask again and again.

const (
	// freeBytes is an answer that costs no more than a refusal does.
	freeBytes = 512
	// Larger answers are paid for by the visitor's network, at visitRate bytes a second. Only mostDebtors may owe at once.
	visitRate, mostDebtors = 4 << 10, 1024
	// longestDebt lets a dozen mirrors in one network each fetch a seal at the same moment.
	longestDebt = 16 * time.Second
)

// visits are the connections that have no place.
type visits struct {
	mu     sync.Mutex
	open   list.List                  // of *Conn, the oldest first
	owing  map[netip.Prefix]time.Time // until when
	pruned time.Time
}

// receive lets a connection visit. If too many do, the oldest goes, so silent ones cannot keep others out.
func (e *Endpoint) receive(c *Conn, why *Problem) {
	v := &e.visits
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.open.Len() >= maxRefusing {
		e.metrics.turnedAway.Inc()
		v.open.Remove(v.open.Front()).(*Conn).close()
	}
	own := v.open.PushBack(c)
	e.serving.Go(func() {
		c.visit(why)
		v.mu.Lock()
		v.open.Remove(own) // unless it has been
		v.mu.Unlock()
		e.closeSocket(c)
	})
}

func (v *visits) closeAll() {
	v.mu.Lock()
	defer v.mu.Unlock()
	for e := v.open.Front(); e != nil; e = e.Next() {
		e.Value.(*Conn).close()
	}
}

// visit answers a vital request without waiting for anything new, and refuses any other.
func (c *Conn) visit(why *Problem) {
	e := c.endpoint
	c.visiting, c.OverRate = true, true
	c.HungUp() // which ends any wait as it begins
	keepDeadline(&c.readBy, time.Second, c.stream.SetReadDeadline)
	asked := c.awaitRequest() == nil && c.readRequest() == nil
	c.closing = true
	if asked {
		// One that would have been held back for long is costly to make, so it is not made in vain.
		if wait := e.Vital(c.Path, c.Query); wait > 0 && (wait <= RefusalWait || c.mayHave(freeBytes+1)) {
			why = e.newHandler(c)()
		}
	}
	c.finish(why)
}

// mayHave reports whether an answer of some length may be sent, and charges a visitor's network for it.
func (c *Conn) mayHave(bytes int) bool {
	if !c.visiting || bytes <= freeBytes {
		return true
	}
	v, network, now := &c.endpoint.visits, c.Network(), time.Now()
	v.mu.Lock()
	defer v.mu.Unlock()
	if now.Sub(v.pruned) > RefusalWait {
		v.pruned = now
		maps.DeleteFunc(v.owing, func(_ netip.Prefix, until time.Time) bool { return until.Before(now) })
	}
	until, owes := v.owing[network]
	if until.After(now.Add(longestDebt)) || (!owes && len(v.owing) >= mostDebtors) {
		return false
	} else if until.Before(now) {
		until = now
	}
	v.owing[network] = until.Add(time.Duration(bytes) * time.Second / visitRate)
	return true
}
