package store

import (
	"io/fs"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// openFile spares the five system calls by which [os.OpenFile] finds that a file cannot be polled.
func openFile(path string, flag int) (*os.File, error) {
	for {
		fd, err := unix.Open(path, flag|unix.O_CLOEXEC, 0o600)
		if err == nil {
			return os.NewFile(uintptr(fd), path), nil
		} else if err != unix.EINTR {
			return nil, &fs.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

// ReadAt lets other goroutines run while the disk works. The first read starts it, if the bytes are not in memory.
// To wait in the kernel would cost a change of threads, which takes several times the CPU of the read itself.
func (f osFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := unix.Preadv2(int(f.Fd()), [][]byte{b}, offset, unix.RWF_NOWAIT)
	if err == nil && n == len(b) {
		return n, nil
	} else if err == unix.EAGAIN {
		runtime.Gosched()
	}
	return f.File.ReadAt(b, offset)
}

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
