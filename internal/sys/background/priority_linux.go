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

// GiveWay lets any other thread that waits for the caller's core have it first. On an idle core it returns at once.
// Unlike a low priority, it holds the caller up only where that has no lock.
func GiveWay() { _, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }
