// Package rig sets up what every experiment needs: a scratch folder, the
// product's binary, and a devnet.
package rig

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/spf13/pflag"

	"tallyglass.example/tallyglass/internal/ops/devnet"
)

// AddFlags gives an experiment the flags that shape its cluster.
func AddFlags(f *pflag.FlagSet, c *devnet.Config) {
	f.IntVar(&c.Members, "members", 7, "how many members")
	f.IntVar(&c.Mirrors, "mirrors", 1, "how many mirrors")
	f.DurationVar(&c.Warmup, "warmup", 0, "the time until genesis (default estimated from the cores)")
	f.StringVar(&c.Binary, "bin", "", "the tallyglass `program` (default built from the source in this folder)")
	f.StringVar(&c.Dir, "dir", "", "a new `folder` for disks and logs, which is kept (default a temporary one)")
	c.AddFlags(f)
}

// Prepare fills in c's folder and binary, if they are empty. The function that
// it returns removes what is temporary.
func Prepare(ctx context.Context, c *devnet.Config) (remove func(), err error) {
	remove = func() {}
	if c.Mirrors < 0 {
		return nil, fmt.Errorf("--mirrors cannot be %d", c.Mirrors)
	}
	if c.Dir == "" {
		dir, err := os.MkdirTemp("", "tallylab-")
		if err != nil {
			return nil, err
		}
		c.Dir, remove = dir, func() { os.RemoveAll(dir) }
	} else if entries, _ := os.ReadDir(c.Dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty, and an experiment starts afresh; choose another --dir", c.Dir)
	}
	if c.Binary == "" {
		c.Binary = filepath.Join(c.Dir, "tallyglass")
		if err := Build(ctx, c.Binary); err != nil {
			remove()
			return nil, err
		}
	}
	return remove, nil
}

// Build compiles the product without cgo, as it is released, from the module
// around the working folder. Any flags are for "go build".
func Build(ctx context.Context, path string, flags ...string) error {
	args := slices.Concat([]string{"build", "-o", path}, flags, []string{"tallyglass.example/tallyglass/cmd/tallyglass"})
	build := exec.CommandContext(ctx, "go", args...)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("building tallyglass: %v: %s; run this in the source tree, or give --bin", err, output)
	}
	return nil
}
