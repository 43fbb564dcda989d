package ticket

import (
	"bytes"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// placeOf also takes the birth, since a new folder often gets the inode of an old one, or of one on a like disk.
func placeOf(dir string) (place, error) {
	info, err := os.Stat(dir)
	if err != nil {
		return place{}, err
	}
	stat, more := info.Sys().(*syscall.Stat_t), new(unix.Statx_t)
	p := place{inode: stat.Ino}
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, more) == nil && more.Mask&unix.STATX_BTIME != 0 {
		p.born = more.Btime.Sec*1e9 + int64(more.Btime.Nsec)
	}
	if boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id"); err == nil {
		p.mount = fmt.Sprintf("%s %d", bytes.TrimSpace(boot), stat.Dev)
	}
	return p, nil
}
