package export_test

import (
	"errors"
	"net/http"
	"os"
	"sync"
	"syscall"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

func TestAnIndexThatCannotBeReadIsNotReplaced(t *testing.T) {
	f := whole(t)
	index := f.Path(spec.IndexFile)
	spoil := sync.OnceFunc(func() { chaintest.Must(0, errors.Join(os.Remove(index), os.Symlink(index, index))) })
	// By the first request the folder has been listed, which would have refused a link.
	url := apitest.Proxy(t, honest(), func(_ *http.Request, body []byte) []byte { spoil(); return body })
	if _, _, err := write(t, f.Dir, 0, 0, url); !errors.Is(err, syscall.ELOOP) {
		t.Errorf("it ended with %v", err)
	}
}

func TestARetiredChainsLastRoundsAreExported(t *testing.T) {
	if known.Bug(t, "NO7", "round 365 can be exported once .* if the chain has ended") {
		return
	}
	if _, _, err := write(t, t.TempDir(), 0, newest, honest()); err != nil {
		t.Error(err)
	}
}

// One address leads to two mirrors in turn, and the one that is asked for its store's end is behind.
func TestALaggingMirrorBehindABalancerDoesNotCutAnExportShort(t *testing.T) {
	if known.Bug(t, "YU1", "it succeeded with tile 0 as the last") {
		return
	}
	if index, _, err := write(t, t.TempDir(), 0, 0, stuckAt(t, 130)); err == nil && index.LastTile != 2 {
		t.Errorf("it succeeded with tile %d as the last", index.LastTile)
	}
}
