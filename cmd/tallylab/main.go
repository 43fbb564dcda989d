// Tallylab measures and attacks the beacon. Nothing of it is linked into the
// product. Run "tallylab help" for the commands.
//
// Exit status 1 means that a promise was broken; 2 means that an experiment
// could not be done.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// errBroken ends a command that has printed which promises were broken.
var errBroken = errors.New("a promise was broken")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "tallylab:", err)
	if errors.Is(err, errBroken) {
		os.Exit(1)
	}
	os.Exit(2)
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "tallylab",
		Short:         "Measure and attack a Tallyglass beacon",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(
		benchCommand(),
		biasCommand(),
		drawsCommand(),
		loadCommand(),
		oldReadsCommand(),
		floorCommand(),
		clientsCommand(),
		crowdCommand(), floodCommand(),
		originCommand(),
		parkedCommand(),
		longChainCommand(),
		chaosCommand(),
		recordCommand(),
		checkCommand(),
		memberCommand(),
		yearsCommand(),
	)
	return root
}

// printResult writes a result's table. With asJSON the table goes to standard
// error, and the result as JSON to standard output.
func printResult(cmd *cobra.Command, result interface{ Print(io.Writer) }, asJSON bool) error {
	if !asJSON {
		result.Print(cmd.OutOrStdout())
		return nil
	}
	result.Print(cmd.ErrOrStderr())
	return printJSON(cmd.OutOrStdout(), result)
}

func printJSON(w io.Writer, v any) error {
	out := json.NewEncoder(w)
	out.SetIndent("", "  ")
	return out.Encode(v)
}
