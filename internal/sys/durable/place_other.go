//go:build !linux && !windows

package durable

import (
	"os"
	"syscall"
)

// PlaceOf leaves out the time of birth, which programs can set here.
func PlaceOf(path string) (Place, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Place{}, err
	}
	return Place{Inode: uint64(info.Sys().(*syscall.Stat_t).Ino)}, nil
}
