//go:build !linux && !windows

package ticket

import (
	"os"
	"syscall"
)

// placeOf leaves out the time of birth, which programs can set here.
func placeOf(dir string) (place, error) {
	info, err := os.Stat(dir)
	if err != nil {
		return place{}, err
	}
	return place{inode: uint64(info.Sys().(*syscall.Stat_t).Ino)}, nil
}
