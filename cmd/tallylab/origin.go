package main

import (
	"errors"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/lab/fake/origin"
)

func originCommand() *cobra.Command {
	var history uint64
	var period time.Duration
	var address, genesis string
	cmd := &cobra.Command{
		Use:   "origin",
		Short: "Stand in for a beacon of 120 members, to measure mirrors alone",
		Long: `Serve a synthetic chain whose proofs are valid, and publish each round exactly
when it is due. It has no transcripts or shares. The genesis file is written once
the history is ready.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if period < time.Millisecond {
				return errors.New("--period must be 1ms or more")
			}
			l, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			dir, err := os.MkdirTemp("", "tallylab-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)
			o := origin.New(history, period)
			return o.Serve(cmd.Context(), dir, l, func() error { return durable.Replace(genesis, o.Info(), 0o644) })
		},
	}
	cmd.Flags().Uint64Var(&history, "history", 10000, "rounds that are already due")
	cmd.Flags().DurationVar(&period, "period", 2*time.Second, "the time between rounds")
	cmd.Flags().StringVar(&address, "http", "127.0.0.1:7401", "the `address` to serve on")
	cmd.Flags().StringVar(&genesis, "genesis", "genesis.json", "the `file` to write")
	return cmd
}
