package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/upstream"
)

func statusCommand() *cobra.Command {
	var (
		url        string
		asJSON     bool
		least      int
		ignorePast bool
	)
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show how near the beacon is to a halt, and who is missing",
		Long: `Show one member's view of the beacon. A mirror passes on that of an upstream.
Without --url, it asks the member of the settings, or else their mirror.

The margin is how many more members may fail before a halt. A member counts while
it is reachable, holds the newest block, sends its shares and votes. It is "ok" if
it holds all of the past too. Unlike a round, a view cannot be verified: ask your
own member, and compare with others before blaming anybody.

While members or keys change, two committees may have rounds to open, and each has
a margin. The view also lists the changes that wait, and the age of each seat's keys.

The exit status is 1 if the beacon has halted, or if agreement on new blocks is
overdue or has stopped, even though sealed rounds still come. It is also 1 if the
margin is below zero once round 1 is due, and for a member whose keys were replaced,
or whose seat was given to another operator key, and for a mirror that reaches
no member.`,
		Example: "  tallyglass status --url http://127.0.0.1:7401\n" +
			"  tallyglass status --ignore-past --min-margin 20 && systemctl restart tallyglass-member",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			server, err := upstream.New(url)
			if err != nil {
				return fmt.Errorf("--url: %w", err)
			}
			report, err := server.Status(cmd.Context())
			guarding := cmd.Flags().Changed("min-margin")
			if err == nil && guarding && report.Relays > 0 {
				// A mirror's copy may be from before the member that was just stopped.
				time.Sleep(status.MaxRelays * status.RelayFor)
				report, err = server.Status(cmd.Context())
			}
			if refusal, ok := errors.AsType[*upstream.Refusal](err); ok && refusal.Detail == status.NoView {
				return cli.Invalid(errors.New("this mirror reaches no member, so they are all down, the chain has ended, " +
					"or it is cut off; ask a member"))

			} else if err != nil {
				return fmt.Errorf("%w; check that --url is a member's or a mirror's API", err)
			}
			if err := checkOwnChain(cmd, report.Chain); err != nil {
				return err
			}
			if asJSON {
				cmd.OutOrStdout().Write(report.JSON())
			} else {
				fmt.Fprint(cmd.OutOrStdout(), report.Table())
			}
			err = report.Alarm()
			if err == nil && guarding && ignorePast {
				err = report.CanStop(least)
			} else if err == nil && guarding {
				err = report.CanSpare(least)
			}
			if err != nil {
				return cli.Invalid(err)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&url, "url", "http://127.0.0.1:7401", "the `URL` of a member's or a mirror's API")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	// A least margin lets a script stop before it takes one member too many down, a gain that has no figure. It is off
	// because a plain status asks only whether all is well. Give it before each wave of an upgrade or a wipe. See
	// journal/trusting-status.md.
	cmd.Flags().IntVar(&least, "min-margin", 0, "also exit with status 1 unless `N` more members could be wiped")
	// Ignoring the past spares an upgrade the days for which a member may be fetching it. That gain was not measured. It
	// is off because a wipe could then destroy the last copy. Turn it on only for restarts that keep the disk. See
	// journal/trusting-status.md.
	cmd.Flags().BoolVar(&ignorePast, "ignore-past", false,
		"with --min-margin, do not count who holds the past, as for a restart")
	return cmd
}
