package mirror_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/sys/durable"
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

func TestAnEarlierReleasesNoteSpeaksOnlyForTheStoreThatFollowed(t *testing.T) {
	node, dir := apitest.Start(t), t.TempDir()
	node.Open(16)
	since := func() time.Time {
		m := start(t, config(dir, node.Now, node.URL))
		defer m.stop()
		m.matches(16)
		server := apitest.Upstream(m.url)
		defer server.Close()
		return chaintest.Must(server.Held(t.Context(), apitest.Network().Hash())).Since
	}
	since()
	late, note := apitest.Network().Due(1000), filepath.Join(dir, "followed")
	chaintest.Must(0, os.Chtimes(filepath.Join(dir, "genesis.json"), late, late))
	made := since() // which is long after every block's start
	for _, c := range []struct {
		height  string
		written time.Duration
		counts  bool
	}{{"3", time.Hour, true}, {"3", -time.Hour, false}, {"1", time.Hour, false}, {"999", time.Hour, false}} {
		chaintest.Must(0, durable.Save(note, []byte(c.height)))
		chaintest.Must(0, os.Chtimes(note, made, made.Add(c.written)))
		if got := since(); got.Before(made) != c.counts {
			t.Errorf("with %+v, a store of %v is from %v", c, made, got)
		}
	}
}
