package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/lab/chaos/rig"
	"tallyglass.example/tallyglass/lab/fake/longchain"
)

func longChainCommand() *cobra.Command {
	var c longchain.Config
	cmd := &cobra.Command{
		Use:   "longchain --dir DIR",
		Short: "Lay out a devnet that has millions of rounds behind it",
		Long: `Make keys, a genesis in the past, and every round that is due since, with valid
proofs. "tallyglass devnet --dir DIR" then starts the members, who go on from there.
Start them soon, since they first have to open the rounds that fell due meanwhile.

By default a block is 30 rounds, as at 120 members, and a full member's
store takes 2.5 GB. Members that run fetch what they lack, so each grows to that.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if c.Dir == "" || c.Rounds == 0 || c.Full < 0 || c.Full > c.Members {
				return errors.New("give a --dir, some --rounds, and a --full from 0 to --members")
			}
			if c.Claims < 0 || c.Claims > registry.MaxClaims {
				return fmt.Errorf("--claims must be 0 to %d", registry.MaxClaims)
			}
			if _, err := rig.Prepare(cmd.Context(), &c.Config); err != nil {
				return err
			}
			every := rate.Sometimes{Interval: 5 * time.Second}
			c.Progress = func(round uint64) {
				every.Do(func() { fmt.Fprintf(cmd.ErrOrStderr(), "round %d of %d\n", round, c.Rounds) })
			}
			net, err := longchain.Make(cmd.Context(), c)
			if err != nil {
				return err
			}
			defer net.Close()
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s/bin/tallyglass devnet --dir %[1]s\n", net.Dir)
			return err
		},
	}
	flags := cmd.Flags()
	rig.AddFlags(flags, &c.Config)
	for name, value := range map[string]string{"members": "4", "rounds-per-epoch": "2", "epochs-per-block": "15"} {
		cobra.CheckErr(flags.Set(name, value))
		flags.Lookup(name).DefValue = value
	}
	cobra.CheckErr(flags.MarkHidden("warmup"))
	flags.Uint64Var(&c.Rounds, "rounds", 5_000_000, "how many rounds lie in the past")
	flags.Uint64Var(&c.WithShares, "with-shares", 200_000, "how many of the newest have transcripts and shares, at 4 KB each")
	flags.IntVar(&c.Claims, "claims", 0, "how many claims each block holds")
	flags.IntVar(&c.Full, "full", 1, "how many members hold them all; the others hold the newest 512")
	return cmd
}
