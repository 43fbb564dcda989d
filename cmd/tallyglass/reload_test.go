package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The mirror has no rounds, so it stops by itself once it has taken the genesis.
func TestAMirrorSkipsOnlyTheGenesisThatItHolds(t *testing.T) {
	chain := chaintest.New(1, 4, spec.Params{})
	good, other := chain.Info(), chaintest.New(2, 4, spec.Params{}).Info()
	damaged := bytes.Replace(good, []byte("7"), []byte("8"), 1)
	for name, test := range map[string]struct {
		given, held []byte
		skips       bool
		want        string
	}{
		"the same":           {good, good, true, "holds no round"},
		"its own is damaged": {good, damaged, false, "holds no round"},
		"a damaged one":      {damaged, good, false, "--genesis takes the body"},
		"another chain's":    {other, good, false, "fetch the right one"},
		"both are damaged":   {damaged, damaged, true, "missing or damaged"},
		"both are another's": {other, other, true, "use another folder"},
	} {
		dir, given := t.TempDir(), filepath.Join(t.TempDir(), "given.json")
		chaintest.Must(0, os.Mkdir(filepath.Join(dir, "store"), 0o700))
		chaintest.Must(0, os.WriteFile(given, test.given, 0o600))
		chaintest.Must(0, os.WriteFile(filepath.Join(dir, "genesis.json"), test.held, 0o600))
		f, cmd := new(mirrorFlags), new(cobra.Command)
		f.addFlags(cmd)
		chaintest.Must(0, cmd.ParseFlags([]string{"--chain", chain.Hash().String(), "--dir", dir, "--genesis", given,
			"--http", "127.0.0.1:0", "--retired", "--last-round", "1", "--last-sealed", "1"}))
		if err := f.run(t.Context()); err == nil || !strings.Contains(err.Error(), test.want) || (f.genesis == "") != test.skips {
			t.Errorf("%s: got %v, with --genesis %q", name, err, f.genesis)
		}
	}
}
