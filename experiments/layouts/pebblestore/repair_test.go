package pebblestore

import (
	"flag"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var injuries = flag.Int("injuries", 60, "random sets of injuries to try for each role")

const fullHistory = 26

// history returns a closed store whose tables each have five files and a log.
func history(t testing.TB, member bool) *vfs.MemFS {
	fs := newCrashable()
	for through := uint64(6); through <= fullHistory; through += 4 {
		s := openOn(t, fs)
		must(t, grow(s, member, through, nil))
		must(t, s.Close())
	}
	return fs.MemFS
}

func clone(fs *vfs.MemFS) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// files lists those of the tables, whose names hold a text.
func files(t testing.TB, fs vfs.FS, text string) (paths []string) {
	for _, table := range []string{"/epochs/", "/openings/", "/commitments/", "/shares/"} {
		names, err := fs.List(table)
		must(t, err)
		for _, name := range names {
			if strings.Contains(table+name, text) {
				paths = append(paths, table+name)
			}
		}
	}
	slices.Sort(paths)
	return paths
}

// injure removes a file, cuts it short, flips a bit or zeroes a stretch.
func injure(t testing.TB, fs vfs.FS, path string, kind uint8, at uint32) {
	f, err := fs.Open(path)
	must(t, err)
	data, err := io.ReadAll(f)
	must(t, err)
	must(t, f.Close())
	must(t, fs.Remove(path))
	if kind%4 == 0 || len(data) == 0 {
		return
	}
	switch i := int(at/8) % len(data); kind % 4 {
	case 1:
		data = data[:i]
	case 2:
		data[i] ^= 1 << (at % 8)
	case 3:
		clear(data[i:min(i+512, len(data))])
	}
	f, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.Write(data)
	must(t, err)
	must(t, f.Close())
}

// heal does what an owner does, and returns how many rounds it had not lost.
func heal(t testing.TB, fs vfs.FS, member bool) (kept uint64) {
	for range 8 {
		s := openOn(t, fs)
		sound := inspect(t, s, member)
		for _, table := range s.tables() {
			s.scrubTable(table, func() bool { return true })
		}
		select {
		case <-s.Damaged():
			_ = s.Close()
			continue
		default:
		}
		if !sound {
			t.Fatal("a read met damage, and the owner was not told")
		}
		kept = s.Head().Round
		must(t, grow(s, member, fullHistory+4, nil))
		must(t, s.Close())
		s = openOn(t, fs)
		defer s.Close()
		if !inspect(t, s, member) || s.Head().Round != fullHistory+4 {
			t.Fatalf("refilled, it holds %d rounds", s.Head().Round)
		}
		return kept
	}
	t.Fatal("repair does not end")
	return 0
}

func TestAnyDamageIsFoundAndRepaired(t *testing.T) {
	forBothRoles(t, func(t *testing.T, member bool) {
		whole := history(t, member)
		for _, path := range files(t, whole, "") {
			fs := clone(whole)
			injure(t, fs, path, 0, 0)
			heal(t, fs, member)
		}
		for seed := range uint64(*injuries) {
			fs, random := clone(whole), rand.New(rand.NewPCG(seed, 0))
			t.Run("", func(t *testing.T) {
				for range 1 + random.IntN(3) {
					paths := files(t, fs, "")
					path, kind, at := paths[random.IntN(len(paths))], uint8(random.IntN(4)), random.Uint32()
					t.Logf("seed %d: injury %d to %s at %d", seed, kind, path, at)
					injure(t, fs, path, kind, at)
				}
				heal(t, fs, member)
			})
		}
	})
}

func TestHistoryBeforeTheDamageIsKept(t *testing.T) {
	forBothRoles(t, func(t *testing.T, member bool) {
		whole := history(t, member)
		for _, table := range []string{"epochs", "openings", "commitments", "shares"} {
			if member && table == "epochs" {
				continue // the tips overlap, so a history this short is compacted into one file
			}
			for kind := range uint8(3) {
				fs := clone(whole)
				injure(t, fs, slices.DeleteFunc(files(t, fs, table), func(p string) bool { return !strings.HasSuffix(p, ".sst") })[3], kind, 400)
				want := uint64(12) // the fourth file starts at round 15
				if !member && (table == "commitments" || table == "shares") {
					want = fullHistory
				}
				if kept := heal(t, fs, member); kept < want {
					t.Errorf("injury %d to %s left %d rounds, want %d or more", kind, table, kept, want)
				}
			}
		}
	})
}

func TestOneTableAtMostIsSetAside(t *testing.T) {
	fs := history(t, false)
	for _, path := range files(t, fs, "MANIFEST") {
		injure(t, fs, path, 0, 0)
	}
	heal(t, fs, false)
	names, err := fs.List("/")
	must(t, err)
	if slices.Sort(names); strings.Join(names, " ") != "LOCK commitments epochs openings set-aside shares" {
		t.Errorf("the folder holds %v", names)
	}
}

// FuzzDisk reaches every decoder of the bytes on a disk: Pebble's and ours.
func FuzzDisk(f *testing.F) {
	whole := history(f, true)
	f.Add(uint8(3), uint8(2), uint32(99))
	f.Fuzz(func(t *testing.T, file, kind uint8, at uint32) {
		fs := clone(whole)
		paths := files(t, fs, "")
		injure(t, fs, paths[int(file)%len(paths)], kind, at)
		heal(t, fs, true)
	})
}

func TestAManifestCutAnywhere(t *testing.T) {
	whole := history(t, false)
	manifests := files(t, whole, "openings/MANIFEST")
	newest := manifests[len(manifests)-1]
	info, err := whole.Stat(newest)
	must(t, err)
	for length := int64(0); length < info.Size(); length += 30 {
		fs := clone(whole)
		injure(t, fs, newest, 1, 8*uint32(length))
		injure(t, fs, files(t, fs, "openings/0")[5], 0, 0) // the log, after five files
		s := openOn(t, fs)
		must(t, s.openings.db.Flush())
		_ = s.openings.db.Compact(t.Context(), chainKey, key(99), false) // it may report damage, but not panic
		_ = s.Close()
		heal(t, fs, false)
	}
}
