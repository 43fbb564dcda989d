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
	given       func(flag string) bool
	list        listFlags
	stamp       stampFlags
	noStamp     bool
	out, in, at string
	drums       []string
	rules       draw.Rules
	span        draw.Range
	extensions  []uint
	round       uint64
}

func drawCommitCommand() *cobra.Command {
	var f commitFlags
	cmd := &cobra.Command{
		Use:   "commit --url URL --chain HASH --entrants FILE --winners N --in 10m --out plan.json",
		Short: "Bind the entrants, the method and a future round into a plan",
		Long: `Commit writes a plan, and prints its hash on stdout. It also gets the plan a stamp:
the members' word that it came before its round, and is your only plan under its
name on that day. Publish the draw, KEY/NAME/DAY, before the round is due.

With --no-stamp, publish the hash where you cannot change it, and publish no other.

A text FILE has a name on each line. A .csv FILE starts with a header that has a
"name" column, and perhaps a "weight" column: each entrant's number of tickets.
Choose other columns with --name-column and --weight-column. The separator and the
encoding are guessed and shown, and the plan records them for whoever checks it.
No name may hold an invisible character, or look the same as another.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.commit(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	f.given = func(name string) bool { // --shuffle=false does not ask for a shuffle
		flag := flags.Lookup(name)
		return flag.Changed && !(flag.Value.Type() == "bool" && flag.Value.String() == "false")
	}
	f.addFlags(cmd)
	f.list.addFlags(flags)
	flags.StringVar(&f.rules.Title, "title", "",
		"what the draw is for; it also tells apart draws that are otherwise alike")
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
	flags.StringVar(&f.in, "in", "", "use the first round after this `DELAY`, such as 10m, 48h or 7d")
	flags.StringVar(&f.at, "at", "",
		"or the first that is due from this `TIME`, such as \"2030-01-31 19:00 Europe/Berlin\"")
	flags.Uint64Var(&f.round, "round", 0, "or this `ROUND`")
	flags.StringVar(&f.out, "out", "plan.json", "the plan's `FILE`, which is never overwritten")
	f.stamp.addFlags(flags)
	flags.BoolVar(&f.noStamp, "no-stamp", false, "do not ask the members for a stamp")
	return cmd
}

func (f *commitFlags) commit(ctx context.Context, stdout, stderr io.Writer) error {
	if err := f.chooseMethod(); err != nil {
		return err
	}
	c, err := f.dial(ctx)
	if err != nil {
		return err
	}
	var list *draw.List
	if f.hasList() {
		list, err = f.list.read(f.given)
		if err != nil {
			return err
		}
	}
	now, err := safeNow(ctx, c, stderr) // after the list, which may take seconds
	if err != nil {
		return err
	}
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
	stamp, err := f.save(ctx, c, plan, now, stderr)
	if err != nil {
		return err
	}
	describePlan(stderr, plan)
	if list != nil {
		fmt.Fprintf(stderr, "first     %q\nlast      %q\n", list.Name(0), list.Name(list.Len()-1))
	}
	describeList(stderr, list)
	if left := c.Due(round).Sub(now).Truncate(time.Second); stamp == nil {
		fmt.Fprintf(stderr, "\nWrote %s. Publish this hash within %v, where you cannot change it, and publish no other:\n",
			f.out, left)
	} else {
		fmt.Fprintf(stderr, "draw      %s\n\nWrote %s and %s. Unless your entrants have it already, publish that draw\n"+
			"within %v. The plan's hash is:\n", stamp.Draw(), f.out, stampPath(f.out), left)
	}
	_, err = fmt.Fprintln(stdout, plan.Hash())
	return err
}

// save writes the plan before it asks for a stamp, since the name is spent from then on, whatever else fails.
func (f *commitFlags) save(
	ctx context.Context, c *client.Client, plan *draw.Plan, now time.Time, stderr io.Writer,
) (stamp *beacon.Stamp, err error) {
	var claim *beacon.Claim
	if !f.noStamp {
		claim, err = f.stamp.claim(plan, f.out, stderr)
		if err != nil {
			return nil, err
		}
	}
	if err := durable.Create(f.out, plan.JSON(), 0o644); errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s exists, and may be a plan that you have published; choose another --out", f.out)
	} else if err != nil || f.noStamp {
		return nil, err
	}
	stamp, err = getStamp(ctx, c, claim, f.out)
	if errors.As(err, new(*client.RivalError)) {
		_ = os.Remove(f.out) // it can never have this name, and must not be taken for the plan that has
	}
	return stamp, err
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
	if f.hasList() {
		return nil
	}
	if f.list.path != "" {
		return errNoEntrants
	}
	if i := slices.IndexFunc(layoutFlags, f.given); i >= 0 {
		return fmt.Errorf("--%s goes only with --entrants", layoutFlags[i])
	}
	return nil
}

func (f *commitFlags) hasList() bool {
	return f.rules.Method != draw.Integers && f.rules.Method != draw.Drums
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
	var from time.Time
	if when == "at" {
		from, err = draw.ParseTime(f.at)
	} else {
		var delay time.Duration
		delay, err = draw.ParseDelay(f.in)
		from = now.Add(delay)
	}
	if err != nil {
		return 0, fmt.Errorf("--%s: %w", when, err)
	}
	return c.RoundAt(from.Add(-time.Nanosecond)) + 1, nil
}

// safeNow is the clock, unless the beacon proves that it is later than that.
func safeNow(ctx context.Context, c *client.Client, stderr io.Writer) (time.Time, error) {
	latest, err := c.Latest(ctx)
	now := time.Now()
	switch stale, late := errors.AsType[*client.StaleError](err); {
	case late:
		fmt.Fprintf(stderr, "Warning: %v. The plan goes by this machine's clock, so see that it is right.\n", stale)
	case errors.Is(err, client.ErrNotYet):
	case err != nil:
		return now, fmt.Errorf("%w; it is needed to check this machine's clock", err)
	case latest.Due.After(now):
		if latest.Due.Sub(now) > c.Chain().Period() {
			fmt.Fprintf(stderr, "Warning: this machine's clock is at least %v slow. The plan goes by the beacon's.\n",
				latest.Due.Sub(now).Round(time.Second))
		}
		return latest.Due, nil
	}
	return now, nil
}
