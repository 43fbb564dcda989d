package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/sys/host"
)

// awaitClockUntil is counted from the boot, so that a restart after a crash never waits. There is a limit
// because time servers that are out of reach must not keep the beacon down. See journal/eight-commands.md.
const awaitClockUntil = 3 * time.Minute

func awaitClockCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "await-clock",
		Short: "Wait until an NTP client has set the clock, as the systemd units do",
		Long: `Wait until the kernel says that the clock is synchronised, but no longer than until three
minutes after the boot. The exit status is 1 if it is not synchronised by then.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := awaitClock(cmd.Context(), cmd.ErrOrStderr(), host.ReadClock); err != nil {
				return err
			}
			return printResult(cmd, map[string]bool{"synchronised": true}, "The clock is synchronised.\n")
		},
	}
	addJSONFlag(cmd)
	return cmd
}

func awaitClock(ctx context.Context, log io.Writer, read func() (host.Clock, error)) error {
	for isFirst := true; isFirst || delay.Sleep(ctx, 100*time.Millisecond); isFirst = false {
		switch clock, err := read(); {
		case err != nil || clock.Synchronised:
			return err
		case clock.SinceBoot >= awaitClockUntil:
			return invalid{errors.New("the clock is not synchronised; run an NTP client, such as chrony with rtcsync")}
		case isFirst:
			fmt.Fprintln(log, "waiting for an NTP client to set the clock")
		}
	}
	return ctx.Err()
}
