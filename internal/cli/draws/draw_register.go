package draws

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/calls"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

func addKeyFlag(flags *pflag.FlagSet, path *string) {
	flags.StringVar(path, "key", "organiser.key", "the organiser's secret key `FILE`, which is made if it is missing")
}

func readOrganiser(path string, stderr io.Writer) (*draw.Organiser, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		err = durable.CreateWhole(path, draw.NewOrganiser().File(), 0o600)
		if err == nil {
			fmt.Fprintf(stderr, "Made the key %s. Keep it secret, and keep a copy: no other can register your IDs.\n\n", path)
		} else if !errors.Is(err, fs.ErrExist) { // another run may have made it meanwhile, and that one will do
			return nil, err
		}
	}
	data, err := os.ReadFile(path)
	if err == nil {
		err = durable.Flush(path)
	}
	if err != nil {
		return nil, err
	}
	o, err := draw.ParseOrganiser(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; name another with --key", path, err)
	}
	return o, nil
}

func drawKeyCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "key",
		Short: "Print an organiser's public key, and make the key if there is none",
		Long: `Entrants never need this key, since a draw's ID fixes it. Give it to the operators
of members and mirrors who are to serve your plans first when blocks are full.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o, err := readOrganiser(path, cmd.ErrOrStderr())
			if err == nil {
				err = cli.PrintResult(cmd, cli.Object{"key": o.Key()}, fmt.Sprintln(o.Key()))
			}
			return err
		},
	}
	addKeyFlag(cmd.Flags(), &path)
	cli.AddJSONFlag(cmd)
	return cmd
}

func drawIDCommand() *cobra.Command {
	var f commitFlags
	cmd := &cobra.Command{
		Use:   `id --url URL --chain HASH --name NAME --closes TIME --drum "6 of 49"`,
		Short: "Print the ID that a draw will have, to put on tickets before there is a list",
		Long: `The ID fixes your key, the name, the title, the method, the closing time and the
time of the draw. Only the list can come later.

With --announce, the ID is first put on the chain, which takes about two minutes.
Checkers can then date it, and need no player's word that it was on a ticket. Each
such run may give another ID. Without that flag, this command registers nothing.

After the closing time, give "commit" the same flags, the list, and --draw ID.
If you have not done so within 256 blocks, the draw is void. That is about four
hours on the beacon, and 51 minutes on a chain for draws.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.printID(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f.addFlags(cmd)
	return cmd
}

func (f *commitFlags) printID(ctx context.Context, stdout, stderr io.Writer) error {
	if err := f.chooseMethod(); err != nil {
		return err
	} else if !f.given("closes") {
		return errors.New(`give the closing time with --closes, such as "2030-01-31 19:00 Europe/Berlin"`)
	}
	terms, err := f.terms(time.Time{})
	if err != nil {
		return err
	}
	c, err := f.DialChosen(ctx, cli.ForDraws)
	if err != nil {
		return err
	}
	organiser, err := readOrganiser(f.key, stderr)
	if err != nil {
		return err
	}
	var age draw.Age
	id, err := organiser.ID(c.Chain(), terms)
	if err == nil && f.given("announce") {
		id, age.Announced, err = f.announce(ctx, c, organiser, terms, stderr)
	}
	if err != nil {
		return err
	}
	describeID(stderr, id)
	describeAge(stderr, age)
	if age.Announced.IsZero() {
		fmt.Fprintln(stderr, "note      without --announce, checkers cannot date this ID if its plan comes after it closes")
	}
	fmt.Fprintf(stderr, "method    %s\n\n", describeMethod(f.rules))
	value := cli.Object{"draw": id.String(), "closes": id.Closes().Format(beacon.TimeLayout)}
	maps.Copy(value, age.Values())
	return cli.WriteResult(stdout, f.given("json"), value, fmt.Sprintln(id))
}

// announce gives no ID until the chain holds it, so that none is printed which checkers cannot date.
func (f *commitFlags) announce(
	ctx context.Context, c *client.Client, o *draw.Organiser, terms draw.Terms, stderr io.Writer,
) (id beacon.DrawID, at time.Time, _ error) {
	now, err := f.SafeNow(ctx, c, stderr)
	if err == nil {
		_, err = c.Lookahead(ctx)
	}
	if err != nil {
		return id, at, err
	}
	announcement, err := o.Announce(c.Chain(), terms, now)
	if err != nil {
		return id, at, err
	}
	stamp, err := awaitStamp(ctx, c, announcement.Claim, "announce the ID", stderr)
	if err == nil {
		at, err = announcement.Check(c.Chain(), stamp)
	}
	return announcement.Draw, at, err
}

// awaitStamp sends a claim, and meanwhile says what a block is to do with it.
func awaitStamp(
	ctx context.Context, c *client.Client, claim []byte, deed string, stderr io.Writer,
) (stamp *beacon.Stamp, err error) {
	start := time.Now()
	cli.ShowProgress(stderr, func() { stamp, err = c.Register(ctx, claim) }, func() string {
		return fmt.Sprintf("Waiting for a block to %s: %v so far.", deed, time.Since(start).Round(time.Second))
	})
	return stamp, err
}

// terms reads the flags that an ID fixes. closes is the closing time if they name none.
func (f *commitFlags) terms(closes time.Time) (terms draw.Terms, err error) {
	if f.given("closes") {
		closes, err = draw.ParseTime(f.closes)
		if err != nil {
			return terms, fmt.Errorf("--closes: %w", err)
		}
	}
	terms = draw.Terms{Rules: f.rules, Name: f.name, Closes: closes}
	if f.given("at") || f.given("in") {
		terms.At, err = f.drawTime(closes)
	}
	return terms, err
}

// register writes the plan before it sends it, so that a second run finds it, and goes on with the same ID.
func (f *commitFlags) register(
	ctx context.Context, c *client.Client, list *draw.List, now time.Time, stdout, stderr io.Writer,
) error {
	closes, err := cli.Soonest(ctx, c, now)
	if err != nil {
		return err
	}
	written, _ := os.ReadFile(f.out) // if it is there and cannot be read, writing it fails below
	if earlier, err := draw.ParsePlan(written); err == nil && earlier.Registration != nil {
		closes = earlier.ID().Closes()
	}
	terms, err := f.terms(closes)
	if err != nil {
		return err
	}
	organiser, err := readOrganiser(f.key, stderr)
	if err != nil {
		return err
	}
	plan, err := f.planOf(organiser, c.Chain(), terms, list)
	if err == nil && !f.given("closes") && !f.given("draw") && !bytes.Equal(written, plan.JSON()) {
		plan, err = fitPlan(plan, organiser, c.Chain(), terms, list, stderr)
	}
	if err != nil {
		return inFile(f.list.path, err)
	}
	again := bytes.Equal(written, plan.JSON())
	if !again && !f.dryRun && f.given("draw") && plan.ID().Closes().After(now) {
		return fmt.Errorf("its sales are open until %s, and only the first plan counts, with or without a list; "+
			"register it then, or leave out --draw if nobody else may enter",
			plan.ID().Closes().Format(beacon.TimeLayout))
	} else if again {
		fmt.Fprintf(stderr, "%s holds this plan already. For a new draw, choose another --out.\n\n", f.out)
	}
	f.describeNewPlan(stderr, plan, list)
	if f.dryRun {
		fmt.Fprintln(stderr, "\nThis was a dry run, so no plan was written or sent.")
		if !again && !f.given("closes") {
			fmt.Fprintln(stderr, "Do not publish this ID. Without --closes, a later run may give another.")
		}
		return cli.WriteResult(stdout, f.given("json"), cli.Object{"dry_run": true, "plan": plan}, "")
	}
	if again {
		err = durable.Flush(f.out)
	} else {
		err = f.write(plan)
	}
	if err != nil {
		return err
	}
	if left := terms.Closes.Sub(now); left > 0 && !f.given("draw") {
		f.toPublish = true
		fmt.Fprintf(stderr, "\nUnless your entrants have the ID already, publish it within %v.\n", left.Truncate(time.Second))
	} else if !f.given("draw") {
		fmt.Fprintln(stderr, "\nWarning: the closing time has passed, so this is fair only to those who had the ID then.")
	}
	if err := f.send(ctx, c, organiser, plan, stderr); err != nil {
		return err
	} else if list != nil && drawsNumbers(plan.Method) {
		writeIndex(strings.TrimSuffix(f.out, ".json")+".index", list, stderr)
	}
	return cli.WriteResult(stdout, f.given("json"), calls.PlanValues(plan), fmt.Sprintln(plan.ID()))
}

// planOf catches a slip in the flags, which would register some other ID and leave the tickets' own void.
func (f *commitFlags) planOf(
	o *draw.Organiser, chain *beacon.Chain, terms draw.Terms, list *draw.List,
) (*draw.Plan, error) {
	if !f.given("draw") {
		return o.Plan(chain, terms, list)
	}
	id, err := calls.ParseID("--draw", f.announced)
	if err != nil {
		return nil, err
	}
	plan, err := o.PlanFor(chain, id, terms, list)
	if errors.Is(err, draw.ErrOtherID) {
		err = errors.New(`these flags and this key give another ID than --draw; use just those that you gave "draw id"`)
	}
	return plan, err
}

// send returns once the plan is proved to be the one that counts for its ID.
func (f *commitFlags) send(
	ctx context.Context, c *client.Client, organiser *draw.Organiser, plan *draw.Plan, stderr io.Writer,
) error {
	claim, err := organiser.Sign(plan)
	if err != nil {
		return err
	}
	var stamp *beacon.Stamp
	start, lookahead := time.Now(), c.Chain().Lookahead()
	fmt.Fprintf(stderr, "\nWrote %s. It does no harm to stop this command and run it again.\n", f.out)
	cli.ShowProgress(stderr, func() { stamp, err = c.Register(ctx, claim) }, func() string {
		return f.progress(c.Chain(), plan.ID(), start)
	})
	if ctx.Err() != nil {
		return errors.New("interrupted; the plan may yet be registered, so run the same command again and make no other")
	} else if err != nil {
		return cli.Verdict(err)
	}
	round, err := plan.RoundOf(c.Chain(), stamp)
	if errors.Is(err, draw.ErrRival) {
		// This plan can never count, and must not be taken for the one that does, which may be in its file by now.
		if held, _ := os.ReadFile(f.out); bytes.Equal(held, plan.JSON()) {
			_ = os.Remove(f.out)
		}
		return cli.Invalid(fmt.Errorf("%w, with another list, and that one is the draw; "+
			"if this is a different draw, give it its own --name", draw.ErrRival))

	} else if err != nil {
		return cli.Verdict(fmt.Errorf("%w; refund any tickets, or announce a new ID and choose another --out", err))
	}
	if f.toPublish && draw.ClosedBefore(c.Chain(), stamp, lookahead, time.Since(start)) {
		return cli.Invalid(errors.New("the chain shows that this draw had closed before it was made, " +
			"so this machine's clock and its mirrors were behind; " +
			"do not publish the ID, but set the clock, and choose another --out"))

	}
	fmt.Fprintf(stderr, "Registered. The draw is round %d, due at %s.\n\n", round, c.Due(round).Format(beacon.TimeLayout))
	return nil
}

// progress says what a registration that began at start is waiting for. Servers refuse a claim that is a
// little early, or is in a block that is not sealed yet, so their refusals are shown only if the wait is too long.
func (f *commitFlags) progress(chain *beacon.Chain, id beacon.DrawID, start time.Time) string {
	untilTaken := time.Until(id.Closes().Add(-chain.Lookahead()))
	if untilTaken > 0 {
		return fmt.Sprintf("The beacon takes this plan shortly before it closes, in %v.", untilTaken.Round(time.Second))
	}
	waited := min(time.Since(start), -untilTaken)
	text := fmt.Sprintf("Waiting for a block to register the plan: %v so far.", waited.Round(time.Second))
	if fault := f.lastFault.Load(); fault != nil && waited > 4*time.Duration(chain.RoundsPerBlock())*chain.Period() {
		text += fmt.Sprint(" That is unusually long. The last failure was at ", fault)
	}
	return text
}

// fitPlan gives a raffle whose ID is new no more places than entrants, so that every release judges it alike.
func fitPlan(
	plan *draw.Plan, o *draw.Organiser, chain *beacon.Chain, terms draw.Terms, list *draw.List, stderr io.Writer,
) (*draw.Plan, error) {
	terms.Rules = terms.FittedTo(list)
	if terms.Count == plan.Count && terms.Alternates == plan.Alternates {
		return plan, nil
	}
	fmt.Fprint(stderr, "There are fewer entrants than places, so the plan has only as many places as entrants.\n\n")
	return o.Plan(chain, terms, list)
}
