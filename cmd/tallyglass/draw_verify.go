package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
)

func drawVerifyCommand() *cobra.Command {
	var chain, entrants, published string
	cmd := &cobra.Command{
		Use:   "verify --chain HASH --entrants FILE [--plan HASH] receipt.json",
		Short: "Repeat a draw from its receipt, offline",
		Long: `Verify checks the round in a receipt, repeats the draw, and prints the result.

A receipt cannot show that its plan was published before the round, or that it
was the only plan. Look up the hash that was published, and give it with --plan.

Exit status 0 means valid; 1, invalid; 2, that the check could not be made.`,
		Args:   oneFile("receipt"),
		PreRun: offline,
		RunE: func(cmd *cobra.Command, args []string) error {
			trusted, err := chainFlag(chain)
			if err != nil {
				return err
			}
			plan, err := planFlag(published)
			pinned := cmd.Flags().Changed("plan")
			if pinned && err != nil {
				return err
			}
			r, err := verifyReceipt(args[0], trusted, entrants)
			if err != nil {
				return err
			}
			if pinned && r.Plan.Hash() != plan {
				return invalid{fmt.Errorf("%s is of the plan %v, not of the one that was published", args[0], r.Plan.Hash())}
			}
			out := cmd.OutOrStdout()
			fmt.Fprintln(out, "valid     this is the only result that the plan can give")
			describePlan(out, r.Plan)
			if r.Extra > 0 {
				fmt.Fprintf(out, "extended  by %d\n", r.Extra)
			}
			fmt.Fprintf(out, "\nThe draw was fair only if that plan's hash was published before the round was due, and no other was.\nA receipt cannot show that.\n\n")
			return printResult(out, r.Result)
		},
	}
	cmd.Flags().StringVar(&chain, "chain", "", "the chain's `HASH`, from a source that you trust")
	cmd.Flags().StringVar(&entrants, "entrants", "", "the `FILE` of entrants")
	cmd.Flags().StringVar(&published, "plan", "", "the plan's `HASH`, as it was published before the round")
	return cmd
}

func verifyReceipt(path string, chain beacon.Hash, entrants string) (*draw.Receipt, error) {
	r, err := readReceipt(path, chain, func(format draw.Format) (*draw.List, error) { return readEntrants(entrants, format) })
	switch {
	case errors.As(err, new(*draw.LineError)):
		return nil, invalid{fmt.Errorf("%w; so this is not the plan's list", err)}
	case refused(err):
		return nil, invalid{fmt.Errorf("%s: %w", path, err)}
	case err == nil && r.Plan.Entrants == nil && entrants != "":
		return nil, errNoEntrants
	}
	return r, err
}

// readReceipt streams a regular file, and reads a pipe or standard input whole.
func readReceipt(path string, chain beacon.Hash, entrants func(draw.Format) (*draw.List, error)) (*draw.Receipt, error) {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		data, err := readDocument(path)
		if err != nil {
			return nil, err
		}
		return draw.Verify(data, chain, entrants)
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return draw.VerifyFile(f, info.Size(), chain, entrants)
}
