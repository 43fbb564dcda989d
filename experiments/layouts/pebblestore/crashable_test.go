package pebblestore

import (
	"io"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// crashable is a disk in memory that can be copied while it is in use. Some methods of Pebble's own
// take a read lock twice, and a copy that asks for the write lock between the two waits for ever.
type crashable struct {
	*vfs.MemFS
	mu sync.Mutex
}

func newCrashable() *crashable { return &crashable{MemFS: vfs.NewCrashableMem()} }

func (c *crashable) CrashClone(config vfs.CrashCloneCfg) *vfs.MemFS {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.MemFS.CrashClone(config)
}

func (c *crashable) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.MemFS.ReuseForWrite(from, to, category)
}

func (c *crashable) Lock(name string) (io.Closer, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.MemFS.Lock(name)
}

func TestTheTestsDiskCanBeCopiedWhileALogIsReused(t *testing.T) {
	fs := newCrashable()
	_, err := fs.Create("/0", vfs.WriteCategoryUnspecified)
	must(t, err)
	var copies sync.WaitGroup
	defer copies.Wait()
	copies.Go(func() {
		for range 20_000 {
			fs.CrashClone(vfs.CrashCloneCfg{})
		}
	})
	for names, i := [2]string{"/0", "/1"}, 0; i < 20_000; i++ {
		_, err := fs.ReuseForWrite(names[i%2], names[1-i%2], vfs.WriteCategoryUnspecified)
		must(t, err)
	}
}
