package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/lab/chaos/organisers"
	"tallyglass.example/tallyglass/lab/load"
)

func floodCommand() *cobra.Command {
	var dir string
	var connections int
	var length time.Duration
	cmd := &cobra.Command{
		Use:   "flood --devnet DIR",
		Short: "Keep every block full of claims, and flood the mirrors with bad claims and look-ups",
		Long: `Send a running devnet's mirrors four times as many valid claims as the blocks hold.
Meanwhile each connection sends one bad request or look-up after another. At the
end, count the claims that each sealed block holds.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var target load.Config
			chain, err := loadTarget(dir, "", &target)
			if err != nil {
				return err
			} else if len(target.URLs) == 0 {
				return fmt.Errorf("the devnet in %s has no mirror", dir)
			}
			flooding, stop := context.WithTimeout(cmd.Context(), length)
			defer stop()
			flood := organisers.RunFlood(flooding, chain, target.URLs, connections)
			flood.Count(cmd.Context())
			_, err = fmt.Fprintln(cmd.OutOrStdout(), flood)
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "devnet", "", "a running devnet's `folder`")
	cmd.Flags().IntVar(&connections, "connections", 200, "that send bad requests and look-ups")
	cmd.Flags().DurationVar(&length, "duration", 5*time.Minute, "of the flood")
	cobra.CheckErr(cmd.MarkFlagRequired("devnet"))
	return cmd
}
