package main

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/sys/host"
	"tallyglass.example/tallyglass/internal/upstream"
)

type relayFlags struct {
	urls   []string
	pinned string
	calls  callFlags
	servingFlags
}

func relayCommand() *cobra.Command {
	var f relayFlags
	cmd := &cobra.Command{
		Use:   "relay --chain HASH --url URL",
		Short: "Verify a chain and serve it nearby, with no disk",
		Long: `A relay serves a mirror's API and page to a data centre, a website or one machine.
It trusts only the chain's hash, and verifies everything before it serves it. It keeps
the last minutes in memory, and fetches older history when a reader asks for it.

Name several mirrors or other relays, of different operators. Each round comes from the
quickest. At a start it waits until over half of them, or a pinned one, confirm what it takes.

With --calls it also rolls dice, deals matches and checks tickets for programs on its own
machine, in any language. docs/guides/other-languages.md lists those calls.`,
		Example: "  tallyglass relay --chain HASH --url https://a.example,https://b.example,https://c.example",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd.Context()) },
	}
	cmd.Flags().StringSliceVar(&f.urls, "url", nil, "the `URL` of a mirror or relay to follow; repeat it")
	// A pin lets a relay start while most of its list is down, a gain that has no figure. It is off because only the
	// operator knows whom to trust. Pin a mirror that you run. See journal/relay.md.
	cmd.Flags().StringVar(&f.pinned, "pin", "", "the `URL` of a trusted mirror, which counts for a majority")
	f.calls.addFlags(cmd)
	f.servingFlags.addFlags(cmd)
	configurable(cmd, "relay", "genesis", "tls-cert", "tls-key", "office")
	return cmd
}

func (f *relayFlags) run(ctx context.Context) error {
	c, err := f.config()
	if err != nil {
		return err
	} else if len(f.urls) == 0 && f.pinned == "" {
		return errors.New("name the mirrors to follow with --url")
	}
	c.Upstreams, err = serversFlag("--url", f.urls)
	if err != nil {
		return err
	}
	if f.pinned != "" {
		pinned, err := serversFlag("--pin", []string{f.pinned})
		if err != nil {
			return err
		}
		c.Pinned = pinned[0].URL
		isPinned := func(s *upstream.Server) bool { return s.URL == c.Pinned }
		c.Upstreams = append(pinned, slices.DeleteFunc(c.Upstreams, isPinned)...)
	}
	l, err := f.calls.listen()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	if l != nil {
		group.Go(func() error { return f.calls.serve(ctx, l, c, f.urls, f.pinned) })
	}
	group.Go(func() error { return f.serve(ctx, c, host.Registry("relay", nil)) })
	return group.Wait()
}
