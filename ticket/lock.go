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
)

// lockWait lets the last owner's process finish ending.
const lockWait = 2 * time.Second

// A folderLock is an office's hold on its folder. It locks the folder itself, since a restore may replace any file,
// and also the file "lock", which is what earlier releases and other machines see.
type folderLock struct {
	folder, file *flock.Flock
	held         fs.FileInfo // of the folder
}

func lockFolder(ctx context.Context, dir string) (*folderLock, error) {
	l := &folderLock{folder: flock.New(dir, flock.SetFlag(os.O_RDONLY)), file: flock.New(filepath.Join(dir, "lock"))}
	_ = syscall.Rmdir(l.file.Path()) // a killed Node office of the first release left its lock as a folder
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
		err = fmt.Errorf("another office is using %s", dir)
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
