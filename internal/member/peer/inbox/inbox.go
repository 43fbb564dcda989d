// Package inbox queues peers' messages for one goroutine. It charges each message's
// memory, and the time that it takes, to one part of the sender's account, which comes
// in the message's context. The sender that has cost the least of late is heard first.
//
// The messages of a sender that has spent too much wait, and once they fill its memory its link
// is not read. But its shares must never wait for a busy receiver of other messages. Those that
// come on the same lane are therefore offered, and dropped if the account cannot pay.
package inbox

import (
	"container/heap"
	"context"
	"math"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

const (
	itemSize   = 256                   // the memory that a queued message takes besides its bytes
	perMessage = 20 * time.Microsecond // the work of queueing it

	maxDrain = 5 * time.Millisecond // before the receiver gets to act on what it has heard
)

// A Notice stands for one queued message. The receiver must pass it to [Inbox.Handle].
type Notice struct{}

// An Inbox is safe for any number of senders and one receiver.
type Inbox struct {
	C       <-chan Notice
	notices chan Notice
	part    account.Part

	mu       sync.Mutex
	queues   map[int]*queue // by sender, for those that have anything queued
	waiting  line           // the same
	arrivals uint64
	closed   bool

	excused time.Duration // of the message that is being handled; it belongs to the receiver
}

type item struct {
	from    int
	message wire.Message     // nil if its link has stopped waiting
	account *account.Account // nil if it is free
	wanted  func() bool      // nil if it always is
	arrival uint64
	cameAt  time.Time

	held int           // bytes of the account's memory, or else
	done chan struct{} // its link waits for this
}

type conditionKey struct{}

// OnlyIf returns a context for queueing a message that is to be skipped unless
// wanted reports true when its turn comes.
func OnlyIf(ctx context.Context, wanted func() bool) context.Context {
	return context.WithValue(ctx, conditionKey{}, wanted)
}

func newItem(ctx context.Context, from int, m wire.Message) *item {
	wanted, _ := ctx.Value(conditionKey{}).(func() bool)
	return &item{from: from, message: m, account: account.From(ctx), wanted: wanted}
}

// New returns an inbox that charges one part of each account.
func New(part account.Part) *Inbox {
	notices := make(chan Notice, math.MaxInt32) // which takes no memory, since a notice is empty
	return &Inbox{C: notices, notices: notices, part: part, queues: map[int]*queue{}}
}

// Put queues a message that took size bytes, once the sender has earned its past work. If the account has room for the
// message, it waits by itself. An honest seat that fetches the past asks for all that it can earn, for hours, and its
// dealings come behind those questions. If there is no room, Put returns only when the message has been handled, so
// that it goes on counting as the link's memory.
func (in *Inbox) Put(ctx context.Context, from int, m wire.Message, size int) {
	it := newItem(ctx, from, m)
	if in.hold(it, size, true) {
		in.addOnceEarned(it)
		return
	}
	if !it.account.AwaitWork(ctx, in.part) {
		return
	}
	it.done = make(chan struct{})
	in.add(it)
	select {
	case <-it.done:
	case <-ctx.Done():
		in.mu.Lock()
		defer in.mu.Unlock()
		it.message = nil
	}
}

// Offer is like Put, but drops the message instead of waiting.
func (in *Inbox) Offer(ctx context.Context, from int, m wire.Message, size int) {
	if it := newItem(ctx, from, m); in.affordable(it) && in.hold(it, size, false) {
		in.add(it)
	}
}

func (in *Inbox) affordable(it *item) bool {
	return it.account == nil || !it.account.Exhausted(in.part)
}

func (in *Inbox) hold(it *item, size int, canWait bool) bool {
	if it.account == nil {
		return true
	}
	if !it.account.Hold(in.part, itemSize+size, canWait) {
		return false
	}
	it.held = itemSize + size
	return true
}

func (in *Inbox) release(it *item) {
	if it.done != nil {
		close(it.done)
	} else if it.account != nil {
		it.account.Release(in.part, it.held)
	}
}

func (in *Inbox) addOnceEarned(it *item) {
	if it.account != nil {
		if wait := it.account.UntilEarned(in.part); wait > 0 {
			time.AfterFunc(wait, func() { in.add(it) })
			return
		}
	}
	in.add(it)
}

func (in *Inbox) add(it *item) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.closed {
		in.release(it)
		return
	}
	in.arrivals++
	it.arrival, it.cameAt = in.arrivals, time.Now()
	if q := in.queues[it.from]; q != nil {
		q.items = append(q.items, it)
	} else {
		in.queues[it.from] = &queue{items: []*item{it}, since: in.freeAt(it, it.cameAt)}
		heap.Push(&in.waiting, in.queues[it.from])
	}
	in.notices <- Notice{}
}

// Handle calls handle on one message, and charges the time to its sender. It skips
// the message if those that were queued before it have exhausted the account.
func (in *Inbox) Handle(_ Notice, handle func(from int, m wire.Message) error) error {
	it, message := in.next()
	defer in.finish(it)
	if message == nil || !in.affordable(it) || (it.wanted != nil && !it.wanted()) {
		return nil
	}
	start := time.Now()
	in.excused = 0
	err := handle(it.from, message)
	if it.account != nil {
		it.account.ChargeWork(in.part, time.Since(start)-in.excused+perMessage)
	}
	return err
}

// Serve handles one message after another. It returns the first error, or nil when ctx ends.
func (in *Inbox) Serve(ctx context.Context, handle func(from int, m wire.Message) error) error {
	for {
		select {
		case notice := <-in.C:
			if err := in.Handle(notice, handle); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// Excuse runs work for which the sender of the message that is being handled does not pay, such as a write that the
// receiver must make whoever comes first. Senders must be unable to repeat that work at will. Only the receiver may
// call this.
func (in *Inbox) Excuse(work func() error) error {
	start := time.Now()
	err := work()
	in.excused += time.Since(start)
	return err
}

// freeAt returns when a message's sender will owe nothing, or when the message came if it owes nothing now.
func (in *Inbox) freeAt(it *item, now time.Time) time.Time {
	if it.account != nil {
		if owes := it.account.Owes(in.part, now); owes > 0 {
			return now.Add(time.Duration(float64(owes) / it.account.Limits().Work[in.part].PerSecond))
		}
	}
	return it.cameAt
}

// next takes the first queue out of the line, and returns its oldest message.
func (in *Inbox) next() (*item, wire.Message) {
	in.mu.Lock()
	defer in.mu.Unlock()
	it := heap.Pop(&in.waiting).(*queue).items[0]
	return it, it.message
}

// finish drops a message that has been handled and paid for. If its sender has more, they go back in line.
func (in *Inbox) finish(it *item) {
	defer in.release(it)
	in.mu.Lock()
	defer in.mu.Unlock()
	q := in.queues[it.from]
	q.items[0], q.items = nil, q.items[1:]
	if len(q.items) == 0 {
		delete(in.queues, it.from)
		return
	}
	q.since = in.freeAt(q.items[0], time.Now())
	heap.Push(&in.waiting, q)
}

// Drain handles one message, and then for a moment those that are already waiting.
func (in *Inbox) Drain(first Notice, handle func(from int, m wire.Message) error) error {
	start := time.Now()
	err := in.Handle(first, handle)
	for waiting := len(in.notices); waiting > 0 && err == nil && time.Since(start) < maxDrain; waiting-- {
		err = in.Handle(<-in.notices, handle)
	}
	return err
}

// Close drops what is queued, and all that comes later. A receiver that ends before its member
// does must be followed by this, or the accounts would never get their memory back.
func (in *Inbox) Close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, q := range in.queues {
		for _, it := range q.items {
			in.release(it)
		}
	}
	in.queues, in.waiting, in.closed = nil, nil, true
}
