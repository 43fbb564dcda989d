package bias

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/spec"
)

// maxSockets is how many links one process keeps. Systems commonly allow a process
// some tens of thousands of files, and 79 colluders of 240 have 25,438 links.
const maxSockets = 16_000

// A part describes the colluders that one process plays.
type part struct {
	Genesis   string
	Keys      map[int]string // the folder of every colluder's
	Listen    map[int]string // the address of each of this part's
	Addresses []string       // of all members
	Rigged    bool
	Log       string
}

// split divides a host's colluders evenly among as few processes as can hold their links.
func split(n int, colluders []int) [][]int {
	most := maxSockets / (2 * (n - spec.Faults(n)))
	parts := max(1, (len(colluders)+most-1)/most)
	return slices.Collect(slices.Chunk(colluders, max(1, (len(colluders)+parts-1)/parts)))
}

// run attacks until ctx ends.
func (p part) run(ctx context.Context) error {
	chain, err := ceremony.LoadGenesis(p.Genesis)
	if err != nil {
		return err
	}
	pooled := map[int]*keys.Private{}
	for member, folder := range p.Keys {
		if pooled[member], err = keyfolder.LoadKeys(folder); err != nil {
			return err
		}
	}
	listeners := map[int]net.Listener{}
	for member, address := range p.Listen {
		if listeners[member], err = net.Listen("tcp", address); err != nil {
			return err
		}
		defer listeners[member].Close()
	}
	file, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	c, err := newCoalition(newAttacker(chain, pooled), listeners, p.Addresses, newLogbook(file))
	if err == nil {
		c.rigged = p.Rigged
		err = c.run(ctx)
	}
	return errors.Join(err, file.Close())
}

// spawn runs the part as "bias part" of this program, and returns its process ID.
func (p part) spawn(ctx context.Context, g *errgroup.Group, stderr io.Writer) (int, error) {
	program, err := os.Executable()
	if err != nil {
		return 0, err
	}
	cmd := exec.CommandContext(ctx, program, "bias", "part")
	input, err := cmd.StdinPipe()
	if err != nil {
		return 0, err
	}
	cmd.Stderr, cmd.Cancel = stderr, input.Close
	if err := cmd.Start(); err != nil {
		return 0, err
	}
	g.Go(func() error {
		if err := cmd.Wait(); ctx.Err() == nil {
			return fmt.Errorf("a part of the coalition has ended: %v", err)
		}
		return nil
	})
	return cmd.Process.Pid, json.NewEncoder(input).Encode(p)
}

// RunPart plays the part of a coalition that input describes. It ends with its
// input, and so with the process that started it.
func RunPart(ctx context.Context, input io.Reader) error {
	var p part
	if err := json.NewDecoder(input).Decode(&p); err != nil {
		return fmt.Errorf("reading the part: %w", err)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		_, _ = io.Copy(io.Discard, input)
		stop()
	}()
	return p.run(ctx)
}
