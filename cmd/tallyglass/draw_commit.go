package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	_ "time/tzdata" // for --at, on a machine that has no zone files

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

type commitFlags struct {
	servers
	given        func(flag string) bool
	list         listFlags
	plain        []byte // the plain list, if the organiser's file is not one
	rules        draw.Rules
	drums        []string
	span         draw.Range
	extensions   []uint
	key, name    string
	closes       string
	in, at       string
	out          string
	announced    string
	toPublish    bool // the organiser has been told that there is still time to publish the ID
	unregistered bool
	dryRun, yes  bool
	round        uint64
	lastFault    atomic.Pointer[client.ServerError]
}

func drawCommitCommand() *cobra.Command {
	var f commitFlags
	cmd := &cobra.Command{
		Use:   "commit --url URL --chain HASH --entrants FILE --winners N --out plan.json",
		Short: "Bind the entrants, the method and the time into a plan, and register it",
		Long: `Commit writes a plan, registers it on the chain, and prints the draw's ID on stdout.
That takes about two minutes, and the draw comes about seven minutes later. Your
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
	flags.StringVar(&f.announced, "draw", "", "refuse to go on unless the plan has this `ID`, as \"draw id\" printed it")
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
	f.servers.addFlags(cmd)
	f.list.addFlags(cmd)
	flags.StringVar(&f.rules.Title, "title", "", "what the draw is for, in words")
	flags.StringVar(&f.name, "name", "", "a `NAME` that tells apart draws which are otherwise alike")
	flags.Uint64Var(&f.rules.Count, "winners", 0, "draw `N` winners")
	flags.Uint64Var(&f.rules.Alternates, "alternates", 0, "  and then `N` ranked alternates")
	flags.Uint64Var(&f.rules.Count, "sample", 0, "draw a sample of `N`")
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
	flags.StringVar(&f.closes, "closes", "",
		"the `TIME` at which entries close, such as \"2030-01-31 19:00 Europe/Berlin\" (default: as soon as possible)")
	flags.StringVar(&f.in, "in", "", "draw no sooner than this `DELAY` after closing, such as 10m, 48h or 7d")
	flags.StringVar(&f.at, "at", "", "or no sooner than this `TIME`")
	flags.StringVar(&f.out, "out", "plan.json", "the plan's `FILE`, which is never overwritten")
	addKeyFlag(flags, &f.key)
	addJSONFlag(cmd)
}

func (f *commitFlags) commit(ctx context.Context, stdout, stderr io.Writer) error {
	if err := cmp.Or(f.chooseMethod(), f.checkKind()); err != nil {
		return err
	}
	c, err := f.dialChosen(ctx, forDraws, client.WithReport(f.lastFault.Store))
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
	now, err := f.safeNow(ctx, c, stderr) // after the list, which may take seconds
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
	return writeResult(stdout, f.given("json"), planValues(plan), fmt.Sprintln(plan.Hash()))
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
	if f.plain != nil {
		fmt.Fprintf(w, "binds     the plain list %s; keep it, and publish it unless it is private\n", f.plainPath(plan))
	} else if list != nil {
		fmt.Fprintf(w, "binds     %s as it is, since it is a plain list already\n", f.list.path)
		describeList(w, plan, list)
	}
}

// oneOf returns the only one of these flags that was given.
func (f *commitFlags) oneOf(names ...string) (chosen string, err error) {
	count := 0
	for _, name := range names {
		if f.given(name) {
			chosen, count = name, count+1
		}
	}
	if count != 1 {
		return "", fmt.Errorf(`give exactly one of --%s; see "tallyglass draw commit --help"`, strings.Join(names, ", --"))
	}
	return chosen, nil
}

func (f *commitFlags) chooseMethod() error {
	method, err := f.oneOf("winners", "sample", "shuffle", "bracket", "integers", "drum")
	if err != nil {
		return err
	}
	f.rules.Method = draw.Method(method)
	for _, extra := range f.extensions {
		f.rules.Extensions = append(f.rules.Extensions, uint64(extra))
	}
	for _, text := range f.drums {
		drum, err := drumFlag(text)
		if err != nil {
			return err
		}
		f.rules.Method, f.rules.Drums = draw.Drums, append(f.rules.Drums, drum)
	}
	if f.rules.Method == draw.Integers {
		f.rules.Range = &f.span
		if !f.given("max") {
			return errors.New("give the largest integer with --max")
		}
	} else if f.given("min") || f.given("max") || f.given("distinct") {
		return errors.New("--min, --max and --distinct go only with --integers")
	}
	layout := slices.IndexFunc(answerFlags, f.given)
	switch numbers := drawsNumbers(f.rules.Method); {
	case numbers && f.given("entrants"):
		return errors.New("a draw of numbers has no entrants; leave out --entrants, or bind the tickets with --bets")
	case !numbers && f.given("bets"):
		return errors.New("--bets goes only with --drum or --integers; name a list of entrants with --entrants")
	case numbers && slices.ContainsFunc(tableFlags, f.given):
		return fmt.Errorf("a bet is a whole row, so --%s do not go with a draw of numbers", strings.Join(tableFlags, ", --"))
	case numbers && layout >= 0 && !f.given("bets"):
		return fmt.Errorf("--%s goes only with --entrants", answerFlags[layout])
	}
	return nil
}

const withReplacement = " with replacement"

var drumText = regexp.MustCompile(`^(\d+) ?of ?(?:(-?\d+)\.\.)?(-?\d+)(` + withReplacement + `)?$`)

func drumFlag(text string) (drum draw.Drum, err error) {
	parts := drumText.FindStringSubmatch(text)
	if parts != nil {
		drum.Distinct = parts[4] == ""
		_, err = fmt.Sscanf(parts[1]+" "+cmp.Or(parts[2], "1")+" "+parts[3], "%d %d %d", &drum.Count, &drum.Min, &drum.Max)
	}
	if parts == nil || err != nil {
		return drum, fmt.Errorf(`write a --drum such as "5 of 69" or "3 of 0..9 with replacement", not %q`, text)
	}
	return drum, nil
}

func (f *commitFlags) chooseRound(c *client.Client, now time.Time) (uint64, error) {
	when, err := f.oneOf("in", "at", "round")
	if err != nil || when == "round" {
		return f.round, err
	}
	from, err := f.drawTime(now)
	return c.RoundAt(from.Add(-time.Nanosecond)) + 1, err
}

// drawTime reads --at, or else --in as a delay after start.
func (f *commitFlags) drawTime(start time.Time) (at time.Time, err error) {
	when, err := f.oneOf("in", "at")
	if err != nil {
		return at, err
	} else if when == "at" {
		at, err = draw.ParseTime(f.at)
	} else {
		var delay time.Duration
		delay, err = draw.ParseDelay(f.in)
		at = start.Add(delay)
	}
	if err != nil {
		return at, fmt.Errorf("--%s: %w", when, err)
	}
	return at, nil
}

// safeNow is the clock, unless the beacon proves that it is later than that.
func (s *servers) safeNow(ctx context.Context, c *client.Client, stderr io.Writer) (time.Time, error) {
	var slow time.Duration
	latest, err := c.Latest(ctx)
	switch stale, late := errors.AsType[*client.StaleError](err); {
	case late:
		fmt.Fprintf(stderr, "Warning: %v. The plan goes by this machine's clock, so see that it is right.\n", stale)
	case isAwaited(err):
	case err != nil:
		return time.Time{}, fmt.Errorf("%w; it is needed to check this machine's clock", err)
	default:
		slow = time.Until(latest.Due)
	}
	slow = max(0, slow, s.slowByAnyMirror(ctx, c.Chain()))
	if slow > c.Chain().Period() {
		fmt.Fprintf(stderr, "Warning: this machine's clock is at least %v slow. The plan goes by the beacon's.\n",
			slow.Round(time.Second))
	}
	return time.Now().Add(slow), ctx.Err()
}

// clockCheckTime is how long a silent mirror can hold up a plan.
const clockCheckTime = 5 * time.Second

// slowByAnyMirror returns how slow the mirrors' newest rounds prove the clock to be. Each is asked alone, since a
// client takes the first round that is current by the clock, and a mirror that is behind has one for a slow clock.
func (s *servers) slowByAnyMirror(ctx context.Context, chain *beacon.Chain) time.Duration {
	urls := slices.Clone(s.urls)
	if s.pinned != "" {
		urls = append(urls, s.pinned)
	}
	if len(urls) < 2 {
		return 0 // it has been asked already
	}
	ctx, cancel := context.WithTimeout(ctx, clockCheckTime)
	defer cancel()
	// The committee keeps a mirror with retired keys from putting the draw off by a forged round.
	known := chain.Committees()
	guard := client.WithCommittee(known[len(known)-1].Hash)
	slow := make([]time.Duration, len(urls))
	var asking sync.WaitGroup
	for i, url := range urls {
		asking.Go(func() {
			alone, err := client.Dial(ctx, chain.Hash(), []string{url}, guard)
			if err != nil {
				return
			}
			if latest, err := alone.Latest(ctx); err == nil {
				slow[i] = time.Until(latest.Due)
			}
		})
	}
	asking.Wait()
	return slices.Max(slow)
}
