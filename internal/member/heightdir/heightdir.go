// Package heightdir keeps the files of heights that are not yet certified, in a
// folder for each: the blocks that a member vouched for, the vouchers that it
// holds, and the consensus engine's log.
//
// Durability: a file is on the disk when Put returns. Any file may still be lost
// or damaged. It then reads as absent, which costs time and never safety.
package heightdir

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A Dir is the path of the folder that holds the heights' folders.
type Dir string

// Beside returns the Dir of the member whose keys are in the given folder.
func Beside(keys string) Dir { return Dir(filepath.Join(keys, "pending", "heights")) }

func (d Dir) folder(height uint64) string {
	return filepath.Join(string(d), strconv.FormatUint(height, 10))
}

// Path makes a height's folder, and returns the path of a file in it.
func (d Dir) Path(height uint64, name string) (string, error) {
	return filepath.Join(d.folder(height), name), durable.MkdirAll(d.folder(height))
}

// Put saves a file with its checksum.
func (d Dir) Put(height uint64, name string, data []byte) error {
	path, err := d.Path(height, name)
	if err == nil {
		err = durable.Save(path, data)
	}
	if err != nil {
		return fmt.Errorf("saving the work on height %d: %w", height, err)
	}
	return nil
}

// Get returns what Put saved, or nil.
func (d Dir) Get(height uint64, name string) []byte {
	data, _ := durable.Load(filepath.Join(d.folder(height), name))
	return data
}

// All returns a height's sound files whose names have a prefix.
func (d Dir) All(height uint64, prefix string) (files [][]byte) {
	entries, _ := os.ReadDir(d.folder(height)) // a folder that cannot be read holds nothing
	for _, e := range entries {
		if !strings.HasPrefix(e.Name(), prefix) {
			continue
		}
		if data := d.Get(height, e.Name()); data != nil {
			files = append(files, data)
		}
	}
	return files
}

// Heights lists the heights that have a folder, in increasing order.
func (d Dir) Heights() (heights []uint64, err error) {
	entries, err := os.ReadDir(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		if height, notNumber := strconv.ParseUint(e.Name(), 10, 64); notNumber == nil {
			heights = append(heights, height)
		}
	}
	slices.Sort(heights)
	return heights, err
}

// Repair sets aside every folder that cannot be listed, since nothing could be saved in it either.
// Its files are then lost. It syncs the others. Only the member may call this, and before it uses the folders.
//
// It returns the newest height that may have had a folder: 0 if none had, and the greatest
// number there is if that is lost. It lists them only once, since an error may come and go.
func (d Dir) Repair() (newest uint64, err error) {
	heights, err := d.Heights()
	if durable.IsDamage(err) {
		return math.MaxUint64, durable.SetAside(string(d))
	}
	for _, height := range heights {
		newest, err = height, errors.Join(err, setAsideIfUnreadable(d.folder(height)), durable.Flush(d.folder(height)))
	}
	return newest, err
}

func setAsideIfUnreadable(folder string) error {
	if _, err := os.ReadDir(folder); durable.IsDamage(err) && !errors.Is(err, fs.ErrNotExist) {
		return durable.SetAside(folder)
	}
	return nil
}

// Prune removes the heights below the given one. Later ones stay, since a member
// whose store was lost may be behind a height that it has worked on.
func (d Dir) Prune(below uint64) error {
	heights, err := d.Heights()
	err = durable.UnlessDamage(err) // what cannot be listed now is removed at a later height
	for _, height := range heights {
		if height < below {
			// What is too damaged to remove is never read again, and so does no harm.
			err = errors.Join(err, durable.UnlessDamage(os.RemoveAll(d.folder(height))))
		}
	}
	return err
}
