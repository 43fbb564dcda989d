package chaos

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/lab/chaos/volume"
)

// A Part is what of a member's disk a fault touches. Its value is for the log.
type Part string

// The parts. A secret key is never touched: operators keep a backup of it. The data
// includes pending/, or on a young chain that would make up for most of the fault.
const (
	DataFolder Part = "the data folder, but not pending/,"
	DataOnly   Part = "the data"
	WithRecord Part = "the data and the signing record"
)

// touch calls f on each path of that part of the members' disks. They must be down.
func (r *Run) touch(verb string, m Members, part Part, f func(path string) error) {
	r.Logf("%s %v of %v", verb, part, m)
	for _, i := range m {
		r.must(f(r.Net.Members[i].Dir))
		if part != DataFolder {
			r.must(f(filepath.Join(r.Net.Members[i].Keys, "pending")))
		}
		if part == WithRecord {
			r.must(f(keyfolder.RecordPath(r.Net.Members[i].Keys)))
			renewed, _ := filepath.Glob(keyfolder.RecordPath(filepath.Join(keyfolder.RenewedPath(r.Net.Members[i].Keys), "*")))
			for _, record := range renewed {
				r.must(f(record))
			}
		}
	}
}

// Wipe empties disks.
func (r *Run) Wipe(m Members, part Part) { r.touch("wipe", m, part, os.RemoveAll) }

// Backup copies disks, for Rollback.
func (r *Run) Backup(m Members, part Part) {
	r.touch("back up", m, part, func(path string) error { return replaceBy(path+".backup", path) })
}

// Rollback puts back what Backup copied.
func (r *Run) Rollback(m Members, part Part) {
	r.touch("roll back", m, part, func(path string) error { return replaceBy(path, path+".backup") })
}

func replaceBy(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	if data, err := os.ReadFile(from); err == nil {
		return os.WriteFile(to, data, 0o600)
	}
	return os.CopyFS(to, os.DirFS(from))
}

// Truncate cuts some files short.
func (r *Run) Truncate(m Members, part Part) {
	r.touch("truncate", m, part, r.spoil(func(data []byte) []byte { return data[:r.Rand.IntN(len(data))] }))
}

// Garble flips a few bits in some files.
func (r *Run) Garble(m Members, part Part) {
	r.touch("garble", m, part, r.spoil(func(data []byte) []byte {
		for range 1 + r.Rand.IntN(4) {
			data[r.Rand.IntN(len(data))] ^= 1 << r.Rand.IntN(8)
		}
		return data
	}))
}

// spoil returns what changes the largest file under a path, and each other one time in three.
func (r *Run) spoil(change func([]byte) []byte) func(string) error {
	return func(root string) error {
		type file struct {
			path string
			data []byte
		}
		var files []file
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				var data []byte
				if data, err = os.ReadFile(path); len(data) > 0 {
					files = append(files, file{path, data})
				}
			}
			return err
		})
		slices.SortStableFunc(files, func(a, b file) int { return len(b.data) - len(a.data) })
		for k, f := range files {
			if k == 0 || r.Rand.IntN(3) == 0 {
				err = errors.Join(err, os.WriteFile(f.path, change(f.data), 0o600))
			}
		}
		return err
	}
}

// Mount moves members' data, keys and records to the run's one [Run.Volume].
// It is for Setup, and skips the scenario on a system that can have none.
func (r *Run) Mount(m Members) {
	if r.volume != nil {
		if !slices.Equal(m, r.mounted) {
			r.Fatalf("these scenarios cannot share a cluster: they need different members on the volume")
		}
		return
	}
	if err := volume.Unsupported(); err != nil {
		r.result.Skipped = err.Error()
		runtime.Goexit()
	}
	v, err := volume.New(filepath.Join(r.Net.Dir, "volume"), int64(len(m)+4)*100<<20)
	r.must(err)
	r.volume, r.mounted = v, m
	for _, i := range m {
		p := r.Net.Members[i]
		keys, data := filepath.Join(v.Dir, p.Name+"-keys"), filepath.Join(v.Dir, p.Name)
		r.must(replaceBy(keys, p.Keys))
		p.Argv[slices.Index(p.Argv, p.Keys)], p.Argv[slices.Index(p.Argv, p.Dir)] = keys, data
		p.Keys, p.Dir = keys, data
	}
	r.must(v.Sync())
}

// Volume returns what Mount made.
func (r *Run) Volume() *volume.Volume { return r.volume }

// MayDie says whether members are allowed to stop with an error, as one must
// whose disk fails.
func (r *Run) MayDie(m Members, may bool) {
	for _, i := range m {
		r.states[i].mayDie = may
	}
}

// Supervise restarts those of the members that have stopped, as an init system would.
func (r *Run) Supervise(m Members) {
	if stopped := slices.DeleteFunc(slices.Clone(m), func(i int) bool { return !dead(r.Net.Members[i]) }); len(stopped) > 0 {
		r.Restart(stopped)
	}
}
