package offpeak

import (
	"syscall"
	"time"
)

// LoosenSleeps lets the kernel end any sleep of this process up to a millisecond late. The runtime's monitor
// otherwise wakes every 70 µs while a member works, which is a fifteenth of its CPU. See journal/a-members-cost.md.
func LoosenSleeps() {
	// It fails in a program that was built with cgo, which costs only that CPU.
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0)
}
