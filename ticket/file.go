package ticket

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// fullSize ends a batch of long plans early. An office in either language must be able to hold all of it in memory.
const fullSize = 256 << 20

// A file saves the draws of an open batch. Its first failed write is its last: the batch ends at what was saved.
type file struct {
	folder *folder
	draws  *draw.Batch
	path   string

	mu      sync.Mutex
	saved   int           // how many draws are on the disk
	size    int64         // in so many bytes
	writing chan struct{} // closed when the write that is under way has ended
	failure error
	isLong  bool // the disk may hold more than was saved
}

func (f *file) hasRoom() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.failure == nil && f.draws.Len() < draw.MaxBatch && f.size < fullSize
}

// save returns once the draws through a position are on the disk. One caller writes for all who wait.
func (f *file) save(position int) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.await(position, nil)
}

// end waits for the last writes, but not for a disk that hangs. No ticket leaves for a draw that it does not count.
func (f *file) end(wait time.Duration) (saved int, isExact bool) {
	defer f.mend()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failure = f.await(f.draws.Len()-1, time.After(wait))
	return f.saved, f.writing == nil && !f.isLong
}

// mend writes the saved draws again if the file or its spare has been shortened or removed, as by a restore.
func (f *file) mend() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.saved == 0 || f.writing != nil {
		return
	}
	defer f.folder.keepSpare(f.draws.ID(), f.path)
	if info, err := os.Stat(f.path); err == nil && info.Size() >= f.size {
		return
	}
	var whole bytes.Buffer
	f.draws.First(f.saved).Save(&whole, 0)
	if err := writeWhole(f.path, whole.Bytes()); err != nil {
		slog.Warn("a batch's file has been shortened, and cannot be written again", "why", err)
	}
}

func (f *file) await(position int, limit <-chan time.Time) (err error) {
	for f.saved <= position {
		if err := cmp.Or(f.failure, err); err != nil {
			return err
		} else if f.writing == nil {
			f.writing = make(chan struct{})
			go f.write(f.saved, f.size)
		}
		written := f.writing
		f.mu.Unlock()
		select {
		case <-written:
		case <-limit:
			err = errStalled
		}
		f.mu.Lock()
	}
	return nil
}

func (f *file) write(from int, offset int64) {
	saved, size, err := f.append(from, offset)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failure = cmp.Or(f.failure, err)
	if f.failure == nil {
		f.saved, f.size = saved, size
	} else {
		f.mu.Unlock()
		err = f.takeBack(offset)
		f.mu.Lock()
		f.isLong = err != nil
	}
	close(f.writing)
	f.writing = nil
}

func (f *file) append(from int, offset int64) (saved int, size int64, _ error) {
	if err := f.folder.lock.check(); err != nil {
		return 0, 0, err
	}
	flags := os.O_WRONLY
	if from == 0 {
		flags |= os.O_CREATE
	}
	out, err := os.OpenFile(f.path, flags, 0o600)
	if err != nil {
		return 0, 0, err
	}
	defer out.Close()
	if end, err := out.Seek(0, io.SeekEnd); end != offset {
		return 0, 0, &fs.PathError{Op: "write", Path: f.path, Err: cmp.Or(err, errors.New("another program has changed it"))}
	}
	saved, err = f.draws.Save(out, from)
	if err == nil {
		err = out.Sync()
	}
	if err == nil && from == 0 {
		err = durable.Flush(filepath.Dir(f.path))
	}
	if err == nil {
		f.folder.keepSpare(f.draws.ID(), f.path)
	}
	size, _ = out.Seek(0, io.SeekCurrent)
	return saved, size, err
}

// takeBack removes what a failed write has left, which needs no room on the disk.
func (f *file) takeBack(size int64) error {
	spare := f.folder.pathOf(spareDir, f.draws.ID()) // which has it too, if the write was only too slow
	if size == 0 {
		_ = os.Remove(spare)
		return os.Remove(f.path)
	} else if _, err := os.Lstat(spare); err != nil {
		return shorten(f.path, size)
	}
	return cmp.Or(shorten(f.path, size), shorten(spare, size))
}

func shorten(path string, size int64) error {
	if info, err := os.Stat(path); err != nil || info.Size() < size {
		return err
	} else if err := os.Truncate(path, size); err != nil {
		return err
	}
	return durable.Flush(path)
}
