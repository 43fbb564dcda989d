package draws

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/ticket"
)

type ticketFindFlags struct {
	ticketFlags
	file, entrants, bundle string
	save                   string
	wait                   bool
	origin                 *cli.VerdictReport // of the answer, once there is one
}

func (f *ticketFindFlags) addFlags(cmd *cobra.Command) {
	f.ticketFlags.addFlags(cmd)
	cmd.Flags().StringVar(&f.entrants, "entrants", "",
		"the ticket's list: a `FILE` with a name on each line, or a CSV table of name and weight")
}

func ticketAcceptCommand() *cobra.Command {
	var f ticketFindFlags
	cmd := &cobra.Command{
		Use:   "accept --chains FILE ticket.json",
		Short: "Check a ticket before you pay for it",
		Long: `Accept refuses a ticket whose closing second has passed, by this machine's clock or
by any mirror's latest round. It also refuses one of a batch that is not signed, one
of a series that is not registered for it, and one whose postmark is false.
Otherwise it shows the plan. See that it is the one that you agreed to, and keep the file.`,
		Args: cli.OneFile("ticket"),
		RunE: func(cmd *cobra.Command, args []string) error {
			return cli.Verdict(f.accept(cmd.Context(), args[0], cmd.OutOrStdout()))
		},
	}
	f.addFlags(cmd)
	return cmd
}

func (f *ticketFindFlags) accept(ctx context.Context, path string, w io.Writer) error {
	t, err := readTicket(path)
	if err == nil {
		_, err = f.readList(t)
	}
	if err != nil {
		return err
	}
	c, err := f.DialChosen(ctx, cli.ForTicket(t.Code))
	if err == nil {
		err = ticket.NewChecker(c).Accept(ctx, t)
	}
	if err != nil {
		return err
	} else if f.json {
		if t.Slip == nil {
			t.Path = nil // it has not been checked
		}
		return f.printTicket(w, t)
	}
	describeAnswer(w, &draw.Answer{Code: t.Code, Status: "accepted", Closes: t.Code.Closes(), Organiser: t.Organiser,
		Rules: &t.Rules, Entrants: t.Entrants, Postmarked: t.Slip != nil})
	fmt.Fprintf(w, "chain     %v\n%v", c.Chain().Hash(), cli.OriginOf(c.Chain(), nil))
	return nil
}

func ticketFindCommand() *cobra.Command {
	var f ticketFindFlags
	cmd := &cobra.Command{
		Use:   "find --chains FILE [--receipt FILE] CODE",
		Short: "Look a ticket up by its code, and check its receipt",
		Long: `Give the code that you had before its closing second, and never one from a receipt.
A draw of a series needs no more. One of a batch needs its receipt, and a postmarked
one its own file. The answers are:

  drawn       with the result (exit status 0)
  postmarked  with the time of its round (exit status 0)
  registered  with the time of its round (exit status 0, or 3 if a batch's path is owed)
  pending     the mirrors show no claim so far (exit status 3)
  withheld    the organiser did not register it, or owes its receipt (exit status 3)
  void        its series was registered too late for it (exit status 1)

If you get no receipt, give the signed ticket in its place, to see the result you are owed.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			code, err := draw.ParseCode(strings.Join(args, " "))
			if err != nil {
				return err
			}
			a, err := f.find(cmd, code)
			if errors.Is(err, draw.ErrNeedList) {
				return errNoList
			} else if errors.Is(err, draw.ErrNeedTicket) {
				return fmt.Errorf("%w; give it with --receipt", err)
			} else if err != nil {
				return cli.Verdict(err)
			} else if a.Forged != "" {
				return cli.Invalid(fmt.Errorf("%s is false: %s", f.file, a.Forged))
			}
			return cmp.Or(f.printAnswer(cmd.OutOrStdout(), a), verdictOnTicket(a))
		},
	}
	f.addFlags(cmd)
	cmd.Flags().StringVar(&f.file, "receipt", "", "a `FILE` that has the ticket or its receipt, alone or among others")
	cmd.Flags().StringVar(&f.bundle, "bundle", "", "ask no mirror, and take the beacon's proofs from this `FILE`")
	cmd.Flags().BoolVar(&f.wait, "wait", false, "wait for as long as the ticket may still be drawn")
	cmd.Flags().StringVar(&f.save, "save-bundle", "", "write a drawn postmarked ticket's bundle to this `FILE`")
	cmd.MarkFlagsMutuallyExclusive("bundle", "save-bundle")
	cli.AddLineageFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("bundle", "committee")
	return cmd
}

// find checks all that the file has for the code, such as a ticket and its receipt. One path is enough.
func (f *ticketFindFlags) find(cmd *cobra.Command, code draw.Code) (best *draw.Answer, _ error) {
	if f.file == "" {
		return f.answer(cmd, draw.Query{Code: code})
	}
	tickets, err := ticketsFor(code, f.file)
	if err != nil {
		return nil, err
	}
	for _, t := range tickets {
		if a, err := f.answer(cmd, draw.Query{Code: code, Ticket: t}); err != nil || a.Forged != "" {
			return a, err
		} else if best == nil || a.Proved || !(best.Proved || best.Signed) {
			best = a
		}
	}
	return best, nil
}

func (f *ticketFindFlags) answer(cmd *cobra.Command, q draw.Query) (_ *draw.Answer, err error) {
	q.List, err = f.readList(q.Ticket)
	if err := cmp.Or(err, f.Choose(cli.ForTicket(q.Code))); err != nil {
		return nil, err
	} else if f.bundle != "" {
		return f.findOffline(cmd, q)
	}
	return f.findOnline(cmd, q)
}

func (f *ticketFindFlags) findOnline(cmd *cobra.Command, q draw.Query) (*draw.Answer, error) {
	if cmd.Flags().Changed("lineage") {
		return nil, errors.New("--lineage goes only with --bundle, since mirrors give their own")
	} else if f.save != "" && !q.Code.Postmarked() {
		return nil, errors.New(`--save-bundle is for a postmarked ticket; "ticket run" writes a batch's bundle`)
	}
	ctx := cmd.Context()
	c, err := f.Dial(ctx)
	if err != nil {
		return nil, err
	}
	find := (*ticket.Checker).Find
	if f.wait {
		find = (*ticket.Checker).Wait
	}
	var round *beacon.Round
	a, err := find(ticket.NewChecker(c), ctx, q)
	if err == nil && hasValue(a) {
		round, err = c.Wait(ctx, a.Round)
	}
	if err == nil {
		f.origin, err = cli.FetchOrigin(ctx, c, round)
	}
	if err == nil && f.save != "" {
		err = f.saveBundle(c.Chain(), q.Ticket, round)
	}
	return a, err
}

func (f *ticketFindFlags) saveBundle(chain *beacon.Chain, t *draw.Ticket, round *beacon.Round) error {
	parts, err := draw.ReadSlip(chain, t)
	if err != nil {
		return err
	} else if round == nil {
		return cli.Pending(errors.New("the ticket's round has not come, so there is no bundle yet; add --wait"))
	}
	return durable.CreateWhole(f.save, parts.Bundle([]*beacon.Round{round}), 0o644)
}

// hasValue reports whether an answer rests on its round's value.
func hasValue(a *draw.Answer) bool { return a.Result != nil || a.Owed != nil }

func (f *ticketFindFlags) findOffline(cmd *cobra.Command, q draw.Query) (*draw.Answer, error) {
	chain, chainErr := cli.ChainFlag(f.Chain)
	data, readErr := cli.ReadDocument(f.bundle)
	if err := cmp.Or(chainErr, readErr); err != nil {
		return nil, err
	}
	bundle, err := draw.VerifyBundle(data, beacon.Hash(chain), q.Code)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.bundle, err)
	}
	a, err := bundle.Answer(q)
	if err := cmp.Or(err, cli.NameByFlag(cmd, bundle.Chain())); err != nil {
		return nil, err
	}
	f.origin = cli.OriginOf(bundle.Chain(), bundle.Round(a.Round))
	return a, nil
}

func (f *ticketFindFlags) readList(t *draw.Ticket) (*draw.List, error) {
	if f.entrants == "" {
		return nil, nil
	} else if t == nil || t.Entrants == nil {
		return nil, errors.New("--entrants goes only with the file of a ticket that binds a list")
	}
	file, err := os.Open(f.entrants)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	list, err := draw.ReadList(file, t.Entrants.Layout)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.entrants, err)
	}
	return list, t.CheckList(list)
}

func describeAnswer(w io.Writer, a *draw.Answer) {
	fmt.Fprintf(w, "status    %s\nticket    %v\ncloses    %s\n", a.Status, a.Code, a.Closes.Format(beacon.TimeLayout))
	if a.Postmarked {
		fmt.Fprintf(w, "postmark  true, on its organiser's ticket number %d\n", a.Code.Number())
	}
	if a.Organiser != (beacon.Hash{}) {
		fmt.Fprintf(w, "organiser %v\n", a.Organiser)
	}
	if a.Signed {
		fmt.Fprintln(w, "signed    by that organiser, so the ticket's file shows what it owes")
	}
	if a.Rules != nil && a.Rules.Title != "" {
		fmt.Fprintf(w, "title     %q\n", a.Rules.Title)
	}
	if a.Entrants != nil {
		describeRules(w, *a.Rules, a.Entrants.Count, a.Entrants.Weight)
	} else if a.Rules != nil {
		fmt.Fprintf(w, "method    %s\n", describeMethod(*a.Rules))
	}
	if a.Round != 0 {
		fmt.Fprintf(w, "round     %d, due at %s\n", a.Round, a.Due.Format(beacon.TimeLayout))
	}
}

func (f *ticketFindFlags) printAnswer(w io.Writer, a *draw.Answer) error {
	if f.json {
		answer, err := json.Marshal(a)
		origin, _ := json.Marshal(f.origin.Values) // of names and numbers
		if err == nil {
			_, err = fmt.Fprintf(w, "%s,%s\n", answer[:len(answer)-1], origin[1:]) // as one object
		}
		return err
	}
	describeAnswer(w, a)
	fmt.Fprintf(w, "chain     %v\n%v", f.origin.Values["chain"], f.origin)
	switch {
	case a.Result != nil:
		fmt.Fprint(w, "\nThis counts only if you had the code before its closing second.\n\n")
		return printDrawn(w, *a.Result)
	case a.Owed != nil:
		fmt.Fprint(w, "\nThe ticket is not shown to be in its batch. The only result that it can have is:\n\n")
		return printDrawn(w, *a.Owed)
	}
	return nil
}

func verdictOnTicket(a *draw.Answer) error {
	switch {
	case a.Status == draw.Void:
		return cli.Invalid(fmt.Errorf("the ticket is void: %s", a.Why))
	case a.Status == draw.Withheld:
		return cli.Pending(fmt.Errorf("the ticket is withheld: %s", a.Why))
	case a.Status == draw.Pending && a.AsOf.Before(time.Now()):
		return cli.Pending(fmt.Errorf("these mirrors show no claim as of %s, and nothing later, "+
			"so the draw may have been held", a.AsOf.Format(beacon.TimeLayout)))

	case a.Status == draw.Pending:
		return cli.Pending(errors.New("the ticket is not registered yet, as far as these mirrors show"))
	case !a.Proved:
		return cli.Pending(errors.New("its batch is registered, and its organiser still owes the path that shows it there"))
	}
	return nil
}
