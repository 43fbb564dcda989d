//go:build linux || darwin

package host

import (
	"errors"
	"math"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Disk returns the space of the file system that holds dir.
func Disk(dir string) (Space, error) {
	var s unix.Statfs_t
	err := unix.Statfs(dir, &s)
	return Space{s.Bavail * uint64(s.Bsize), s.Blocks * uint64(s.Bsize)}, err
}

// FileLimit returns how many files this process may have open.
func FileLimit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// OwnedByAnother reports whether a file is known to belong to another user than this process's.
func OwnedByAnother(path string) bool {
	var s unix.Stat_t
	return unix.Stat(path, &s) == nil && int(s.Uid) != unix.Geteuid()
}

// MayUse fails unless this process may read a path, and also write it if that is asked. It opens nothing.
func MayUse(path string, write bool) error {
	mode := uint32(unix.R_OK)
	if write {
		mode |= unix.W_OK
	}
	return unix.Faccessat(unix.AT_FDCWD, path, mode, unix.AT_EACCESS)
}

// AsOwnerOf lets root do some work as the owner of a folder, or of the nearest one above it that exists. New files are
// then that user's, and no link that it has left there can aim root's rights elsewhere. It affects all goroutines.
func AsOwnerOf(dir string, work func() error) (err error) {
	var s unix.Stat_t
	for unix.Stat(dir, &s) != nil && dir != filepath.Dir(dir) {
		dir = filepath.Dir(dir)
	}
	if unix.Geteuid() != 0 || s.Uid == 0 {
		return work()
	}
	group := unix.Getegid()
	defer func() { err = errors.Join(err, syscall.Seteuid(0), syscall.Setegid(group)) }()
	if err := errors.Join(syscall.Setegid(int(s.Gid)), syscall.Seteuid(int(s.Uid))); err != nil {
		return err
	}
	return work()
}

// CPUTime returns how much of it this process has used, in all its threads.
func CPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // every process has this clock
	return time.Duration(used.Nano())
}
