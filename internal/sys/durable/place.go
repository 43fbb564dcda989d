package durable

import (
	"os"
	"time"
)

// A Place is where a file or folder is. A rename or a reboot keeps its inode and birth, and no copy of files does.
type Place struct {
	Inode uint64
	Born  int64  // in nanoseconds, or 0 if the system does not tell
	Mount string // the boot and the device, or empty
}

// MadeAt returns when a file that is written only once was made, or copied if the system tells that.
func MadeAt(path string) (time.Time, error) {
	info, err := os.Stat(path)
	if err != nil {
		return time.Time{}, err
	}
	p, err := PlaceOf(path)
	return time.Unix(0, max(p.Born, info.ModTime().UnixNano())), err
}
