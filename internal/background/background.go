// Package background runs epoch work, which has minutes to spare, so that it
// cannot delay opening a round, which has milliseconds.
package background

import "runtime"

// slots leaves one of Go's processors free: a thread keeps its processor even
// while the kernel holds it back.
var slots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1))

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
			lowerThreadPriority()
			results <- work(i)
			<-slots
		}()
	}
	for range count {
		if err := <-results; first == nil {
			first = err
		}
	}
	return first
}
