package durable

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// An UnreadableError reports a file or a folder that the disk did not give. It may be sound, and newer than any other
// copy. So the caller must neither write over it nor act as if it were absent, and hands the error up to [Await].
type UnreadableError struct {
	Path string
	Err  error
}

func (e *UnreadableError) Error() string {
	return fmt.Sprintf("%s cannot be read (%v); check the disk; to give it up, move it away and never put it back, "+
		"as the runbook says under \"A file cannot be read\"", e.Path, e.Err)
}

func (e *UnreadableError) Unwrap() error { return e.Err }

// IsUnreadable reports whether err holds an [UnreadableError].
func IsUnreadable(err error) bool { return errors.As(err, new(*UnreadableError)) }

// Judge says what the error of a read means. It returns nil if there is none, or if the file is surely absent.
// It returns an error of the machine as it is (see [IsDamage]), and any other as an [UnreadableError].
func Judge(path string, err error) error {
	if !IsDamage(err) {
		return err
	}
	if leadsNowhere(err) {
		// A link to a disk that is not mounted is not an absent file. Anything else has been made since the read.
		info, now := os.Lstat(path)
		if leadsNowhere(now) || (now == nil && errors.Is(err, fs.ErrNotExist) && info.Mode()&fs.ModeSymlink == 0) {
			return nil
		}
	}
	if withPath, ok := errors.AsType[*fs.PathError](err); ok {
		err = withPath.Err
	}
	return &UnreadableError{path, err}
}

func leadsNowhere(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// Read returns all of a file, or nil if it is absent.
func Read(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, Judge(path, err)
	}
	return data, nil
}

// List returns all of a folder's entries, or none if it is absent.
func List(dir string) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, Judge(dir, err)
	}
	return entries, nil
}

// Exists reports whether there is a file or a folder.
func Exists(path string) (bool, error) {
	_, err := os.Stat(path)
	return err == nil, Judge(path, err)
}

// ReadDispensable is [Read] for a file that only saves time, and so is not worth a wait.
// If that is unreadable, it is kept under another name, and a new one can take its place.
func ReadDispensable(path string) ([]byte, error) {
	data, err := Read(path)
	if !IsUnreadable(err) {
		return data, err
	}
	aside := path + ".unreadable"
	for n := 2; isTaken(aside); n++ {
		aside = fmt.Sprintf("%s.unreadable-%d", path, n)
	}
	if Rename(path, aside) != nil {
		return nil, err
	}
	return nil, nil
}

func isTaken(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

const (
	readAgainEvery = 500 * time.Millisecond
	remindEvery    = time.Minute
)

// Await runs a server, or its start, again and again for as long as that ends on an unreadable file, and says so
// in the log. It never gives up by itself. It returns nil if ctx ends while it waits.
func Await(ctx context.Context, log *slog.Logger, run func() error) error {
	var told string
	remind := rate.NewLimiter(rate.Every(remindEvery), 1)
	for {
		err := run()
		unreadable, ok := errors.AsType[*UnreadableError](err)
		if !ok {
			return err
		}
		if remind.Allow() || unreadable.Path != told {
			log.Error("waiting for a file that cannot be read", "file", unreadable.Path, "error", err)
			told = unreadable.Path
		}
		select {
		case <-time.After(readAgainEvery):
		case <-ctx.Done():
			return nil
		}
	}
}
