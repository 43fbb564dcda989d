package httpd

import (
	"runtime"
	"time"

	"golang.org/x/time/rate"
)

// A run is the answers that a connection is given with no pause between them, as when its client
// sends requests without waiting for answers. It ends when the connection is idle or gets a broadcast.
//
// Go has no priorities, so a goroutine that never waits takes 10 ms whenever its turn comes. A few
// dozen of those would make a round seconds late. All long runs therefore share a quarter of the cores.
type run struct {
	answers int       // since began
	began   time.Time // at the start, or when the run last paid
}

const (
	// workerRequests are answered in a row on a worker, and for nothing. A longer run gets a
	// goroutine, so that it holds up nobody else, and pays after every so many answers.
	workerRequests = 8
	// dearestRun is the most that one payment can be. A run that took longer was mostly waiting.
	dearestRun = 10 * time.Millisecond
)

// newRunBudget counts in microseconds.
func newRunBudget() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(runtime.GOMAXPROCS(0))*1e6/4, int(dearestRun.Microseconds()))
}

// giveWay comes before each answer, and reports whether the connection is still open.
func (c *Conn) giveWay() bool {
	r := &c.run
	// Without a poller no connection is ever seen to be idle, so every client would seem to be in a run.
	if r.answers == workerRequests && c.socket.Polled() {
		now := time.Now()
		cost := min(now.Sub(r.began), dearestRun)
		if !c.Pause(c.endpoint.runs.ReserveN(now, int(cost.Microseconds())).Delay()) {
			return false
		}
	}
	if r.answers > 0 { // the poller has held the first back already
		c.endpoint.broadcaster.awaitWrites()
	}
	if r.answers%workerRequests == 0 {
		*r = run{began: time.Now()}
	}
	r.answers++
	return true
}
