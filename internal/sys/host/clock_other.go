//go:build !linux

package host

import "errors"

// ReadClock is not known on this system.
func ReadClock() (Clock, error) { return Clock{}, errors.ErrUnsupported }
