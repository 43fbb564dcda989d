package store

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// A memDisk is as unkind as a real disk may be. Until it is synced, a sector
// may be kept, lost or ruined by a power cut, and a new name may vanish. A failed
// sync leaves its sectors in the cache, and never writes them.
type memDisk struct {
	// before, if set, sees each operation first, and may fail it.
	before func(op, path string) error

	mu        sync.Mutex
	files     map[string]*memData
	bytesRead int
}

type memData struct {
	cached, stored []byte
	dirty          map[int]bool // sectors
	unreadable     map[int]bool // sectors, until they are written whole
	named          bool         // durably
	unopenable     bool
}

func newMemDisk() *memDisk { return &memDisk{files: map[string]*memData{}} }

func newMemData(data []byte) *memData {
	return &memData{
		cached: bytes.Clone(data), stored: bytes.Clone(data), named: true,
		dirty: map[int]bool{}, unreadable: map[int]bool{},
	}
}

func sector(data []byte, i int) []byte {
	return data[min(len(data), i*sectorSize):min(len(data), (i+1)*sectorSize)]
}

func grown(data []byte, size int) []byte {
	return append(data, make([]byte, max(0, size-len(data)))...)
}

func (d *memDisk) paths() []string { return slices.Sorted(maps.Keys(d.files)) }

func (d *memDisk) isDirty() bool {
	return slices.ContainsFunc(d.paths(), func(path string) bool { return len(d.files[path].dirty) > 0 })
}

// afterKill returns the disk as the next process would find it.
func (d *memDisk) afterKill() *memDisk {
	d.mu.Lock()
	defer d.mu.Unlock()
	after := newMemDisk()
	for path, f := range d.files {
		after.files[path] = &memData{
			bytes.Clone(f.cached), bytes.Clone(f.stored), maps.Clone(f.dirty), maps.Clone(f.unreadable),
			f.named, f.unopenable,
		}
	}
	return after
}

// afterPowerCut returns what is left. Without random, that is just what was synced.
func (d *memDisk) afterPowerCut(random *rand.Rand) *memDisk {
	d.mu.Lock()
	defer d.mu.Unlock()
	after := newMemDisk()
	for _, path := range d.paths() {
		f := d.files[path]
		if !f.named && (random == nil || random.IntN(2) == 0) {
			continue
		}
		data, unreadable := bytes.Clone(f.stored), maps.Clone(f.unreadable)
		for _, i := range slices.Sorted(maps.Keys(f.dirty)) {
			if random == nil || random.IntN(4) == 0 {
				continue
			}
			data = grown(data, (i+1)*sectorSize)
			copy(sector(data, i), sector(f.cached, i))
			switch random.IntN(4) {
			case 0:
				clear(sector(data, i)[:random.IntN(sectorSize)])
			case 1:
				unreadable[i] = true
			}
		}
		after.files[path] = newMemData(data)
		after.files[path].unreadable = unreadable
	}
	return after
}

// change rewrites a file behind the store's back.
func (d *memDisk) change(path string, f func([]byte) []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files[path] = newMemData(f(d.files[path].cached))
}

func (d *memDisk) do(op, path string, f func() error) error {
	if d.before != nil {
		if err := d.before(op, path); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return f()
}

func (d *memDisk) children(dir string) (names []string) {
	prefix := dir + "/"
	for path := range d.files {
		if name, ok := strings.CutPrefix(path, prefix); ok && !strings.Contains(name, "/") {
			names = append(names, name)
		}
	}
	return names
}

func (d *memDisk) Open(path string, flag int) (file, error) {
	op, f := "open", &memFile{disk: d, path: path}
	if flag&os.O_CREATE != 0 {
		op = "create"
	}
	return f, d.do(op, path, func() error {
		if d.files[path] == nil && op == "create" {
			d.files[path] = newMemData(nil)
			d.files[path].named = false
		}
		f.data = d.files[path]
		if f.data == nil && len(d.children(path)) == 0 {
			return fs.ErrNotExist
		} else if f.data != nil && f.data.unopenable {
			return syscall.EIO
		}
		return nil
	})
}

func (d *memDisk) List(dir string) (names []string, err error) {
	err = d.do("list", dir, func() error { names = d.children(dir); return nil })
	return names, err
}

func (d *memDisk) MkdirAll(string) error { return nil }

func (d *memDisk) Remove(path string) error {
	return d.do("remove", path, func() error {
		maps.DeleteFunc(d.files, func(p string, _ *memData) bool { return p == path || strings.HasPrefix(p, path+"/") })
		return nil
	})
}

type memFile struct {
	disk *memDisk
	path string
	data *memData // nil for a folder
}

func (f *memFile) Close() error { return nil }

func (f *memFile) Size() (size int64, err error) {
	err = f.disk.do("size", f.path, func() error { size = int64(len(f.data.cached)); return nil })
	return size, err
}

func (f *memFile) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.disk.do("read", f.path, func() error {
		for i := range f.data.unreadable {
			if int(offset) < (i+1)*sectorSize && i*sectorSize < int(offset)+len(p) {
				return syscall.EIO
			}
		}
		n = copy(p, f.data.cached[min(int(offset), len(f.data.cached)):])
		f.disk.bytesRead += n
		if n < len(p) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (f *memFile) WriteAt(p []byte, offset int64) (int, error) {
	if offset%sectorSize != 0 || len(p)%sectorSize != 0 {
		panic("a write of part of a sector would fail if that sector were unreadable")
	}
	err := f.disk.do("write", f.path, func() error {
		f.data.cached = grown(f.data.cached, int(offset)+len(p))
		copy(f.data.cached[offset:], p)
		for i := int(offset) / sectorSize; i*sectorSize < int(offset)+len(p); i++ {
			f.data.dirty[i] = true
			delete(f.data.unreadable, i)
		}
		return nil
	})
	if err == nil {
		err = f.disk.do("written", f.path, func() error { return nil }) // a write may take effect, and still fail
	}
	return len(p), err
}

func (f *memFile) Sync() error {
	err := f.disk.do("sync", f.path, func() error {
		if f.data == nil {
			for _, name := range f.disk.children(f.path) {
				f.disk.files[filepath.Join(f.path, name)].named = true
			}
			return nil
		}
		for i := range f.data.dirty {
			f.data.stored = grown(f.data.stored, (i+1)*sectorSize)
			copy(sector(f.data.stored, i), sector(f.data.cached, i))
		}
		return nil
	})
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.data != nil {
		clear(f.data.dirty)
	}
	return err
}

func (f *memFile) Uncache(offset, length int64) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.data == nil {
		return
	}
	if length == 0 {
		length = int64(len(f.data.cached))
	}
	for i := int(offset) / sectorSize; i*sectorSize < int(offset+length); i++ {
		if !f.data.dirty[i] {
			cached := sector(f.data.cached, i)
			clear(cached[copy(cached, sector(f.data.stored, i)):])
		}
	}
}
