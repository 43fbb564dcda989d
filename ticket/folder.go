package ticket

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/singleflight"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A batch is in waitingDir until its ID has a final stamp, and in retiredDir from then on. A backup that runs
// meanwhile may find it in neither, so it is also in spareDir, from its first sale and for good.
const waitingDir, retiredDir, spareDir = "waiting", "done", "spare"

const batchSuffix, spareSuffix, lastSuffix, minuteLayout = ".jsonl", ".spare", ".last", "20060102-1504"

// batchName also fits the names that programs give to a second copy of a file.
var batchName = regexp.MustCompile(`(\d{8}-\d{4})-([0-9a-f]{40})`)

// A folder holds an office's batches.
type folder struct {
	dir       string
	organiser *draw.Organiser
	chain     beacon.Hash
	lock      *folderLock
	reads     singleflight.Group
}

// A batchCopy is one file of a batch. A folder from a backup may have several, of any age.
type batchCopy struct {
	path  string
	draws *draw.Batch // those that could be read, or nil
	err   error       // why that is not all
	text  []byte      // only until [folder.read] returns
}

func openFolder(ctx context.Context, dir string, organiser *draw.Organiser, chain beacon.Hash) (*folder, error) {
	if dir == "" {
		return nil, errors.New("an office needs a folder for its batches")
	}
	for _, name := range []string{waitingDir, retiredDir} {
		if err := durable.MkdirAll(filepath.Join(dir, name)); err != nil {
			return nil, err
		}
	}
	lock, err := lockFolder(ctx, dir)
	return &folder{dir: dir, organiser: organiser, chain: chain, lock: lock}, err
}

func (f *folder) pathOf(dir string, id beacon.DrawID) string {
	name := fmt.Sprintf("%s-%x%s", id.Closes().Format(minuteLayout), id[4:], batchSuffix)
	if dir == spareDir {
		name += spareSuffix // so that a program which reads every .jsonl counts no sale twice
	}
	return filepath.Join(f.dir, dir, name)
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
	path := f.pathOf(waitingDir, draws.ID())
	return &file{folder: f, draws: draws, path: path, twin: twinOf(path, 0)}
}

// keepSpare sees that a batch's spare is as long as the file at path. No sale depends on that.
func (f *folder) keepSpare(id beacon.DrawID, path string) {
	spare := f.pathOf(spareDir, id)
	if _, err := os.Lstat(spare); err != nil && durable.MkdirAll(filepath.Dir(spare)) == nil {
		_ = os.Link(path, spare) // which saves writing twice, where the file system has links
	}
	if err := extend(spare, path); err != nil {
		slog.Warn("a backup that is made while the office runs may miss a batch", "why", err)
	}
}

// extend adds to a copy the bytes that its original has beyond it.
func extend(path, original string) error {
	var size int64
	if info, err := os.Stat(path); err == nil {
		size = info.Size()
	}
	if info, err := os.Stat(original); err != nil || info.Size() <= size {
		return err
	}
	in, err := os.Open(original)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(out, size), io.NewSectionReader(in, size, math.MaxInt64-size))
	return cmp.Or(err, out.Sync(), out.Close())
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

// unretired returns the batches that are waiting, and those of which only the spare is left.
func (f *folder) unretired() ([]beacon.DrawID, error) {
	waiting, err := f.waiting()
	ids := slices.Collect(maps.Keys(waiting))
	retired, _ := f.namesIn(retiredDir)
	spares, _ := f.namesIn(spareDir)
	for name := range spares {
		if retired[strings.TrimSuffix(name, spareSuffix)] {
			continue
		} else if id, ok := idIn(name); ok && waiting[id] == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

func (f *folder) namesIn(dir string) (map[string]bool, error) {
	entries, err := os.ReadDir(filepath.Join(f.dir, dir))
	names := make(map[string]bool, len(entries))
	for _, entry := range entries {
		names[entry.Name()] = true
	}
	return names, err
}

// read returns copies of which the first may be claimed, since no power cut or restore can take its draws back.
func (f *folder) read(id beacon.DrawID) ([]batchCopy, error) {
	waiting, unlisted := f.waiting()
	copies, err := f.copiesOf(id, waiting[id])
	if err == ErrNotOurs {
		return nil, cmp.Or(unlisted, err)
	} else if err != nil {
		return nil, err
	}
	f.keepTwin(id, copies[0])
	for i := range copies {
		copies[i].text = nil
	}
	return copies, nil
}

// copiesOf returns a batch's copies, of which the first has the most draws. It fails if none has any.
func (f *folder) copiesOf(id beacon.DrawID, waiting []string) ([]batchCopy, error) {
	paths := slices.Concat([]string{f.pathOf(retiredDir, id)}, waiting, []string{f.pathOf(spareDir, id)})
	copies := f.readCopies(id, paths)
	for _, c := range copies {
		if c.err != nil && !errors.Is(c.err, draw.ErrNoDraws) { // which a crash in the first write leaves
			slog.Warn("a batch's file cannot be read whole", "why", c.err)
		}
	}
	slices.SortStableFunc(copies, func(a, b batchCopy) int { return cmp.Compare(b.worth(), a.worth()) })
	if len(copies) == 0 {
		return nil, ErrNotOurs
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

// keepTwin gives a copy the twin that a kill during its last write has denied it. A batch that is retired needs none,
// and one that can get none is still claimed, or it would be void.
func (f *folder) keepTwin(id beacon.DrawID, c batchCopy) {
	twin := twinOf(f.pathOf(waitingDir, id), c.draws.Len())
	for _, path := range []string{f.pathOf(retiredDir, id), twin, twin + lastSuffix} {
		if _, err := os.Lstat(path); err == nil {
			return
		}
	}
	if err := writeWhole(twin, c.text); err != nil {
		slog.Warn("a restore before its stamp could destroy a batch", "why", err)
	}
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

// readCopies passes over files that are missing, or the same as an earlier one.
func (f *folder) readCopies(id beacon.DrawID, paths []string) (copies []batchCopy) {
	var texts [][]byte
	var unread []batchCopy
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err == nil && path != f.pathOf(retiredDir, id) {
			err = durable.Flush(path) // or a power cut could take back lines that the claim counts
		}
		isSame := func(other []byte) bool { return bytes.Equal(text, other) }
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			unread = append(unread, batchCopy{path: path, err: err})
		} else if err == nil && !slices.ContainsFunc(texts, isSame) {
			copies, texts = append(copies, batchCopy{path: path, text: text}), append(texts, text)
		}
	}
	for i, text := range texts {
		draws, err := f.parse(id, nil, text)
		if err != nil {
			copies[i].err = &fs.PathError{Op: "read", Path: copies[i].path, Err: err}
		}
		for _, other := range texts {
			if draws == nil { // its head may be damaged, and each draw's check shows whether another is the right one
				draws, _ = f.parse(id, other[:bytes.IndexByte(other, '\n')+1], text)
			}
		}
		copies[i].draws = draws
	}
	return append(unread, copies...)
}

// parse reads a file's text as if start were written over its first bytes.
func (f *folder) parse(id beacon.DrawID, start, text []byte) (*draw.Batch, error) {
	rest := text[min(len(start), len(text)):]
	draws, err := f.organiser.ReadBatch(f.chain, io.MultiReader(bytes.NewReader(start), bytes.NewReader(rest)))
	if draws != nil && draws.ID() != id {
		return nil, errors.New("it holds another batch than its name says")
	}
	return draws, err
}

// retire replaces no file. It makes a copy, since a restore that writes over the spare must not reach the retired one.
// It may fail or be undone by a crash. A file serves as well where it is, and the next run tries again.
func (f *folder) retire(id beacon.DrawID, path string) {
	retired := f.pathOf(retiredDir, id)
	if _, err := os.Lstat(retired); errors.Is(err, fs.ErrNotExist) {
		f.keepSpare(id, path)
		if text, err := os.ReadFile(path); err == nil {
			_ = writeWhole(retired, text)
		}
	}
	waiting, _ := f.waiting()
	for _, path := range waiting[id] {
		f.drop(id, path)
	}
}

// drop removes a file only if the retired copy begins with all of its bytes.
func (f *folder) drop(id beacon.DrawID, path string) {
	retired := f.pathOf(retiredDir, id)
	kept, _ := os.ReadFile(retired)
	if text, err := os.ReadFile(path); err == nil && bytes.HasPrefix(kept, text) && durable.Flush(retired) == nil {
		_ = os.Remove(path)
	}
}

// writeWhole also makes the file's folder, which somebody may have removed.
func writeWhole(path string, text []byte) error {
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.ReplaceShared(path, bytes.NewReader(text), 0o600)
}
