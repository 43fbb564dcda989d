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
	takenSuffix = ".lock-taken" // the lock's file, from when the member takes it away until the drafts are gone
	draftSuffix = ".resume-"
	// lockPatience is how long a member waits for a resume, which needs the lock for one read and one rename.
	lockPatience = 2 * time.Second
)

// ResumedAt returns the record of a member that may vote from a height on, whatever it has signed there.
func ResumedAt(height uint64) Record {
	return Record{Noted: height, Abstain: height - 1, Resumed: height, Forgot: height}
}

// HasPassed reports whether the record shows that its member has been at a greater height.
func (r Record) HasPassed(height uint64) bool { return r.Noted > height || r.Abstain >= height }

// Resume writes a record that lets its member vote from a height on, although it
// may have voted there before. It fails with [fs.ErrExist] if there is a whole record.
// A running member picks the new record up by itself.
func Resume(path string, height uint64) error {
	if height == 0 {
		return errors.New("heights count from 1")
	}
	draft := path + draftSuffix + rand.Text()
	defer os.Remove(draft) // unless it is renamed
	if err := durable.Create(draft, ResumedAt(height).Bytes(), 0o600); err != nil {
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
// If it fails, the member must not rely on the file, since that resume could still replace it.
func Lock(path string) (unlock func(), err error) {
	for {
		if err := cancelResumes(path); err != nil {
			return nil, fmt.Errorf(cannotCancel, err)
		}
		lock := flock.New(path + lockSuffix)
		unlock = func() { _ = lock.Close() }
		if held, err := lock.TryLock(); held || err != nil {
			return unlock, nil
		}
		locked := make(chan struct{})
		go func() { _ = lock.Lock(); close(locked) }()
		select {
		case <-locked:
			return unlock, nil
		case <-time.After(lockPatience):
		}
		go func() { <-locked; _ = lock.Close() }()
		if err := os.Rename(path+lockSuffix, path+takenSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf(cannotCancel, err)
		}
	}
}

const cannotCancel = "a resume is held up, and cannot be cancelled; end it: %w"

// cancelResumes removes the drafts if a lock has been taken away. All who hold or await that lock have made theirs
// by then. Its file goes last, so that the next start does the same after a failure or a crash.
func cancelResumes(path string) error {
	if _, err := os.Lstat(path + takenSuffix); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := removeDrafts(path); err != nil {
		return err
	}
	_ = os.Remove(path + takenSuffix) // if it stays, the member only looks for drafts again
	return nil
}

func removeDrafts(path string) error {
	dir := filepath.Dir(path)
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if !strings.HasPrefix(e.Name(), filepath.Base(path)+draftSuffix) {
			continue
		}
		// It may have been renamed just now.
		if failure := os.Remove(filepath.Join(dir, e.Name())); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}
