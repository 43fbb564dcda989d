package heightdir_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/heightdir"
)

func TestADamagedFileReadsAsAbsent(t *testing.T) {
	d := heightdir.Beside(t.TempDir())
	if err := d.Put(3, "block", []byte("data")); err != nil || string(d.Get(3, "block")) != "data" {
		t.Fatalf("the file did not come back: %v", err)
	}
	path, _ := d.Path(3, "block")
	whole, _ := os.ReadFile(path)
	for at := range whole {
		flipped := slices.Clone(whole)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:at]} {
			os.WriteFile(path, damaged, 0o600)
			if d.Get(3, "block") != nil || d.All(3, "b") != nil {
				t.Errorf("damage at byte %d was not noticed", at)
			}
		}
	}
}

func TestPruneKeepsLaterHeights(t *testing.T) {
	d := heightdir.Beside(t.TempDir())
	for _, height := range []uint64{8, 9, 10} {
		d.Put(height, "cue", []byte{1})
	}
	if err := d.Prune(9); err != nil {
		t.Fatal(err)
	}
	if heights, _ := d.Heights(); !slices.Equal(heights, []uint64{9, 10}) {
		t.Errorf("heights %v are left", heights)
	}
}

func TestAFolderThatCannotBeListedDoesNotFailAPrune(t *testing.T) {
	path := filepath.Join(t.TempDir(), "heights")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := heightdir.Dir(path).Prune(2); err != nil {
		t.Error(err)
	}
}

// The folder is a link, which points in turn to a sound folder and to itself.
func TestAnErrorThatComesAndGoesDoesNotFailARepair(t *testing.T) {
	path, sound := filepath.Join(t.TempDir(), "heights"), t.TempDir()
	ctx, stop := context.WithCancel(t.Context())
	var flipping sync.WaitGroup
	defer flipping.Wait()
	defer stop()
	flipping.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			os.Symlink([]string{sound, path}[i%2], path+".next")
			os.Rename(path+".next", path)
		}
	})
	for end := time.Now().Add(time.Second); time.Now().Before(end); os.Remove(path + ".unreadable") {
		if _, err := heightdir.Dir(path).Repair(); err != nil {
			t.Fatal(err)
		}
	}
}
