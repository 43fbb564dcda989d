package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/lab/bias"
)

func biasCommand() *cobra.Command {
	var c bias.Config
	cmd := &cobra.Command{
		Use:   "bias --dir DIR",
		Short: "Have a third of the members try to force one bit",
		Long: `Run the honest members as unchanged processes, and the rest as one coalition
that wants the first bit of every value to be 1. Every value is verified.
lab/README.md gives the tactics, and journal/version-1/bias-plan.md the checks.

The same --dir resumes a run, with the settings and the length that it began with.

With --hosts, the run is only laid out. Copy the folder to each host, and start
that host's part there with --host. The first of --coalition-hosts keeps the
tally, and ends after the last round. Then stop the others, gather their
records, and give them all to "bias report".`,
		Example: `  tallylab bias --dir small --members 12 --period 20ms --epochs-per-block 25 --timeout 1500ms --lookahead 12s --rounds 5000
  tallylab bias --dir wide --period 25ms --epochs-per-block 40 --lookahead 2m --hosts ant,bee,cat --coalition-hosts dog
  tallylab bias --dir wide --host bee`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c.Progress = cmd.ErrOrStderr()
			result, err := bias.Run(cmd.Context(), c)
			if result == nil {
				return err
			}
			return printBias(cmd.OutOrStdout(), result)
		},
	}
	f := cmd.Flags()
	f.StringVar(&c.Dir, "dir", "", "the `folder` for keys, disks and logs")
	f.StringVar(&c.Out, "out", "", "the `folder` for this host's records (default DIR/records)")
	f.IntVar(&c.Members, "members", 120, "how many members")
	f.Uint64Var(&c.Rounds, "rounds", bias.Rounds, "how many rounds to tally")
	f.IntVar(&c.Networks, "networks", 1, "how many runs with these flags are to be judged as one, by \"bias pool\"")
	f.StringVar((*string)(&c.Weakness), "weakness", string(bias.Sound), fmt.Sprintf("attack a weakened beacon: one of %v", bias.Controls))
	f.BoolVar(&c.Rigged, "rigged", false, "patch the members' shuffle, so that a colluder is always first")
	f.DurationVar(&c.Warmup, "warmup", 0, "the time until genesis (default estimated from the cores)")
	f.StringVar(&c.Binary, "bin", "", "the tallyglass `program` (default built from the source in this folder)")
	f.StringSliceVar(&c.Hosts, "hosts", nil, "lay the honest members out over these hosts, and start nothing")
	f.StringSliceVar(&c.CoalitionHosts, "coalition-hosts", nil, "and the colluders over these")
	f.IntVar(&c.BasePort, "base-port", devnet.DefaultBasePort, "the first port of a layout over --hosts; each member takes five")
	f.StringVar(&c.Host, "host", "", "start this host's part of the layout in --dir")
	c.AddFlags(f)
	cmd.MarkFlagsMutuallyExclusive("hosts", "host")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	cmd.AddCommand(biasControlsCommand(), biasPartCommand(),
		biasJudgeCommand("report", "Judge a finished run from its hosts' records", bias.Load),
		biasJudgeCommand("pool", "Judge several networks as one, from a folder of records for each", bias.LoadPool))
	return cmd
}

func printBias(w io.Writer, r *bias.Result) error {
	r.Print(w)
	if r.Weakness == bias.Sound && r.Broken() != nil {
		return errBroken
	}
	return r.Void()
}

func biasControlsCommand() *cobra.Command {
	// Two controls need the coalition to make the block, which a fair order allows at only a quarter of the heights.
	c := bias.Config{Rigged: true, Config: devnet.Config{Members: 12, Warmup: 8 * time.Second, Settings: ceremony.Settings{
		Period: 50 * time.Millisecond, EpochsPerBlock: 10, Timeout: 1500 * time.Millisecond, Lookahead: 8 * time.Second,
	}}}
	cmd := &cobra.Command{
		Use:   "controls",
		Short: "Show that the same attacker beats four weakened beacons",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := os.MkdirTemp("", "tallylab-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)
			c.Progress = cmd.ErrOrStderr()
			for _, weakness := range bias.Controls {
				c := c
				c.Weakness, c.Dir = weakness, filepath.Join(dir, string(weakness))
				if weakness == bias.Masks { // every guess is right, but only rounds that are on time have early shares
					c.Rounds, c.Period, c.Lookahead = (c.Rounds+9)/10, 200*time.Millisecond, 12*time.Second
				}
				result, err := bias.Run(cmd.Context(), c)
				if err == nil {
					err = printBias(cmd.OutOrStdout(), result)
				}
				if err != nil {
					return err
				}
				fmt.Fprintln(cmd.OutOrStdout())
			}
			return nil
		},
	}
	cmd.Flags().Uint64Var(&c.Rounds, "rounds", 1050, "how many rounds to tally of each; masks takes a tenth of them, at 200ms")
	cmd.Flags().BoolVar(&c.Rigged, "rigged", c.Rigged, "give a colluder the first place at every height")
	cmd.Flags().DurationVar(&c.Period, "period", c.Period, "the time between rounds")
	return cmd
}

func biasPartCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "part",
		Short:  "Play some of the colluders, for a run that has too many links for one process",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(cmd *cobra.Command, _ []string) error { return bias.RunPart(cmd.Context(), cmd.InOrStdin()) },
	}
}

func biasJudgeCommand(name, short string, load func(folders ...string) (*bias.Result, error)) *cobra.Command {
	var save string
	cmd := &cobra.Command{
		Use:   name + " RECORDS...",
		Short: short,
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, folders []string) error {
			result, err := load(folders...)
			if err == nil && save != "" {
				err = result.Save(save)
			}
			if err != nil {
				return err
			}
			return printBias(cmd.OutOrStdout(), result)
		},
	}
	cmd.Flags().StringVar(&save, "save", "", "also write the bits, a plot, the genesis and some transcripts into this `folder`")
	return cmd
}
