package draws

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/cli"
)

// TicketCommand returns "tallyglass ticket".
func TicketCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ticket",
		Short: "Sell quick tickets, register a year of keno or a million draws, and check a ticket",
		Long: `A ticket is one draw. Its code names its chain, its closing second and its plan, and is
fair to whoever had it before that second.

"sell" gives postmarked tickets, which are drawn in seconds. "sold" lists an office's
sales, and "audit" checks its numbers for gaps.

An organiser registers a "series" of like draws, or a "batch" in which each has its
own plan, and "run" gives the results. "next" prints a series' coming ticket.

A player gives a ticket to "accept" before paying, and its code to "find" afterwards.

"check" tests a backup of an office's folder, and "take-over" makes it the original.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return errors.New("name a step: sell, sold, audit, series, batch, next, run, accept, find, check or take-over; " +
				`see "tallyglass ticket --help"`)
		},
	}
	cmd.AddCommand(ticketSellCommand(), ticketSoldCommand(), ticketAuditCommand())
	cmd.AddCommand(ticketSeriesCommand(), ticketBatchCommand(), ticketNextCommand(), ticketRunCommand())
	cmd.AddCommand(ticketAcceptCommand(), ticketFindCommand(), ticketCheckCommand(), ticketTakeOverCommand())
	return cmd
}

// ticketFlags are those that the steps share.
type ticketFlags struct {
	cli.Servers
	json bool
}

func (f *ticketFlags) addFlags(cmd *cobra.Command) {
	cmd.Flags().SortFlags = false
	f.Servers.AddFlags(cmd)
	cmd.Flags().BoolVar(&f.json, "json", false, "print one line of JSON for each ticket")
}

// printTicket prints what a player is handed: the code, or with --json the whole ticket.
func (f *ticketFlags) printTicket(w io.Writer, t *draw.Ticket) (err error) {
	if f.json {
		_, err = w.Write(t.JSON())
	} else {
		_, err = fmt.Fprintln(w, t.Code)
	}
	return err
}

// printBriefly prints one of many answers.
func (f *ticketFlags) printBriefly(w io.Writer, a *draw.Answer) error {
	if f.json {
		return json.NewEncoder(w).Encode(a)
	}
	if _, err := fmt.Fprintf(w, "%s\t%v\n", a.Status, a.Code); err != nil || a.Result == nil {
		return err
	}
	return a.Result.WriteText(w)
}

// registerParts sends a claim, and fails unless it is the one that counts for its ID.
func registerParts(ctx context.Context, c *client.Client, claim []byte, stderr io.Writer) (*draw.Parts, error) {
	stamp, err := awaitStamp(ctx, c, claim, "register it", stderr)
	switch {
	case ctx.Err() != nil:
		return nil, errors.New("interrupted; it may yet be registered, so run the same command again")
	case err != nil:
		return nil, cli.Verdict(err)
	case stamp.Claim == nil || !bytes.HasPrefix(claim, stamp.Claim):
		return nil, cli.Invalid(errors.New("it can no longer be registered, so its tickets stay withheld"))
	}
	return draw.ReadParts(c.Chain(), stamp)
}

var (
	// escapedDigit finds the other way in which JSON can spell a character of a code.
	escapedDigit = regexp.MustCompile(`\\u00(2[dD]|3\d|[4-7])`)
	codeField    = regexp.MustCompile(`"ticket"\s*:\s*"([^"]*)`)
)

// mayBeFor is a quick test, which knows a code however it is typed.
func mayBeFor(code draw.Code, text, value []byte) bool {
	return bytes.Contains(value, text) || bytes.Contains(value, []byte(`"series"`)) || escapedDigit.Match(value) ||
		slices.ContainsFunc(codeField.FindAllSubmatch(value, -1), func(field [][]byte) bool {
			typed, err := draw.ParseCode(string(field[1]))
			return err == nil && typed == code
		})
}

// readTicket returns a file's one ticket.
func readTicket(path string) (t *draw.Ticket, _ error) {
	err := cli.EachJSON(path, func(value json.RawMessage) (err error) {
		if t != nil {
			return errors.New("the file has more than the one ticket")
		}
		t, err = draw.ParseTicket(value)
		return err
	})
	if err == nil && t == nil {
		return nil, cli.Invalid(fmt.Errorf("%s has no ticket", path))
	}
	return t, cli.Verdict(err)
}

// ticketsFor returns all that a file has for a code. A series' ticket with no result serves each of its draws.
func ticketsFor(code draw.Code, path string) (own []*draw.Ticket, _ error) {
	text := []byte(code.String())
	err := cli.EachJSON(path, func(value json.RawMessage) error {
		if !mayBeFor(code, text, value) {
			return nil
		}
		t, err := draw.ParseTicket(value)
		if err == nil && t.Series != nil && t.Result == nil && t.Code.ID() == code.ID() {
			t, _ = t.At(code.Part()) // or else the code is not of this series
		}
		if err == nil && t != nil && t.Code == code {
			own = append(own, t)
		}
		return err
	})
	if err == nil && own == nil {
		return nil, cli.Invalid(fmt.Errorf("%s does not have the ticket %s", path, code))
	}
	return own, cli.Verdict(err)
}

// prepare returns what an organiser needs to make tickets, with a time that is not behind the beacon's.
func (f *ticketFlags) prepare(
	ctx context.Context, key string, stderr io.Writer,
) (c *client.Client, o *draw.Organiser, now time.Time, err error) {
	c, err = f.DialChosen(ctx, cli.ForDraws)
	if err == nil {
		_, err = c.Lookahead(ctx) // a motion may have changed it
	}
	if err == nil {
		o, err = readOrganiser(key, stderr)
	}
	if err == nil {
		now, err = f.SafeNow(ctx, c, stderr)
	}
	return c, o, now, err
}
