package draws

import (
	"io"
	"testing"
	"time"

	"tallyglass.example/tallyglass/lab/chaos/rig"
)

func TestEveryDrawOfASmallRunGetsItsResult(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts real processes")
	}
	c := Config{Organisers: 3, Rate: 200, For: time.Second, Progress: io.Discard}
	c.Members, c.Mirrors, c.Preset, c.Period = 4, 1, "draws", time.Second
	remove, err := rig.Prepare(t.Context(), &c.Config)
	if err != nil {
		t.Fatal(err)
	}
	defer remove()
	r, err := Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	if r.Failures > 0 || len(r.Draws) < 50 || len(r.Rounds) != 1 {
		t.Errorf("%d draws and %d rounds, with %d failures: %v", len(r.Draws), len(r.Rounds), r.Failures, r.First)
	}
}
