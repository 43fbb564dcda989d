package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/lab/load/parked"
)

func parkedCommand() *cobra.Command {
	c := parked.Config{Period: 2 * time.Second}
	cmd := &cobra.Command{
		Use:   "parked",
		Short: "Put a crowd of real TLS clients on one mirror and its keeper",
		Long: `Run a mirror and its keeper on some cores, and a crowd in another network namespace on
others. Check every byte, and count lag from the due time. It needs root, ip and taskset.

A million kernel sockets are slower than the keeper, so make two runs. One proves the bytes
and the faults, at an --uplink-mbit that the crowd can take. The other, with --real, gives lag.`,
		Example: `  tallylab parked --streams 1000000 --churn 3300 --uplink-mbit 2500 --faults restart,crash,outage,death
  tallylab parked --streams 1000000 --churn 3300 --real 2000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(c.CrowdCores) == 0 {
				for core := range runtime.NumCPU() {
					if !slices.Contains(c.ServerCores, core) {
						c.CrowdCores = append(c.CrowdCores, core)
					}
				}
			}
			switch {
			case c.Streams < 1 || c.Streams > 3e6 || c.Real < 0 || c.Real > c.Streams || c.Churn < 0 || c.Rounds < 1:
				return errors.New("--streams must be from 1 to 3000000, --real no more than that, and --rounds positive")
			case len(c.CrowdCores) == 0 || len(c.ServerCores) == 0:
				return errors.New("the servers and the crowd each need a core; see --server-cores and --crowd-cores")
			case c.Real > 0 && len(c.Faults) > 0:
				return errors.New("only real clients can tell a round from a repeat, so give --faults or --real")
			case slices.ContainsFunc(c.Faults, func(f string) bool { return !slices.Contains(parked.Faults, f) }):
				return fmt.Errorf("--faults takes %v", parked.Faults)
			}
			self, err := os.Executable()
			if err != nil {
				return err
			}
			c.Worker, c.Loss = []string{self, "parked", "worker"}, c.Loss/100
			if err = parked.Run(cmd.Context(), c, cmd.OutOrStdout()); errors.Is(err, parked.ErrBroken) {
				return errBroken
			}
			return err
		},
	}
	f := cmd.Flags()
	f.StringVar(&c.Binary, "tallyglass", "tallyglass", "the product's `program`")
	f.IntSliceVar(&c.ServerCores, "server-cores", []int{0, 1, 2, 3, 4, 5, 6, 7}, "the `cores` of mirror, keeper and their receiving")
	f.IntSliceVar(&c.CrowdCores, "crowd-cores", nil, "the `cores` of the crowd (default: all others)")
	f.IntVar(&c.Mbit, "uplink-mbit", 25000, "the keeper's pace")
	f.IntVar(&c.Streams, "streams", 2000, "clients that stay")
	f.IntVar(&c.Real, "real", 0, "a kernel program stands in for all parked clients but this many (default: for none)")
	f.IntVar(&c.Churn, "churn", 0, "further clients a second, each of which stays for 5 s")
	f.Float64Var(&c.Loss, "loss", 0, "the `percentage` of packets that is lost each way by parked clients")
	f.Uint64Var(&c.Rounds, "rounds", 30, "rounds to measure at first, and after each fault; a seal comes in each 30")
	f.StringSliceVar(&c.Faults, "faults", nil, "restart or crash of the mirror, an outage of 10 s, or the death of both servers")
	cmd.AddCommand(&cobra.Command{
		Use: "worker", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return parked.Work(cmd.InOrStdin(), cmd.OutOrStdout()) },
	})
	return cmd
}
