package main

import (
	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/lab/check"
	"tallyglass.example/tallyglass/lab/check/history"
)

func checkCommand() *cobra.Command {
	var claims string
	cmd := &cobra.Command{
		Use:   "check HISTORY",
		Short: "Judge a recorded history against each promise",
		Long: `Judge the history that "tallylab chaos" or "tallylab record" saved.

Some promises hold only at some times, and are judged only where the history
claims that they were owed. If another tool made the faults, give those claims in
a file, such as [{"duty": "halted", "from": TIME, "to": TIME}]. Package
lab/check/history lists the duties.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			h, err := history.Load(args[0])
			if err == nil && claims != "" {
				err = h.LoadClaims(claims)
			}
			if err != nil {
				return err
			}
			report, err := check.Judge(h)
			if err != nil {
				return err
			}
			report.Print(cmd.OutOrStdout())
			if len(report.Broken()) > 0 {
				return errBroken
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&claims, "claims", "", "a JSON `file` of further claims")
	return cmd
}
