package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/ops/export"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

type verifyFlags struct {
	genesis, chain, shares string
	cli.RangeFlags
}

func verifyCommand() *cobra.Command {
	var f verifyFlags
	cmd := &cobra.Command{
		Use:   "verify (--chain HASH [--from WHEN] [--to WHEN] EXPORT | --genesis INFO.json FILE)",
		Short: "Check an export, saved rounds or a transcript, offline",
		Long: `EXPORT is a folder that "tallyglass export" wrote, or the URL at which one is served.
Verify says which rounds it covers, or names a file that is altered, missing or foreign.
It checks every tile or, with --from or --to, only those of these rounds.

FILE, or "-" for standard input, is a round or a transcript as served, or rounds with no
gap, as from "watch --json" or /v1/rounds?from=. Every field is checked. INFO.json is
the body of /v1/info. Unless you trust where that came from, give --chain too.
That proves the value. A FILE holds no seal, so any quorum's certificate passes in it.

If the members or their keys have ever changed, a FILE needs --lineage. The newer it is,
the better: it shows which keys have retired, and can sign no later round.

Exit status 0 means valid; 1, invalid; 2, that the check could not be made.`,
		Args:   cli.OneFile("export, or file of rounds or of a transcript"),
		PreRun: cli.Offline,
		RunE: func(cmd *cobra.Command, args []string) error {
			info, err := os.Stat(args[0])
			if isURL(args[0]) || (err == nil && info.IsDir()) {
				return cli.Verdict(f.verifyExport(cmd, args[0]))
			} else if err != nil && args[0] != "-" {
				return err
			} else if cmd.Flags().Changed("from") || cmd.Flags().Changed("to") {
				return errors.New("--from and --to go only with an export")
			}
			return f.verifyFile(cmd, args[0])
		},
	}
	cmd.Flags().StringVar(&f.genesis, "genesis", "", "the chain's genesis `FILE`, as saved by \"tallyglass get --info\"")
	cmd.Flags().StringVar(&f.chain, "chain", "", "the chain's `HASH`, from a source that you trust")
	cli.AddLineageFlag(cmd)
	f.AddRangeFlags(cmd, "the export's first", "its last")
	cmd.Flags().StringVar(&f.shares, "shares", "", "also check this `FILE` of the epoch's encrypted shares")
	cli.AddJSONFlag(cmd)
	return cmd
}

func isURL(text string) bool {
	return strings.HasPrefix(text, "http://") || strings.HasPrefix(text, "https://")
}

func (f *verifyFlags) verifyFile(cmd *cobra.Command, path string) error {
	chain, err := cli.TrustedGenesis(f.genesis, f.chain, f.chain != "")
	if err != nil {
		return err
	}
	if err := cli.ExtendByFlag(cmd, chain); err != nil {
		return err
	}
	saved := savedRounds{chain: chain}
	if err := saved.verify(path); err != nil {
		return err
	}
	r, last := cli.NewReport(12), saved.last
	if saved.first == last {
		r.Values["valid"], r.Values["round"] = true, last.Number
		r.Say("valid", "round %d", last.Number)
		r.AddChain(chain)
		r.Add("due", last.Due.Format(spec.TimeLayout))
		r.Add("randomness", last.Randomness)
	} else {
		r.AddRounds("valid", chain, saved.first.Number, last.Number)
		r.AddLast(last)
		r.AddChain(chain)
	}
	r.AddSigners(saved.signers.List())
	if saved.dealers != nil {
		r.Values["dealers"] = saved.dealers
		r.Say("dealers", "%s", strings.Join(saved.dealers, " "))
	}
	if f.shares != "" {
		encrypted, err := cli.ReadDocument(f.shares)
		if err != nil {
			return err
		}
		if _, err := chain.VerifyShares(last.Proof.Header, encrypted); err != nil {
			return cli.FileVerdict(f.shares, err)
		}
		r.Values["shares_of_epoch"] = last.Proof.Header.Epoch
		r.Say("shares", "every encrypted share of epoch %d is right", last.Proof.Header.Epoch)
	}
	r.AddRetired(chain, last.Proof.Header)
	return r.Print(cmd)
}

func (f *verifyFlags) verifyExport(cmd *cobra.Command, place string) error {
	e, err := f.openExport(cmd, place)
	if err != nil {
		return err
	}
	if err := cli.ExtendByFlag(cmd, e.Chain); err != nil {
		return err
	}
	from, to, err := f.Rounds(e.Chain)
	if err != nil {
		return err
	}
	oldest, newest := e.Chain.RoundsOf(e.Index)
	from, to = cmp.Or(from, oldest), cmp.Or(to, newest)
	if min(from, to) < oldest || max(from, to) > newest {
		return fmt.Errorf("%s holds only rounds %d to %d, which are due from %s to %s; choose --from and --to among those",
			place, oldest, newest, e.Chain.Due(oldest).Format(spec.TimeLayout), e.Chain.Due(newest).Format(spec.TimeLayout))
	}
	var progress export.Progress
	var signers audit.Signers
	var last *spec.Round
	showTiles(cmd.ErrOrStderr(), &progress, func() {
		last, err = e.CheckRounds(cmd.Context(), from, to, &progress, &signers)
	})
	if err != nil {
		return err
	}
	r := cli.NewReport(12)
	r.AddRounds("valid", e.Chain, from, to)
	r.AddLast(last)
	r.AddChain(e.Chain)
	r.AddSigners(signers.List())
	r.AddRetired(e.Chain, last.Proof.Header)
	if from > oldest || to < newest {
		r.AddUnchecked(fmt.Sprintf("the rest of the export, which says that it holds rounds %d to %d", oldest, newest))
	}
	if isURL(place) {
		r.AddUnchecked("whether the server has other files too, or gives others the same ones")
	}
	return r.Print(cmd)
}

func (f *verifyFlags) openExport(cmd *cobra.Command, place string) (*export.Export, error) {
	hash, err := f.trustedHash()
	if err != nil {
		return nil, err
	} else if f.shares != "" {
		return nil, errors.New("--shares goes only with a file of rounds")
	} else if !isURL(place) {
		return export.Folder{Dir: place, Chain: hash}.Open(cmd.Context())
	}
	server, err := upstream.New(place)
	if err != nil {
		return nil, err
	}
	return export.Site{Server: server, Chain: hash}.Open(cmd.Context())
}

func (f *verifyFlags) trustedHash() (spec.Hash, error) {
	if f.genesis == "" {
		return cli.ChainFlag(f.chain)
	}
	chain, err := cli.TrustedGenesis(f.genesis, f.chain, f.chain != "")
	if err != nil {
		return spec.Hash{}, err
	}
	return chain.Hash(), nil
}
