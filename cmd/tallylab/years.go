package main

import (
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/lab/load/years"
)

func yearsCommand() *cobra.Command {
	var t years.Trial
	var days uint64
	cmd := &cobra.Command{
		Use:   "years --bin TALLYGLASS --dir DIR",
		Short: "Make a year of rounds with handovers, and time export, verify, a refill and audits",
		Long: `DIR keeps the chain and its export, so each row can be timed by a call of its own.
The row verify needs the row export to have run. A year takes up to 10 GB.
A refill is timed by the mirror's log, and needs a chain that takes it over 20 s.
Every run starts with the files evicted from the page cache, and reads from one mirror over loopback.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			unknown := func(row string) bool { return !slices.Contains(years.Rows, row) }
			if t.Dir == "" || t.Bin == "" || days < 2 || t.Every < 2 || t.Members < 88 || len(t.Cores) == 0 {
				return errors.New("give --bin, --dir, some --cores, --days and --every from 2 on, and --members from 88 on")
			} else if slices.ContainsFunc(t.Rows, unknown) {
				return errors.New("the rows are " + strings.Join(years.Rows, ", "))
			}
			t.Blocks, t.Out = days*1440, cmd.OutOrStdout()
			return t.Run(cmd.Context())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&t.Bin, "bin", "", "the tallyglass `PROGRAM`")
	flags.StringVar(&t.Dir, "dir", "", "the `FOLDER` for the chain, which is made only once")
	flags.Uint64Var(&days, "days", 365, "the chain's age")
	flags.IntVar(&t.Members, "members", 120, "how many members it has")
	flags.Uint64Var(&t.Every, "every", 360, "blocks between handovers; 360 is each of 120 members monthly")
	flags.Uint64Var(&t.Dealt, "dealt", 4096, "how many of the newest blocks have dealer sets, at a second of CPU each")
	flags.StringSliceVar(&t.Rows, "rows", years.Rows, `what to time, or "" to only make the chain`)
	flags.IntSliceVar(&t.Cores, "cores", []int{1}, "the counts of cores to try")
	flags.Float64SliceVar(&t.Scales, "scales", []float64{1, 2}, "the lengths to try; 1 is 10 to 20 s, at any count of cores")
	return cmd
}
