package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/lab/chaos/rig"
	"tallyglass.example/tallyglass/lab/load/draws"
)

func drawsCommand() *cobra.Command {
	var c draws.Config
	cmd := &cobra.Command{
		Use:   "draws",
		Short: "Time registered draws, from submission to verified result",
		Long: `Start a cluster, and have many organisers submit draws one by one through the shipped
library. The k-th organiser has 1/k of the first one's draws. A player's own client
checks every receipt again. A draw that is refused or fails counts as infinite.`,
		Example: "  tallylab draws --preset draws --members 120 --mirrors 3 --regions --fault just-in-time",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			c.Progress = cmd.ErrOrStderr()
			if c.Lab, err = os.Executable(); err != nil {
				return err
			}
			remove, err := rig.Prepare(cmd.Context(), &c.Config)
			if err != nil {
				return err
			}
			defer remove()
			result, err := draws.Run(cmd.Context(), c)
			if err != nil {
				return err
			}
			result.Print(cmd.OutOrStdout())
			if result.Failures > 0 {
				return errBroken
			}
			return nil
		},
	}
	f := cmd.Flags()
	rig.AddFlags(f, &c.Config)
	c.Network.AddFlags(f)
	f.StringVar(&c.Fault, "fault", "", "what f members do: dead, or the `name` of a Byzantine scenario")
	f.IntVar(&c.Organisers, "organisers", 120, "how many organisers")
	f.IntVar(&c.Rate, "rate", 1000, "draws a second")
	f.IntVar(&c.Burst, "burst", 10_000, "draws in every thirtieth second")
	f.DurationVar(&c.For, "for", 10*time.Minute, "how long draws are submitted")
	f.IntVar(&c.Flood, "flood", 0, "list the organisers, and let a stranger fill every block and pester on so many connections")
	return cmd
}
