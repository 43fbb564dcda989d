package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A stateFile is a value that is replaced as a whole. Its copies are written one
// after the other, so of two a power cut can ruin only one, as can a bad sector.
// Each copy is:
//
//	checksum (32) ‖ chain (32) ‖ version (8) ‖ length (8) ‖ value ‖ zeros to a whole sector
//
// The checksum also covers the file's name. The caller keeps calls apart.
type stateFile struct {
	disk   disk
	chain  spec.Hash
	path   string // to which each copy's number is added
	copies int

	version uint64
	value   []byte     // nil if no copy is sound
	stale   []int      // the copies that do not hold value
	foreign *spec.Hash // the chain of a sound copy that is not of ours
	readErr error      // set if the last load met a read error at every copy
}

const stateHeaderSize = 80

func (f *stateFile) copyPath(i int) string { return fmt.Sprintf("%s.%d", f.path, i) }

func (f *stateFile) checksum(body []byte) []byte {
	h := sha256.New()
	h.Write([]byte(filepath.Base(f.path)))
	h.Write(body)
	return h.Sum(nil)
}

// load takes the newest sound copy. It writes nothing.
func (f *stateFile) load() error {
	versions := make([]uint64, f.copies)
	readErrs := make([]error, f.copies)
	for i := range versions {
		for _, path := range withSpare(f.copyPath(i)) {
			version, value, err := f.readCopy(path)
			if durable.UnlessDamage(err) != nil {
				return err
			} else if isReadError(err) {
				readErrs[i] = err
			}
			versions[i] = max(versions[i], version)
			if version > f.version {
				f.version, f.value = version, value
			}
		}
	}
	f.stale, f.readErr = nil, nil
	if !slices.Contains(readErrs, nil) {
		f.readErr = cmp.Or(readErrs...)
	}
	for i, version := range versions {
		if version != f.version {
			f.stale = append(f.stale, i)
		}
	}
	return nil
}

// everyValue returns the sound value of each place, whatever its version. It is for a file of one copy,
// whose versions begin again after a start that could not read it.
func (f *stateFile) everyValue() (values [][]byte, err error) {
	for _, path := range withSpare(f.copyPath(0)) {
		_, value, err := f.readCopy(path)
		if durable.UnlessDamage(err) != nil {
			return nil, err
		} else if value != nil {
			values = append(values, value)
		}
	}
	return values, nil
}

// readCopy returns version 0 for a copy that is not sound.
func (f *stateFile) readCopy(path string) (version uint64, value []byte, err error) {
	in, err := f.disk.Open(path, os.O_RDONLY)
	if err != nil {
		return 0, nil, err
	}
	defer in.Close()
	in.Uncache(0, 0)
	size, err := in.Size()
	if err != nil {
		return 0, nil, err
	}
	header := make([]byte, stateHeaderSize)
	if _, err := in.ReadAt(header, 0); err != nil {
		return 0, nil, err
	}
	length := binary.BigEndian.Uint64(header[72:])
	if length > uint64(size) {
		return 0, nil, nil
	}
	data := make([]byte, stateHeaderSize+length)
	if _, err := in.ReadAt(data, 0); err != nil {
		return 0, nil, err
	}
	if !bytes.Equal(data[:32], f.checksum(data[32:])) {
		return 0, nil, nil
	}
	if chain := spec.Hash(data[32:64]); chain != f.chain {
		f.foreign = &chain
		return 0, nil, nil
	}
	return binary.BigEndian.Uint64(data[64:]), data[stateHeaderSize:], nil
}

// save durably replaces the value. Stale copies go first, so that the only
// sound one is never the one being written.
func (f *stateFile) save(value []byte) error {
	f.version++
	f.value = value
	for i := range f.copies {
		if !slices.Contains(f.stale, i) {
			f.stale = append(f.stale, i)
		}
	}
	return f.repair()
}

// saveGrown saves a value that only grows, with a version that is no less than its size. So an old
// copy that fsck brings back cannot outrank one that was written while no copy could be read.
func (f *stateFile) saveGrown(value []byte, size uint64) error {
	f.version = max(f.version+1, size) - 1
	return f.save(value)
}

// repair writes the value to the copies that lack it.
func (f *stateFile) repair() error {
	if len(f.stale) == 0 {
		return nil
	}
	data := make([]byte, 32, wholeSectors(stateHeaderSize+len(f.value)))
	data = append(data, f.chain[:]...)
	data = binary.BigEndian.AppendUint64(data, f.version)
	data = binary.BigEndian.AppendUint64(data, uint64(len(f.value)))
	data = append(data, f.value...)
	copy(data, f.checksum(data[32:]))
	for _, i := range f.stale {
		if err := writeParts(f.disk, withSpare(f.copyPath(i)), part{0, data[:cap(data)]}); err != nil {
			return err
		}
	}
	f.stale = nil
	return nil
}

// check reads the copies again, and repairs them. It returns how many were bad.
func (f *stateFile) check() (bad int, err error) {
	if f.load() != nil {
		return 0, nil // it is not damage, and the next check tries again
	}
	return len(f.stale), f.repair()
}

func (f *stateFile) flush() error {
	for i := range f.copies {
		if err := flush(f.disk, withSpare(f.copyPath(i))...); err != nil {
			return err
		}
	}
	return nil
}
