package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/version"
)

type auditFlags struct {
	cli.SourceFlags
	dir, depth string
	afresh     bool
}

// depths are in the order of audit.Depth.
var depths = []string{"proofs", "transcripts", "shares"}

func auditCommand() *cobra.Command {
	var f auditFlags
	cmd := &cobra.Command{
		Use:   "audit --chain HASH (--url URL | --dir DIR)",
		Short: "Verify a whole chain or a range, down to the encrypted shares",
		Long: `Audit repeats every check that the members made, on history from a server or
from the data folder of a stopped member or mirror. It changes nothing.
From --depth transcripts on, it checks the claims that register draws, though
not their signatures, which nobody keeps.

Without --from and --to, it checks all that a server would take from a folder:
the blocks whose rounds are still to come, and every copy of every record.

After an interruption, the same command goes on where it stopped. It notes its
place in your cache folder, and forgets it at a verdict.

Exit status 0 means valid; 1, invalid or damaged; 2, that the check could not be made.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			f.Pinned = cmd.Flags().Changed("chain")
			err := f.run(cmd)
			if errors.Is(err, store.ErrDamaged) {
				return cli.Invalid(fmt.Errorf("%w; if the folder is your own, start its member or mirror, which repairs it; "+
					"if not, run restore and then audit it again", err))

			} else if err != nil && cmd.Context().Err() != nil {
				return errors.New("interrupted; run the same command again to go on")
			} else if errors.Is(err, audit.ErrNotKept) {
				return fmt.Errorf("%w; try a later --from or a lesser --depth", err)
			}
			return err
		},
	}
	f.AddSourceFlags(cmd)
	f.AddRangeFlags(cmd, "1", "the newest")
	cli.AddJSONFlag(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.dir, "dir", "", "a member's or mirror's data `FOLDER`")
	flags.StringVar(&f.Genesis, "genesis", "", "the genesis `FILE` (default: the server's, or the mirror's in --dir)")
	flags.StringVar(&f.depth, "depth", "shares", "how deep: proofs, transcripts or shares")
	flags.BoolVar(&f.afresh, "afresh", false, "begin again, whatever an interrupted run has verified")
	return cmd
}

func (f *auditFlags) run(cmd *cobra.Command) (err error) {
	ctx := cmd.Context()
	a := audit.Audit{Depth: audit.Depth(slices.Index(depths, f.depth)), Signers: new(audit.Signers)}
	run, scope := audit.Audit.Run, cli.NewReport(12)
	whole := f.dir != "" && f.From.Round <= 1 && f.To.Round == 0 && !f.From.IsTime() && !f.To.IsTime()
	switch {
	case a.Depth < 0:
		return fmt.Errorf("--depth is proofs, transcripts or shares, not %q", f.depth)
	case (f.dir == "") == (len(f.URLs) == 0):
		return errors.New("name either a server with --url or a data folder with --dir")
	case f.dir == "":
		var remote audit.Remote
		remote, err = f.Server(ctx)
		if err == nil {
			err = cli.Verdict(remote.Lineage(ctx))
		}
		a.Chain, a.Source = remote.Chain, remote
	default:
		var s *store.Store
		a.Chain, s, err = f.folder(whole)
		if err != nil {
			return err
		}
		defer s.Close()
		a.Source = audit.Folder{Store: s}
		if whole {
			var tips [][]spec.Epoch
			tips, err = s.Survey(ctx)
			err = cli.Verdict(err)
			run = func(a audit.Audit, ctx context.Context) error { return a.RunWhole(ctx, s.Head().Sealed, tips) }
			scope.Values["whole_folder_through_block"] = s.Head().Certified
			scope.Say("folder", "all of it, through block %d", s.Head().Certified)
		} else {
			scope.AddUnchecked("the rest of the folder; leave out --from and --to before you let a server use it")
		}
	}
	if err != nil {
		return err
	}
	a.First, a.Last, err = f.Rounds(a.Chain)
	if err != nil {
		return err
	}
	a.First = max(1, a.First)
	if a.Last == 0 {
		a.Last, err = a.Source.Newest(ctx)
		if err != nil {
			return cli.Verdict(fmt.Errorf("the newest round: %w", err))
		}
	}
	if a.First > a.Last {
		return cli.ErrNoRounds(a.First, a.Last)
	}
	a.Bookmark = f.bookmark(a)
	a.Progress = logProgress(a)
	err = cli.Verdict(run(a, ctx))
	if err == nil || cli.IsInvalid(err) {
		a.Bookmark.Remove()
	}
	if err != nil {
		return err
	} else if through := a.Bookmark.Resumed; through > 0 {
		scope.Values["resumed_after"] = through
		scope.Say("resumed", "after round %d, where an earlier run stopped", through)
	}
	r := cli.NewReport(12)
	r.AddRounds("valid", a.Chain, a.First, a.Last)
	r.AddChain(a.Chain)
	r.AddSigners(a.Signers.List())
	r.Add("depth", f.depth)
	maps.Copy(r.Values, scope.Values)
	r.WriteString(scope.String())
	return r.Print(cmd)
}

// bookmark is shared only by the runs of one audit, by one release. Without a cache folder it has no path.
func (f *auditFlags) bookmark(a audit.Audit) *audit.Bookmark {
	cache, err := os.UserCacheDir()
	if err != nil {
		return new(audit.Bookmark)
	}
	dir, _ := filepath.Abs(f.dir) // a folder is known by its bytes anyway
	if f.dir == "" {
		dir = ""
	}
	job := fmt.Appendf(nil, "%q %v %q %q %d %d %q",
		version.String(), a.Chain.Hash(), f.URLs, dir, a.Depth, a.First, f.To.Text)
	mark := &audit.Bookmark{Path: filepath.Join(cache, "tallyglass", "audits", fmt.Sprintf("%x", sha256.Sum256(job)))}
	if f.afresh {
		mark.Remove()
	}
	return mark
}

// logProgress writes a line every few seconds.
func logProgress(a audit.Audit) func(round uint64) {
	began, every := time.Now(), rate.Sometimes{Interval: 5 * time.Second}
	return func(round uint64) {
		if took := time.Since(began); took > every.Interval {
			pace := float64(round-max(a.First-1, a.Bookmark.Resumed)) / took.Seconds()
			done := 100 * (round - a.First + 1) / (a.Last - a.First + 1)
			left := time.Duration(float64(a.Last-round)/pace) * time.Second
			every.Do(func() {
				slog.Info("verified", "through", round, "of", a.Last, "percent", done, "per_second", int(pace), "left", left)
			})
		}
	}
}

func (f *auditFlags) folder(whole bool) (*spec.Chain, *store.Store, error) {
	if whole { // a server also reads the files beside the store
		// The slash lets the folder itself be named by a link. One that is absent is reported below.
		if err := store.CheckPlain(f.dir + "/"); err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, nil, err
		}
	}
	if forged, err := member.IsMarkedAsForged(f.dir); err != nil {
		return nil, nil, err
	} else if forged { // what retired keys have forged would pass every check
		return nil, nil, fmt.Errorf("%s is marked as forged, by its file \"contradicted\", and no audit can tell "+
			"whether that is true; let no server use it, and restore into an empty folder", f.dir)
	}
	if err := version.CheckDir(f.dir); err != nil {
		return nil, nil, err
	}
	// A genesis from the folder under audit is believed only by its hash.
	path := cmp.Or(f.Genesis, filepath.Join(f.dir, "genesis.json"))
	if _, err := os.Stat(path); err != nil && f.Genesis == "" {
		return nil, nil, fmt.Errorf("%s holds no genesis; check --dir, or name one with --genesis", f.dir)
	}
	chain, err := cli.TrustedGenesis(path, f.Chain, f.Pinned || f.Genesis == "")
	if err != nil {
		return nil, nil, err
	}
	s, err := store.Inspect(filepath.Join(f.dir, "store"), chain, slog.New(slog.DiscardHandler))
	return chain, s, cli.Verdict(err)
}
