package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
)

// servers are the flags of the commands that read from a beacon.
type servers struct {
	chain string
	urls  []string
}

func (s *servers) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&s.urls, "url", nil, "a mirror's `URL`; repeat it to survive bad mirrors")
	cmd.Flags().StringVar(&s.chain, "chain", "", "the chain's `HASH`, from a source that you trust")
}

func (s *servers) dial(ctx context.Context, options ...client.Option) (*client.Client, error) {
	if len(s.urls) == 0 {
		return nil, errors.New("name a mirror with --url")
	}
	hash, err := chainFlag(s.chain)
	if err != nil {
		return nil, err
	}
	c, err := client.Dial(ctx, hash, s.urls, options...)
	if err != nil {
		return nil, fmt.Errorf("%w; check --url and --chain", err)
	}
	return c, nil
}

func chainFlag(text string) (hash beacon.Hash, err error) {
	if text == "" {
		return hash, errors.New("give the chain's hash with --chain; take it from the beacon's operators, not from a mirror")
	}
	if err := hash.UnmarshalText([]byte(text)); err != nil {
		return hash, fmt.Errorf("--chain: %w", err)
	}
	return hash, nil
}

func roundArgument(text string) (uint64, error) {
	round, err := strconv.ParseUint(text, 10, 64)
	if err != nil || round == 0 {
		return 0, fmt.Errorf("a round is a number from 1 up, not %q", text)
	}
	return round, nil
}

func oneFile(what string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != 1 {
			return fmt.Errorf("name one %s; see %q", what, cmd.CommandPath()+" --help")
		}
		return nil
	}
}

// offline lets Ctrl-C end a command at once. It has nothing to wind down, and
// may be blocked on its input.
func offline(*cobra.Command, []string) { signal.Reset(os.Interrupt, syscall.SIGTERM) }

// readDocument reads a JSON document from a file, or from standard input for "-".
func readDocument(path string) (_ []byte, err error) {
	const limit = 512 << 20 // the shares of the largest committee fit
	in := os.Stdin
	if path != "-" {
		if in, err = os.Open(path); err != nil {
			return nil, err
		}
		defer in.Close()
	}
	data, err := io.ReadAll(io.LimitReader(in, limit))
	if len(data) == limit {
		return nil, fmt.Errorf("%s is over 512 MiB, which is more than tallyglass reads", path)
	}
	return data, err
}

// verdict marks a refusal by package beacon for exit status 1.
func verdict(err error) error {
	if errors.Is(err, beacon.ErrInvalid) || errors.Is(err, beacon.ErrMalformed) {
		return invalid{err}
	}
	return err
}

// warnings tells why a wait drags on, at most every 10 s for each server.
func warnings() client.Option {
	var mu sync.Mutex
	last := map[string]time.Time{}
	return client.WithReport(func(fault *client.ServerError) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(last[fault.URL]) > 10*time.Second {
			last[fault.URL] = time.Now()
			slog.Warn("no valid answer", "server", fault.URL, "why", fault.Err)
		}
	})
}
