package reveal

import (
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarm is a timer of the kernel's that Go's poller watches. Nobody reads it, since waking the poller is enough.
var alarm = sync.OnceValues(func() (fd uintptr, keptOpen *os.File) {
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return 0, nil
	}
	return uintptr(timer), os.NewFile(uintptr(timer), "alarm")
})

// sharpen makes a timer that has just been set to d fire on time. An idle runtime sleeps for whole milliseconds,
// and is otherwise up to one late. A process has one such alarm, so each call replaces the last.
func sharpen(d time.Duration) {
	if fd, file := alarm(); file != nil && d > 0 {
		when := unix.ItimerSpec{Value: unix.NsecToTimespec(d.Nanoseconds())}
		// It cannot block, and failing costs only that millisecond.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
	}
}
