package export_test

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/ops/export"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// swapOpenings makes errors that cancel, in the fourth and fifth round of a tile.
func swapOpenings(f export.Folder, name string) {
	data := chaintest.Must(os.ReadFile(f.Path(name)))
	fourth := bytes.Clone(data[3*48:][:48])
	copy(data[3*48:], data[4*48:][:48])
	copy(data[4*48:], fourth)
	chaintest.Must(0, os.WriteFile(f.Path(name), data, 0o644))
}

func TestANightReadsOnlyTheEndsAndVerifyAllOfItsRange(t *testing.T) {
	f := whole(t)
	swapOpenings(f, "tiles/1")
	if _, _, err := write(t, f.Dir, 0, 0, honest()); err != nil {
		t.Errorf("it read an inner tile again: %v", err)
	}
	for _, c := range []struct {
		first, last uint64
		valid       bool
	}{{1, 360, false}, {120, 121, false}, {240, 241, false}, {4, 120, true}, {241, 300, true}} {
		var signers audit.Signers
		last, err := chaintest.Must(f.Open(t.Context())).CheckRounds(t.Context(), c.first, c.last, new(export.Progress), &signers)
		if _, epochs := signers.List(); c.valid {
			if err != nil || !bytes.Equal(last.JSON(), network().Open(c.last).JSON()) || epochs != (c.last-c.first)/2+1 {
				t.Errorf("%+v: %d epochs: %v", c, epochs, err)
			}
		} else if !history.IsLie(err) || !strings.Contains(err.Error(), f.Path("tiles/1")) || !strings.Contains(err.Error(), "round 124 ") {
			t.Errorf("%+v: %v", c, err)
		}
	}
	os.Remove(f.Path("tiles/2")) // which makes the damaged one an end
	if _, _, err := write(t, f.Dir, 0, 0, honest()); !history.IsLie(err) || !strings.Contains(err.Error(), f.Path("tiles/1")) {
		t.Errorf("joining a tile to a damaged one gave %v", err)
	}
}
