package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

// SourceFlags name a range of history, and the servers from which it is read unchecked.
type SourceFlags struct {
	Chain, Genesis string
	URLs           []string
	Pinned         bool // --chain was given, even if empty
	RangeFlags
}

func (f *SourceFlags) AddSourceFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.Chain, "chain", "", "the chain's `HASH`, from a source that you trust")
	cmd.Flags().StringSliceVar(&f.URLs, "url", nil, "a server's `URL`; more are asked for what it lacks")
}

func (f *SourceFlags) Server(ctx context.Context) (audit.Remote, error) {
	servers, err := ServersFlag("--url", f.URLs)
	if err != nil {
		return audit.Remote{}, err
	}
	if f.Genesis != "" {
		chain, err := TrustedGenesis(f.Genesis, f.Chain, f.Pinned)
		return audit.NewRemote(chain, servers...), err
	}
	hash, err := ChainFlag(f.Chain)
	if err != nil {
		return audit.Remote{}, err
	}
	chain, err := upstream.Patiently(ctx, func() (*spec.Chain, error) { return upstream.FindChain(ctx, servers, hash) })
	if err != nil {
		return audit.Remote{}, noChainFound(err)
	}
	return audit.NewRemote(chain, servers...), nil
}
