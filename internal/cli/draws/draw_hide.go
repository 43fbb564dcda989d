package draws

import (
	"fmt"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/cli"
)

func drawHideCommand() *cobra.Command {
	var from listFlags
	var receipt string
	cmd := &cobra.Command{
		Use:   "hide --entrants FILE plan.json",
		Short: "Print one file of proofs for a private list, with a hash in place of each name",
		Long: `Hide prints a file to publish in place of the list. Entrants look themselves up in
it with "check --name", and anybody checks the result with "verify --hidden".

The file shows each entry's tickets and no name. But whoever guesses a name can
look it up. If that is too much, wait for the result and give --only-drawn, and
send each entrant a proof from "prove".`,
		Args:   cli.OneFile("plan"),
		PreRun: cli.Offline,
		RunE: func(cmd *cobra.Command, args []string) error {
			plan, list, err := readPlan(args[0], &from, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			hide, note := plan.Hide, "Whoever guesses a name can look it up in this file; --only-drawn prevents that."
			if cmd.Flags().Changed("only-drawn") {
				trust := draw.Trust{Chain: plan.Chain, Plan: plan.Hash()}
				r, err := readReceipt(receipt, trust, func(*draw.Plan, draw.Layout) (*draw.List, error) {
					return list, nil
				})
				if err != nil {
					return cli.Verdict(fmt.Errorf("--only-drawn %s: %w", receipt, err))
				}
				hide, note = r.Hide, "Only the names that were drawn can be looked up in this file."
			}
			hidden, err := hide(list)
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.ErrOrStderr(), note)
			_, err = cmd.OutOrStdout().Write(hidden.JSON())
			return err
		},
	}
	from.addQuietFlags(cmd)
	cli.AddAlwaysJSONFlag(cmd)
	cmd.Flags().Lookup("bets").Hidden = true
	cmd.Flags().StringVar(&receipt, "only-drawn", "", "let nobody be looked up but those drawn in this `RECEIPT`")
	return cmd
}
