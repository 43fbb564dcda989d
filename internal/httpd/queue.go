package httpd

import (
	"hash/maphash"
	"net"
	"time"
)

// A Queue runs a few jobs at once, and lets a bounded number wait a bounded time.
// The places to wait in are shared fairly, so one address cannot shut others out.
type Queue struct {
	running chan struct{}
	waiting *fairSet[chan struct{}] // each is closed if it loses its place
	turns   *turns                  // in the stead of waiting, if jobs are slow
}

const maxQueueWait = 2 * time.Second

// NewQueue returns a queue that runs as many jobs at once as it has workers.
func NewQueue(workers, places int) *Queue {
	return &Queue{running: make(chan struct{}, workers), waiting: newFairSet[chan struct{}](places, 0)}
}

// NewSlowQueue returns a queue of one worker, in which networks go first that have lately asked for
// little work. Each request counts as the most work that a job can be, but for what [Queue.Refund] gives back.
func NewSlowQueue(places int, mostWork uint32) *Queue {
	return &Queue{
		running: make(chan struct{}, 1),
		turns:   &turns{places: places, price: mostWork, seed: maphash.MakeSeed(), halvedAt: time.Now()},
	}
}

// Refund notes by how much a request's job in a slow queue was less than the most work.
func (q *Queue) Refund(c *Conn, unused uint32) { q.turns.refund(c, unused) }

// Run runs a job for a connection's request, or fails with a [Problem].
func (q *Queue) Run(c *Conn, job func() error) error {
	c.Detach()
	if q.turns != nil {
		if !q.turns.take(c) {
			return errBusy
		}
		defer q.turns.pass()
		return q.resume(job)
	}
	select {
	case q.running <- struct{}{}:
	default:
		if !q.wait(c) {
			return errBusy
		}
	}
	defer func() { <-q.running }()
	return job()
}

// resume runs a job for an answer that has begun, and so can no longer be refused.
func (q *Queue) resume(job func() error) error { return q.resumeUnless(nil, job) }

// resumeUnless gives up waiting once stop is closed.
func (q *Queue) resumeUnless(stop <-chan struct{}, job func() error) error {
	select {
	case q.running <- struct{}{}:
	case <-stop:
		return net.ErrClosed
	}
	defer func() { <-q.running }()
	return job()
}

func (q *Queue) wait(c *Conn) bool {
	displaced := make(chan struct{})
	place, evicted, refused := q.waiting.add(c.from, displaced)
	if refused != nil {
		return false
	} else if evicted != nil {
		close(evicted)
	}
	defer q.waiting.remove(place)
	select {
	case q.running <- struct{}{}:
		return true
	case <-displaced:
	case <-c.closed:
	case <-time.After(maxQueueWait):
	}
	return false
}
