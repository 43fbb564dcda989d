package httpd

import (
	"context"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

// A YieldingQueue is a [Queue] for jobs that wait for other servers, and so may run for longer than a request may wait.
// Its workers are shared fairly too: a job of the network that has the most is ended to make room for another's.
type YieldingQueue struct {
	running *fairSet[context.CancelFunc]
	waiting *fairSet[context.CancelFunc]
	freed   chan struct{} // has a token for each worker that may be free
}

// NewYieldingQueue returns a queue that runs as many jobs at once as it has workers.
func NewYieldingQueue(workers, places int) *YieldingQueue {
	return &YieldingQueue{
		running: newFairSet[context.CancelFunc](workers, 0),
		waiting: newFairSet[context.CancelFunc](places, 0),
		freed:   make(chan struct{}, workers),
	}
}

// Run runs a job for a connection's request, or fails with a [Problem]. The job must end soon after its context.
func (q *YieldingQueue) Run(c *Conn, job func(context.Context) error) error {
	c.Detach()
	ctx, displace := context.WithCancel(context.Background())
	defer displace()
	worker, ok := enter(q.running, c, displace)
	if !ok {
		worker, ok = q.wait(c, displace)
	}
	if !ok {
		return errBusy
	}
	defer q.free(worker)
	return job(ctx)
}

// enter takes a place, and tells whoever has lost it. displace is called if this one is lost in turn.
func enter(set *fairSet[context.CancelFunc], c *Conn, displace context.CancelFunc) (p place, ok bool) {
	p, evicted, refused := set.add(c.from, displace)
	if evicted != nil {
		evicted()
	}
	return p, refused == nil
}

func (q *YieldingQueue) wait(c *Conn, displace context.CancelFunc) (worker place, ok bool) {
	waiting, giveUp := context.WithTimeout(context.Background(), maxQueueWait)
	defer giveUp()
	p, ok := enter(q.waiting, c, giveUp)
	if !ok {
		return worker, false
	}
	defer q.waiting.remove(p)
	for {
		select {
		case <-q.freed:
		case <-waiting.Done():
			return worker, false
		case <-c.closed:
			return worker, false
		}
		if worker, ok := enter(q.running, c, displace); ok {
			return worker, true
		}
	}
}

func (q *YieldingQueue) free(worker place) {
	q.running.remove(worker)
	delay.Wake(q.freed)
}
