//go:build !linux

package reveal

import "time"

// sharpen does nothing, since other systems' pollers do not sleep for whole milliseconds.
func sharpen(time.Duration) {}
