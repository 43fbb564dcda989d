package host

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// unknownError is the kernel's bound on the clock's error, in microseconds, until an NTP client gives a better one.
const unknownError = 16_000_000

// ReadClock asks the kernel, as timedatectl does, so it works with any NTP client.
func ReadClock() (Clock, error) {
	var state unix.Timex
	var up unix.Timespec
	_, err := unix.Adjtimex(&state)
	err = errors.Join(err, unix.ClockGettime(unix.CLOCK_BOOTTIME, &up))
	return Clock{state.Maxerror < unknownError, time.Duration(up.Nano())}, err
}
