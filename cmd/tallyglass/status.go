package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/upstream"
)

func statusCommand() *cobra.Command {
	var (
		url    string
		asJSON bool
		least  int
	)
	cmd := &cobra.Command{
		Use:   "status --url URL",
		Short: "Show how near the beacon is to a halt, and who is missing",
		Long: `Show one member's view of the beacon. A mirror passes on that of an upstream.

The margin is how many more members may fail before a halt. A member counts while
it is reachable, sends its shares and votes. Unlike a round, a view cannot be
verified: ask your own member, and compare with others before blaming anybody.`,
		Example: "  tallyglass status --url http://127.0.0.1:7401\n  tallyglass status --min-margin 20 && systemctl restart tallyglass-node",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			server, err := upstream.New(url)
			if err != nil {
				return fmt.Errorf("--url: %w", err)
			}
			report, err := server.Status(cmd.Context())
			if err != nil {
				return fmt.Errorf("%w; check that --url is a member's or a mirror's API", err)
			}
			if asJSON {
				cmd.OutOrStdout().Write(report.JSON())
			} else {
				fmt.Fprint(cmd.OutOrStdout(), report.Table())
			}
			if cmd.Flags().Changed("min-margin") && (report.Margin < least || report.Halt != nil) {
				return invalid{fmt.Errorf("the margin is %d, and the beacon is %s; wanted %d and no halt", report.Margin, report.State, least)}
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&url, "url", "http://127.0.0.1:7401", "the `URL` of a member's or a mirror's API")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().IntVar(&least, "min-margin", 0, "exit with status 1 in a halt, or if the margin is under `N`")
	return cmd
}
