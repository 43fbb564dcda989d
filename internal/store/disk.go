package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// sectorSize is the most that a disk writes as one piece. A power cut can ruin
// any sector that is being written, including the bytes that did not change.
// Every write is of whole sectors, since changing a part of one needs a read,
// and so could never replace a sector that has become unreadable.
const sectorSize = 4096

func wholeSectors(size int) int { return (size + sectorSize - 1) / sectorSize * sectorSize }

// A disk is the file system. The tests have one that loses power and rots.
type disk interface {
	Open(path string, flag int) (file, error)
	List(dir string) ([]string, error)
	MkdirAll(dir string) error // durably
	Remove(path string) error
}

// A file is an open file or folder.
type file interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Sync() error
	// Uncache has the next read of a range go to the disk. A length of 0 reaches to the end.
	Uncache(offset, length int64)
}

type osDisk struct{}

type osFile struct{ *os.File }

func (osDisk) Open(path string, flag int) (file, error) {
	f, err := openFile(path, flag)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (osDisk) List(dir string) ([]string, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return f.Readdirnames(0)
}

func (osDisk) MkdirAll(dir string) error { return durable.MkdirAll(dir) }
func (osDisk) Remove(path string) error  { return os.Remove(path) }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// create makes an empty file with a durable name.
func create(d disk, path string) (file, error) {
	if err := d.MkdirAll(filepath.Dir(path)); err != nil {
		return nil, err
	}
	f, err := d.Open(path, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	if err := syncFolder(d, filepath.Dir(path)); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func syncFolder(d disk, dir string) error {
	f, err := d.Open(dir, os.O_RDONLY)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// A part is some whole sectors of a file.
type part struct {
	offset int64
	data   []byte
}

// writeParts writes durably.
func writeParts(d disk, places []string, parts ...part) error {
	f, _, err := openToWrite(d, places)
	if err != nil {
		return err
	}
	for _, p := range parts {
		if _, err := f.WriteAt(p.data, p.offset); err != nil {
			return errors.Join(err, f.Close())
		}
	}
	return errors.Join(f.Sync(), f.Close())
}

// flush makes files or folders read as they would after a power cut. A process
// that was killed can leave writes in the cache that are not yet on the disk,
// and a failed sync can leave some there that never will be.
func flush(d disk, paths ...string) error {
	for _, path := range paths {
		f, err := d.Open(path, os.O_RDONLY)
		if durable.IsDamage(err) {
			continue
		} else if err != nil {
			return err
		}
		err = f.Sync()
		f.Uncache(0, 0)
		f.Close()
		if err != nil {
			return err
		}
	}
	return nil
}

func sizeOf(d disk, path string) (int64, error) {
	f, err := d.Open(path, os.O_RDONLY)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return f.Size()
}
