package main

import (
	"errors"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/sys/host"
)

func awaitClockCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "await-clock",
		Short: "Wait until an NTP client has set the clock, as the systemd units do",
		Long: `Wait until the kernel says that the clock is synchronised, but no longer than until three
minutes after the boot. The exit status is 1 if it is not synchronised by then.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			err := host.AwaitClock(cmd.Context(), cmd.ErrOrStderr(), host.ReadClock)
			if errors.Is(err, host.ErrClockNotSet) {
				return cli.Invalid(err)
			} else if err != nil {
				return err
			}
			return cli.PrintResult(cmd, map[string]bool{"synchronised": true}, "The clock is synchronised.\n")
		},
	}
	cli.AddJSONFlag(cmd)
	return cmd
}
