// Package inbox queues peers' messages for one goroutine, and gives every peer
// a budget of memory and of that goroutine's time. A peer over its budget is
// made to wait, which stops its link from being read. Nobody is ever banned.
package inbox

import (
	"context"
	"sync/atomic"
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
)

// An Item is one message. Its receiver must pass it to [Inbox.Handle].
type Item struct {
	from    int
	message wire.Message
	size    int
}

func (it Item) slots() int64 { return min(slots, 1+int64(it.size/slotSize)) }

// An Inbox is safe for any number of senders and one receiver.
type Inbox struct {
	C     <-chan Item
	queue chan Item
	peers []peer
	epoch time.Time
}

type peer struct {
	room *semaphore.Weighted
	// paidAt is when the peer will have earned the work that it has caused.
	paidAt atomic.Int64
}

// New returns an inbox for n members. Each earns 1/n of the receiver's time.
func New(n int) *Inbox {
	queue := make(chan Item, n*slots)
	in := &Inbox{C: queue, queue: queue, peers: make([]peer, n), epoch: time.Now()}
	for i := range in.peers {
		in.peers[i].room = semaphore.NewWeighted(slots)
	}
	return in
}

// Put queues a message that took size bytes, once the sender's budget allows.
func (in *Inbox) Put(ctx context.Context, from int, m wire.Message, size int) {
	p, it := &in.peers[from], Item{from, m, size}
	if debt := time.Duration(p.paidAt.Load()) - time.Since(in.epoch) - in.price(burst); debt > 0 {
		select {
		case <-time.After(debt):
		case <-ctx.Done():
			return
		}
	}
	if p.room.Acquire(ctx, it.slots()) == nil {
		in.queue <- it
	}
}

// Handle calls handle on an item, and charges the time to its sender.
func (in *Inbox) Handle(it Item, handle func(from int, m wire.Message) error) error {
	start := time.Since(in.epoch)
	err := handle(it.from, it.message)
	// The cap keeps a pause of this whole process from being blamed on a peer.
	work := min(time.Since(in.epoch)-start, burst/4) + perMessage + time.Duration(it.size)*perByte
	p := &in.peers[it.from]
	p.paidAt.Store(max(p.paidAt.Load(), int64(start)) + int64(in.price(work)))
	p.room.Release(it.slots())
	return err
}

// Drain handles first, and then the items that are already waiting.
func (in *Inbox) Drain(first Item, handle func(from int, m wire.Message) error) error {
	err := in.Handle(first, handle)
	for waiting := len(in.queue); waiting > 0 && err == nil; waiting-- {
		err = in.Handle(<-in.queue, handle)
	}
	return err
}

func (in *Inbox) price(work time.Duration) time.Duration { return work * time.Duration(len(in.peers)) }
