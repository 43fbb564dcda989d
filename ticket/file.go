package ticket

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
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
//
// A restored backup sets back every file whose name it has. So each write also goes to a twin beside the file,
// which then gets a name that no earlier backup can have. Readers take that for one more copy of the batch.
type file struct {
	folder *folder
	draws  *draw.Batch
	path   string
	twin   string // while a write is under way, only that may change it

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

// mayHoldMore reports whether a write that has failed could not be taken back.
func (f *file) mayHoldMore() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.isLong
}

// end waits for the last writes, but not for a disk that hangs. No ticket leaves for a draw that it does not count.
func (f *file) end(wait time.Duration) (saved int, isExact bool) {
	defer f.mend()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failure = f.await(f.draws.Len()-1, time.After(wait))
	return f.saved, f.writing == nil && !f.isLong
}

// mend writes the saved draws again if the file, its twin or its spare has been shortened or removed, as by a restore.
// The batch has ended by then, and the twin's last name says so.
func (f *file) mend() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.saved == 0 || f.writing != nil {
		return
	}
	defer f.folder.keepSpare(f.draws.ID(), f.path)
	last := twinOf(f.path, f.saved) + lastSuffix
	_ = os.Rename(f.twin, last) // or it is written below
	f.twin = last
	for _, path := range []string{f.path, f.twin} {
		if info, err := os.Stat(path); err == nil && info.Size() >= f.size {
			continue
		}
		var whole bytes.Buffer
		f.draws.First(f.saved).Save(&whole, 0)
		if err := writeWhole(path, whole.Bytes()); err != nil {
			slog.Warn("a batch's file has been shortened, and cannot be written again", "why", err)
		}
	}
}

func (f *file) await(position int, limit <-chan time.Time) (err error) {
	for f.saved <= position {
		if err != nil || (f.failure != nil && f.writing == nil) {
			return cmp.Or(f.failure, err)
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
	var lines bytes.Buffer
	saved, _ = f.draws.Save(&lines, from) // a buffer cannot fail
	for _, path := range []string{f.path, f.twin} {
		if err := appendAt(path, lines.Bytes(), offset); err != nil {
			return 0, 0, err
		}
	}
	next := twinOf(f.path, saved)
	if err := os.Rename(f.twin, next); err != nil {
		return 0, 0, err
	}
	f.twin = next
	flush := durable.FlushOne
	if from == 0 {
		flush = durable.Flush // the folders above may be new too
	}
	if err := flush(filepath.Dir(f.path)); err != nil {
		return 0, 0, err
	}
	f.folder.keepSpare(f.draws.ID(), f.path)
	return saved, offset + int64(lines.Len()), nil
}

func twinOf(path string, draws int) string { return fmt.Sprintf("%s.%d", path, draws) }

// appendAt adds to a file that has so many bytes.
func appendAt(path string, text []byte, size int64) error {
	flags := os.O_WRONLY
	if size == 0 {
		flags |= os.O_CREATE
	}
	out, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return err
	}
	defer out.Close()
	if end, err := out.Seek(0, io.SeekEnd); end != size {
		return &fs.PathError{Op: "write", Path: path, Err: cmp.Or(err, errors.New("another program has changed it"))}
	}
	if _, err := out.Write(text); err != nil {
		return err
	}
	return out.Sync()
}

// takeBack removes what a failed write has left, which needs no room on the disk.
func (f *file) takeBack(size int64) (failure error) {
	spare := f.folder.pathOf(spareDir, f.draws.ID()) // which has it too, if the write was only too slow
	for _, path := range []string{spare, f.twin, f.path} {
		exists, err := durable.Exists(path)
		if exists && size == 0 {
			err = os.Remove(path)
		} else if exists {
			err = shorten(path, size)
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

func shorten(path string, size int64) error {
	if info, err := os.Stat(path); err != nil || info.Size() <= size {
		return err
	} else if err := os.Truncate(path, size); err != nil {
		return err
	}
	return durable.Flush(path)
}
