package main

import (
	"context"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

// sourceFlags name a range of history, and the servers from which it is read unchecked.
type sourceFlags struct {
	chain, genesis string
	urls           []string
	pinned         bool // --chain was given, even if empty
	rangeFlags
}

func (f *sourceFlags) addSourceFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.chain, "chain", "", "the chain's `HASH`, from a source that you trust")
	cmd.Flags().StringSliceVar(&f.urls, "url", nil, "a server's `URL`; more are asked for what it lacks")
}

func (f *sourceFlags) server(ctx context.Context) (audit.Remote, error) {
	servers, err := serversFlag("--url", f.urls)
	if err != nil {
		return audit.Remote{}, err
	}
	if f.genesis != "" {
		chain, err := trustedGenesis(f.genesis, f.chain, f.pinned)
		return audit.NewRemote(chain, servers...), err
	}
	hash, err := chainFlag(f.chain)
	if err != nil {
		return audit.Remote{}, err
	}
	chain, err := upstream.Patiently(ctx, func() (*spec.Chain, error) { return upstream.FindChain(ctx, servers, hash) })
	if err != nil {
		return audit.Remote{}, noChainFound(err)
	}
	return audit.NewRemote(chain, servers...), nil
}
