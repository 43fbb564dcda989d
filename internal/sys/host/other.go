//go:build !linux && !darwin

package host

import (
	"errors"
	"math"
	"time"
)

// Disk is not known on this system.
func Disk(string) (Space, error) { return Space{}, errors.ErrUnsupported }

// FileLimit is not known on this system.
func FileLimit() int { return math.MaxInt32 }

// OwnedByAnother is not known on this system.
func OwnedByAnother(string) bool { return false }

// MayUse is not known on this system.
func MayUse(string, bool) error { return nil }

// AsOwnerOf just does the work on this system.
func AsOwnerOf(_ string, work func() error) error { return work() }

// CPUTime is not known on this system.
func CPUTime() time.Duration { return 0 }
