package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/member/evidence"
)

func evidenceCommand() *cobra.Command {
	var genesis, hash string
	cmd := &cobra.Command{
		Use:   "evidence --genesis FILE PROOF",
		Short: "Check, offline, a proof that a member misbehaved",
		Long: `Check a proof that a member signed two ballots for one step, or a dealing that
fails the public check. Members keep such proofs in evidence/ under their --dir,
list them in "tallyglass status", and serve them at /v1/evidence/NAME.
If the members or their keys have ever changed, give --lineage.`,
		Args:   cli.OneFile("proof"),
		PreRun: cli.Offline,
		RunE: func(cmd *cobra.Command, args []string) error {
			chain, err := cli.TrustedGenesis(genesis, hash, cmd.Flags().Changed("chain"))
			if err != nil {
				return err
			}
			if err := cli.ExtendByFlag(cmd, chain); err != nil {
				return err
			}
			data, err := cli.ReadDocument(args[0])
			if err != nil {
				return err
			}
			finding, err := evidence.Verify(chain, data)
			if err != nil {
				return cli.Verdict(err)
			}
			return cli.PrintResult(cmd, cli.Object{"chain": chain.Hash(), "proved": fmt.Sprint(finding)},
				fmt.Sprintf("proved: on chain %v, %s\n", chain.Hash(), finding))
		},
	}
	cmd.Flags().StringVar(&genesis, "genesis", "", "the chain's genesis `FILE`")
	cmd.Flags().StringVar(&hash, "chain", "", "refuse a genesis that does not have this `HASH`")
	cli.AddLineageFlag(cmd)
	cli.AddJSONFlag(cmd)
	return cmd
}
