package client

import (
	"maps"
	"slices"
	"time"
)

// A chainClock tells the time for hearings. It counts every pause that any of the client's clocks has noticed,
// and never goes back. It is not safe for concurrent use.
type chainClock struct {
	caller          func() time.Time
	machineAt, user time.Time // as they were last read
	at              time.Time
	ahead           map[string]time.Duration // by server, how far its clock is ahead of this one
}

func newChainClock(caller func() time.Time) chainClock {
	now := caller().Round(0)
	return chainClock{caller: caller, machineAt: time.Now(), user: now, at: now, ahead: map[string]time.Duration{}}
}

func (c *chainClock) now() time.Time {
	machine, user := time.Now(), c.caller().Round(0)
	passed := machine.Sub(c.machineAt)
	if most := max(age(c.machineAt, machine), user.Sub(c.user)); most > passed+jitter { // or jitter would add up
		passed = most
	}
	c.machineAt, c.user, c.at = machine, user, c.at.Add(passed)
	return c.at
}

// noteDate takes a server's time, which is in whole seconds.
func (c *chainClock) noteDate(server string, date time.Time) { c.ahead[server] = date.Sub(c.now()) }

// noteAtLeast takes a time that anybody could have sent in a server's name, and so must not set it back.
func (c *chainClock) noteAtLeast(server string, date time.Time) {
	if ahead, named := c.ahead[server]; named && date.Sub(c.now()) > ahead {
		c.noteDate(server, date)
	}
}

// byTheChain returns the time by which committees retire. That is this clock's, unless most of the
// servers have a later one, or all that have named one have an earlier one and are a majority.
func (c *chainClock) byTheChain(servers int) time.Time {
	all := slices.Sorted(maps.Values(c.ahead))
	if len(all) <= servers/2 {
		return c.now()
	}
	return c.now().Add(min(max(0, all[len(all)-1-servers/2]), all[len(all)-1]+time.Second))
}

// age returns how long ago something was. It reads both of the machine's
// clocks, since one stands still while the machine sleeps, and the other can be set back.
func age(then, now time.Time) time.Duration { return max(now.Sub(then), now.Round(0).Sub(then)) }
