package ticket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	// lockWait lets the last owner's process finish ending.
	lockWait = 2 * time.Second
	// oldLease is how long a Node office of an earlier release holds its lock, which is a folder, without touching it.
	oldLease = 10 * time.Second
)

// A folderLock is an office's hold on its folder. It locks the folder itself, since a restore may replace any file,
// and also the file "lock", which is what earlier releases and other machines see.
type folderLock struct {
	folder, file *flock.Flock
	held         fs.FileInfo // of the folder
}

func lockFolder(ctx context.Context, dir string) (*folderLock, error) {
	l := &folderLock{folder: flock.New(dir, flock.SetFlag(os.O_RDONLY)), file: flock.New(filepath.Join(dir, "lock"))}
	taken := fmt.Errorf("another office is using %s", dir)
	if old, err := os.Stat(l.file.Path()); err == nil && old.IsDir() {
		if !delay.Sleep(ctx, min(oldLease, oldLease-time.Since(old.ModTime()))) {
			return nil, ctx.Err()
		} else if now, err := os.Stat(l.file.Path()); err == nil && !now.ModTime().Equal(old.ModTime()) {
			return nil, taken
		}
		_ = syscall.Rmdir(l.file.Path()) // which spares the file of an office that has come first
	}
	// An overlay file system gives a folder a new birth at its first write, which must come before its mark is read.
	if file, err := os.OpenFile(l.file.Path(), os.O_WRONLY, 0); err == nil {
		file.Close()
	}
	waiting, cancel := context.WithTimeout(ctx, lockWait)
	defer cancel()
	var err error
	l.held, err = os.Stat(dir)
	if err == nil && runtime.GOOS != "windows" { // which locks no folder, and lets nobody replace an open file
		_, err = l.folder.TryLockContext(waiting, lockWait/20)
	}
	if err == nil {
		_, err = l.file.TryLockContext(waiting, lockWait/20)
	}
	if err == nil {
		return l, nil
	} else if errors.Is(err, context.DeadlineExceeded) {
		err = taken
	}
	return nil, errors.Join(err, l.release())
}

// check fails if the path no longer leads to the folder that is locked, so that another office may be there.
func (l *folderLock) check() error {
	now, err := os.Stat(l.folder.Path())
	if err == nil && !os.SameFile(now, l.held) {
		return &fs.PathError{Op: "write", Path: l.folder.Path(), Err: errReplaced}
	}
	return err
}

var errReplaced = errors.New("another program has replaced the folder; open the office again")

func (l *folderLock) release() error { return errors.Join(l.file.Close(), l.folder.Close()) }
