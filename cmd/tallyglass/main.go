// Tallyglass is a public randomness beacon: its members, its mirrors and the
// tools of its readers. Run "tallyglass help" for the commands.
//
// Files in this folder hold flags and messages only. An error is one line that
// says what to do. Exit status 1 means that something was checked and is
// invalid; 2 means misuse, or that the work could not be done; 3 means that
// a draw has no fault, but is not shown to be fair.
//
// The next line lets --tls-ca add to the system's certificate authorities. Without that flag it does nothing.
//
//go:debug x509usefallbackroots=1
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/cli/draws"
	"tallyglass.example/tallyglass/internal/ops/change"
)

func main() {
	outlastReaders()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second Ctrl-C ends even a command that is blocked, and cannot see the first.
	context.AfterFunc(ctx, func() { signal.Reset(os.Interrupt) })
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	} else if onlyLostReader(err) {
		os.Exit(128 + int(syscall.SIGPIPE)) // as a shell reports that signal
	}
	fmt.Fprintln(os.Stderr, "tallyglass:", strings.Join(strings.Fields(err.Error()), " "))
	if cli.IsInvalid(err) || errors.Is(err, change.ErrRefused) {
		os.Exit(1)
	}
	if errors.As(err, new(*draw.UnprovenError)) || cli.IsPending(err) {
		os.Exit(3)
	}
	os.Exit(2)
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "tallyglass",
		Short:         "A public randomness beacon that no minority of its operators can steer",
		SilenceErrors: true,
		SilenceUsage:  true,

		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkFlags(cmd, os.Args[1:]); err != nil {
				return err
			}
			return applySettings(cmd)
		},
	}
	addSettingsFlags(root)
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %q", err, cmd.CommandPath()+" --help")
	})
	root.AddCommand(
		// Readers.
		getCommand(),
		watchCommand(),
		exportCommand(),
		verifyCommand(),
		draws.Command(),
		draws.TicketCommand(),
		gameCommand(),
		matchCommand(),
		lockCommand(),
		unlockCommand(),

		// Mirrors.
		mirrorCommand(),
		relayCommand(),
		keeperCommand(),
		auditCommand(),

		// Members.
		memberCommand(),
		resumeCommand(),
		keygenCommand(),
		keysCommand(),
		genesisCommand(),
		peersCommand(),
		restoreCommand(),
		devnetCommand(),

		// Changes of keys and members.
		renewCommand(),
		motionCommand(),
		signCommand(),
		collectCommand(),
		submitCommand(),

		// Operators of either.
		setupCommand(),
		awaitClockCommand(),
		healthCommand(),
		statusCommand(),
		doctorCommand(),
		evidenceCommand(),
		versionCommand(),
	)
	return root
}
