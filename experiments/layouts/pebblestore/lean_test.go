package pebblestore

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tallyglass.example/tallyglass/internal/spec"
)

func openLean(t testing.TB, fs vfs.FS) *Store {
	t.Helper()
	s, err := open(disk{fs, func() { panic("the store stopped the process") }}, lean, "/", net.Chain, quiet)
	must(t, err)
	return s
}

// At 120 members an epoch lasts a minute.
func TestALeanStoreStaysSmallAndHasFewFiles(t *testing.T) {
	const minutes = 3 * 96 // three files of shares, and one of commitments
	fs := vfs.NewMem()
	s := openLean(t, fs)
	s.commitments.size, s.shares.size = 27_000, 172_800
	for epoch := uint64(0); epoch < minutes; epoch += 2 {
		must(t, s.PutShares(largeShares(epoch), largeShares(epoch+1)))
		must(t, second(s.Shares(epoch/2)))
		held := s.cache.Size()
		for _, table := range s.tables() {
			m := table.db.Metrics().MemTable
			held += int64(m.Size + m.ZombieSize)
		}
		if held > 4<<20 {
			t.Fatalf("after %d minutes its buffers hold %d bytes", epoch, held)
		}
	}
	s.shares.gathered.Wait()
	holdsLargeShares(t, s, Span{0, minutes})
	if written := s.shares.db.Metrics().Total().TableBytesCompacted; written > minutes*180_000 {
		t.Errorf("joining files wrote %d bytes, so some shares twice", written)
	}
	must(t, s.Close())
	if tables := strings.Count(strings.Join(files(t, fs, "shares"), ""), ".sst"); tables != 3 {
		t.Errorf("the shares lie in %d files", tables)
	}
}

// A mirror starts from the present, and grows both ways in batches that suit no file.
func TestAMirrorsStoreStaysSmallAndHasFewFiles(t *testing.T) {
	const start, batch, batches = 1003, 7, 28 // two files of shares each way
	fs := vfs.NewMem()
	s := openOn(t, fs)
	s.commitments.size, s.shares.size = 27_000, 172_800
	for i := range uint64(batches) {
		for _, first := range []uint64{start + i*batch, start - (i+1)*batch} {
			var epochs []*spec.EncryptedShares
			for epoch := range uint64(batch) {
				epochs = append(epochs, largeShares(first+epoch))
			}
			must(t, s.PutShares(epochs...))
		}
		if m := s.shares.db.Metrics().MemTable; m.Size+m.ZombieSize > 6<<20 { // with batches that await their flush
			t.Fatalf("its memtables hold %d bytes", m.Size+m.ZombieSize)
		}
	}
	s.shares.gathered.Wait()
	holdsLargeShares(t, s, Span{start - batches*batch, start + batches*batch})
	if written := s.shares.db.Metrics().Total().TableBytesCompacted; written > 2*batches*batch*172_800*3/2 {
		t.Errorf("joining files wrote %d bytes, so most shares twice", written)
	}
	must(t, s.Close())
	if tables := strings.Count(strings.Join(files(t, fs, "shares"), ""), ".sst"); tables > 20 {
		t.Errorf("the shares lie in %d files", tables)
	}
}

func TestAPowerCutWhileFilesAreJoined(t *testing.T) {
	type cut struct {
		seen uint64
		disk *vfs.MemFS
	}
	var seen atomic.Uint64
	fs, cuts := newCrashable(), make(chan cut, 1000)
	s := openLean(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if n := seen.Load(); n > 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileWrite {
			cuts <- cut{n, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(cuts) % 2), RNG: rand.New(rand.NewPCG(n, 0))})}
		}
		return nil
	})))
	s.shares.size = s.shares.file / 4
	for epoch := uint64(0); epoch < 6; epoch += 2 {
		must(t, s.PutShares(largeShares(epoch), largeShares(epoch+1)))
		seen.Store(epoch + 2)
	}
	s.shares.gathered.Wait()
	must(t, s.Close())
	close(cuts)
	for c := range cuts {
		after := openLean(t, c.disk)
		_, held := after.Held()
		holdsLargeShares(t, after, Span{0, max(c.seen, held.End)})
		must(t, after.Close())
	}
}

// Large shares start a new log at every write.
func TestAFullDiskAtANewLogStopsWithoutAPanic(t *testing.T) {
	for _, failing := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		var full atomic.Bool
		ended := make(chan error, 1)
		s, err := open(disk{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && op.Kind == failing {
				return syscall.ENOSPC
			}
			return nil
		})), func() { ended <- syscall.ENOSPC; select {} }}, lean, "/", net.Chain, quiet)
		must(t, err)
		full.Store(true)
		go func() { ended <- s.PutShares(largeShares(0)) }()
		if <-ended == nil { // as the process would have, so s is never closed
			t.Errorf("the write succeeded, though every %v failed", failing)
		}
	}
}
