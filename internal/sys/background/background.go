// Package background runs epoch work, which has minutes to spare, so that it
// cannot delay opening a round, which has milliseconds.
package background

import (
	"runtime"
	"sync/atomic"
)

// slots leaves one of Go's processors free: a thread keeps its processor even
// while the kernel holds it back.
var slots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1))

// Threads returns how many pieces of work can run at once.
func Threads() int { return cap(slots) }

// Priorities are a matter of the whole process, and so is this.
var urgent atomic.Bool

// SetUrgent says whether the minutes to spare have run out. Work begun while that is so
// keeps the usual priority: a round opened a little late is better than none sealed.
func SetUrgent(now bool) { urgent.Store(now) }

// Each calls work(0) to work(count − 1) on threads of low priority, waits for
// them all, and returns the first error. work must not call Each.
func Each(count int, work func(i int) error) (first error) {
	results := make(chan error, count)
	for i := range count {
		slots <- struct{}{}
		go func() {
			// Never unlocked, so the thread ends with this goroutine: a priority
			// cannot be raised again without privilege.
			runtime.LockOSThread()
			if !urgent.Load() {
				lowerThreadPriority()
				defer yieldHere()()
			}
			results <- work(i)
			<-slots
		}()
	}
	for range count {
		err := <-results
		if first == nil {
			first = err
		}
	}
	return first
}
