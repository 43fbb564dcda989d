package durable

import (
	"bytes"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// PlaceOf also takes the birth, since a new folder often gets the inode of an old one, or of one on a like disk.
func PlaceOf(path string) (Place, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Place{}, err
	}
	stat, more := info.Sys().(*syscall.Stat_t), new(unix.Statx_t)
	p := Place{Inode: stat.Ino}
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, more) == nil && more.Mask&unix.STATX_BTIME != 0 {
		p.Born = more.Btime.Sec*1e9 + int64(more.Btime.Nsec)
	}
	if boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id"); err == nil {
		p.Mount = fmt.Sprintf("%s %d", bytes.TrimSpace(boot), stat.Dev)
	}
	return p, nil
}
