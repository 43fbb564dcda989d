package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/version"
	"tallyglass.example/tallyglass/internal/upstream"
)

type restoreFlags struct {
	config, genesis, dir string
	from                 []string
	recent               bool
}

func restoreCommand() *cobra.Command {
	var f restoreFlags
	cmd := &cobra.Command{
		Use:   "restore --from URL [--config FILE | --genesis FILE --dir DIR]",
		Short: "Refill a member's data folder from mirrors, and check all that they give",
		Long: `Restore fetches whatever the data folder of a stopped member lacks, the newest
first. Each record is checked against the genesis before it is stored. Since retired
keys still make valid signatures, over half of the servers must confirm the newest.
What the folder holds is read too, and only a record with a wrong checksum is
replaced, so use "tallyglass audit" on a folder that somebody else gave you.
You may stop it at any time, and run it again to go on.

Years of history take hours, and the member need not wait. Restore with --recent,
which takes seconds, and start it with --restore-from to fetch the rest as it runs.

It waits up to a minute for each server to say how far it reaches, and names those
that did not. Exit status 0 means that the folder lacks nothing that the others
showed; 1, that it does, and a server gave a wrong answer for it; 2, that the work
could not be finished.`,
		Example: `  tallyglass restore --config /etc/tallyglass/tallyglass.toml --from https://mirror.example.org`,
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&f.from, "from", nil,
		"the `URL` of a mirror or member; repeat it (default: the member's restore-from)")
	flags.StringVar(&f.config, "config", "",
		"the member's TOML `FILE`, for the flags that are not given (default $TALLYGLASS_CONFIG, or the installed one)")
	flags.StringVar(&f.genesis, "genesis", "", "the genesis `FILE`")
	flags.StringVar(&f.dir, "dir", "", "the member's data `DIR`")
	// Fetching only the recent past took 1.0 and 1.8 s, where the rest took 229 and 271 s. It is off because it leaves
	// the past missing. Turn it on to end a halt soon, and let the member's restore-from fetch the rest. See
	// journal/refilling-from-mirrors.md.
	flags.BoolVar(&f.recent, "recent", false, "stop as soon as the member has what it needs to take part")
	cli.AddJSONFlag(cmd)
	return cmd
}

// applyMemberSettings takes the flags that were not given from the member's own settings.
func (f *restoreFlags) applyMemberSettings() error {
	member, err := memberSettings(f.config)
	if err != nil {
		return err
	}
	f.genesis, f.dir = cmp.Or(f.genesis, member.genesis), cmp.Or(f.dir, member.Dir)
	if len(f.from) == 0 {
		f.from = member.restoreFrom
	}
	switch {
	case len(f.from) == 0:
		return errors.New("name a mirror with --from")
	case f.genesis == "" || f.dir == "":
		return errors.New("name the member's settings with --config, or give --genesis and --dir")
	}
	return nil
}

func (f *restoreFlags) run(cmd *cobra.Command) (err error) {
	if err := f.applyMemberSettings(); err != nil {
		return err
	}
	servers, err := cli.ServersFlag("--from", f.from)
	if err != nil {
		return err
	}
	chain, err := ceremony.LoadGenesis(f.genesis)
	if err != nil {
		return err
	}
	// Before the folder is touched, so that a mistake leaves nothing behind.
	if _, err := upstream.FindChain(cmd.Context(), servers, chain.Hash()); err != nil {
		return fmt.Errorf("no server gives chain %v: %w; check --from and --genesis", chain.Hash(), err)
	}
	log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	history, err := f.open(chain, log)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, history.Close()) }()

	fetcher := fetch.New(fetch.Config{
		Chain: chain, Store: history, Servers: servers, Cores: runtime.GOMAXPROCS(0),
		Log: log, Failed: fetch.WarnOf(log),
	})
	if err := fetcher.Restore(cmd.Context(), f.recent); err != nil {
		return explainRestore(fetcher, err)
	}
	head, lacking, unheard := history.Head(), fetcher.Lacking(), fetcher.Unheard()
	text := fmt.Sprintf("chain       %v\nnewest      round %d, and block %d\n", chain.Hash(), head.Round, head.Certified)
	return cli.PrintResult(cmd, cli.Object{"chain": chain.Hash(), "round": head.Round, "block": head.Certified,
		"missing": lacking, "unheard": cli.OrEmpty(unheard), "only_recent": f.recent}, text+f.describeGaps(lacking, unheard))
}

// describeGaps says "nothing" alone only if every server was heard and every record was read.
func (f *restoreFlags) describeGaps(lacking string, unheard []string) string {
	var unchecked string
	for _, url := range unheard {
		unchecked += "unchecked   " + url + " did not say how far it reaches, and may hold newer rounds\n"
	}
	if f.recent {
		unchecked += "unchecked   the older records in the folder, which --recent does not read\n"
	}
	switch {
	case lacking != "":
		return "missing     " + lacking + "\n" + unchecked +
			"next        start the member with --restore-from, to fetch those as it runs\n"
	case unchecked != "":
		return "missing     nothing that is known\n" + unchecked
	}
	return "missing     nothing\n"
}

func (f *restoreFlags) open(chain *spec.Chain, log *slog.Logger) (*store.Store, error) {
	if err := version.ClaimDir(f.dir); err != nil {
		return nil, err
	}
	history, err := store.Open(filepath.Join(f.dir, "store"), chain, log)
	if errors.Is(err, store.ErrInUse) {
		return nil, fmt.Errorf("%s is in use; stop its member first, "+
			"or restart that with --restore-from, which does this work as it runs", f.dir)
	}
	return history, err
}

func explainRestore(fetcher *fetch.Fetcher, err error) error {
	var why string
	switch {
	case errors.Is(err, context.Canceled):
		why = "it was interrupted; run it again to go on"
	case errors.Is(err, fetch.ErrUnconfirmed):
		why = err.Error() + "; run it again, and name only servers that are up to date and that you trust"
	case errors.As(err, new(fetch.Incomplete)):
		why = err.Error() + "; run it again with another --from"
	case errors.Is(err, spec.ErrConflict):
		return cli.Invalid(err)
	default:
		return err
	}
	member := "the member can take part with what was restored"
	if !fetcher.HasRecent() {
		member = "the member lacks recent blocks, and needs them from another member or mirror"
	}
	explained := fmt.Errorf("still missing: %s; %s; %s", cmp.Or(fetcher.Lacking(), "nothing known"), why, member)
	if history.IsLie(err) {
		return cli.Invalid(explained)
	}
	return explained
}
