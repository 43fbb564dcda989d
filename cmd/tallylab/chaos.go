package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/lab/chaos"
	"tallyglass.example/tallyglass/lab/chaos/rig"
)

type chaosFlags struct {
	chaos.Config
	seeds, parallel, cores int
	asJSON                 bool
}

func chaosCommand() *cobra.Command {
	var c chaosFlags
	cmd := &cobra.Command{
		Use:   "chaos [SCENARIO | all]...",
		Short: "Attack a cluster of real processes, and judge each promise",
		Long: `Run scenarios, each on a new cluster under read load, and judge what clients got.
Scenarios joined by + follow one another on one cluster. A name that ends in
:at-make, :few-readers or :members=N has that flag for itself. With --parallel or --cores,
several are played at once. The longest start first, and no two in the same second.
Without arguments, list the scenarios. A failed run's logs and history are kept, and with --dir every run's.`,
		Example: "  tallylab chaos all --cores 16\n  tallylab chaos halt --members 120 --seed 7 --dir halt",
		RunE: func(cmd *cobra.Command, names []string) error {
			if len(names) == 0 {
				return listScenarios(cmd.OutOrStdout())
			}
			queue, err := readQueue(names)
			if err != nil {
				return err
			}
			if c.Lab, err = os.Executable(); err != nil {
				return err
			}
			temporary := c.Dir == ""
			remove, err := rig.Prepare(cmd.Context(), &c.Config.Config)
			if err != nil {
				return err
			}
			failed, err := c.playAll(cmd.Context(), queue, cmd.OutOrStdout(), cmd.ErrOrStderr())
			if temporary && len(failed) > 0 {
				return errors.Join(err, removeAllBut(c.Dir, failed))
			}
			remove()
			return err
		},
	}
	f := cmd.Flags()
	rig.AddFlags(f, &c.Config.Config)
	c.Network.AddFlags(f)
	f.Uint64Var(&c.Seed, "seed", 1, "what fixes the victims and the moments")
	f.IntVar(&c.seeds, "seeds", 1, "how many seeds to try, from --seed on")
	f.IntVar(&c.parallel, "parallel", 1, "how many clusters to run at once")
	f.IntVar(&c.cores, "cores", 0, "run as many clusters at once as fit on this many cores, by what each costs")
	cmd.MarkFlagsMutuallyExclusive("parallel", "cores")
	f.IntVar(&c.Load, "load", 1000, "reads a second from the mirrors, beside the recorded ones")
	f.BoolVar(&c.AtMake, "at-make", false, "strike while a block is sent and vouched for, and not while it is voted on")
	f.BoolVar(&c.FewReaders, "few-readers", false, "give only f + 1 members readers, so that the rest are quiet")
	f.BoolVar(&c.TapAll, "tap-all", false, "build every member in the lab, to record all that each sends")
	f.StringSliceVar(&c.Hosts, "hosts", nil, "spread the members over these machines, of which this is the first (replace-all and siege only)")
	f.StringVar(&c.Release, "release", "", "the `program` of the last release, from which from-release upgrades")
	f.BoolVar(&c.asJSON, "json", false, "print each result as JSON")
	return cmd
}

func listScenarios(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, s := range chaos.Scenarios() {
		fmt.Fprintf(table, "%s\t%s\n", s.Name, s.Summary)
	}
	return table.Flush()
}

// playAll returns the folders of the runs that failed.
func (c chaosFlags) playAll(ctx context.Context, queue []entry, out, progress io.Writer) (failed []string, err error) {
	var mu sync.Mutex
	tally := map[string]int{}
	runs, ctx := errgroup.WithContext(ctx)
	count := len(queue) * c.seeds
	door := equalPlaces(c.parallel)
	if c.cores > 0 {
		door = byCost(c.cores)
	}
	c.OtherDevnets = max(1, min(door.starters, count)) - 1
	together := count > 1 && (c.parallel > 1 || c.cores > 0)
	if together {
		longestFirst(queue)
	}
	for k := range count {
		s, config, story := queue[k%len(queue)], c.Config, new(bytes.Buffer)
		s.adjust(&config)
		config.Seed += uint64(k / len(queue))
		config.Dir = filepath.Join(c.Dir, fmt.Sprintf("%s-%d", strings.ReplaceAll(s.Name, ":", "-"), config.Seed))
		config.Progress = progress
		if together {
			config.Progress = story // told only if the run fails
		}
		leave, err := door.enter(ctx, chaos.Cores(s.Scenario, config.Members))
		if err != nil {
			err = cmp.Or(runs.Wait(), err)
			return failed, err
		}
		runs.Go(func() error {
			defer leave()
			began := time.Now()
			result, err := chaos.Play(ctx, s.Scenario, config)
			if err != nil {
				return fmt.Errorf("%s: %w", s.Name, err)
			}
			result.Seconds = int(time.Since(began).Seconds())
			mu.Lock()
			defer mu.Unlock()
			tally[result.Outcome()]++
			if !result.Passed() {
				failed = append(failed, config.Dir)
				story.WriteTo(progress)
				fmt.Fprintf(progress, "the logs and the history are kept in %s\n", config.Dir)
			}
			if c.asJSON {
				return printJSON(out, result)
			}
			result.Print(out, count == 1)
			return nil
		})
	}
	if err := runs.Wait(); err != nil {
		return failed, err
	}
	fmt.Fprintf(progress, "%d passed, %d failed, %d skipped\n", tally["ok"], tally["FAIL"], tally["skip"])
	if tally["FAIL"] > 0 {
		return failed, errBroken
	}
	return nil, nil
}

// removeAllBut empties a folder of everything but the paths to keep.
func removeAllBut(dir string, keep []string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if path := filepath.Join(dir, entry.Name()); !slices.Contains(keep, path) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}
