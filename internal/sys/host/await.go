package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

// awaitClockUntil is counted from the boot, so that a restart after a crash never waits. There is a limit
// because time servers that are out of reach must not keep the beacon down. See journal/eight-commands.md.
const awaitClockUntil = 3 * time.Minute

// ErrClockNotSet reports that [AwaitClock] has waited for as long as it may.
var ErrClockNotSet = errors.New("the clock is not synchronised; run an NTP client, such as chrony with rtcsync")

// AwaitClock waits until read, such as [ReadClock], shows a synchronised clock.
func AwaitClock(ctx context.Context, log io.Writer, read func() (Clock, error)) error {
	for isFirst := true; isFirst || delay.Sleep(ctx, 100*time.Millisecond); isFirst = false {
		switch clock, err := read(); {
		case err != nil || clock.Synchronised:
			return err
		case clock.SinceBoot >= awaitClockUntil:
			return ErrClockNotSet
		case isFirst:
			fmt.Fprintln(log, "waiting for an NTP client to set the clock")
		}
	}
	return ctx.Err()
}
