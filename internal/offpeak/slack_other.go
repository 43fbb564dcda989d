//go:build !linux

package offpeak

// LoosenSleeps does nothing but on Linux.
func LoosenSleeps() {}
