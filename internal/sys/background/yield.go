package background

import (
	"sync"
	"sync/atomic"
	"time"
)

var (
	pause   atomic.Pointer[func() time.Duration]
	working atomic.Int32 // how many threads there are of low priority
	threads sync.Map     // their IDs
)

// SetPause says for how long work should stand still, whenever it is asked. It returns a function that withdraws that.
func SetPause(howLong func() time.Duration) (withdraw func()) {
	pause.Store(&howLong)
	return func() { pause.CompareAndSwap(&howLong, nil) }
}

// Yield is where work of low priority stands still, if it is time to. Long calculations call it every millisecond
// or so. It does nothing on any other thread, so the same calculation may also serve a round that is due.
func Yield() {
	howLong := pause.Load()
	if howLong == nil || working.Load() == 0 || urgent.Load() {
		return
	}
	if wait := (*howLong)(); wait > 0 {
		if _, low := threads.Load(threadID()); low {
			time.Sleep(wait)
		}
	}
}

// yieldHere has [Yield] work on the caller's thread, until the function that it returns is called.
func yieldHere() (done func()) {
	thread := threadID()
	if thread != noThread {
		threads.Store(thread, nil)
	}
	working.Add(1)
	return func() {
		threads.Delete(thread)
		working.Add(-1)
	}
}

// noThread is the ID of every thread, on a system that does not tell them apart.
const noThread = 0
