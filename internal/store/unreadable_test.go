package store

import (
	"bytes"
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

func tryStart(d disk) (*Store, error) {
	c, g := changing().AtGenesis(), geometry{zoneBytes: 8 * sectorSize, zonesPerFile: 2}
	s, pending := newStore(d, "/data", c, quiet, g), newStore(d, "/pending", c, quiet, g)
	if err := cmp.Or(pending.load(), s.load()); err != nil {
		return nil, err
	}
	return s, s.attachPending(pending)
}

// The files are found by looking. Each fails alone, with its twin, and with all its copies in both folders.
func TestNoReadErrorCostsTheTipOrTheLineageEvenBesideAnOldFolder(t *testing.T) {
	t.Parallel()
	whole := newMemDisk()
	s := startOn(t, whole)
	var older *memDisk
	whole.before = func(string, string) error {
		if older == nil && s.Head().Certified == 3 {
			older = whole.afterKill()
		}
		return nil
	}
	must(t, follow(s))
	sets := map[string][]string{}
	for _, path := range whole.paths() {
		stem := strings.TrimSuffix(path, filepath.Ext(path))
		for _, name := range slices.Compact([]string{path, stem, strings.SplitN(stem, "/", 3)[2]}) {
			sets[name] = append(sets[name], path)
		}
	}
	for name, failing := range sets {
		isHistory := filepath.Ext(failing[0]) == ""
		if isHistory && testing.Short() {
			continue
		}
		for _, old := range []string{"neither", "/data/", "/pending/"} {
			for _, failingOp := range []string{"open", "read"} {
				t.Run(fmt.Sprint(name, " ", failingOp, " ", old), func(t *testing.T) {
					d := whole.afterKill()
					if old != "neither" {
						must(t, d.Remove(filepath.Clean(old)))
						for path, f := range older.afterKill().files {
							if strings.HasPrefix(path, old) {
								d.files[path] = f
							}
						}
					}
					before := d.afterKill()
					d.before = func(op, path string) error {
						if op == failingOp && slices.Contains(failing, path) {
							return syscall.EIO
						}
						return nil
					}
					wantNewest := func(got *Store) {
						t.Helper()
						if !got.HasTip() || got.Head().Certified != s.Head().Certified || got.chain.Newest().Number != s.chain.Newest().Number {
							t.Fatalf("it went on at height %d, with %d handovers", got.Head().Certified, got.chain.Newest().Number)
						}
					}
					mayWait := len(failing) > 1 && (strings.HasSuffix(name, "tip") || strings.HasSuffix(name, "lineage"))
					if got, err := tryStart(d); !mayWait || !durable.IsUnreadable(err) {
						must(t, err)
						wantNewest(got)
					}
					for _, path := range failing {
						if was := before.files[path]; was != nil && !isHistory && !bytes.Equal(d.files[path].cached, was.cached) {
							t.Errorf("%s was written over", path)
						}
					}
					d.before = nil
					wantNewest(startOn(t, d))
				})
			}
		}
	}
}

// Each cut ruins the copy that it interrupts. Nobody removes those, and still no start may wait.
func TestCopiesThatPowerCutsLeaveUnreadableNeverAddUpToAWait(t *testing.T) {
	d := history(t, 2)
	for i, ruined := range []string{"tip.0", "tip.1", "tip.0.spare", "tip.1.spare", "tip.0.spare"} {
		d.files["/data/"+ruined].unreadable[0] = true
		s := openOn(t, d)
		if height := readAll(t, s).tip; height != uint64(3+i) {
			t.Fatalf("without %s, the tip is at height %d", ruined, height)
		}
		must(t, grow(s, uint64(3+i)))
	}
}
