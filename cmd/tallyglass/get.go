package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/cli"
)

type getFlags struct {
	cli.Servers
	wait, transcript, shares, info, lineage bool
}

func getCommand() *cobra.Command {
	var f getFlags
	cmd := &cobra.Command{
		Use:   "get --url URL --chain HASH [ROUND | DAY | TIME]",
		Short: "Fetch a round, verify it and print it",
		Long: `Get fetches a round, or the current one, verifies it, and prints it exactly as
served. "tallyglass verify" can check the output again, offline.

For a DAY of UTC such as 2030-01-31, or a TIME such as "2030-01-31 19:00 Europe/Berlin",
it gives the first round that is due from then on.

Exit status 1 means that the only answers were forged; 2, that there were none.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			answer, err := f.get(cmd.Context(), args)
			if err != nil {
				return err
			}
			_, err = cmd.OutOrStdout().Write(answer)
			return err
		},
	}
	f.AddFlags(cmd)
	cmd.Flags().BoolVar(&f.wait, "wait", false, "wait for ROUND if it does not exist yet")
	cmd.Flags().BoolVar(&f.transcript, "transcript", false, "add the commitments of the round's dealers")
	cmd.Flags().BoolVar(&f.shares, "shares", false, "print the encrypted shares of the round's epoch instead")
	cmd.Flags().BoolVar(&f.info, "info", false, "print the chain's genesis instead")
	cmd.Flags().BoolVar(&f.lineage, "lineage", false, "print the chain's changes of members and keys instead")
	cli.AddAlwaysJSONFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("transcript", "shares", "info", "lineage")
	return cmd
}

func (f *getFlags) get(ctx context.Context, args []string) (answer []byte, err error) {
	var when cli.Moment
	if len(args) == 1 && args[0] != "latest" {
		err = when.Set(args[0])
		if !strings.ContainsAny(args[0], "-/.:") {
			when.Round, err = cli.RoundArgument(args[0])
		}
		if err != nil {
			return nil, err
		}
	}
	var options []client.Option
	if f.wait {
		options = append(options, cli.Warnings())
	}
	f.ReadsRounds = true
	c, err := f.Dial(ctx, options...)
	if err != nil {
		return nil, err
	}
	if f.info {
		return c.Chain().Info(), nil
	}
	if f.lineage {
		_, err := c.Committees(ctx)
		return c.Chain().Lineage(), cli.Verdict(err)
	}
	if _, err := when.Last(c); err != nil {
		return nil, err
	}
	r, err := f.round(ctx, c, when.First(c))
	switch {
	case cli.IsAwaited(err) && !errors.Is(err, client.ErrConflict): // so not every answer was forged
		return nil, err
	case err != nil:
		return nil, cli.Verdict(err)
	case f.transcript:
		t, err := c.Transcript(ctx, r.Number)
		if err != nil {
			return nil, cli.Verdict(err)
		}
		return t.JSON(), nil
	case f.shares:
		s, err := c.Shares(ctx, r)
		if err != nil {
			return nil, cli.Verdict(err)
		}
		return s.JSON(), nil
	}
	return r.JSON(), nil
}

func (f *getFlags) round(ctx context.Context, c *client.Client, number uint64) (*beacon.Round, error) {
	if number == 0 {
		r, err := c.Latest(ctx)
		if stale, ok := errors.AsType[*client.StaleError](err); ok {
			err = fmt.Errorf("no current round: %w; "+
				"check this machine's clock, try another --url, or ask for round %d by number", err, stale.Round.Number)
		}
		return r, err
	}
	if f.wait {
		return c.Wait(ctx, number)
	}
	r, err := c.Get(ctx, number)
	if cli.IsAwaited(err) {
		err = fmt.Errorf("%w; it is due at %s, and --wait waits for it", err, c.Due(number).Format(beacon.TimeLayout))
	}
	return r, err
}
