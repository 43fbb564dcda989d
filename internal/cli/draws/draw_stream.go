package draws

import (
	"io"
	"math"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
)

func drawStreamCommand() *cobra.Command {
	var f drawVerifyFlags
	var size uint64
	cmd := &cobra.Command{
		Use:   "stream --chain HASH --plan HASH receipt.json",
		Short: "Write the raw output of a draw's generator, for statistical tests",
		Long: `Stream checks a receipt as "verify" does, and then writes the bytes from whose
start that draw took its numbers. They go on for as long as they are read:

  tallyglass draw stream --chain HASH --plan HASH receipt.json | dieharder -g 200 -a

Anybody can repeat these bytes, so never use them as keys or passwords.`,
		Args:   cli.OneFile("receipt"),
		PreRun: cli.Offline,
		RunE: func(cmd *cobra.Command, args []string) error {
			if cli.IsTerminal(cmd.OutOrStdout()) {
				return cli.ErrRawOnTerminal
			}
			r, _, err := f.verify(cmd, args[0])
			if err != nil {
				return err
			}
			if !cmd.Flags().Changed("bytes") {
				size = math.MaxInt64
			}
			_, err = io.CopyN(cmd.OutOrStdout(), r.Stream(), int64(min(size, math.MaxInt64)))
			return err
		},
	}
	f.addFlags(cmd)
	cmd.Flags().Uint64Var(&size, "bytes", 0, "stop after `N` bytes (default: never)")
	return cmd
}
