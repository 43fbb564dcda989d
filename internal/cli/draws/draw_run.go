package draws

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/calls"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

type runFlags struct {
	cli.Servers
	list   listFlags
	out    string
	extend uint64
	json   bool
}

func drawRunCommand() *cobra.Command {
	var f runFlags
	cmd := &cobra.Command{
		Use:   "run --url URL --chain HASH --entrants FILE --out receipt.json plan.json",
		Short: "Wait for a plan's round, draw, and write a receipt",
		Long: `Run waits for the plan's round, prints the result on stdout, and writes a receipt.
Anybody can run it, at any time, as often as they like: the result is the same.
A registered plan's stamp is fetched from the mirrors, and goes into the receipt.`,
		Args: cli.OneFile("plan"),
		RunE: func(cmd *cobra.Command, args []string) error {
			f.json = cli.WantsJSON(cmd)
			return f.run(cmd.Context(), args[0], cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f.AddFlags(cmd)
	f.list.addQuietFlags(cmd)
	cmd.Flags().StringVar(&f.out, "out", "receipt.json", "the receipt's `FILE`")
	cmd.Flags().Uint64Var(&f.extend, "extend", 0, "make a sample `N` longer; N must be one of the plan's --extensions")
	cli.AddJSONFlag(cmd)
	return cmd
}

func (f *runFlags) run(ctx context.Context, path string, stdout, stderr io.Writer) error {
	// All that can be refused is refused before the wait.
	plan, list, err := readPlan(path, &f.list, stderr)
	if err != nil {
		return err
	}
	if err := plan.CheckExtra(f.extend); err != nil {
		return fmt.Errorf("--extend: %w", err)
	}
	if err := checkReceiptPath(f.out, plan); err != nil {
		return err
	}
	c, err := f.DialChosen(ctx, cli.WithHash(plan.Chain.String()), cli.Warnings())
	if err != nil {
		return err
	}
	if err := plan.CheckChain(c.Chain()); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	var stamp *beacon.Stamp
	if plan.Registration != nil {
		_, stamp, err = lookUp(ctx, c, plan.ID())
	}
	if cli.IsPending(err) {
		return fmt.Errorf(`%w; if "draw commit" did not finish, run it again`, err)
	} else if err != nil {
		return err
	}
	number, err := plan.RoundOf(c.Chain(), stamp)
	if err != nil {
		return cli.Verdict(fmt.Errorf("%s: %w", path, err))
	}
	describePlan(stderr, plan)
	describeSeeds(stderr, int(plan.Seeds), list.Name)
	if stamp != nil {
		describeRound(stderr, c.Chain(), number)
	}
	round, err := countDown(ctx, c, number, stderr)
	if err != nil && ctx.Err() != nil {
		return errors.New("interrupted; nothing is lost, so run the same command again at any time")
	} else if err != nil {
		return err
	}
	receipt, err := plan.Run(c.Chain(), stamp, round, list, f.extend)
	if err != nil {
		return err
	}
	receipt.Announcement = findAnnouncement(ctx, c, stamp, stderr)
	if err := checkReceiptPath(f.out, plan); err != nil { // another draw may have taken the name during the wait
		return err
	}
	if err := durable.ReplaceShared(f.out, receipt, 0o644); err != nil {
		return err
	}
	fmt.Fprintf(stderr, "Wrote %s.\n\n", f.out)
	if f.json {
		return cli.WriteResult(stdout, true, calls.ReceiptValues(receipt), "")
	}
	return printDrawn(stdout, receipt.Result)
}

// checkReceiptPath lets a receipt replace only another of the same plan.
func checkReceiptPath(path string, plan *draw.Plan) error {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		_, err = os.Stat(filepath.Dir(path))
		return err
	case err != nil:
		return err
	case !info.Mode().IsRegular(): // reading a pipe or a terminal could take for ever
		return fmt.Errorf("%s is not a regular file; choose another --out", path)
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	start, _ := io.ReadAll(io.LimitReader(f, 100)) // a failure is refused below
	if !bytes.Contains(start, fmt.Appendf(nil, `"plan_hash": "%v"`, plan.Hash())) {
		return fmt.Errorf("%s exists, and is not a receipt of this plan; choose another --out", path)
	}
	return nil
}

// countDown waits for a draw's round. It outlasts every failure but a conflict of lineages, until ctx ends.
func countDown(
	ctx context.Context, c *client.Client, number uint64, stderr io.Writer,
) (round *beacon.Round, err error) {
	start := time.Now()
	cli.ShowProgress(stderr, func() { round, err = calls.Confirmed(ctx, c, number) }, func() string {
		if left := time.Until(c.Due(number)); left > 0 {
			return fmt.Sprintf("Round %d is due in %v.", number, left.Round(time.Second))
		} else if time.Since(start) > time.Second && left < -time.Second {
			return fmt.Sprintf("Round %d was due %v ago. Still waiting.", number, -left.Round(time.Second))
		}
		return ""
	})
	return round, err
}
