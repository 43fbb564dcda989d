package store

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
)

// A memoryDisk has sparse files, in which a sector of zeros takes no room. Its folders are only names.
type memoryDisk struct {
	files   sync.Map // by path
	sectors atomic.Int64
}

type memoryFile struct {
	disk *memoryDisk

	mu      sync.RWMutex
	sectors map[int64]*[sectorSize]byte
	size    int64
}

func (d *memoryDisk) Open(path string, flag int) (file, error) {
	f, exists := d.files.Load(path)
	if !exists && flag&os.O_CREATE == 0 {
		return nil, fs.ErrNotExist
	} else if !exists {
		f, _ = d.files.LoadOrStore(path, &memoryFile{disk: d, sectors: map[int64]*[sectorSize]byte{}})
	}
	return f.(*memoryFile), nil
}

func (d *memoryDisk) List(dir string) (names []string, err error) {
	for path := range d.files.Range {
		if filepath.Dir(path.(string)) == dir {
			names = append(names, filepath.Base(path.(string)))
		}
	}
	return names, nil
}

func (d *memoryDisk) MkdirAll(dir string) error {
	_, err := d.Open(dir, os.O_CREATE)
	return err
}

func (d *memoryDisk) Remove(path string) error {
	d.files.Delete(path)
	return nil
}

var blankSector [sectorSize]byte

func (f *memoryFile) ReadAt(b []byte, offset int64) (n int, err error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if left := max(0, f.size-offset); left < int64(len(b)) {
		b, err = b[:left], io.EOF
	}
	for n < len(b) {
		at := offset + int64(n)
		sector := f.sectors[at/sectorSize]
		if sector == nil {
			sector = &blankSector
		}
		n += copy(b[n:], sector[at%sectorSize:])
	}
	return n, err
}

func (f *memoryFile) WriteAt(b []byte, offset int64) (n int, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	before := len(f.sectors)
	for n < len(b) {
		at := offset + int64(n)
		sector := f.sectors[at/sectorSize]
		if sector == nil {
			sector = new([sectorSize]byte)
		}
		n += copy(sector[at%sectorSize:], b[n:])
		f.sectors[at/sectorSize] = sector
		if bytes.Equal(sector[:], blankSector[:]) {
			delete(f.sectors, at/sectorSize)
		}
	}
	f.disk.sectors.Add(int64(len(f.sectors) - before))
	f.size = max(f.size, offset+int64(n))
	return n, nil
}

func (f *memoryFile) Size() (int64, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.size, nil
}

func (*memoryFile) Close() error       { return nil }
func (*memoryFile) Sync() error        { return nil }
func (*memoryFile) Uncache(_, _ int64) {}
