package mirror_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Such a store may be a restored member's, whose files are as old as those of a mirror that has forgotten nothing.
func TestAStoreThatIsMovedIntoAMirrorIsNoOlderThanThatMirror(t *testing.T) {
	node, first, second := apitest.Start(t), t.TempDir(), t.TempDir()
	node.Open(4)
	since := func(dir string) time.Time {
		m := start(t, config(dir, node.Now, node.URL))
		defer m.stop()
		m.matches(4)
		server := apitest.Upstream(m.url)
		defer server.Close()
		return chaintest.Must(server.Held(t.Context(), apitest.Network().Hash())).Since
	}
	made := since(first)
	time.Sleep(50 * time.Millisecond) // since the times of files are coarse
	if again := since(first); !again.Equal(made) {
		t.Errorf("a restart took its store's time from %v to %v", made, again)
	}
	chaintest.Must(0, os.Rename(filepath.Join(first, "store"), filepath.Join(second, "store")))
	if moved := since(second); !moved.After(made) {
		t.Errorf("the store is from %v, and in the new mirror from %v", made, moved)
	}
}
