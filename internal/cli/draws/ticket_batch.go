package draws

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/calls"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// The files in a batch's folder.
const (
	batchFile    = "batch.jsonl"
	ticketsFile  = "tickets.jsonl"
	receiptsFile = "receipts.jsonl"
	bundleFile   = "bundle.json"
)

type batchFlags struct {
	ticketFlags
	closes, in, key, out string
}

func ticketBatchCommand() *cobra.Command {
	var f batchFlags
	cmd := &cobra.Command{
		Use:   "batch --chains FILE --out FOLDER plans.jsonl",
		Short: "Register up to a million draws, each with its own plan",
		Long: `Batch prints a code for each plan, writes the signed tickets to FOLDER/tickets.jsonl,
and registers them all with one claim. Each player must have theirs before it closes.
If the command is interrupted, run it again: it goes on with the same tickets.

Each line of the file is a plan, with "names" and perhaps "weights" if it has entrants:

  {"title": "Ann's dice", "method": "integers", "count": 2, "range": {"min": 1, "max": 6}}
  {"title": "Bob's chest", "method": "winners", "count": 1, "names": ["gold", "tin"], "weights": [1, 99]}`,
		Args: cli.OneFile("file of plans"),
		RunE: func(cmd *cobra.Command, args []string) error {
			return f.register(cmd.Context(), args[0], cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.in, "in", "", "the tickets close after this `DELAY` (default 2m)")
	flags.StringVar(&f.closes, "closes", "", "or at this `TIME`, such as \"2030-01-31 19:00 Europe/Berlin\"")
	flags.StringVar(&f.out, "out", "batch", "the batch's `FOLDER`; only it can give the receipts")
	addKeyFlag(flags, &f.key)
	cmd.MarkFlagsMutuallyExclusive("in", "closes")
	return cmd
}

func (f *batchFlags) register(ctx context.Context, path string, stdout, stderr io.Writer) error {
	c, organiser, now, err := f.prepare(ctx, f.key, stderr)
	if err != nil {
		return err
	}
	fresh := organiser.NewBatch(c.Chain(), now)
	batch, err := readBatch(f.out, organiser, c.Chain())
	if errors.Is(err, fs.ErrNotExist) {
		batch, err = f.makeBatch(path, fresh, now)
	} else if err == nil {
		_, err = matchPlans(path, batch)
		err = cmp.Or(err, f.matchClosing(batch, fresh, now))
	}
	if err != nil {
		return err
	}
	claim, _ := batch.Cut() // it is not empty
	// A slow reader can hold the printing up until members no longer take the claim, so it is sent meanwhile.
	printing, printed := context.WithCancel(ctx)
	go c.Register(printing, claim) // registerParts tells how that went
	tickets := filepath.Join(f.out, ticketsFile)
	err = writeTickets(ctx, tickets, stdout, batch.Len(), func(i int, file, out io.Writer) error {
		t := batch.Ticket(i)
		_, err := file.Write(t.JSON())
		return cmp.Or(err, f.printTicket(out, t))
	})
	printed()
	if err != nil { // some codes may be out already
		_, failure := registerParts(ctx, c, claim, stderr)
		return errors.Join(err, failure)
	}
	code := batch.Ticket(0).Code
	fmt.Fprintf(stderr, "Wrote %d tickets to %s. They close at %s.\n",
		batch.Len(), tickets, code.Closes().Format(beacon.TimeLayout))
	if code.CheckOpen(time.Now()) != nil {
		fmt.Fprintln(stderr, "Warning: that has passed, so they are fair only to those who had them then.")
	}
	parts, err := registerParts(ctx, c, claim, stderr)
	if err == nil {
		round := parts.RoundOf(code)
		fmt.Fprintf(stderr, "Registered. Their round is %d, due at %s.\n", round, c.Due(round).Format(beacon.TimeLayout))
	}
	return err
}

func (f *batchFlags) closingSecond(now time.Time) (time.Time, error) {
	if f.closes != "" {
		return draw.ParseTime(f.closes)
	}
	delay, err := draw.ParseDelay(cmp.Or(f.in, "2m"))
	return time.Unix(now.Add(delay).Unix()+1, 0), err
}

// matchClosing tells a run that goes on with a batch from one that asks for new tickets with the same plans.
func (f *batchFlags) matchClosing(batch, fresh *draw.Batch, now time.Time) error {
	has := batch.Ticket(0).Code.Closes()
	asked, err := f.closingSecond(now)
	isOther := f.closes != "" && !has.Equal(asked)
	if f.in != "" {
		// An ID's minute shows about when its batch was made, and so what the delay was.
		apart := has.Sub(batch.ID().Closes()) - asked.Sub(fresh.ID().Closes())
		_, notDrawn := os.Stat(filepath.Join(f.out, receiptsFile))
		isOther = apart.Abs() > 62*time.Second || notDrawn == nil || now.Sub(has) > time.Hour
	}
	if err == nil && isOther {
		err = fmt.Errorf("the batch in %s has the closing time %s; for a new batch, choose another --out, "+
			"and to go on with that one, give no closing time", f.out, has.Format(beacon.TimeLayout))
	}
	return err
}

// makeBatch saves the batch before any ticket is printed, so that a second run goes on with the same one.
func (f *batchFlags) makeBatch(path string, batch *draw.Batch, now time.Time) (*draw.Batch, error) {
	closes, err := f.closingSecond(now)
	if err != nil {
		return nil, err
	} else if !closes.After(now) {
		return nil, errors.New("that closing time has passed, so no buyer would accept the tickets")
	}
	err = eachPlan(path, calls.Decode, func(p *plannedDraw, list *draw.List) error {
		_, err := batch.Add(p.Rules, list, closes)
		return err
	})
	if errors.Is(err, draw.ErrBatchFull) || (err == nil && batch.Len() == 0) {
		return nil, fmt.Errorf("%s: a batch has 1 to %d plans", path, draw.MaxBatch)
	} else if err != nil {
		return nil, err
	} else if err := durable.MkdirAll(f.out); err != nil {
		return nil, err
	}
	var file bytes.Buffer
	batch.Save(&file, 0)
	return batch, durable.CreateWhole(filepath.Join(f.out, batchFile), file.Bytes(), 0o600)
}

func readBatch(dir string, organiser *draw.Organiser, chain *beacon.Chain) (*draw.Batch, error) {
	path := filepath.Join(dir, batchFile)
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	batch, err := organiser.ReadBatch(chain.Hash(), file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return batch, durable.Flush(path)
}

// A plannedDraw is one entry in a file of plans.
type plannedDraw struct {
	draw.Rules
	draw.Names
}

func eachPlan(path string, decode func([]byte, any) error, visit func(*plannedDraw, *draw.List) error) error {
	return cli.EachJSON(path, func(value json.RawMessage) error {
		var p plannedDraw
		if err := decode(value, &p); err != nil {
			return err
		}
		list, err := p.List()
		if err != nil {
			return fmt.Errorf("its names: %w", err)
		}
		return visit(&p, list)
	})
}

// matchPlans sees that a file of plans is the one that a batch was made from, and returns each draw's names.
func matchPlans(path string, batch *draw.Batch) (names []draw.Names, _ error) {
	other := errors.New("the batch was made from other plans; for a new batch, choose another --out")
	// The batch proves each plan, so this need not be strict. An earlier release made batches from laxer files.
	err := eachPlan(path, json.Unmarshal, func(p *plannedDraw, list *draw.List) error {
		if !batch.Has(len(names), p.Rules, list) {
			return other
		}
		names = append(names, p.Names)
		return nil
	})
	if err == nil && len(names) < batch.Len() {
		return nil, fmt.Errorf("%s: %w", path, other)
	}
	return names, err
}
