package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/lab/load/oldreads"
)

func oldReadsCommand() *cobra.Command {
	var c oldreads.Config
	var dir string
	cmd := &cobra.Command{
		Use:   "oldreads --dir DIR --url URL --last ROUND",
		Short: "Read old rounds as fast as a server gives them, and then verify every answer",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if c.URL == "" || c.Last == 0 || c.Connections < 1 {
				return errors.New("give a --url, a --last round, and some --connections")
			}
			chain, err := ceremony.LoadGenesis(dir + "/genesis.json")
			if err == nil {
				err = store.LoadLineage(dir+"/store", chain)
			}
			if err != nil {
				return err
			}
			r, err := oldreads.Run(cmd.Context(), chain, c)
			if errors.Is(err, spec.ErrInvalid) {
				return errors.Join(errBroken, err)
			} else if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%.0f a second, p50 %v, p99 %v; %d good, of %d rounds; %d refused; none wrong\n",
				r.PerSecond, r.P50.Round(10*time.Microsecond), r.P99.Round(10*time.Microsecond), r.Good, r.Distinct, r.Refused)
			return err
		},
	}
	f := cmd.Flags()
	f.StringVar(&dir, "dir", "", "a mirror's `folder`, for the genesis and the lineage")
	f.StringVar(&c.URL, "url", "", "the server's `URL`")
	f.Uint64Var(&c.Last, "last", 0, "the newest `round` to read")
	f.BoolVar(&c.Zipf, "zipf", false, "read newer rounds more often, by Zipf's law, and not all alike")
	f.IntVar(&c.Connections, "connections", 256, "each asks again as soon as it has an answer")
	f.DurationVar(&c.Duration, "duration", 20*time.Second, "of the reads")
	return cmd
}
