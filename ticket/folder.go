package ticket

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/singleflight"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A batch's file moves from one folder to the other when its ID has a final stamp.
const waitingDir, retiredDir, batchSuffix, minuteLayout = "waiting", "done", ".jsonl", "20060102-1504"

// batchName also fits the names that programs give to a second copy of a file.
var batchName = regexp.MustCompile(`(\d{8}-\d{4})-([0-9a-f]{40})`)

const (
	// lockWait lets the last owner's process finish ending.
	lockWait = 2 * time.Second
	// oldLease is how long a Node office of an earlier release holds its lock, which is a folder, without touching it.
	oldLease = 10 * time.Second
)

// A folder holds an office's batches.
type folder struct {
	dir       string
	organiser *draw.Organiser
	chain     beacon.Hash
	lock      *flock.Flock
	reads     singleflight.Group
}

// A batchCopy is one file of a batch. A folder from a backup may have several, of any age.
type batchCopy struct {
	path  string
	draws *draw.Batch // those that could be read, or nil
	err   error       // why that is not all
}

func openFolder(ctx context.Context, dir string, organiser *draw.Organiser, chain beacon.Hash) (*folder, error) {
	if dir == "" {
		return nil, errors.New("an office needs a folder for its batches")
	}
	f := &folder{dir: dir, organiser: organiser, chain: chain, lock: flock.New(filepath.Join(dir, "lock"))}
	err := errors.Join(durable.MkdirAll(filepath.Join(dir, waitingDir)), durable.MkdirAll(filepath.Join(dir, retiredDir)))
	if err != nil {
		return nil, err
	}
	taken := fmt.Errorf("another office is using %s", dir)
	if old, err := os.Stat(f.lock.Path()); err == nil && old.IsDir() {
		if !delay.Sleep(ctx, min(oldLease, oldLease-time.Since(old.ModTime()))) {
			return nil, ctx.Err()
		} else if now, err := os.Stat(f.lock.Path()); err == nil && !now.ModTime().Equal(old.ModTime()) {
			return nil, taken
		}
		_ = syscall.Rmdir(f.lock.Path()) // which spares the file of an office that has come first
	}
	waiting, cancel := context.WithTimeout(ctx, lockWait)
	defer cancel()
	_, err = f.lock.TryLockContext(waiting, lockWait/20)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, taken
	}
	return f, err
}

func (f *folder) pathOf(dir string, id beacon.DrawID) string {
	return filepath.Join(f.dir, dir, fmt.Sprintf("%s-%x%s", id.Closes().Format(minuteLayout), id[4:], batchSuffix))
}

func idIn(name string) (id beacon.DrawID, ok bool) {
	fields := batchName.FindStringSubmatch(name)
	if fields == nil {
		return id, false
	}
	minute, err := time.Parse(minuteLayout, fields[1])
	binary.BigEndian.PutUint32(id[:], uint32(minute.Unix()/60))
	hex.Decode(id[4:], []byte(fields[2]))
	return id, err == nil
}

func (f *folder) begin(draws *draw.Batch) *file {
	return &file{draws: draws, path: f.pathOf(waitingDir, draws.ID())}
}

// waiting returns the files of each batch that may have no stamp yet.
func (f *folder) waiting() (map[beacon.DrawID][]string, error) {
	entries, err := os.ReadDir(filepath.Join(f.dir, waitingDir))
	paths := map[beacon.DrawID][]string{}
	for _, entry := range entries {
		if id, ok := idIn(entry.Name()); ok {
			paths[id] = append(paths[id], filepath.Join(f.dir, waitingDir, entry.Name()))
		}
	}
	return paths, err
}

// read returns a batch's copies, of which the first has the most draws. It fails if none has any.
func (f *folder) read(id beacon.DrawID) (copies []batchCopy, _ error) {
	waiting, err := f.waiting()
	for _, path := range append([]string{f.pathOf(retiredDir, id)}, waiting[id]...) {
		draws, err := f.readFile(id, path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if _, hasPath := err.(*fs.PathError); err != nil && !hasPath {
			err = &fs.PathError{Op: "read", Path: path, Err: err}
		}
		if err != nil && !errors.Is(err, draw.ErrNoDraws) { // which a crash in the first write leaves
			slog.Warn("a batch's file cannot be read whole", "why", err)
		}
		copies = append(copies, batchCopy{path, draws, err})
	}
	slices.SortStableFunc(copies, func(a, b batchCopy) int { return cmp.Compare(b.worth(), a.worth()) })
	if len(copies) == 0 {
		return nil, cmp.Or(err, ErrNotOurs)
	} else if copies[0].draws == nil {
		return nil, copies[0].err
	} else if copies[0].err == nil {
		return copies, nil
	}
	joined := copies[0] // which stays as well, since it may have been registered with its losses
	for _, other := range copies[1:] {
		if other.draws != nil {
			joined.draws = joined.draws.FilledFrom(other.draws)
		}
	}
	return append([]batchCopy{joined}, copies...), nil
}

// worth puts a longer copy first, and of two as long the sound one.
func (c batchCopy) worth() int {
	if c.draws == nil {
		return 0
	} else if c.err != nil {
		return 2*c.draws.Len() - 1
	}
	return 2 * c.draws.Len()
}

func (f *folder) readFile(id beacon.DrawID, path string) (*draw.Batch, error) {
	in, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	if path != f.pathOf(retiredDir, id) {
		err = durable.Flush(path) // or a power cut could take back lines that the claim counts
	}
	if err != nil {
		return nil, err
	}
	draws, err := f.organiser.ReadBatch(f.chain, in)
	if draws != nil && draws.ID() != id {
		return nil, errors.New("it holds another batch than its name says")
	}
	return draws, err
}

// retire replaces no file, and removes one only if the retired copy begins with all of its bytes.
// It may fail or be undone by a crash. A file serves as well where it is, and the next run tries again.
func (f *folder) retire(id beacon.DrawID, path string) {
	retired := f.pathOf(retiredDir, id)
	if _, err := os.Lstat(retired); errors.Is(err, fs.ErrNotExist) {
		_ = os.Rename(path, retired)
	}
	waiting, _ := f.waiting()
	for _, path := range waiting[id] {
		kept, _ := os.ReadFile(retired)
		if spare, err := os.ReadFile(path); err == nil && bytes.HasPrefix(kept, spare) && durable.Flush(retired) == nil {
			_ = os.Remove(path)
		}
	}
}
