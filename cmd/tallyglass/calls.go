package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/calls"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/cli/draws"
	"tallyglass.example/tallyglass/internal/mirror"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// callFlags make a relay answer the libraries' calls, for programs in other languages.
type callFlags struct {
	address, office string
	metrics         prometheus.Registerer
}

func (f *callFlags) addFlags(cmd *cobra.Command) {
	// Calls give any language hundreds of times the results a second that running a command for each does. They are off
	// because they take a second port. Turn them on at a relay beside your own program. See journal/other-languages.md.
	cmd.Flags().StringVar(&f.address, "calls", "", "answer calls for dice, draws and tickets at a loopback `HOST:PORT`")
	// An office lets calls register draws, a gain that has no figure. It is off because it needs a disk, and lets every
	// program on the machine use its key. Turn it on to give out tickets. See journal/other-languages.md.
	cmd.Flags().StringVar(&f.office, "office", "", "let calls give out tickets, with the key and batches in this `FOLDER`")
}

// listen returns nil if calls are off.
func (f *callFlags) listen() (net.Listener, error) {
	if f.address == "" && f.office != "" {
		return nil, errors.New("--office needs --calls")
	} else if f.address == "" {
		return nil, nil
	}
	l, err := calls.Listen(f.address)
	if err != nil {
		return nil, fmt.Errorf("--calls: %w", err)
	}
	return l, nil
}

// serve asks the relay's own mirrors, and not the relay, since a draw needs over half of them to confirm its block.
// Until it has the chain, calls wait in the listener's queue.
func (f *callFlags) serve(ctx context.Context, l net.Listener, relay mirror.Config, urls []string, pin string) error {
	options := []client.Option{cli.LogFaults(cli.IsUnconfirmed, "a call is waiting for confirmations")}
	if pin != "" {
		options = append(options, client.WithPinned(pin))
	}
	for ; ctx.Err() == nil; delay.Sleep(ctx, time.Second) {
		c, err := client.Dial(ctx, beacon.Hash(relay.Hash), urls, options...)
		if err == nil {
			_, err = c.Lookahead(ctx) // which an office needs
		}
		if err == nil {
			return f.answer(ctx, l, c)
		}
		relay.Log.Debug("calls wait for the chain", "why", err) // the relay warns of the same
	}
	return nil
}

func (f *callFlags) answer(ctx context.Context, l net.Listener, c *client.Client) error {
	if f.office == "" {
		return calls.New(c, nil, nil).Serve(ctx, l)
	}
	organiser, office, err := draws.OpenOffice(ctx, c, f.office, os.Stderr)
	if err != nil {
		return err
	}
	defer office.Close()
	f.metrics.MustRegister(calls.OfficeMetrics(office)...)
	return calls.New(c, organiser, office).Serve(ctx, l)
}
