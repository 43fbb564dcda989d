package client

import (
	"sync"
	"time"
)

// beat is the most that one pause of this process counts towards a server's silence.
const beat = 50 * time.Millisecond

// longPause is how long a pause must be, for a server to have closed a connection because of it.
const longPause = time.Second

// A listeningTimer counts only the time for which this process could hear servers. By a plain
// timer, a process that was stopped for a second would find that every server had been silent for that second.
type listeningTimer struct {
	mu       sync.Mutex
	timer    *time.Timer
	step     time.Duration // that the timer is counting, or zero once it has been stopped or has run out
	listened time.Duration
	allowed  time.Duration
	stepAt   time.Time // when the step began
	paused   bool      // whether an earlier step had a long pause
}

// afterListening is like [time.AfterFunc].
func afterListening(allowed time.Duration, then func()) *listeningTimer {
	l := &listeningTimer{step: min(beat, allowed), allowed: allowed, stepAt: time.Now()}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.timer = time.AfterFunc(l.step, func() {
		if l.count() {
			then()
		}
	})
	return l
}

// listenFor is like [time.After].
func listenFor(allowed time.Duration) <-chan struct{} {
	over := make(chan struct{})
	afterListening(allowed, func() { close(over) })
	return over
}

// count ends a step, and reports whether it was the last.
func (l *listeningTimer) count() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.step == 0 {
		return false
	}
	l.listened += l.step
	l.beginStep()
	return l.step == 0
}

func (l *listeningTimer) beginStep() {
	l.paused, l.stepAt = l.paused || age(l.stepAt, time.Now()) > longPause, time.Now()
	l.step = min(beat, l.allowed-l.listened)
	if l.step > 0 {
		l.timer.Reset(l.step)
	}
}

// restart allows the whole time again, unless the timer has been stopped or has run out.
func (l *listeningTimer) restart() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.step > 0 {
		l.listened = 0
		l.beginStep()
	}
}

// stop reports whether this process has had a long pause while the timer ran.
func (l *listeningTimer) stop() (paused bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.timer.Stop()
	paused = l.paused || (l.step > 0 && age(l.stepAt, time.Now()) > longPause)
	l.step = 0
	return paused
}

// An alarm is like a timer with a channel. On a fake clock, many of those that end together crash Go's race detector.
type alarm struct {
	*time.Timer
	rang chan struct{}
}

func newAlarm(after time.Duration) alarm {
	rang := make(chan struct{}, 1)
	return alarm{rang: rang, Timer: time.AfterFunc(after, func() {
		select {
		case rang <- struct{}{}:
		default:
		}
	})}
}
