// Package heightdir keeps the files of heights that are not yet certified, in a
// folder for each: the blocks that a member vouched for, the vouchers that it
// holds, and the consensus engine's log.
//
// Durability: a file is on the disk when Put returns, and after Jot only when the system gets round to it.
// Any file may still be lost or damaged. It then reads as absent, which costs time and never safety.
// One that cannot be read gives an error, since it may hold the last copy of a decided block.
package heightdir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A Dir is the path of the folder that holds the heights' folders.
type Dir string

// Beside returns the Dir of the member whose keys are in the given folder.
func Beside(keys string) Dir { return Dir(filepath.Join(keys, "pending", "heights")) }

func (d Dir) folder(height uint64) string {
	return filepath.Join(string(d), strconv.FormatUint(height, 10))
}

// Path makes a height's folder, and returns the path of a file in it. The folder is synced, since it tells a
// resume that its member has reached that height.
func (d Dir) Path(height uint64, name string) (string, error) {
	return filepath.Join(d.folder(height), name), durable.MkdirAll(d.folder(height))
}

// Jot writes a file with its checksum, and does not sync it.
func (d Dir) Jot(height uint64, name string, data []byte) error {
	path, err := d.Path(height, name)
	if err == nil {
		err = durable.Jot(path, data)
	}
	return saving(height, err)
}

// Put saves a file with its checksum, and the height's seed with it. All their syncs share one wait.
func (d Dir) Put(height uint64, name string, data []byte) error {
	if err := d.Jot(height, name, data); err != nil {
		return err
	}
	folder := d.folder(height)
	var syncs errgroup.Group
	for _, path := range []string{filepath.Join(folder, name), folder} {
		syncs.Go(func() error { return durable.SyncPath(path) })
	}
	syncs.Go(func() error { return durable.FlushOne(filepath.Join(folder, SeedName)) })
	return saving(height, syncs.Wait())
}

func saving(height uint64, err error) error {
	if err != nil {
		return fmt.Errorf("saving the work on height %d: %w", height, err)
	}
	return nil
}

// Get returns what Put saved, or nil if that is lost.
func (d Dir) Get(height uint64, name string) ([]byte, error) {
	data, err := durable.Load(filepath.Join(d.folder(height), name))
	if errors.Is(err, durable.ErrLost) {
		return nil, nil
	}
	return data, err
}

// SeedName holds what shuffles the members.
const SeedName = "seed"

// LogName is the engine's log, which the engine writes in a format of its own.
const LogName = "log"

// All returns what Put saved at a height under names with a prefix, and is not lost.
func (d Dir) All(height uint64, prefix string) (files [][]byte, err error) {
	entries, err := durable.List(d.folder(height))
	for _, e := range entries {
		if name := e.Name(); !strings.HasPrefix(name, prefix) || name == LogName || filepath.Ext(name) != "" {
			continue
		}
		if data, err := d.Get(height, e.Name()); err != nil {
			return nil, err
		} else if data != nil {
			files = append(files, data)
		}
	}
	return files, err
}

// Heights lists the heights that have a folder, in increasing order.
func (d Dir) Heights() (heights []uint64, err error) {
	entries, err := durable.List(string(d))
	for _, e := range entries {
		if height, notNumber := strconv.ParseUint(e.Name(), 10, 64); notNumber == nil {
			heights = append(heights, height)
		}
	}
	slices.Sort(heights)
	return heights, err
}

// Open reads and syncs every height's folder, so that a member waits for an unreadable one before it
// starts, and not in the middle of a height. It returns the newest height that has a folder, or 0.
func (d Dir) Open() (newest uint64, err error) {
	heights, err := d.Heights()
	for _, height := range heights {
		_, unread := d.All(height, "")
		newest, err = height, errors.Join(err, unread, durable.Flush(d.folder(height)))
	}
	return newest, err
}

// Prune removes the heights below the given one. Later ones stay, since a member
// whose store was lost may be behind a height that it has worked on.
func (d Dir) Prune(below uint64) error {
	heights, err := d.Heights()
	if durable.IsUnreadable(err) {
		return nil // they are removed at a later height
	}
	for _, height := range heights {
		if height < below {
			// What is too damaged to remove is of a certified height, and so no loss.
			err = errors.Join(err, durable.UnlessDamage(os.RemoveAll(d.folder(height))))
		}
	}
	return err
}
