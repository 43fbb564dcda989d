package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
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
	spared  []bool     // by copy: it is written to its spare
	unread  error      // of a place that the last load could not read
	known   bool       // that load read a copy which holds the last confirmed write, or met no read error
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
//
// A write is confirmed only once every copy has it. So one sound copy tells what was last confirmed, and an absent
// one that nothing was. The others may then be unreadable, as a power cut leaves the one that it interrupts.
// They are left as they are, and their copy moves to its spare for good.
func (f *stateFile) load() error {
	versions, spared := make([]uint64, f.copies), make([]bool, f.copies)
	var unread error
	vouched := false
	for i := range versions {
		first, spare := f.readPlace(f.copyPath(i)), f.readPlace(f.copyPath(i)+spareSuffix)
		for _, p := range []place{first, spare} {
			if p.err != nil && !durable.IsUnreadable(p.err) {
				return p.err
			} else if p.version > f.version {
				f.version, f.value = p.version, p.value
			}
		}
		unread = cmp.Or(unread, first.err, spare.err)
		current := first
		spared[i] = first.err != nil || (spare.err == nil && !spare.absent)
		if spared[i] {
			current = spare
		}
		versions[i] = current.version
		vouched = vouched || (current.version > 0 && spare.err == nil) || (first.absent && spare.absent)
	}
	f.stale, f.spared, f.unread, f.known = nil, spared, unread, vouched || unread == nil
	for i, version := range versions {
		if version != f.version {
			f.stale = append(f.stale, i)
		}
	}
	return nil
}

// loadKnown is load for a value that may exist nowhere else. It fails if read errors leave that unknown.
func (f *stateFile) loadKnown() error {
	if err := f.load(); err != nil || f.known {
		return err
	}
	return f.unread
}

// A place is what was read at one path. Its version is 0 unless it is sound.
type place struct {
	version uint64
	value   []byte
	absent  bool
	err     error
}

func (f *stateFile) readPlace(path string) place {
	version, value, err := f.readCopy(path)
	if errors.Is(err, io.EOF) {
		return place{} // it was read to its end, and is cut short
	}
	verdict := durable.Judge(path, err)
	return place{version, value, err != nil && verdict == nil, verdict}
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
		places := withSpare(f.copyPath(i))
		if f.spared != nil && f.spared[i] {
			slices.Reverse(places)
		}
		if err := writeParts(f.disk, places, part{0, data[:cap(data)]}); err != nil {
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
