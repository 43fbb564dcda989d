package eventloop

import "time"

// longestWork is how long a loop may have work in hand before it counts as short of cores.
const longestWork = 100 * time.Millisecond

// A clock leaves out the time for which its loop was short of cores.
type clock struct {
	stopsAt time.Time // or zero, while the loop has no work in hand
	lost    time.Duration
}

func (c *clock) work(now time.Time) {
	if c.stopsAt.IsZero() {
		c.stopsAt = now.Add(longestWork)
	}
}

func (c *clock) rest(now time.Time) { c.lost, c.stopsAt = now.Sub(c.read(now)), time.Time{} }

func (c *clock) read(now time.Time) time.Time {
	if !c.stopsAt.IsZero() && now.After(c.stopsAt) {
		now = c.stopsAt
	}
	return now.Add(-c.lost)
}

// Listening returns the time by a clock that stands still while the loop is behind with its own work, as the
// Go client's does. By any other, clients would blame servers for what the loop has yet to read or send.
func (l *Loop) Listening() time.Time { return l.clock.read(time.Now()) }

// AfterListening runs a task once so much time has passed by [Loop.Listening].
func (l *Loop) AfterListening(d time.Duration, task func()) {
	end, timer := l.Listening().Add(d), l.NewTimer(nil)
	timer.fire = func() {
		if left := end.Sub(l.Listening()); left > 0 {
			timer.Set(time.Now().Add(left))
		} else {
			task()
		}
	}
	timer.Set(time.Now().Add(d))
}
