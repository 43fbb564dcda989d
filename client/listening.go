package client

import (
	"runtime"
	"sync"
	"time"
)

const (
	// A clock looks this often whether its process is keeping up. The feeds' limits are longer than the reads',
	// and their clock runs for as long as the client waits.
	readStep, feedStep = 40 * time.Millisecond, 200 * time.Millisecond
	// jitter is how late a look may be in a process that is well.
	jitter = 10 * time.Millisecond
	// longPause is how long a pause must be, for a server to have closed a connection because of it.
	longPause = time.Second
)

// A listeningClock counts only the time for which this process could hear servers. By a plain clock, a process that is
// stopped or short of cores finds that every server is silent. It then asks others and dials anew, which slows it more.
//
// While it is held, the clock goes in steps, and stands still for as long as the end of a step is late.
type listeningClock struct {
	step  time.Duration
	began time.Time

	mu      sync.Mutex
	holders int
	stepAt  time.Time     // when the present step began, or zero if there is none
	missed  time.Duration // in earlier steps
	pauses  int           // the long ones among those
}

func newListeningClock(step time.Duration) *listeningClock {
	return &listeningClock{step: step, began: time.Now()}
}

// hold has the clock watch for pauses until release is called. At other times it is a plain clock, and costs nothing.
func (c *listeningClock) hold() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holders++
	if c.stepAt.IsZero() {
		c.beginStep(time.Now())
	}
}

func (c *listeningClock) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holders--
}

func (c *listeningClock) beginStep(now time.Time) {
	c.stepAt = now
	time.AfterFunc(c.step, c.endStep)
}

func (c *listeningClock) endStep() {
	// A busy process runs its timers ahead of the goroutines for which data has come. This queues behind those.
	runtime.Gosched()
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	r := c.readAt(now)
	c.missed, c.pauses, c.stepAt = r.missed, r.pauses, time.Time{}
	if c.holders > 0 {
		c.beginStep(now)
	}
}

// A clockReading counts from when its clock was made.
type clockReading struct {
	listened, missed time.Duration
	pauses           int // long ones
	standing         bool
}

func (c *listeningClock) read() clockReading {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.readAt(time.Now())
}

func (c *listeningClock) readAt(now time.Time) clockReading {
	r := clockReading{missed: c.missed, pauses: c.pauses}
	if !c.stepAt.IsZero() {
		late := max(0, now.Sub(c.stepAt)-c.step-jitter)
		r.missed, r.standing = r.missed+late, late > 0
		if age(c.stepAt, now) > longPause {
			r.pauses++
		}
	}
	r.listened = now.Sub(c.began) - r.missed
	return r
}

func (c *listeningClock) now() time.Duration { return c.read().listened }

// until returns for how long to set a plain timer, which must look again whether the clock has reached a time.
func (c *listeningClock) until(at time.Duration) time.Duration {
	r := c.read()
	if r.standing && at > r.listened {
		return max(at-r.listened, c.step)
	}
	return at - r.listened
}

// A listeningTimer holds its clock until it has run out or been stopped.
type listeningTimer struct {
	clock *listeningClock
	at    time.Duration

	mu    sync.Mutex
	timer *time.Timer
	over  bool
}

// afterFunc is like [time.AfterFunc].
func (c *listeningClock) afterFunc(allowed time.Duration, then func()) *listeningTimer {
	c.hold()
	l := &listeningTimer{clock: c, at: c.now() + allowed}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.timer = time.AfterFunc(allowed, func() {
		if l.hasRunOut() {
			then()
		}
	})
	return l
}

// after is like [time.After], but its channel is closed.
func (c *listeningClock) after(allowed time.Duration) (over <-chan struct{}, stop func()) {
	closed := make(chan struct{})
	if allowed <= 0 {
		close(closed)
		return closed, func() {}
	}
	return closed, c.afterFunc(allowed, func() { close(closed) }).stop
}

func (l *listeningTimer) hasRunOut() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.over {
		return false
	} else if left := l.clock.until(l.at); left > 0 {
		l.timer.Reset(left)
		return false
	}
	l.end()
	return true
}

// putOff gives the timer so much time from now, unless it has run out.
func (l *listeningTimer) putOff(allowed time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.at = l.clock.now() + allowed
}

func (l *listeningTimer) end() {
	if !l.over {
		l.over = true
		l.timer.Stop()
		l.clock.release()
	}
}

func (l *listeningTimer) stop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.end()
}
