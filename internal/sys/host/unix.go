//go:build linux || darwin

package host

import (
	"math"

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
