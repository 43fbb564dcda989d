package draws

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/calls"
	"tallyglass.example/tallyglass/internal/cli"
)

func drawFindCommand() *cobra.Command {
	var from cli.Servers
	var most int
	cmd := &cobra.Command{
		Use:   "find --url URL --chain HASH ID",
		Short: "Look a draw up by its ID, and show its result if it has one",
		Long: `Find needs nothing from the organiser, and checks all that the mirrors say.
It gives one of four answers:

  drawn       with the numbers, or the places on the list (exit status 0)
  registered  with the time of its round (exit status 0)
  pending     the mirrors show no plan so far (exit status 3)
  void        it will never have a result (exit status 1)`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			id, err := beacon.ParseDrawID(strings.Join(args, " "))
			if _, codeErr := draw.ParseCode(strings.Join(args, " ")); codeErr == nil {
				return errors.New(`this is a ticket's code, so give it to "tallyglass ticket find"`)
			} else if err != nil {
				return err
			} else if most < 1 {
				return errors.New("--most must be at least 1")
			}
			c, err := from.DialChosen(cmd.Context(), from.ForID(cmd.Context(), id))
			if err != nil {
				return err
			}
			return findDraw(cmd, c, id, most)
		},
	}
	from.AddFlags(cmd)
	cmd.Flags().IntVar(&most, "most", 1000, "show at most `N` numbers or places")
	cli.AddJSONFlag(cmd)
	return cmd
}

// lookUp returns the claim that counts for an ID, and its stamp. It fails if the draw is pending or void.
func lookUp(ctx context.Context, c *client.Client, id beacon.DrawID) (*draw.Claim, *beacon.Stamp, error) {
	stamp, err := c.Stamp(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	claim, err := draw.ReadStamp(c.Chain(), stamp)
	closes, through := id.Closes().Format(beacon.TimeLayout), c.Due(stamp.Through)
	switch {
	case stamp.Final && stamp.Claim == nil: // so is any ID of another chain
		err = cli.Invalid(fmt.Errorf("if its ID is for a chain that you have named, %w; its closing time was %s; "+
			"--chains names both the beacon and its chain for draws", err, closes))

	case errors.Is(err, draw.ErrVoid):
		err = cli.Invalid(fmt.Errorf("%w; its closing time was %s", err, closes))
	case errors.Is(err, draw.ErrParts):
		err = fmt.Errorf("%w; the ID alone has no result, and a code counts only if you had it before it closed", err)
	case err != nil && !through.After(time.Now()):
		err = cli.Pending(fmt.Errorf("these mirrors show no plan as of %s, and nothing later, "+
			"so the draw may have been held; its closing time is %s; try another --url",
			through.Format(beacon.TimeLayout), closes))

	case err != nil:
		err = cli.Pending(fmt.Errorf("%w, as far as these mirrors show; its closing time is %s", err, closes))
	}
	return claim, stamp, err
}

func findDraw(cmd *cobra.Command, c *client.Client, id beacon.DrawID, most int) error {
	ctx, w := cmd.Context(), cmd.OutOrStdout()
	claim, stamp, err := lookUp(ctx, c, id)
	if err != nil {
		return err
	}
	var failure error
	status, remark := "registered", ""
	round, err := c.Get(ctx, stamp.Round)
	switch {
	case err == nil:
		status = "drawn"
	case errors.Is(err, client.ErrConflict):
		return err
	case !cli.IsAwaited(err):
		remark = ", and these mirrors do not say whether it has been drawn"
		failure = fmt.Errorf("the draw is registered for round %d, but: %w", stamp.Round, err)
	case time.Since(c.Due(stamp.Round)) > c.Chain().Period():
		remark = ", and its round is overdue at these mirrors"
	}
	age := draw.AgeOf(c.Chain(), stamp, findAnnouncement(ctx, c, stamp, cmd.ErrOrStderr()))
	origin, err := cli.FetchOrigin(ctx, c, round)
	if err != nil {
		return err
	} else if cli.WantsJSON(cmd) {
		origin.Values["status"], origin.Values["draw"] = status, id.String()
		origin.Values["closes"] = id.Closes().Format(beacon.TimeLayout)
		maps.Copy(origin.Values, calls.ClaimValues(c.Chain(), claim, stamp))
		maps.Copy(origin.Values, age.Values())
		if claim.Stratified {
			origin.Values["stratified"] = true
		}
		if round != nil {
			origin.Values["outcome"] = claim.Outcome(round.Randomness, most)
		}
		return cmp.Or(origin.Print(cmd), failure)
	}
	fmt.Fprintf(w, "status    %s%s\n", status, remark)
	describeID(w, id)
	fmt.Fprintf(w, "organiser %v\nplan      %v\n", claim.Organiser, claim.Plan)
	describeClaim(w, claim)
	describeRound(w, c.Chain(), stamp.Round)
	describeAge(w, age)
	fmt.Fprintf(w, "chain     %v\n%v\n%s\n", c.Chain().Hash(), origin, readersRule)
	if round == nil {
		return failure
	} else if claim.Stratified {
		_, err = fmt.Fprintln(w, `The strata are only in the plan, so "draw run" needs that and the list to name the sample.`)
		return err
	} else if claim.Weight != claim.Count {
		_, err = fmt.Fprintln(w, `Who holds which tickets is only in the list, so "draw run" needs that to name the winners.`)
		return err
	}
	fmt.Fprintln(w)
	return printOutcome(w, claim.Rules, claim.Outcome(round.Randomness, most))
}

// printOutcome writes the lines of a result, with each entrant's number on the list in place of a name.
func printOutcome(w io.Writer, rules draw.Rules, o draw.Outcome) error {
	var entries []string
	for _, position := range o.Positions {
		entries = append(entries, fmt.Sprintf("number %d on the list", position+1))
	}
	var r draw.Result
	switch rules.Method {
	case draw.Winners:
		r.Winners = upTo(int(rules.Count), entries)
		r.Alternates = entries[len(r.Winners):]
	case draw.Sample:
		r.Sample = entries
	case draw.Shuffle:
		r.Order = entries
	case draw.Integers:
		r.Integers = o.Numbers[0]
	case draw.Drums:
		r.Drums, r.Bonus = o.Numbers, o.Bonus
	case draw.Bracket:
		for i, entry := range entries {
			fmt.Fprintf(w, "rank\t%d\t%s\n", int(rules.Seeds)+i+1, entry)
		}
	}
	err := r.WriteText(w)
	if err == nil && o.More {
		_, err = fmt.Fprintln(w, "The draw goes on. To see more of it, give a larger --most.")
	}
	return err
}
