package durable

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
)

// ErrLost reports a file that is missing, cannot be read from the disk, or fails its checksum.
// Callers treat all three alike, since the way back is the same: fetch it, rebuild it or do without.
//
// A lost file may be readable again later, as when a cable was loose. So if its
// old contents could then mislead, write over it before acting without it.
var ErrLost = errors.New("the file is missing or damaged")

// IsDamage reports whether an error from reading means that the bytes are gone. Every error does, except those
// that tell of the machine: a wrong owner, say, or no descriptor left. Replacing a file would not cure
// those, and would throw away one that is sound.
func IsDamage(err error) bool {
	ofTheMachine := []error{
		fs.ErrPermission, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS,
	}
	return err != nil && !slices.ContainsFunc(ofTheMachine, func(other error) bool { return errors.Is(err, other) })
}

// UnlessDamage returns err, or nil if it is only damage.
func UnlessDamage(err error) error {
	if IsDamage(err) {
		return nil
	}
	return err
}

// Save is [Replace] for a private file that [Load] will check.
func Save(path string, data []byte) error { return Replace(path, AddChecksum(data), 0o600) }

// Load returns what [Save] was given. It fails with [ErrLost], or else with an error that is not damage.
func Load(path string) ([]byte, error) {
	file, err := os.ReadFile(path)
	if IsDamage(err) {
		return nil, fmt.Errorf("%w: %w", ErrLost, err)
	}
	if err != nil {
		return nil, err
	}
	return StripChecksum(file)
}

// AddChecksum returns the contents of the file in which [Save] keeps data.
func AddChecksum(data []byte) []byte {
	sum := sha256.Sum256(data)
	return slices.Concat(data, sum[:])
}

// StripChecksum is the inverse of [AddChecksum]. It fails with [ErrLost].
func StripChecksum(file []byte) ([]byte, error) {
	end := len(file) - sha256.Size
	if end < 0 || sha256.Sum256(file[:end]) != [sha256.Size]byte(file[end:]) {
		return nil, ErrLost
	}
	return file[:end], nil
}

// SetAside renames a file or a folder that is too damaged to open, so that a new one can take its place.
// It is not removed, since that needs the same reads that have failed.
func SetAside(path string) error {
	aside := path + ".unreadable"
	for n := 2; exists(aside); n++ {
		aside = fmt.Sprintf("%s.unreadable-%d", path, n)
	}
	return Rename(path, aside)
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
