package draws

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	_ "time/tzdata" // for --at, on a machine that has no zone files

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/calls"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

type commitFlags struct {
	cli.Servers
	given         func(flag string) bool
	list          listFlags
	plain         []byte // the plain list, if the organiser's file is not one
	rules         draw.Rules
	drums, strata []string
	span          draw.Range
	extensions    []uint
	key, name     string
	closes        string
	in, at        string
	out           string
	announced     string
	toPublish     bool // the organiser has been told that there is still time to publish the ID
	unregistered  bool
	dryRun, yes   bool
	round         uint64
	lastFault     atomic.Pointer[client.ServerError]
}

func drawCommitCommand() *cobra.Command {
	var f commitFlags
	cmd := &cobra.Command{
		Use:   "commit --url URL --chain HASH --entrants FILE --winners N --out plan.json",
		Short: "Bind the entrants, the method and the time into a plan, and register it",
		Long: `Commit writes a plan, registers it on the chain, and prints the draw's ID on stdout.
That takes about two minutes, and the draw comes about five minutes later. Your
entrants must have the ID before the closing time; "draw id" gives it in advance.
If the command is interrupted, run it again: it goes on with the same plan.

With --unregistered, the draw can come within seconds, and the plan's hash is printed.
Publish it before the round where you cannot change it, and publish no other.

FILE is an .xlsx workbook, a CSV file, or a name on each line. It is imported first,
as by "draw import". Unless it is a plain list already, the plan binds the plain list
that it gives, which is written beside the plan. The later steps take either file.

On a terminal, commit asks about every row in doubt, and shows the list before it
registers it. With none, it refuses a list in doubt, and names the flags that answer.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.commit(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.announced, "draw", "", "go on only if the plan has this `ID` from \"draw id\", and has closed")
	flags.BoolVar(&f.dryRun, "dry-run", false, "show the plan and how the list was read, and register nothing")
	// Asking nothing lets a script run from a terminal, a gain that has no figure. It is off because a misreading is
	// final once the plan is registered. Turn it on after --dry-run has shown the reading. See
	// journal/bugs/W3-list-sent-unseen.md.
	flags.BoolVar(&f.yes, "yes", false, "ask nothing, and refuse a list in doubt unless other flags answer")
	// An unregistered draw takes seconds, where a registered one takes about two minutes and then ten. It is off because
	// nothing then proves that the plan came before its round. Turn it on if every checker gets the plan's hash
	// beforehand. See journal/registering-in-blocks.md.
	flags.BoolVar(&f.unregistered, "unregistered", false, "do not register the plan; --in then counts from now")
	flags.Uint64Var(&f.round, "round", 0, "  and use this `ROUND`, in place of --in or --at")
	return cmd
}

// addFlags adds those that "commit" shares with "id", so that one command line serves for both.
func (f *commitFlags) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.SortFlags = false
	f.given = func(name string) bool { // --shuffle=false does not ask for a shuffle
		set, err := flags.GetBool(name)
		return flags.Changed(name) && (set || err != nil)
	}
	f.Servers.AddFlags(cmd)
	f.list.addFlags(cmd)
	flags.StringVar(&f.rules.Title, "title", "", "what the draw is for, in words")
	flags.StringVar(&f.name, "name", "", "a `NAME` that tells apart draws which are otherwise alike")
	flags.Uint64Var(&f.rules.Count, "winners", 0, "draw `N` winners")
	flags.Uint64Var(&f.rules.Alternates, "alternates", 0, "  and then `N` ranked alternates")
	flags.Uint64Var(&f.rules.Count, "sample", 0, "draw a sample of `N`")
	flags.Bool("each-ticket", false, "  of single tickets, such as the ballots of a manifest's batches")
	flags.StringArrayVar(&f.strata, "stratum", nil,
		"or of so many tickets from the names that begin so, as in `NAME=N`; repeat it for each stratum")
	flags.UintSliceVar(&f.extensions, "extensions", nil,
		"  which \"run --extend\" may lengthen by one of these `NUMBERS`, such as 30,80")
	flags.BoolVar(&f.rules.Replacement, "with-replacement", false, "  in which an entrant may come up again")
	flags.Bool("shuffle", false, "put all the entrants in order")
	flags.Bool("bracket", false, "draw a knockout bracket, with byes where needed")
	flags.Uint64Var(&f.rules.Seeds, "seeds", 0, "  in which the first `N` on the list are seeded")
	flags.Uint64Var(&f.rules.Count, "integers", 0, "draw `N` integers, with no entrants")
	flags.Int64Var(&f.span.Min, "min", 1, "  from this `NUMBER`")
	flags.Int64Var(&f.span.Max, "max", 0, "  to this `NUMBER`, included")
	flags.BoolVar(&f.span.Distinct, "distinct", false, "  all different")
	flags.StringArrayVar(&f.drums, "drum", nil,
		"draw `NUMBERS` such as \"5 of 69\" or \"3 of 0..9 with replacement\"; repeat it for each drum")
	addLottoFlags(flags, &f.rules.Lotto)
	flags.StringVar(&f.closes, "closes", "",
		"the `TIME` at which entries close, such as \"2030-01-31 19:00 Europe/Berlin\" (default: as soon as possible)")
	// Announcing lets checkers date a lotto's ID, a gain that has no figure. It is off because the same flags then no
	// longer give the same ID. Turn it on for any ID that goes on tickets. See journal/announcing-an-id.md.
	flags.Bool("announce", false, "put the ID on the chain before sales open, so that checkers can date it")
	flags.StringVar(&f.in, "in", "", "draw no sooner than this `DELAY` after closing, such as 10m, 48h or 7d")
	flags.StringVar(&f.at, "at", "", "or no sooner than this `TIME`")
	flags.StringVar(&f.out, "out", "plan.json", "the plan's `FILE`, which is never overwritten")
	addKeyFlag(flags, &f.key)
	cli.AddJSONFlag(cmd)
}

func (f *commitFlags) commit(ctx context.Context, stdout, stderr io.Writer) error {
	if err := cmp.Or(f.chooseMethod(), f.checkKind()); err != nil {
		return err
	}
	c, err := f.DialChosen(ctx, cli.ForDraws, client.WithReport(f.lastFault.Store))
	if err != nil {
		return err
	}
	var list *draw.List
	if !drawsNumbers(f.rules.Method) || f.given("bets") {
		list, err = f.acceptList(ctx, stderr)
		if err != nil {
			return err
		}
	}
	now, err := f.SafeNow(ctx, c, stderr) // after the list, which may take seconds
	if err != nil {
		return err
	}
	if f.unregistered {
		return f.commitUnregistered(c, list, now, stdout, stderr)
	}
	return f.register(ctx, c, list, now, stdout, stderr)
}

// checkKind refuses a flag that belongs to the other kind of draw.
func (f *commitFlags) checkKind() error {
	registering := []string{"name", "closes", "bets", "draw", "key", "dry-run"}
	if i := slices.IndexFunc(registering, f.given); i >= 0 && f.unregistered {
		return fmt.Errorf("--%s does not go with --unregistered", registering[i])
	} else if f.given("announce") && !f.given("draw") {
		return errors.New(`it is "draw id" that announces an ID; give that ID here with --draw`)
	} else if f.given("round") && !f.unregistered {
		return errors.New("--round goes only with --unregistered; give a registered draw a time with --at")
	}
	return nil
}

func (f *commitFlags) commitUnregistered(
	c *client.Client, list *draw.List, now time.Time, stdout, stderr io.Writer,
) error {
	round, err := f.chooseRound(c, now)
	if err != nil {
		return err
	}
	plan, err := draw.Commit(c.Chain(), round, now, f.rules, list)
	if errors.Is(err, draw.ErrTooSoon) {
		return fmt.Errorf("%w; leave time to publish its hash, as with --in 10m", err)
	} else if err != nil {
		return inFile(f.list.path, err)
	}
	if err := f.write(plan); err != nil {
		return err
	}
	f.describeNewPlan(stderr, plan, list)
	fmt.Fprintf(stderr, "\nWrote %s. Publish this hash within %v, where you cannot change it, and publish no other:\n",
		f.out, c.Due(round).Sub(now).Truncate(time.Second))
	return cli.WriteResult(stdout, f.given("json"), calls.PlanValues(plan), fmt.Sprintln(plan.Hash()))
}

// plainPath is where the plain list goes.
func (f *commitFlags) plainPath(plan *draw.Plan) string {
	if plan.Entrants.Format == draw.Text {
		return strings.TrimSuffix(f.out, ".json") + ".list.txt"
	}
	return strings.TrimSuffix(f.out, ".json") + ".list.csv"
}

// write saves the plain list first, so that no plan is without it.
func (f *commitFlags) write(plan *draw.Plan) error {
	if _, err := os.Lstat(f.out); err != nil && f.plain != nil {
		if err := saveList(f.plainPath(plan), f.plain); err != nil {
			return err
		}
	}
	err := durable.CreateWhole(f.out, plan.JSON(), 0o644)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists, and may be another plan that you have published; choose another --out", f.out)
	}
	return err
}

func (f *commitFlags) describeNewPlan(w io.Writer, plan *draw.Plan, list *draw.List) {
	describePlan(w, plan)
	describeStrata(w, plan, list)
	if f.plain != nil {
		fmt.Fprintf(w, "binds     the plain list %s; keep it, and publish it unless it is private\n", f.plainPath(plan))
	} else if list != nil {
		fmt.Fprintf(w, "binds     %s as it is, since it is a plain list already\n", f.list.path)
		describeList(w, plan, list)
	}
}
