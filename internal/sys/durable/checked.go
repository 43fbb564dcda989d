package durable

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"slices"
	"syscall"
)

// ErrLost reports a file that is surely absent, or that was read whole and fails its checksum. Reading it again
// would not help, so callers fetch it, rebuild it or do without. A file that could not be read is never lost.
var ErrLost = errors.New("the file is missing or damaged")

// IsDamage reports whether an error is the fault of the disk. Every error is, except those that tell of the machine:
// a wrong owner, say, or no descriptor left. It does not say that the bytes are gone, so for a read use [Judge].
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

// Jot is [Save] with no sync, so a power cut may leave the file lost. It is for a name whose contents never change.
// A file that is there already may be on the disk, and must stay there, so that is replaced as Save does.
func Jot(path string, data []byte) error {
	if isTaken(path) {
		return Save(path, data)
	}
	file, temp := AddChecksum(data), path+".tmp"
	_ = os.Remove(temp) // one that a crash left behind may be too damaged to open
	if err := os.WriteFile(temp, file, 0o600); err != nil {
		_ = os.Remove(temp)
		return err
	}
	return os.Rename(temp, path)
}

// Load returns what [Save] was given. It fails with [ErrLost], or as [Read] does.
func Load(path string) ([]byte, error) {
	file, err := Read(path)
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
