// Package durable writes small files and folders so that they survive a power cut, and has the one rule for
// reading them: a file that could not be read is unknown, and is never replaced or taken for absent.
// A server reads what it keeps through [Read], [Load], [List] or [Exists], and hands their errors up to [Await].
package durable

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Replace puts data at path, over whatever is there. When it returns nil, the
// file and its name are on the disk. A crash leaves the old file or the new, whole.
func Replace(path string, data []byte, perm fs.FileMode) error {
	return replace(path, path+".tmp", bytes.NewReader(data), perm)
}

// Publish is [Replace] for a file that every user may read, whatever the umask.
func Publish(path string, data []byte) error {
	if err := Replace(path, data, 0o644); err != nil {
		return err
	}
	return os.Chmod(path, 0o644)
}

// ReplaceShared is [Replace] for a folder that other programs write to as well. Its
// temporary file has a name of its own, so one that a crash leaves behind is never reused.
func ReplaceShared(path string, content io.WriterTo, perm fs.FileMode) error {
	temp := filepath.Join(filepath.Dir(path), ".tmp-"+rand.Text())
	defer os.Remove(temp) // in case the renaming fails
	return replace(path, temp, content, perm)
}

func replace(path, temp string, content io.WriterTo, perm fs.FileMode) error {
	_ = os.Remove(temp) // one that a crash left behind may be too damaged to open
	if err := write(temp, content, os.O_TRUNC, perm); err != nil {
		return err
	}
	return Rename(temp, path)
}

// Rename moves a file or a folder, and syncs its new name.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(to))
}

// Create writes a new file. It fails with [fs.ErrExist] rather than overwrite.
// A crash may leave the file short, so readers must check what they read.
func Create(path string, data []byte, perm fs.FileMode) error {
	if err := write(path, bytes.NewReader(data), os.O_EXCL, perm); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(path))
}

// CreateWhole is [Create], but a crash leaves the whole file or none,
// if the file system has hard links or can rename a file without replacing another.
func CreateWhole(path string, data []byte, perm fs.FileMode) error {
	if err := writeUnnamed(path, data, perm); err == nil {
		return SyncPath(filepath.Dir(path))
	}
	temp := filepath.Join(filepath.Dir(path), ".tmp-"+rand.Text())
	defer os.Remove(temp)
	err := write(temp, bytes.NewReader(data), os.O_EXCL, perm)
	if err != nil || (renameNew(temp, path) != nil && os.Link(temp, path) != nil) {
		return Create(path, data, perm) // which fails in the same way, unless the file system can do neither
	}
	return SyncPath(filepath.Dir(path))
}

// CreateSecret is [Create] for a private file, which it never puts under another name. A crash
// leaves the whole file or none, if the file system has unnamed files, as those of Linux mostly do.
func CreateSecret(path string, data []byte) error {
	if err := writeUnnamed(path, data, 0o600); err != nil {
		return Create(path, data, 0o600) // which fails in the same way, unless only unnamed files were refused
	}
	return SyncPath(filepath.Dir(path))
}

// MkdirAll makes a private folder and its parents, and syncs their names.
func MkdirAll(path string) error {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(filepath.Clean(path))
	if parent != path {
		if err := MkdirAll(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncPath(parent)
}

// Flush syncs a file or a folder, and every folder above it. Call it before acting on what another process
// wrote: that one may have been killed before its sync, and a power cut would then bring the older file back.
// It passes over what is missing, damaged or closed to this user, and over file systems that have no sync.
func Flush(path string) error {
	path, err := filepath.Abs(path)
	for below := ""; err == nil && path != below; below, path = path, filepath.Dir(path) {
		err = FlushOne(path)
	}
	return err
}

// FlushOne is [Flush] without the folders above.
func FlushOne(path string) error {
	err := syncIfSound(path)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

func syncIfSound(path string) error {
	info, err := os.Stat(path)
	if err != nil || (!info.IsDir() && !info.Mode().IsRegular()) { // opening a pipe would wait for a writer
		return UnlessDamage(err)
	}
	f, err := os.Open(path)
	if err != nil {
		return UnlessDamage(err)
	}
	return errors.Join(Sync(f), f.Close())
}

// Erase removes a file that holds a secret, having first written over it. A disk or a file system
// may still keep an old copy of its own, which only encrypting the disk makes harmless.
func Erase(path string) error {
	// The name goes first, or a crash could leave a damaged secret under it.
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err == nil {
		defer f.Close()
	}
	if err := errors.Join(os.Remove(path), SyncPath(filepath.Dir(path))); err != nil || f == nil {
		return err
	}
	size, err := f.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(make([]byte, size), 0)
	return errors.Join(err, Sync(f))
}

func write(path string, content io.WriterTo, flag int, perm fs.FileMode) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, perm)
	if err != nil {
		return err
	}
	_, err = content.WriteTo(f)
	if err == nil {
		err = Sync(f)
	}
	err = errors.Join(err, f.Close())
	if err != nil {
		_ = os.Remove(path) // or a part of it would stand in the way of the next try
	}
	return err
}

// SyncPath syncs a file or a folder, which must be there.
func SyncPath(path string) error {
	d, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(Sync(d), d.Close())
}
