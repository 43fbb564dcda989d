package httpd

import "time"

// Await holds a request until poll says that its answer is ready, for at most a
// time, and no longer than the client stays. It polls again after each change.
// It costs a goroutine, so [Conn.Wait] suits a crowd better.
//
// Each change must be followed by a [Broadcaster.Advance]. Only a network's first turn wakes at the change itself, as
// a mirror that follows this server needs to. The others wake after the broadcast, or thousands could crowd it out.
func (c *Conn) Await(wait time.Duration, poll func() (ready bool, changed <-chan struct{})) bool {
	if prompt := poll; c.place.older >= turnSize {
		poll = func() (bool, <-chan struct{}) {
			advanced := c.endpoint.broadcaster.nextAdvance()
			ready, _ := prompt()
			return ready, advanced
		}
	}
	ready, changed := poll()
	if ready || wait <= 0 {
		return ready
	}
	c.Detach()
	c.endpoint.metrics.waiting.Inc()
	defer c.endpoint.metrics.waiting.Dec()
	timer := time.NewTimer(wait)
	defer timer.Stop()
	for more := true; more && !ready; ready, changed = poll() {
		select {
		case <-changed:
		case <-c.left:
			more = false
		case <-timer.C:
			more = false
		}
	}
	return ready
}

// HungUp ends the request's wait, now or when it begins. It may be called from any goroutine.
func (c *Conn) HungUp() {
	if !c.hasLeft.Swap(true) {
		close(c.left)
	}
	c.endpoint.broadcaster.leave(c)
}

// gone reports whether the client has hung up, or the connection has been closed.
func (c *Conn) gone() bool { return c.hasLeft.Load() }
