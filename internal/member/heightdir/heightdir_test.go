package heightdir_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestADamagedFileReadsAsAbsent(t *testing.T) {
	d := heightdir.Beside(t.TempDir())
	if err := d.Put(3, "block", []byte("data")); err != nil || string(chaintest.Must(d.Get(3, "block"))) != "data" {
		t.Fatalf("the file did not come back: %v", err)
	}
	path, _ := d.Path(3, "block")
	whole, _ := os.ReadFile(path)
	for at := range whole {
		flipped := slices.Clone(whole)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:at]} {
			os.WriteFile(path, damaged, 0o600)
			if chaintest.Must(d.Get(3, "block")) != nil || chaintest.Must(d.All(3, "b")) != nil {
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

func TestWhatCannotBeReadIsNeitherAbsentNorMoved(t *testing.T) {
	d := heightdir.Beside(t.TempDir())
	chaintest.Must(0, d.Put(3, "block", []byte("data")))
	file := chaintest.Must(d.Path(3, "block"))
	for _, path := range []string{file, filepath.Dir(file), string(d)} {
		heal := chaintest.MakeUnreadable(path)
		_, atStart := d.Open()
		if _, later := d.All(3, "b"); !durable.IsUnreadable(atStart) || (path != string(d) && !durable.IsUnreadable(later)) {
			t.Errorf("%s gives %v at a start, and later %v", path, atStart, later)
		}
		if heal(); chaintest.Must(d.Open()) != 3 || string(chaintest.Must(d.Get(3, "block"))) != "data" {
			t.Errorf("%s did not come back", path)
		}
	}
}
