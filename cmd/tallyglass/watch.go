package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/cli"
)

func watchCommand() *cobra.Command {
	var source cli.Servers
	var from, count uint64
	var asJSON, raw bool
	cmd := &cobra.Command{
		Use:   "watch --url URL --chain HASH",
		Short: "Print verified rounds as they appear, without gaps",
		Long: `Watch prints each round's number, due time and randomness once it is verified.
It skips nothing: it waits out a halt or a dead mirror, and says so on stderr.

With --raw it writes only each round's 32 bytes of randomness, for statistical
tests. "tallyglass draw stream" gives the much longer output of one draw.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if raw && cli.IsTerminal(cmd.OutOrStdout()) {
				return cli.ErrRawOnTerminal
			}
			source.ReadsRounds = true
			c, err := source.Dial(cmd.Context(), cli.Warnings())
			if err != nil {
				return err
			}
			var printed uint64
			for r, err := range c.Watch(cmd.Context(), from) {
				if cmd.Context().Err() != nil {
					return nil // an interrupt is the usual way to end
				}
				if err != nil {
					return err
				}
				line := fmt.Appendln(nil, r.Number, r.Due.Format(beacon.TimeLayout), r.Randomness)
				if asJSON {
					line = r.JSON()
				} else if raw {
					line = r.Randomness[:]
				}
				printed++
				if _, err := cmd.OutOrStdout().Write(line); err != nil || printed == count {
					return err
				}
			}
			return nil
		},
	}
	source.AddFlags(cmd)
	cmd.Flags().Uint64Var(&from, "from", 0, "the first `ROUND` (default: the one that is due now)")
	cmd.Flags().Uint64Var(&count, "count", 0, "stop after `N` rounds (default: never)")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print each round as served, with its proof, one a line")
	cmd.Flags().BoolVar(&raw, "raw", false, "write each round's randomness as 32 raw bytes, and nothing else")
	cmd.MarkFlagsMutuallyExclusive("json", "raw")
	return cmd
}
