package draws

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/draw/importer"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

var errNoTicket = errors.New("name the ticket to look for with --ticket")

func addIndexFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "index", "",
		"find --ticket at once in this `FILE`, which \"draw commit\" wrote beside the plan, in place of --bets")
}

// writeIndex only warns of a failure, since the draw needs no index.
func writeIndex(path string, list *draw.List, stderr io.Writer) {
	if err := durable.ReplaceShared(path, importer.IndexOf(list), 0o600); err != nil {
		fmt.Fprintf(stderr, "Warning: the bets have no index, so run this command again if you need one: %v\n\n", err)
		return
	}
	fmt.Fprintf(stderr, "Wrote %s, in which --index finds a ticket at once. It holds every bet.\n\n", path)
}

func proveFromIndex(path string, plan *draw.Plan, ticket string) ([]*draw.Proof, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	proofs, err := importer.ProveTicket(plan, file, ticket)
	if errors.Is(err, draw.ErrIndex) {
		return nil, fmt.Errorf(`%s: %w; give --bets instead, or run the same "draw commit" again`, path, err)
	}
	return proofs, err
}
