package draws

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/calls"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/ticket"
)

// mostSold is how many plans one run takes. All must be handed out in the second or two before they close.
const mostSold = 10_000

type ticketSellFlags struct {
	cli.Servers
	office string
}

func ticketSellCommand() *cobra.Command {
	var f ticketSellFlags
	cmd := &cobra.Command{
		Use:   "sell --chains FILE [--office FOLDER] plans.jsonl",
		Short: "Sell postmarked tickets, which are drawn in seconds",
		Long: `Sell prints a ticket for each plan, as one line of JSON. Each player has about two
seconds to give theirs to "ticket accept", and needs nothing more from you after that.

The plans are as for "ticket batch". Give each an "order" of your own, and a second run
prints the same tickets. Without one, each run makes new draws.

  {"order": "ann-17", "title": "Ann's dice", "method": "integers", "count": 2, "range": {"min": 1, "max": 6}}`,
		Args: cli.OneFile("file of plans"),
		RunE: func(cmd *cobra.Command, args []string) error {
			return f.sell(cmd.Context(), args[0], cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f.AddFlags(cmd)
	cmd.Flags().StringVar(&f.office, "office", "office", "the `FOLDER` that has the office's key and its sales")
	cli.AddAlwaysJSONFlag(cmd)
	return cmd
}

func readOrders(path string) (orders []ticket.Order, _ error) {
	seen := map[string]bool{}
	err := cli.EachJSON(path, func(value json.RawMessage) error {
		var p struct {
			plannedDraw
			Order string `json:"order"`
		}
		if err := calls.Decode(value, &p); err != nil {
			return err
		} else if p.Order != "" && seen[p.Order] {
			return fmt.Errorf("an earlier plan has the order %q", p.Order)
		} else if len(orders) == mostSold {
			return fmt.Errorf(`one run sells at most %d tickets; "ticket batch" takes more`, mostSold)
		}
		list, err := p.List()
		order := ticket.Order{ID: p.Order, Rules: p.Rules, List: list, Postmarked: true}
		orders, seen[p.Order] = append(orders, order), true
		return cmp.Or(err, order.Check())
	})
	if err == nil && len(orders) == 0 {
		err = fmt.Errorf("%s has no plan", path)
	}
	return orders, err
}

func (f *ticketSellFlags) sell(ctx context.Context, path string, stdout, stderr io.Writer) error {
	orders, err := readOrders(path)
	if err != nil {
		return err
	}
	dir, _ := officeIn(f.office)
	c, err := f.DialChosen(ctx, chainOfOffice(dir, cli.ForRounds))
	if err != nil {
		return err
	}
	_, office, err := OpenOffice(ctx, c, f.office, stderr)
	if err != nil {
		return err
	}
	defer office.Close()
	lines, failures, done := make([][]byte, len(orders)), make([]error, len(orders)), make(chan int, len(orders))
	for i, order := range orders {
		go func() {
			t, err := office.Sell(ctx, order)
			if err == nil {
				lines[i] = t.JSON()
			} else {
				failures[i] = fmt.Errorf("%s, entry %d: %w", path, i+1, err)
			}
			done <- i
		}()
	}
	// A ticket must not wait for a later slip, so those that are ready in order leave at once.
	isDone, failed := make([]bool, len(orders)+1), 0
	for next := 0; next < len(orders); {
		isDone[<-done] = true
		for ; isDone[next]; next++ {
			if failures[next] != nil {
				failed++
			} else if _, err := stdout.Write(lines[next]); err != nil {
				return err
			}
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d of %d plans got no ticket; %w", failed, len(orders), cmp.Or(failures...))
	}
	return nil
}

func ticketSoldCommand() *cobra.Command {
	var f ticketCheckFlags
	var since string
	cmd := &cobra.Command{
		Use:   "sold --chains FILE [--since TIME] FOLDER",
		Short: "List the tickets that an office has sold",
		Long: `Sold prints each ticket's code, order and title, or with --json the order and the whole ticket.
It is safe while the office sells. It cannot tell whether a buyer got or accepted a ticket.`,
		Args: cli.OneFile("office's folder"),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var from time.Time
			if since != "" {
				from, err = draw.ParseTime(since)
			}
			if err != nil {
				return err
			}
			return f.list(cmd.Context(), args[0], from, cmd.OutOrStdout())
		},
	}
	f.addFlags(cmd)
	cmd.Flags().StringVar(&since, "since", "", "list the sales from this `TIME` on, such as \"2030-01-31 19:00 UTC\"")
	return cmd
}

func (f *ticketCheckFlags) list(ctx context.Context, path string, since time.Time, stdout io.Writer) error {
	c, organiser, dir, err := f.read(ctx, path)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(stdout)
	var faults []error
	for sale, err := range ticket.Sold(c.Chain(), organiser, dir, since, nil) {
		switch {
		case err != nil:
			faults, err = append(faults, err), nil
		case f.json:
			err = json.NewEncoder(out).Encode(sale)
		default:
			_, err = fmt.Fprintf(out, "%v\t%q\t%q\n", sale.Ticket.Code, sale.Order, sale.Ticket.Title)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return cmp.Or(out.Flush(), cli.Verdict(errors.Join(faults...)))
}

type ticketAuditFlags struct {
	cli.Servers
	from uint64
	json bool
}

func ticketAuditCommand() *cobra.Command {
	var f ticketAuditFlags
	cmd := &cobra.Command{
		Use:   "audit --chains FILE FOLDER",
		Short: "Check the numbers of an office's postmarked tickets for gaps",
		Long: `Members let an organiser use each number once. So an office that holds draws in secret,
and shows only some, has gaps. Audit needs only the office's folder "slips", and no key.

It ends with status 1 if numbers are missing or sold twice, or a file is false. It ends
with 3 if some are "unsold": in slips that, by the office's word alone, got no postmark
in time. Those should be rare, since any of them could have been a secret try.

Buy a ticket first, and see that it has this organiser and a sold number below "next".
Nothing else shows that the newest slips are there.`,
		Args: cli.OneFile("office's folder"),
		RunE: func(cmd *cobra.Command, args []string) error {
			return f.audit(cmd.Context(), args[0], cmd.OutOrStdout())
		},
	}
	f.AddFlags(cmd)
	cmd.Flags().Uint64Var(&f.from, "from", 0, "begin at this `NUMBER`, such as the last audit's \"next\"")
	cmd.Flags().BoolVar(&f.json, "json", false, "print the report as JSON")
	return cmd
}

func (f *ticketAuditFlags) audit(ctx context.Context, path string, stdout io.Writer) error {
	dir, _ := officeIn(path)
	c, err := f.DialChosen(ctx, chainOfOffice(dir, cli.ForRounds))
	if err != nil {
		return err
	}
	n, err := ticket.Audit(ctx, c, dir, f.from)
	if err != nil {
		return err
	} else if f.json {
		err = json.NewEncoder(stdout).Encode(n)
	} else {
		err = describeNumbers(stdout, n)
	}
	if len(n.Gaps)+len(n.Twice)+len(n.Faults) > 0 {
		return cli.Invalid(errors.New("the office does not account for all of its numbers"))
	} else if len(n.Unsold) > 0 {
		return cli.Pending(errors.New("it has no gap, but nothing proves that its unsold numbers got no postmark"))
	}
	return err
}

func describeNumbers(stdout io.Writer, n *ticket.Numbers) error {
	w := bufio.NewWriter(stdout)
	if n.Organiser != (beacon.Hash{}) {
		fmt.Fprintf(w, "organiser %v\n", n.Organiser)
	}
	fmt.Fprintf(w, "slips     %d\nsold      %d\nnext      %d\n", n.Slips, n.Sold, n.Next)
	for i, spans := range [][]ticket.Span{n.Unsold, n.Gaps, n.Twice} {
		for _, span := range spans {
			fmt.Fprintf(w, "%-9s %d to %d\n", []string{"unsold", "gap", "twice"}[i], span.First, span.Last)
		}
	}
	for _, fault := range n.Faults {
		fmt.Fprintf(w, "fault     %s\n", fault)
	}
	return w.Flush()
}
