package draws

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/draw/importer"
	"tallyglass.example/tallyglass/internal/cli"
)

type winnersFlags struct {
	drawVerifyFlags
	wanted        importer.Wanted
	index, proofs string
	asJSON        bool
}

func drawWinnersCommand() *cobra.Command {
	var f winnersFlags
	cmd := &cobra.Command{
		Use:   "winners --chain HASH --draw ID --bets FILE receipt.json",
		Short: "List a lotto's winning bets by their prize class, offline",
		Long: `Winners checks a receipt and its bets as "verify" does, with the same exit status.
It then counts the bets in each class, and lists those that win, best class first.

A class is how many numbers are right: 5, or 5+B with a bonus ball too, or 5+1 with
two drums, or 7/10 for seven of a keno's ten marked. In a drum with replacement, a
number's place must be right too. 4+B wins the prize for 4, unless it has its own.
If the plan has no --prizes, name the classes that win with --class.

A system bet counts once for each of its combinations. With stakes, each count is
followed by the sum that was staked on them.

A bet that does not fit the game, but was kept on the file, is always listed as
"unread". Judge it by your rules.`,
		Args:   cli.OneFile("receipt"),
		PreRun: cli.Offline,
		RunE:   func(cmd *cobra.Command, args []string) error { return f.run(cmd, args[0]) },
	}
	f.addFlags(cmd)
	flags := cmd.Flags()
	flags.Lookup("entrants").Hidden, flags.Lookup("hidden").Hidden = true, true
	flags.Lookup("bets").Usage = "the `FILE` of bets"
	flags.StringSliceVar(&f.wanted.Classes, "class", nil, "list the bets of these `CLASSES`, such as 6,5,4 or 5+1,0+1")
	flags.IntVar(&f.wanted.Least, "least", 0, "or all with `N` numbers right or more (default: the prizes, or half right)")
	flags.StringVar(&f.wanted.Ticket, "ticket", "", "or only the bet with this `TICKET`, whatever its class")
	flags.BoolVar(&f.asJSON, "json", false, "print the result, the classes and their bets as JSON")
	addIndexFlag(cmd, &f.index)
	flags.StringVar(&f.proofs, "proof", "", "or judge only the bets that this `FILE` from \"draw prove\" proves")
	cmd.MarkFlagsMutuallyExclusive("class", "least", "ticket", "proof")
	cmd.MarkFlagsMutuallyExclusive("entrants", "bets", "hidden", "index", "proof")
	return cmd
}

var errNoBets = errors.New("name the file of bets with --bets")

func (f *winnersFlags) run(cmd *cobra.Command, path string) error {
	switch given := cmd.Flags().Changed; {
	case f.list.path == "" && f.index == "" && f.proofs == "":
		return errors.New("name the file of bets with --bets, or give --index or --proof")
	case given("least") && f.wanted.Least < 1:
		return errors.New("--least must be at least 1")
	case (given("ticket") || f.index != "") && f.wanted.Ticket == "":
		return errNoTicket
	}
	r, list, err := f.verify(cmd, path)
	if errors.Is(err, errNoList) || (err == nil && !drawsNumbers(r.Plan.Method)) {
		return errors.New(`this draw has entrants and no bets, so "draw verify" prints its winners`)
	} else if err != nil {
		return err
	}
	tally, err := f.tally(r, list)
	if err != nil {
		return err
	} else if f.asJSON {
		value := f.remarks(r)
		value["result"], value["classes"] = r.Result, tally.Classes
		if len(tally.Prizes) > 0 {
			value["prizes"] = tally.Prizes
		}
		return json.NewEncoder(cmd.OutOrStdout()).Encode(value)
	} else if f.reading != nil {
		describeReading(cmd.ErrOrStderr(), f.reading)
	}
	return printTally(cmd.OutOrStdout(), r.Result, tally)
}

func (f *winnersFlags) tally(r *draw.Receipt, list *draw.List) (*importer.Tally, error) {
	lotto := importer.NewLotto(r.Plan.Rules)
	if list != nil {
		return lotto.Tally(list, r.Result, f.wanted)
	}
	proofs, err := f.proofsFor(r.Plan)
	if err != nil {
		return nil, err
	}
	return lotto.TallyProofs(proofs, r.Result)
}

func (f *winnersFlags) proofsFor(plan *draw.Plan) ([]*draw.Proof, error) {
	if f.index != "" {
		return proveFromIndex(f.index, plan, f.wanted.Ticket)
	}
	data, err := cli.ReadDocument(f.proofs)
	if err != nil {
		return nil, err
	}
	proofs, err := draw.VerifyProofs(data, draw.Trust{Chain: plan.Chain, Plan: plan.Hash()})
	if err != nil {
		return nil, cli.Verdict(fmt.Errorf("%s: %w", f.proofs, err))
	}
	return proofs, nil
}

// printTally ends a line with a count and a stake, as far as the game has them.
func printTally(w io.Writer, result draw.Result, tally *importer.Tally) error {
	out := bufio.NewWriter(w)
	err := result.WriteText(out)
	hasStakes := slices.ContainsFunc(tally.Classes, func(c *importer.Tier) bool { return c.Stake > 0 })
	end := func(sum importer.Sum, counted bool) {
		if counted || hasStakes {
			fmt.Fprint(out, "\t", sum.Count)
		}
		if hasStakes {
			fmt.Fprint(out, "\t", sum.Stake)
		}
		out.WriteByte('\n')
	}
	for _, c := range tally.Classes {
		out.WriteString("class\t" + c.Name)
		end(c.Sum, true)
	}
	for _, prize := range tally.Prizes {
		out.WriteString("prize\t" + prize.Name)
		end(prize.Sum, true)
	}
	for _, c := range tally.Classes {
		for _, bet := range c.Listed {
			out.Write(draw.AppendCell(append(out.AvailableBuffer(), "bet\t"+c.Name+"\t"...), bet.Bet))
			end(importer.Sum{Count: max(1, bet.Count), Stake: bet.Stake}, bet.Count > 0)
		}
	}
	return cmp.Or(err, out.Flush())
}
