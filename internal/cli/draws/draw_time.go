package draws

import (
	"fmt"
	"time"
	_ "time/tzdata" // for --at, on a machine that has no zone files

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
)

// This file chooses a new plan's round.

func (f *commitFlags) chooseRound(c *client.Client, now time.Time) (uint64, error) {
	when, err := f.oneOf("in", "at", "round")
	if err != nil || when == "round" {
		return f.round, err
	}
	from, err := f.drawTime(now)
	return c.RoundAt(from.Add(-time.Nanosecond)) + 1, err
}

// drawTime reads --at, or else --in as a delay after start.
func (f *commitFlags) drawTime(start time.Time) (at time.Time, err error) {
	when, err := f.oneOf("in", "at")
	if err != nil {
		return at, err
	} else if when == "at" {
		at, err = draw.ParseTime(f.at)
	} else {
		var delay time.Duration
		delay, err = draw.ParseDelay(f.in)
		at = start.Add(delay)
	}
	if err != nil {
		return at, fmt.Errorf("--%s: %w", when, err)
	}
	return at, nil
}
