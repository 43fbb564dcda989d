// Package inbox queues peers' messages for one goroutine, and gives every peer
// a budget of memory and of that goroutine's time. The peer that has cost the
// least of late is heard first. One that is over its budget is made to wait,
// which stops its link from being read. Nobody is ever banned.
package inbox

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tallyglass.example/tallyglass/internal/wire"
)

const (
	slots    = 8        // a peer's queued messages
	slotSize = 32 << 10 // a larger message takes several slots, or all

	burst      = time.Second           // of work that a quiet peer may ask for at once
	perMessage = 20 * time.Microsecond // for reading it from the link
	perByte    = 2 * time.Nanosecond

	maxDrain = 5 * time.Millisecond // before the receiver gets to act on what it has heard
)

// A Ticket stands for one queued message. The receiver must pass it to [Inbox.Handle].
type Ticket struct{}

// An Inbox is safe for any number of senders and one receiver.
type Inbox struct {
	C       <-chan Ticket
	tickets chan Ticket
	epoch   time.Time

	mu     sync.Mutex
	peers  []peer
	queued []item // in order of arrival
}

type peer struct {
	room *semaphore.Weighted
	// paidAt is when the peer will have earned the work that it has caused.
	paidAt time.Duration
}

type item struct {
	from    int
	message wire.Message
	size    int
}

func (it item) slots() int64 { return min(slots, 1+int64(it.size/slotSize)) }

// New returns an inbox for n members. Each earns 1/n of the receiver's time.
func New(n int) *Inbox {
	tickets := make(chan Ticket, n*slots)
	in := &Inbox{C: tickets, tickets: tickets, peers: make([]peer, n), epoch: time.Now()}
	for i := range in.peers {
		in.peers[i].room = semaphore.NewWeighted(slots)
	}
	return in
}

// Put queues a message that took size bytes, once the sender's budget allows.
func (in *Inbox) Put(ctx context.Context, from int, m wire.Message, size int) {
	p, it := &in.peers[from], item{from, m, size}
	in.mu.Lock()
	debt := p.paidAt - time.Since(in.epoch) - in.price(burst)
	in.mu.Unlock()
	if debt > 0 {
		select {
		case <-time.After(debt):
		case <-ctx.Done():
			return
		}
	}
	if p.room.Acquire(ctx, it.slots()) == nil {
		in.mu.Lock()
		in.queued = append(in.queued, it)
		in.mu.Unlock()
		in.tickets <- Ticket{}
	}
}

// Handle calls handle on one message, and charges the time to its sender.
func (in *Inbox) Handle(_ Ticket, handle func(from int, m wire.Message) error) error {
	start := time.Since(in.epoch)
	it := in.next(start)
	err := handle(it.from, it.message)
	// The cap keeps a pause of this whole process from being blamed on a peer.
	work := min(time.Since(in.epoch)-start, burst/4) + perMessage + time.Duration(it.size)*perByte
	p := &in.peers[it.from]
	in.mu.Lock()
	p.paidAt = max(p.paidAt, start) + in.price(work)
	in.mu.Unlock()
	p.room.Release(it.slots())
	return err
}

// next takes the oldest message of the peers that owe the least.
func (in *Inbox) next(now time.Duration) item {
	in.mu.Lock()
	defer in.mu.Unlock()
	owed := func(i int) time.Duration { return max(0, in.peers[in.queued[i].from].paidAt-now) }
	best := 0
	for i := 1; i < len(in.queued) && owed(best) > 0; i++ {
		if owed(i) < owed(best) {
			best = i
		}
	}
	it := in.queued[best]
	in.queued = slices.Delete(in.queued, best, best+1)
	return it
}

// Drain handles one message, and then for a moment those that are already waiting.
func (in *Inbox) Drain(first Ticket, handle func(from int, m wire.Message) error) error {
	start := time.Now()
	err := in.Handle(first, handle)
	for waiting := len(in.tickets); waiting > 0 && err == nil && time.Since(start) < maxDrain; waiting-- {
		err = in.Handle(<-in.tickets, handle)
	}
	return err
}

func (in *Inbox) price(work time.Duration) time.Duration { return work * time.Duration(len(in.peers)) }
