package draws

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"reflect"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/ticket"
)

type seriesFlags struct {
	ticketFlags
	terms                  draw.SeriesTerms
	drums                  []string
	first, every, key, out string
}

func ticketSeriesCommand() *cobra.Command {
	var f seriesFlags
	cmd := &cobra.Command{
		Use:   `series --chains FILE --drum "20 of 80" --every 4m --draws N --out series.json`,
		Short: "Register a series of like draws, such as a year of keno",
		Long: `Series writes the first ticket, registers the whole series, and prints that ticket's code.
From then on anybody can look each draw up, and the organiser can withhold none.
A series binds no bets. If the command is interrupted, run it again.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.register(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.terms.Title, "title", "", "what the draws are for, in words")
	flags.StringArrayVar(&f.drums, "drum", nil,
		"draw `NUMBERS` such as \"20 of 80\" or \"3 of 0..9 with replacement\"; repeat it for each drum")
	flags.StringVar(&f.every, "every", "", "the `DELAY` from one draw to the next, such as 30s, 4m or 7d")
	flags.IntVar(&f.terms.Parts, "draws", 0, "hold `N` draws")
	flags.StringVar(&f.first, "first", "", "the `TIME` at which the first draw closes (default: as soon as possible)")
	flags.StringVar(&f.out, "out", "series.json", "the first ticket's `FILE`, which is never overwritten")
	addKeyFlag(flags, &f.key)
	return cmd
}

func (f *seriesFlags) readTerms() (err error) {
	if len(f.drums) == 0 || f.every == "" || f.terms.Parts == 0 {
		return errors.New("a series needs --drum, --every and --draws")
	}
	f.terms.Name = rand.Text() // or two files could hold one series
	if err := addDrums(&f.terms.Rules, f.drums); err != nil {
		return err
	}
	f.terms.Every, err = draw.ParseDelay(f.every)
	if err != nil {
		return fmt.Errorf("--every: %w", err)
	} else if f.first == "" {
		return nil
	}
	f.terms.First, err = draw.ParseTime(f.first)
	if err != nil {
		return fmt.Errorf("--first: %w", err)
	}
	return nil
}

func (f *seriesFlags) register(ctx context.Context, stdout, stderr io.Writer) error {
	if err := f.readTerms(); err != nil {
		return err
	}
	c, organiser, now, err := f.prepare(ctx, f.key, stderr)
	if err != nil {
		return err
	}
	first, err := f.firstTicket(organiser, c.Chain(), now)
	if err != nil {
		return err
	}
	claim, err := organiser.SignSeries(first)
	if err != nil {
		return err
	}
	last, _ := first.At(f.terms.Parts - 1) // it has so many
	fmt.Fprintf(stderr, "method    %s\ndraws     %d, every %v\ncloses    from %s to %s\n\nWrote %s.\n",
		describeMethod(first.Rules), f.terms.Parts, f.terms.Every,
		first.Code.Closes().Format(beacon.TimeLayout), last.Code.Closes().Format(beacon.TimeLayout), f.out)
	parts, err := registerParts(ctx, c, claim, stderr)
	if err != nil {
		return err
	}
	fmt.Fprint(stderr, "Registered.\n\n")
	if parts.RoundOf(first.Code) == 0 {
		fmt.Fprint(stderr, "Warning: that was too late for its first draws, which \"ticket run\" lists as void.\n\n")
	}
	return f.printTicket(stdout, first)
}

// firstTicket writes the ticket before its claim is sent, so that a second run goes on with the same series.
func (f *seriesFlags) firstTicket(o *draw.Organiser, chain *beacon.Chain, now time.Time) (*draw.Ticket, error) {
	t, err := readTicket(f.out)
	if errors.Is(err, fs.ErrNotExist) {
		f.terms.First = cmp.Or(f.terms.First, draw.SoonestSeries(chain, now))
		t, err = o.Series(chain, f.terms, now)
		if err != nil {
			return nil, err
		}
		return t, durable.CreateWhole(f.out, t.JSON(), 0o644)
	}
	if err != nil || t.Series == nil || t.Chain != chain.Hash() || !reflect.DeepEqual(t.Rules, f.terms.Rules) ||
		t.Series.Parts != uint64(f.terms.Parts) || time.Duration(t.Series.Step)*time.Second != f.terms.Every ||
		(f.first != "" && !t.Code.Closes().Equal(f.terms.First)) {
		return nil, fmt.Errorf("%s exists, and is not this series; choose another --out", f.out)
	}
	return t, durable.Flush(f.out)
}

func ticketNextCommand() *cobra.Command {
	var f ticketFlags
	var part int
	cmd := &cobra.Command{
		Use:    "next series.json",
		Short:  "Print the code of a series' next draw that is still open",
		Args:   cli.OneFile("series"),
		PreRun: cli.Offline,
		RunE: func(cmd *cobra.Command, args []string) error {
			t, err := readTicket(args[0])
			if err == nil && cmd.Flags().Changed("part") {
				t, err = t.At(part)
			} else if err == nil {
				t, err = t.Next(time.Now())
			}
			if err != nil {
				return err
			}
			return f.printTicket(cmd.OutOrStdout(), t)
		},
	}
	cmd.Flags().IntVar(&part, "part", 0, "print the draw at this `POSITION` instead, counted from 0")
	cmd.Flags().BoolVar(&f.json, "json", false, "print the whole ticket")
	return cmd
}

func (f *ticketRunFlags) runSeries(ctx context.Context, path string, stdout io.Writer) error {
	first, err := readTicket(path)
	if err == nil {
		first, err = first.At(f.from)
	}
	if err != nil {
		return err
	}
	c, err := f.DialChosen(ctx, cli.ForTicket(first.Code), cli.Warnings())
	if err != nil {
		return err
	}
	checker, left := ticket.NewChecker(c), uint(first.Series.Parts)-uint(f.from)
	for i := range int(min(left, cmp.Or(f.count, left))) {
		t, _ := first.At(f.from + i) // it has so many
		a, err := checker.Wait(ctx, draw.Query{Code: t.Code, Ticket: t})
		if ctx.Err() != nil {
			return fmt.Errorf("interrupted; go on with --from %d", t.Code.Part())
		} else if err != nil {
			return cli.Verdict(err)
		} else if err := f.printBriefly(stdout, a); err != nil {
			return err
		}
	}
	return nil
}
