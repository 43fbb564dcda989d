// Package delay spaces work out in time: a sleep that can be cut short, a wait for a signal,
// the growing pause between retries, and a pacer for repeats.
package delay

import (
	"context"
	"time"
)

// Sleep waits for d, and reports whether it did so without ctx ending.
func Sleep(ctx context.Context, d time.Duration) bool { return SleepUnless(ctx.Done(), d) }

// SleepUnless waits for d, and reports whether it did so without stop being closed.
func SleepUnless(stop <-chan struct{}, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-stop:
		return false
	}
}

// Until waits for a signal, and reports whether it came before ctx ended. If both are so, it may say either.
func Until(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-ctx.Done():
		return false
	}
}

// Wake sends a signal, unless that would take a wait. With room for one, none is lost and none piles up.
func Wake(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// A Backoff gives the pauses between retries. They start at Min, and double up to Max.
// Max may be changed between two pauses.
type Backoff struct {
	Min, Max time.Duration

	next time.Duration
}

// Next returns the pause after one more failure.
func (b *Backoff) Next() time.Duration {
	pause := min(max(b.next, b.Min), b.Max)
	b.next = min(2*pause, b.Max)
	return pause
}

// Reset starts again from Min, as after a success.
func (b *Backoff) Reset() { b.next = 0 }

// A Pacer spaces out the repeats of one action. It reads no clock, so a state machine can use it.
type Pacer struct{ Last time.Time }

// Ready reports whether an interval has passed since Last, and if so sets Last to now.
// A clock that was set back ends the wait, and does not lengthen it.
func (p *Pacer) Ready(now time.Time, interval time.Duration) bool {
	if since := now.Sub(p.Last); since >= 0 && since < interval {
		return false
	}
	p.Last = now
	return true
}
