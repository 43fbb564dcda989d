package ticket

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/singleflight"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A batch's file moves from one folder to the other when its ID has a final stamp.
const waitingDir, retiredDir, batchSuffix = "waiting", "done", ".jsonl"

// A folder holds an office's batches.
type folder struct {
	dir       string
	organiser *draw.Organiser
	chain     beacon.Hash
	lock      *flock.Flock
	reads     singleflight.Group
}

// A batch is a [draw.Batch] with its file.
type batch struct {
	*draw.Batch
	path string
	cut  chan struct{} // closed once the tickets have paths

	stamped bool // these two are under the office's lock
	used    time.Time

	mu      sync.Mutex
	saved   int   // how many draws are on the disk
	size    int64 // in so many bytes
	writing *write
}

type write struct {
	done chan struct{}
	err  error
}

// openFolder also returns the batches that have no stamp yet.
func openFolder(dir string, organiser *draw.Organiser, chain beacon.Hash) (*folder, []*batch, error) {
	if dir == "" {
		return nil, nil, errors.New("an office needs a folder for its batches")
	}
	f := &folder{dir: dir, organiser: organiser, chain: chain, lock: flock.New(filepath.Join(dir, "lock"))}
	err := errors.Join(durable.MkdirAll(filepath.Join(dir, waitingDir)), durable.MkdirAll(filepath.Join(dir, retiredDir)))
	if err != nil {
		return nil, nil, err
	}
	if locked, err := f.lock.TryLock(); err != nil {
		return nil, nil, err
	} else if !locked {
		return nil, nil, fmt.Errorf("another office is using %s", dir)
	}
	waiting, err := f.readWaiting()
	if err != nil {
		return nil, nil, errors.Join(err, f.lock.Close())
	}
	return f, waiting, nil
}

func (f *folder) pathOf(dir string, id beacon.DrawID) string {
	return filepath.Join(f.dir, dir, fmt.Sprintf("%s-%x%s", id.Closes().Format("20060102-1504"), id[4:], batchSuffix))
}

// keep takes a batch that is empty, or else is all on the disk.
func (f *folder) keep(b *draw.Batch) *batch {
	return &batch{Batch: b, path: f.pathOf(waitingDir, b.ID()), cut: make(chan struct{}), saved: b.Len()}
}

func (f *folder) readWaiting() (waiting []*batch, _ error) {
	entries, err := os.ReadDir(filepath.Join(f.dir, waitingDir))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		path := filepath.Join(f.dir, waitingDir, entry.Name())
		if filepath.Ext(path) != batchSuffix {
			continue
		}
		b, err := f.read(path)
		if errors.Is(err, draw.ErrNoDraws) {
			err = os.Remove(path)
		} else if err == nil {
			waiting = append(waiting, b)
			err = durable.Flush(path) // or a power cut could take back lines that the claim counts
		}
		if err != nil {
			return nil, err
		}
	}
	return waiting, nil
}

func (f *folder) read(path string) (*batch, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	b, err := f.organiser.ReadBatch(f.chain, file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f.keep(b), nil
}

// retire may fail or be undone by a crash. The next run then only sends the same claim again.
func (f *folder) retire(b *batch) { _ = os.Rename(b.path, f.pathOf(retiredDir, b.ID())) }

func (f *folder) readRetired(id beacon.DrawID) (*batch, error) {
	path := f.pathOf(retiredDir, id)
	b, err, _ := f.reads.Do(path, func() (any, error) {
		b, err := f.read(path)
		if err == nil {
			_, err = b.Cut()
			close(b.cut)
		}
		return b, err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotOurs
	}
	return b.(*batch), err
}

// save returns once the draws through a position are on the disk. One caller writes for all who wait.
func (b *batch) save(position int) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.saved <= position {
		if b.writing == nil {
			b.writing = &write{done: make(chan struct{})}
			go b.write(b.writing, b.saved, b.size)
		}
		w := b.writing
		b.mu.Unlock()
		<-w.done
		b.mu.Lock()
		if w.err != nil {
			return w.err
		}
	}
	return nil
}

func (b *batch) write(w *write, from int, offset int64) {
	saved, size, err := b.append(from, offset)
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil {
		b.saved, b.size = saved, size
	}
	b.writing, w.err = nil, err
	close(w.done)
}

// append writes from the end of what is surely saved. So after a failure it writes the same bytes again.
func (b *batch) append(from int, offset int64) (saved int, size int64, _ error) {
	file, err := os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	out := io.NewOffsetWriter(file, offset)
	saved, err = b.Save(out, from)
	if err == nil {
		err = file.Sync()
	}
	if err == nil && from == 0 {
		err = durable.Flush(filepath.Dir(b.path))
	}
	written, _ := out.Seek(0, io.SeekCurrent)
	return saved, offset + written, err
}
