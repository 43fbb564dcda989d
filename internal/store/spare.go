package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

const spareSuffix = ".spare"

// A spareDisk works round names that the file system cannot even look up, as when an inode is damaged.
// Such a file or folder can be neither renamed nor removed, so a spare beside it takes its place.
// A spare is used for as long as it exists, since fsck may bring the old file back without what was written since.
type spareDisk struct {
	disk
	root string // the store's own folder, which has no spare
}

// inUse returns where a path's file or folder really is.
func (d spareDisk) inUse(path string) string {
	if !d.mayHaveSpare(path) {
		return path
	}
	path = filepath.Join(d.inUse(filepath.Dir(path)), filepath.Base(path))
	spare, err := d.disk.Open(path+spareSuffix, os.O_RDONLY)
	if err != nil {
		return path
	}
	spare.Close()
	return path + spareSuffix
}

func (d spareDisk) mayHaveSpare(path string) bool {
	below, err := filepath.Rel(d.root, path)
	return err == nil && below != "." && filepath.IsLocal(below)
}

// needsSpare reports whether an error from making a file or a folder shows that its name is unusable.
func (d spareDisk) needsSpare(path string, err error) bool {
	return durable.IsDamage(err) && !errors.Is(err, fs.ErrNotExist) &&
		d.mayHaveSpare(path) && !strings.HasSuffix(path, spareSuffix)
}

func (d spareDisk) Open(path string, flag int) (file, error) {
	path = d.inUse(path)
	f, err := d.disk.Open(path, flag)
	if flag&os.O_CREATE != 0 && d.needsSpare(path, err) {
		return d.disk.Open(path+spareSuffix, flag)
	}
	return f, err
}

func (d spareDisk) MkdirAll(dir string) error {
	dir = d.inUse(dir)
	err := d.disk.MkdirAll(dir)
	if d.needsSpare(dir, err) {
		return d.disk.MkdirAll(dir + spareSuffix)
	}
	return err
}

// List gives a spare the name of what it replaces.
func (d spareDisk) List(dir string) ([]string, error) {
	names, err := d.disk.List(d.inUse(dir))
	for i, name := range names {
		names[i] = strings.TrimSuffix(name, spareSuffix)
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

func (d spareDisk) Remove(path string) error     { return d.disk.Remove(d.inUse(path)) }
func (d spareDisk) Rename(from, to string) error { return d.disk.Rename(d.inUse(from), d.inUse(to)) }
