package main

import (
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/lab/fake/stub"
)

func floorCommand() *cobra.Command {
	var c stub.Floor
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "floor",
		Short: "Apply the load to stub servers, to find the least that each figure can be",
		Long: `Start servers that have every answer ready, and send each round the moment that
it is due. What the load measures against them is the cost of the kernel and of
the load itself, which no version of the product can undercut on this machine.`,
		Example: "  tallylab floor --rate 300000 --waiters 40000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			c.LoadArgv, err = loadArgv()
			if err != nil {
				return err
			}
			c.StubArgv = []string{c.LoadArgv[0], "floor", "part"}
			result, err := c.Measure(cmd.Context())
			if err != nil {
				return err
			}
			return errorOf(result.Result, printResult(cmd, result, asJSON))
		},
	}
	f := cmd.Flags()
	f.IntVar(&c.Servers, "servers", 4, "how many stubs; each holds up to 19,000 connections")
	f.DurationVar(&c.Load.Duration, "duration", 20*time.Second, "of the measured window")
	f.BoolVar(&c.TLS, "tls", false, "serve and read over TLS")
	f.BoolVar(&c.Reconnect, "reconnect", false, reconnectHelp)
	f.BoolVar(&c.Silence, "silence", false, "freeze one stub just before the window's middle round")
	f.BoolVar(&asJSON, "json", false, "print JSON, and the table on standard error")
	addLoadFlags(f, &c.Load, 1000, 100)
	cmd.AddCommand(&cobra.Command{
		Use: "part", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return stub.Part(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	})
	return cmd
}
