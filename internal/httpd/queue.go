package httpd

import (
	"hash/maphash"
	"time"
)

// A Queue runs a few jobs at once, and lets a bounded number wait a bounded time. Every job has its turn by
// its reader's network, whichever piece of an answer it is for, so one network can shut no other out.
type Queue struct {
	workers *rota
	waiting *fairSet[chan struct{}] // the places of answers that have not begun; each is closed if it is lost
	turns   *turns                  // in the stead of waiting, if jobs are slow
}

const maxQueueWait = 2 * time.Second

// NewQueue returns a queue that runs as many jobs at once as it has workers.
func NewQueue(workers, places int) *Queue {
	return &Queue{workers: newRota(workers, false), waiting: newFairSet[chan struct{}](places, 0)}
}

// NewSlowQueue returns a queue of one worker, in which networks go first that have lately asked for
// little work. Each request counts as the most work that a job can be, but for what [Queue.Refund] gives back.
func NewSlowQueue(places int, mostWork uint32) *Queue {
	return &Queue{
		workers: newRota(1, false),
		turns:   &turns{places: places, price: mostWork, seed: maphash.MakeSeed(), halvedAt: time.Now()},
	}
}

// Refund notes by how much a request's job in a slow queue was less than the most work.
func (q *Queue) Refund(c *Conn, unused uint32) { q.turns.refund(c, unused) }

// Run runs a job for a connection's request, or fails with a [Problem].
func (q *Queue) Run(c *Conn, job func() error) error { return q.run(c, nil, job) }

// run gives up waiting once needless is closed.
func (q *Queue) run(c *Conn, needless <-chan struct{}, job func() error) error {
	c.Detach()
	if q.turns != nil {
		if !q.turns.take(c, needless) {
			return errBusy
		}
		defer q.turns.pass()
		return q.resume(c, needless, job)
	}
	if !q.workers.take(c.from, func(given <-chan struct{}) { q.wait(c, given, needless) }) {
		return errBusy
	}
	defer q.workers.leave()
	return job()
}

func (q *Queue) wait(c *Conn, given, needless <-chan struct{}) {
	displaced := make(chan struct{})
	place, evicted, refused := q.waiting.add(c.from, displaced)
	if refused != nil {
		return
	} else if evicted != nil {
		close(evicted)
	}
	defer q.waiting.remove(place)
	select {
	case <-given:
	case <-needless:
	case <-displaced:
	case <-c.closed:
	case <-time.After(maxQueueWait):
	}
}

// resume is run for an answer that has begun, and so can no longer be refused. Its connection is its place.
func (q *Queue) resume(c *Conn, needless <-chan struct{}, job func() error) error {
	wait := func(given <-chan struct{}) {
		select {
		case <-given:
		case <-needless:
		case <-c.closed:
		}
	}
	if !q.workers.take(c.from, wait) {
		return errBusy
	}
	defer q.workers.leave()
	return job()
}
