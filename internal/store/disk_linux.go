package store

import (
	"io/fs"

	"golang.org/x/sys/unix"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// Sync leaves out the file's times, which would cost a second write.
func (f osFile) Sync() error { return durable.Timed(f.Name(), f.syncData) }

func (f osFile) syncData() error {
	for {
		err := unix.Fdatasync(int(f.Fd()))
		if err == nil {
			return nil
		} else if err != unix.EINTR {
			return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
		}
	}
}

func (f osFile) Uncache(offset, length int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_DONTNEED) // only advice
}
