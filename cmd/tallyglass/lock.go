package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/secrecy"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/lock"
)

func addLockFlags(cmd *cobra.Command, round *uint64, label *string) {
	cmd.Flags().Uint64Var(round, "round", 0, "the number `N` of the round that opens the file")
	cmd.Flags().StringVar(label, "label", "", "the `TEXT` that says whose file it is, and for what")
	cmd.MarkFlagRequired("label")
}

func lockCommand() *cobra.Command {
	var s cli.Servers
	var round uint64
	var label string
	cmd := &cobra.Command{
		Use:   "lock --url URL --chain HASH (--round N | --in TIME) --label TEXT FILE > LOCKED",
		Short: "Encrypt a bid or a move, so that anybody can open it from a coming round on",
		Long: `Lock encrypts FILE, or "-" for standard input, to a round that is due within one
lookahead, which is a little over six minutes by default. If the round is not
sealed yet, it waits for that, which takes up to a block.
Its secrecy rests on an assumption that nobody outside the project has reviewed.

The locked file shows the length of FILE, so give all bids the same length.`,
		Args: cli.OneFile("file to lock"),
	}
	s.AddFlags(cmd)
	addLockFlags(cmd, &round, &label)
	in := cmd.Flags().Duration("in", 0, "choose the first round that stays secret for this `TIME`, such as 5m")
	cmd.MarkFlagsOneRequired("round", "in")
	cmd.MarkFlagsMutuallyExclusive("round", "in")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if round == 0 && *in <= 0 {
			return errors.New("give --round a number from 1 up, or --in a time such as 5m")
		} else if cli.IsTerminal(cmd.OutOrStdout()) {
			return errors.New("a locked file is binary; send the output to a file")
		}
		contents, err := cli.ReadDocument(args[0])
		if err != nil {
			return err
		} else if len(contents) > maxLocked {
			return fmt.Errorf("%s is over %d MiB, which is more than tallyglass locks", args[0], maxLocked>>20)
		}
		c, err := s.Dial(cmd.Context())
		if err != nil {
			return err
		}
		if round == 0 {
			if _, err := c.Lookahead(cmd.Context()); err != nil { // a motion may have changed it
				return err
			}
			round = sealedAfter(cmd.Context(), c, *in)
		}
		file, err := lock.Lock(cmd.Context(), c, round, label, contents)
		if longest := longestNotice(c.Chain()); errors.Is(err, lock.ErrNotSealed) && *in > longest {
			return fmt.Errorf("%w, so --in can be at most %v", err, longest.Truncate(time.Second))
		} else if err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Locked to round %d, which is due at %s. It counts as secret until %s.\n", round,
			c.Due(round).Format(beacon.TimeLayout), lock.Deadline(c.Chain(), round).Format(beacon.TimeLayout))
		_, err = cmd.OutOrStdout().Write(file)
		return err
	}
	return cmd
}

// longestNotice is the longest whose round is always due within the lookahead.
func longestNotice(chain *beacon.Chain) time.Duration {
	return max(0, chain.Lookahead()-2*chain.Period()-secrecy.SlowClock)
}

// sealedAfter returns the first round that stays secret for a time, which counts from the end of any wait for its seal.
func sealedAfter(ctx context.Context, c *client.Client, notice time.Duration) uint64 {
	chain := c.Chain()
	ctx, cancel := context.WithTimeout(ctx, time.Duration(chain.RoundsPerBlock()+1)*chain.Period())
	defer cancel()
	for {
		round := secrecy.FirstAfter(chain, time.Now().Add(notice))
		if notice > longestNotice(chain) || ctx.Err() != nil {
			return round
		}
		c.ClockLag(ctx) // so that the lock need not wait for it
		_, err := c.Seal(ctx, round)
		if errors.Is(err, client.ErrNotYet) {
			delay.Sleep(ctx, chain.Period()/8)
		} else if err != nil || round == secrecy.FirstAfter(chain, time.Now().Add(notice)) {
			return round // the lock reports a failure
		}
	}
}

// maxLocked leaves room for a locked file's own bytes, so that unlock can read whatever lock has written.
const maxLocked = 500 << 20

func unlockCommand() *cobra.Command {
	var f getFlags
	var round uint64
	var label string
	cmd := &cobra.Command{
		Use:   "unlock --url URL --chain HASH --round N --label TEXT LOCKED",
		Short: "Open a locked file with its round, and print what it holds",
		Long: `Take --round and --label from the rules of the auction or game. A file that is
for another round or label is refused, so that nobody can hand in a rival's bid.

Exit status 1 means that the file is refused; 2, that it could not be tried.`,
		Args: cli.OneFile("locked file"),
	}
	f.AddFlags(cmd)
	addLockFlags(cmd, &round, &label)
	cmd.Flags().BoolVar(&f.wait, "wait", false, "wait for the round if it does not exist yet")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := cli.ReadDocument(args[0])
		if err != nil {
			return err
		}
		header, err := lock.Inspect(file)
		if err != nil {
			return cli.FileVerdict(args[0], err)
		} else if round == 0 {
			return fmt.Errorf("%w; the file says that it is for round %d", errNoRound, header.Round)
		}
		if err := f.Choose(cli.ForRounds); err != nil { // as lock does; a bidder must not choose the chain
			return err
		}
		chain, err := cli.ChainFlag(f.Chain)
		if err != nil {
			return err
		}
		if err := header.Check(beacon.Hash(chain), round, label); history.IsLie(err) || errors.Is(err, beacon.ErrWrongChain) {
			return cli.FileVerdict(args[0], err)
		} else if err != nil {
			return err
		}
		opened, err := f.numbered(cmd.Context(), round)
		if err != nil {
			return err
		}
		contents, err := lock.Unlock(opened, label, file)
		if err != nil {
			return cli.FileVerdict(args[0], err)
		}
		_, err = cmd.OutOrStdout().Write(contents)
		return err
	}
	return cmd
}
