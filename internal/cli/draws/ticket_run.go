package draws

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

type ticketRunFlags struct {
	ticketFlags
	key, plans string
	from       int
	count      uint
}

func ticketRunCommand() *cobra.Command {
	var f ticketRunFlags
	cmd := &cobra.Command{
		Use:   "run --chains FILE series.json|FOLDER",
		Short: "Wait for the draws of a series or a batch, and print their results",
		Long: `For a series, run prints each result as its round comes. It needs no key.

For a batch, it also writes FOLDER/receipts.jsonl, of which each player is owed one
line, and FOLDER/bundle.json, with which any of them can be checked with no mirror.
It gives the same results whenever it is run.`,
		Args: cli.OneFile("series or batch"),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch info, err := os.Stat(args[0]); {
			case err != nil:
				return err
			case !info.IsDir():
				return f.runSeries(cmd.Context(), args[0], cmd.OutOrStdout())
			case f.from != 0 || f.count != 0:
				return errors.New("--from and --count go only with a series")
			}
			return f.runBatch(cmd.Context(), args[0], cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f.addFlags(cmd)
	cmd.Flags().IntVar(&f.from, "from", 0, "begin a series at this `POSITION`")
	cmd.Flags().UintVar(&f.count, "count", 0, "and stop after `N` draws")
	cmd.Flags().StringVar(&f.plans, "plans", "", "the `FILE` that a batch was made from, if its plans have names")
	cmd.Flags().StringVar(&f.key, "key", "organiser.key", "the secret key `FILE` of a batch's organiser")
	return cmd
}

// chainOfBatch reads the hash at the head of a batch's file.
func chainOfBatch(path string) (string, error) {
	var head struct{ Chain string }
	err := cli.EachJSON(path, func(line json.RawMessage) error { return cmp.Or(json.Unmarshal(line, &head), io.EOF) })
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return head.Chain, err
}

// readBatchKey makes no key, since a new one could read no batch.
func readBatchKey(path string) (*draw.Organiser, error) {
	if _, err := os.Stat(path); err != nil {
		return nil, fmt.Errorf("%w; name the key that made the batch with --key", err)
	}
	return readOrganiser(path, io.Discard)
}

// openBatch returns the batch in a folder, and a client of its chain.
func (f *ticketRunFlags) openBatch(ctx context.Context, dir string) (*draw.Batch, *client.Client, error) {
	chain, err := chainOfBatch(filepath.Join(dir, batchFile))
	if err != nil {
		return nil, nil, err
	}
	organiser, err := readBatchKey(f.key)
	if err != nil {
		return nil, nil, err
	}
	c, err := f.DialChosen(ctx, cli.WithHash(chain))
	if err != nil {
		return nil, nil, err
	}
	batch, err := readBatch(dir, organiser, c.Chain())
	return batch, c, err
}

// checkWhole keeps a file that was copied only in part from making its batch's first claim, which is final.
func checkWhole(ctx context.Context, c *client.Client, batch *draw.Batch, dir string) error {
	if stamp, err := c.Stamp(ctx, batch.ID()); err == nil && stamp.Final {
		return nil
	}
	last, endsAlike := []byte(batch.Ticket(batch.Len()-1).Code.String()), false
	err := cli.EachJSON(filepath.Join(dir, ticketsFile), func(t json.RawMessage) error {
		endsAlike = bytes.Contains(t, last)
		return nil
	})
	if err != nil || !endsAlike {
		return fmt.Errorf("the batch is not shown to be registered, and %s does not show that %s is whole; "+
			"give its file of plans with --plans", ticketsFile, filepath.Join(dir, batchFile))
	}
	return nil
}

func (f *ticketRunFlags) runBatch(ctx context.Context, dir string, stdout, stderr io.Writer) error {
	batch, c, err := f.openBatch(ctx, dir)
	var names []draw.Names
	if err == nil && f.plans != "" {
		names, err = matchPlans(f.plans, batch)
	} else if err == nil {
		err = checkWhole(ctx, c, batch, dir)
	}
	if err != nil {
		return err
	}
	claim, _ := batch.Cut() // it is not empty
	parts, err := registerParts(ctx, c, claim, stderr)
	if err != nil {
		return err
	}
	round, err := countDown(ctx, c, parts.RoundOf(batch.Proved(0).Code), stderr) // they all close together
	if err != nil {
		return err
	}
	receipts, bundle := filepath.Join(dir, receiptsFile), filepath.Join(dir, bundleFile)
	if err := durable.Replace(bundle, parts.Bundle([]*beacon.Round{round}), 0o644); err != nil {
		return err
	}
	err = writeTickets(ctx, receipts, stdout, batch.Len(), func(i int, file, out io.Writer) error {
		t := batch.Proved(i)
		q := draw.Query{Code: t.Code, Ticket: t}
		if names != nil {
			q.List, _ = names[i].List() // it has been read before
		}
		a, err := parts.Answer(q, round)
		if err != nil {
			return err
		}
		t.Result = a.Result
		_, err = file.Write(t.JSON())
		return cmp.Or(err, f.printBriefly(out, a))
	})
	if errors.Is(err, draw.ErrNeedList) {
		return errors.New("some of the plans have names, so give their file with --plans")
	} else if err == nil {
		fmt.Fprintf(stderr, "Wrote %s and %s.\n", receipts, bundle)
	}
	return err
}

// A ticketWriter renders each ticket's share of a file and of the output, on every core, and writes them in order.
type ticketWriter struct {
	ctx    context.Context
	stdout io.Writer
	count  int
	render renderTicket

	unprinted error // why the output ended early
}

type renderTicket func(position int, file, out io.Writer) error

// writeTickets saves the whole file even if the output fails, since those who got a line of that are owed their ticket.
func writeTickets(ctx context.Context, path string, stdout io.Writer, count int, render renderTicket) error {
	t := &ticketWriter{ctx: ctx, stdout: stdout, count: count, render: render}
	err := durable.ReplaceShared(path, t, 0o644)
	if err == nil && t.unprinted != nil {
		return fmt.Errorf("%s is whole, but not all of it was printed: %w", path, t.unprinted)
	}
	return err
}

func (t *ticketWriter) WriteTo(file io.Writer) (written int64, _ error) {
	const page = 512
	pages := make([]struct{ file, out bytes.Buffer }, runtime.GOMAXPROCS(0))
	for start := 0; start < t.count; start += page * len(pages) {
		var group errgroup.Group
		for p := range pages {
			group.Go(func() (err error) {
				out := bufio.NewWriterSize(&pages[p].out, 1<<16) // or each result would make one of its own
				defer out.Flush()
				for i := start + p*page; i < min(t.count, start+(p+1)*page) && err == nil; i++ {
					err = t.render(i, &pages[p].file, out)
				}
				return err
			})
		}
		if err := cmp.Or(group.Wait(), t.ctx.Err()); err != nil {
			return written, err
		}
		for p := range pages {
			n, err := pages[p].file.WriteTo(file)
			written += n
			if err != nil {
				return written, err
			} else if t.unprinted == nil {
				_, t.unprinted = pages[p].out.WriteTo(t.stdout)
			}
			pages[p].out.Reset()
		}
	}
	return written, nil
}
