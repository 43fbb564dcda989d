package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/sys/host"
)

type relayFlags struct {
	urls  []string
	calls callFlags
	servingFlags
}

func relayCommand() *cobra.Command {
	var f relayFlags
	cmd := &cobra.Command{
		Use:   "relay --chain HASH --url URL",
		Short: "Verify a chain and serve it nearby, with no disk",
		Long: `A relay serves a mirror's API and page to a data centre, a website or one machine.
It verifies everything against the chain's hash before it serves it. It keeps
the last minutes in memory, and fetches older history when a reader asks for it.

Name several mirrors or other relays, of different operators. Each round comes from the
quickest. At a start it waits until over half of them, or a pinned one, confirm what it takes.

With --calls it also rolls dice, deals matches, and runs draws and tickets for programs on
its own machine, in any language. docs/guides/other-languages.md lists those calls.`,
		Example: "  tallyglass relay --chain HASH --url https://a.example,https://b.example,https://c.example",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd.Context()) },
	}
	cmd.Flags().StringSliceVar(&f.urls, "url", nil, "the `URL` of a mirror or relay to follow; repeat it")
	f.calls.addFlags(cmd)
	f.servingFlags.addFlags(cmd)
	configurable(cmd, "relay", "genesis", "tls-cert", "tls-key", "office", "keeper")
	return cmd
}

func (f *relayFlags) run(ctx context.Context) error {
	c, err := f.config()
	if err != nil {
		return err
	} else if len(f.urls) == 0 && f.pinned == "" {
		return errors.New("name the mirrors to follow with --url")
	}
	if err := f.follow(&c, "--url", f.urls); err != nil {
		return err
	}
	l, err := f.calls.listen()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	registry := host.Registry("relay", nil)
	f.calls.metrics = registry
	if l != nil {
		group.Go(func() error { return f.calls.serve(ctx, l, c, f.urls, f.pinned) })
	}
	group.Go(func() error { return f.serve(ctx, c, registry) })
	return group.Wait()
}
