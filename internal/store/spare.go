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

// inUse returns where a path's file or folder really is. It fails if the machine cannot look, as when it is out of
// descriptors. To go on with the old name would pass for damage, or write where no later read looks.
func (d spareDisk) inUse(path string) (string, error) {
	if !d.mayHaveSpare(path) {
		return path, nil
	}
	dir, err := d.inUse(filepath.Dir(path))
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, filepath.Base(path))
	found, err := d.exists(path + spareSuffix)
	if found {
		path += spareSuffix
	}
	return path, err
}

// exists asks the folder about a name that cannot be opened, since damage may pass and is no sign of absence.
// If the folder is damaged too, the answer is no, so that those of its files which are sound stay in use.
func (d spareDisk) exists(path string) (bool, error) {
	f, err := d.disk.Open(path, os.O_RDONLY)
	if err == nil {
		f.Close()
		return true, nil
	} else if errors.Is(err, fs.ErrNotExist) || !durable.IsDamage(err) {
		return false, durable.UnlessDamage(err)
	}
	names, err := d.disk.List(filepath.Dir(path))
	return slices.Contains(names, filepath.Base(path)), durable.UnlessDamage(err)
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
	path, err := d.inUse(path)
	if err != nil {
		return nil, err
	}
	f, err := d.disk.Open(path, flag)
	if flag&os.O_CREATE != 0 && d.needsSpare(path, err) {
		return d.disk.Open(path+spareSuffix, flag)
	}
	return f, err
}

func (d spareDisk) MkdirAll(dir string) error {
	dir, err := d.inUse(dir)
	if err != nil {
		return err
	}
	err = d.disk.MkdirAll(dir)
	if d.needsSpare(dir, err) {
		return d.disk.MkdirAll(dir + spareSuffix)
	}
	return err
}

// List gives a spare the name of what it replaces.
func (d spareDisk) List(dir string) ([]string, error) {
	dir, err := d.inUse(dir)
	if err != nil {
		return nil, err
	}
	names, err := d.disk.List(dir)
	for i, name := range names {
		names[i] = strings.TrimSuffix(name, spareSuffix)
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

func (d spareDisk) Remove(path string) error {
	path, err := d.inUse(path)
	if err != nil {
		return err
	}
	return d.disk.Remove(path)
}

func (d spareDisk) Rename(from, to string) error {
	from, fromErr := d.inUse(from)
	to, toErr := d.inUse(to)
	if err := errors.Join(fromErr, toErr); err != nil {
		return err
	}
	return d.disk.Rename(from, to)
}
