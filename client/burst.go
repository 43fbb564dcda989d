package client

import (
	"net/url"
	"time"
)

// A long queue for a server that answers promptly is the client's own burst, and no sign that the server is busy.
// It may then open a connection for so many waiting reads, up to a limit, outside the budget.
const (
	promptAnswer                    = 2 * hedge
	readsPerConnection, mostInBurst = 16, 48
)

// A burst is the state of a server's queue.
type burst struct {
	waiting int  // requests that have no connection yet
	added   int  // handshakes that were begun for them of late, so that a server which closes connections gets no more
	prompt  bool // whether the server's last answer was

	freed chan struct{} // has a place for the news that a connection may be free
}

// wakeOne has one waiting request look for a free connection.
// If each answer woke all, a long queue would cost its square.
func (b *burst) wakeOne() {
	select {
	case b.freed <- struct{}{}:
	default:
	}
}

// burstAt needs the lock.
func (p *pool) burstAt(to *url.URL) *burst {
	if p.bursts[originOf(to)] == nil {
		p.bursts[originOf(to)] = &burst{freed: make(chan struct{}, 1)}
	}
	return p.bursts[originOf(to)]
}

func (p *pool) countWaiting(to *url.URL, more int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	b := p.burstAt(to)
	b.waiting += more
	if more < 0 && b.waiting > 0 { // it may have taken the news of two connections, or left one unused
		b.wakeOne()
	}
}

// widenForBurst begins one more handshake, if a burst calls for that. It needs the lock.
func (p *pool) widenForBurst(to *url.URL) {
	b := p.burstAt(to)
	open := len(p.shared[originOf(to)])
	have := max(open, 1+b.added)
	if !b.prompt || open == 0 || have >= mostInBurst || b.waiting < (have+1)*readsPerConnection {
		return
	}
	b.added++
	time.AfterFunc(idleLimit, func() { p.change(func() { b.added-- }) })
	go p.add(to, idleLimit) // if that fails, the reads keep their places in the queue
}
