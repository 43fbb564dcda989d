package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/draw/importer"
)

type winnersFlags struct {
	drawVerifyFlags
	classes []string
	least   int
	ticket  string
	asJSON  bool
}

func drawWinnersCommand() *cobra.Command {
	var f winnersFlags
	cmd := &cobra.Command{
		Use:   "winners --chain HASH --draw ID --bets FILE receipt.json",
		Short: "List a lotto's winning bets by their prize class, offline",
		Long: `Winners checks a receipt and its bets as "verify" does, with the same exit status.
It then counts the bets in each class, and lists those that win, best class first.

A class is how many numbers are right: 5, or 5+1 with two drums, or 7/10 for seven
of a keno's ten marked. In a drum with replacement, a number's place must be right too.
A plan does not say which classes win, so name those of your rules with --class.

A bet that does not fit the game, but was kept on the file, is always listed as
"unread". Judge it by your rules.`,
		Args:   oneFile("receipt"),
		PreRun: offline,
		RunE:   func(cmd *cobra.Command, args []string) error { return f.run(cmd, args[0]) },
	}
	f.addFlags(cmd)
	flags := cmd.Flags()
	flags.Lookup("entrants").Hidden, flags.Lookup("hidden").Hidden = true, true
	flags.Lookup("bets").Usage = "the `FILE` of bets"
	flags.StringSliceVar(&f.classes, "class", nil, "list the bets of these `CLASSES`, such as 6,5,4 or 5+1,0+1")
	flags.IntVar(&f.least, "least", 0, "or all with `N` numbers right or more (default: half of a bet's numbers)")
	flags.StringVar(&f.ticket, "ticket", "", "or only the bet with this `TICKET`, whatever its class")
	flags.BoolVar(&f.asJSON, "json", false, "print the result, the classes and their bets as JSON")
	cmd.MarkFlagsMutuallyExclusive("class", "least", "ticket")
	return cmd
}

var errNoBets = errors.New("name the file of bets with --bets")

func (f *winnersFlags) run(cmd *cobra.Command, path string) error {
	if f.list.path == "" {
		return errNoBets
	} else if cmd.Flags().Changed("least") && f.least < 1 {
		return errors.New("--least must be at least 1")
	}
	r, list, err := f.verify(cmd, path)
	if err != nil {
		return err
	} else if !drawsNumbers(r.Plan.Method) {
		return errors.New(`this draw has entrants and no bets, so "draw verify" prints its winners`)
	}
	lotto := importer.NewLotto(r.Plan.Rules)
	for _, name := range f.classes {
		if !lotto.HasClass(name) {
			return fmt.Errorf("this game has no class %q; its best is %v", name, lotto.Best())
		}
	}
	isListed := f.winsIn(lotto)
	if cmd.Flags().Changed("ticket") {
		bets, err := betsOf(r.Plan, list, f.ticket)
		if err != nil {
			return err
		}
		isListed = func(bet string, _ *prizeClass) bool { return slices.Contains(bets, bet) }
	}
	classes := sortBets(lotto, list, r.Result, isListed)
	if f.asJSON {
		value := f.remarks(r)
		value["result"], value["classes"] = r.Result, classes
		return json.NewEncoder(cmd.OutOrStdout()).Encode(value)
	} else if f.reading != nil {
		describeReading(cmd.ErrOrStderr(), f.reading)
	}
	return printClasses(cmd.OutOrStdout(), r.Result, classes)
}

// betsOf returns the bets that have a ticket, and fails if there is none.
func betsOf(plan *draw.Plan, list *draw.List, ticket string) ([]string, error) {
	if !drawsNumbers(plan.Method) || list == nil {
		return nil, errors.New("--ticket finds a bet, and this plan binds none")
	}
	bets := importer.FindTicket(list, ticket)
	if bets == nil {
		return nil, fmt.Errorf("the ticket %q is %w", ticket, draw.ErrNotListed)
	}
	return bets, nil
}

func (f *winnersFlags) winsIn(lotto *importer.Lotto) func(string, *prizeClass) bool {
	all := numbersRight(lotto.Best())
	return func(_ string, c *prizeClass) bool {
		if c.class.Right == nil || len(f.classes) > 0 {
			return c.class.Right == nil || slices.Contains(f.classes, c.Name)
		}
		return numbersRight(c.class) >= cmp.Or(f.least, (cmp.Or(c.class.Marked, all)+1)/2)
	}
}

func numbersRight(c importer.Class) (sum int) {
	for _, count := range c.Right {
		sum += count
	}
	return sum
}

type prizeClass struct {
	class  importer.Class
	Name   string      `json:"class"`
	Count  int         `json:"count"`
	Listed []listedBet `json:"bets"`
}

type listedBet struct {
	Position int    `json:"position"` // from 0, as in its proof
	Ticket   string `json:"ticket"`
	Bet      string `json:"bet"`
}

// sortBets returns every class that has a bet, best first.
func sortBets(
	lotto *importer.Lotto, list *draw.List, result draw.Result, isListed func(string, *prizeClass) bool,
) []*prizeClass {
	classes := map[string]*prizeClass{}
	for position := range list.Len() {
		bet, name := list.Name(position), "unread"
		class, err := lotto.ClassOf(bet, result)
		if err == nil {
			name = class.String()
		}
		if classes[name] == nil {
			classes[name] = &prizeClass{class: class, Name: name, Listed: []listedBet{}}
		}
		c := classes[name]
		c.Count++
		if isListed(bet, c) {
			c.Listed = append(c.Listed, listedBet{position, importer.TicketOf(bet), bet})
		}
	}
	return slices.SortedFunc(maps.Values(classes), func(b, a *prizeClass) int {
		return cmp.Or(numbersRight(a.class)-numbersRight(b.class),
			slices.Compare(a.class.Right, b.class.Right), b.class.Marked-a.class.Marked)
	})
}

func printClasses(w io.Writer, result draw.Result, classes []*prizeClass) error {
	out := bufio.NewWriter(w)
	err := result.WriteText(out)
	for _, c := range classes {
		fmt.Fprintf(out, "class\t%s\t%d\n", c.Name, c.Count)
	}
	for _, c := range classes {
		for _, bet := range c.Listed {
			fmt.Fprintf(out, "bet\t%s\t%s\n", c.Name, draw.AppendCell(nil, bet.Bet))
		}
	}
	return cmp.Or(err, out.Flush())
}
