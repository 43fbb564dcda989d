package background

import "syscall"

// niceness gives a tenth of a busy core. The lowest priority would let any
// load on the machine starve agreement.
const niceness = 10

func threadID() int { return syscall.Gettid() }

func lowerThreadPriority() {
	thread := threadID()
	// The system call returns 20 − nice. Failing here only costs latency.
	if inverted, err := syscall.Getpriority(syscall.PRIO_PROCESS, thread); err == nil {
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, thread, 20-inverted+niceness)
	}
}
