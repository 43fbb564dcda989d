package signstate

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// An operator's resume and a running member both write the record's file. Each holds a lock from its look at the
// file until its write. A resume may be stopped while it holds that, so the member can take the lock away. That is
// safe because a resume can only rename a draft which it made before it asked for the lock, and the member
// removes all drafts.

const (
	lockSuffix  = ".lock"
	draftSuffix = ".resume-"
	// lockPatience is how long a member waits for a resume, which needs the lock for one read and one rename.
	lockPatience = 2 * time.Second
)

// Resume writes a record that lets its member vote from a height on, although it
// may have voted there before. It fails with [fs.ErrExist] if there is a whole record.
// A running member picks the new record up by itself.
func Resume(path string, height uint64) error {
	if height == 0 {
		return errors.New("heights count from 1")
	}
	r := Record{Noted: height, Abstain: height - 1, Resumed: height, Forgot: height}
	draft := path + draftSuffix + rand.Text()
	defer os.Remove(draft) // unless it is renamed
	if err := durable.Create(draft, r.Bytes(), 0o600); err != nil {
		return err
	}
	lock := flock.New(path + lockSuffix)
	_ = lock.Lock() // see [Lock]
	defer lock.Close()
	switch _, err := Load(path); {
	case err == nil:
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	case !Lost(err):
		return err
	}
	err := durable.Rename(draft, path)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New("this resume was held up, and the member has gone on without it; look at the status again")
	}
	return err
}

// Lock is for a member that writes while its file may hold no record. It cancels a [Resume] that keeps it waiting.
// A lock file that is too damaged to use stops nobody, or it would keep the member from its record for good.
func Lock(path string) (unlock func()) {
	for {
		lock := flock.New(path + lockSuffix)
		unlock = func() { _ = lock.Close() }
		if held, err := lock.TryLock(); held || err != nil {
			return unlock
		}
		locked := make(chan struct{})
		go func() { _ = lock.Lock(); close(locked) }()
		select {
		case <-locked:
			return unlock
		case <-time.After(lockPatience):
		}
		go func() { <-locked; _ = lock.Close() }()
		cancelResumes(path)
	}
}

// cancelResumes removes the lock's file first, so that all who hold it or wait for it have made their drafts by then.
func cancelResumes(path string) {
	_ = os.Remove(path + lockSuffix) // if it stays, the member waits again
	dir := filepath.Dir(path)
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), filepath.Base(path)+draftSuffix) {
			_ = os.Remove(filepath.Join(dir, e.Name())) // it may have been renamed just now
		}
	}
}
