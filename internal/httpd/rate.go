package httpd

import (
	"time"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	// bytesPerToken is how much of a large answer counts as one request.
	bytesPerToken = 8 << 10
	// RefusalWait delays a refusal, so that a connection which ignores Retry-After
	// still costs only a few requests a second.
	RefusalWait = 250 * time.Millisecond
)

// withinRate counts a request against the endpoint's rate, and reports whether it is to be answered.
func (c *Conn) withinRate() bool {
	e := c.endpoint
	c.OverRate = e.rate != nil && !e.rate.Allow()
	if !c.OverRate {
		return true
	}
	var wait time.Duration
	if e.Vital != nil {
		wait = e.Vital(c.Path, c.Query)
	}
	c.Pause(max(wait, RefusalWait))
	return wait > 0
}

// Charge counts a large answer against the endpoint's rate, going into debt if
// need be. It returns how long the debt will last.
func (c *Conn) Charge(bytes int) time.Duration {
	limiter := c.endpoint.rate
	if limiter == nil {
		return 0
	}
	return limiter.ReserveN(time.Now(), min(bytes/bytesPerToken, limiter.Burst())).Delay()
}

// Throttle waits until the endpoint's rate has room for the work of one more
// request. It reports false if the client has left meanwhile.
func (c *Conn) Throttle() bool {
	if c.endpoint.rate == nil {
		return true
	}
	c.Detach()
	wait := c.endpoint.rate.Reserve().Delay()
	return wait == 0 || delay.SleepUnless(c.left, wait)
}

// Pause reports whether a time has passed without the connection being closed.
func (c *Conn) Pause(d time.Duration) bool {
	c.Detach()
	return delay.SleepUnless(c.closed, d)
}
