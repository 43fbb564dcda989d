// Package draws has the commands "tallyglass draw" and "tallyglass ticket". Like the others, it holds flags and
// messages only.
package draws

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/cli"
)

// Command returns "tallyglass draw".
func Command() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "draw",
		Short: "Draw winners, a sample, an order, a bracket or integers, so that a loser can check",
		Long: `A draw has three steps.

  1. "commit" binds the entrants, the method and a closing time into a plan, and
     registers it on the chain. Your entrants must have its ID before that time.
  2. "run" waits for the draw's round, draws, and writes a receipt.
  3. "verify" lets anybody repeat the draw from the receipt and the ID, offline.

"import" shows how a workbook or table is read, and prints its plain list.
"id" prints the ID before there is a list, for tickets. "find" looks an ID up, and
shows the result even if no receipt is published. "winners" lists a lotto's winning bets.
"list" gives all of one organiser's draws, and checks a folder of their receipts.

If the list is private, "prove" gives one entrant a proof of entry to "check".
Or "hide" makes one file for all, with which "check" and "verify" need no list.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return errors.New(`name a step: commit, run or verify; see "tallyglass draw --help"`)
		},
	}
	cmd.AddCommand(drawImportCommand(), drawWinnersCommand())
	cmd.AddCommand(drawIDCommand(), drawCommitCommand(), drawRunCommand(), drawVerifyCommand(), drawFindCommand())
	cmd.AddCommand(drawProveCommand(), drawHideCommand(), drawCheckCommand(), drawStreamCommand(), drawKeyCommand())
	cmd.AddCommand(drawLedgerCommand())
	return cmd
}

var errNoList = errors.New("name the list of entrants with --entrants")

var errNoEntrants = errors.New("this plan binds no list, so that file is no part of the draw; " +
	"leave out --entrants and --bets")

// readPlan returns a plan, and the list that it binds, if any.
func readPlan(path string, from *listFlags, stderr io.Writer) (*draw.Plan, *draw.List, error) {
	entrants := from.path
	data, err := cli.ReadDocument(path)
	if err != nil {
		return nil, nil, err
	}
	plan, err := draw.ParsePlan(data)
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf(`%s: %w; name the file that "draw commit" wrote`, path, err)
	case plan.Entrants == nil && entrants != "":
		return nil, nil, errNoEntrants
	case plan.Entrants == nil:
		return plan, nil, nil
	}
	list, reading, err := from.bound(plan, plan.Entrants.Layout)
	if err != nil {
		return nil, nil, err
	} else if reading != nil {
		describeReading(stderr, reading)
	}
	if err := plan.CheckList(list); errors.Is(err, draw.ErrNeedList) {
		return nil, nil, errNoList
	} else if err != nil {
		return nil, nil, cli.Invalid(fmt.Errorf("%s: %w; use the file that the plan was made from", entrants, err))
	}
	return plan, list, nil
}

func planFlag(text string) (hash beacon.Hash, err error) {
	if hash.UnmarshalText([]byte(text)) != nil || hash == (beacon.Hash{}) {
		return hash, errors.New("--plan takes the hash that the organiser published: 64 hexadecimal digits")
	}
	return hash, nil
}
