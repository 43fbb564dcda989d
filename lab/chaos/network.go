package chaos

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/lab/chaos/harness"
)

// A scenario that spoils links must call [Run.Wire] in its Setup. One that only
// sets clocks must call [Run.Build].

func (r *Run) apply() {
	r.must(r.conditions.Save(r.conditionsPath()))
	r.Wait(harness.Lag)
}

func (r *Run) setLinks(from, to Members, blocked byte) {
	if !r.states[0].wired {
		r.Fatalf("the scenario spoils links, so its Setup must call Wire")
	}
	for _, a := range from {
		for _, b := range to {
			r.conditions.Blocked[a][b] = blocked
		}
	}
}

// Block loses all that one group sends to another, which can still answer.
func (r *Run) Block(from, to Members) {
	r.setLinks(from, to, 1)
	r.apply()
	r.Logf("block %v from reaching %v", from, to)
}

// Partition cuts a group off from all other members, both ways.
func (r *Run) Partition(side Members) {
	rest := r.All().Without(side)
	r.setLinks(side, rest, 1)
	r.setLinks(rest, side, 1)
	r.apply()
	r.Logf("cut %v off", side)
}

// Join opens the links within a group.
func (r *Run) Join(m Members) {
	r.setLinks(m, m, 0)
	r.apply()
	r.Logf("connect %v with each other", m)
}

// Reconnect opens every link of a group.
func (r *Run) Reconnect(m Members) {
	r.Logf("reconnect %v", m)
	r.setLinks(m, r.All(), 0)
	r.setLinks(r.All(), m, 0)
	r.apply()
}

// Heal opens every link.
func (r *Run) Heal() {
	if slices.ContainsFunc(r.conditions.Blocked, func(row []byte) bool { return slices.Contains(row, 1) }) {
		r.Reconnect(r.All())
	}
}

// Reset breaks every connection of a group, and loses what was in flight.
func (r *Run) Reset(m Members) {
	for _, i := range m {
		r.conditions.Resets[i]++
	}
	r.apply()
	r.Logf("reset the connections of %v", m)
}

// SetWeather gives every link a delay and a loss.
func (r *Run) SetWeather(w harness.Weather) {
	r.conditions.Weather = w
	r.apply()
	r.Logf("links take %v to %v, and lose %g%%", w.Delay, w.Delay+w.Jitter, 100*w.Loss)
}

// Skew sets members' clocks ahead, or behind if by is negative.
func (r *Run) Skew(m Members, by time.Duration) {
	for _, i := range m {
		if !r.states[i].lab {
			r.Fatalf("the scenario sets the clock of member %d, so its Setup must Build it", i)
		}
		r.conditions.Skew[i] = by
	}
	r.apply()
	r.Logf("set the clocks of %v off by %v", m, by)
}
