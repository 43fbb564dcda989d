package volume_test

import (
	"os"
	"path/filepath"
	"testing"

	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/chaos/volume"
)

func TestTheSyncOfOneFileSavesNoOtherFromAPowerCut(t *testing.T) {
	if !inOwnMountNamespace(t) {
		return
	}
	v := chaintest.Must(volume.New(filepath.Join(t.TempDir(), "volume"), 32<<20))
	defer v.Close()
	unsynced, synced := filepath.Join(v.Dir, "unsynced"), filepath.Join(v.Dir, "synced")
	chaintest.Must(0, os.WriteFile(unsynced, []byte("lost"), 0o600))
	chaintest.Must(0, durable.Create(synced, []byte("kept"), 0o600))
	chaintest.Must(0, v.Fail())
	chaintest.Must(0, v.Remount())
	for path, want := range map[string]string{unsynced: "", synced: "kept"} {
		if got, err := os.ReadFile(path); string(got) != want {
			t.Errorf("%s holds %q, want %q (error: %v)", filepath.Base(path), got, want, err)
		}
	}
}
