package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/lab/load"
	"tallyglass.example/tallyglass/lab/load/bench"
	"tallyglass.example/tallyglass/lab/load/leases"
)

// addLeases gives the bench command its flags for a crowd with leases. It must come after RunE is set.
func addLeases(cmd *cobra.Command, c *bench.Config) {
	crowd, f := &leases.Crowd{Layout: c}, cmd.Flags()
	wanted := f.Bool("leases", false, "the waiters hold datagram leases in place of streams; this needs root")
	f.BoolVar(&crowd.XDP, "xdp", false, "with --leases: the mirrors send with AF_XDP")
	f.IntVar(&crowd.Hold, "hold", load.DefaultList, "with --leases: how many a client holds while rounds come")
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*wanted && (crowd.XDP || f.Changed("hold")) {
			return errors.New("--xdp and --hold need --leases")
		} else if !*wanted {
			return run(cmd, args)
		}
		again := leases.Isolate(cmd.Context(), os.Args[1:]...)
		if again == nil {
			c.Crowd = crowd
			return run(cmd, args)
		}
		again.Stdout, again.Stderr = cmd.OutOrStdout(), cmd.ErrOrStderr()
		err := again.Run()
		if ended, ok := errors.AsType[*exec.ExitError](err); ok {
			os.Exit(ended.ExitCode()) // it has said why
		} else if err != nil {
			return fmt.Errorf("--leases needs root, to make a network namespace: %w", err)
		}
		return nil
	}
}
