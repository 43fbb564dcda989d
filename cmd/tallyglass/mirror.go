package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/mirror"
	"tallyglass.example/tallyglass/internal/sys/host"
)

type mirrorFlags struct {
	dir, keepShares       string
	upstreams, organisers []string
	retired               bool
	end                   mirror.End
	servingFlags
}

func mirrorCommand() *cobra.Command {
	var f mirrorFlags
	cmd := &cobra.Command{
		Use:   "mirror --chain HASH --upstream URL --dir DIR",
		Short: "Copy a chain, verify it, and serve it to readers",
		Long: `A mirror holds no secret. It follows all its upstreams at once, members or other
mirrors, and stores the first answer that verifies against the chain's hash.

Retired keys still make valid signatures. So at a start, and after a long halt, it waits
until over half of its upstreams, or the one that you --pin, confirm what it takes. Name
over twice as many operators as may be faulty, which is 79 for 120 members, and pin your
own member. Dead, slow or lying ones then cannot hold it up.

With --retired and no upstream, it serves a chain that has ended, and says that nothing
lies beyond it. No folder can show where a chain ended, so give --last-round and
--last-sealed too. The mirror refuses a folder that stops short of either.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd.Context()) },
	}
	f.addFlags(cmd)
	return cmd
}

func (f *mirrorFlags) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringSliceVar(&f.upstreams, "upstream", nil, "the `URL` of a member or mirror to follow; repeat it")
	// A listed organiser's claims are handed on before all others. A mirror's part in that gain was not measured by
	// itself. Nobody is listed by default, since that is the operator's choice. List the same keys as at your member.
	// See journal/registering-in-blocks.md.
	flags.StringSliceVar(&f.organisers, "organiser", nil, cli.OrganiserHelp)
	// A retired mirror keeps an ended chain's draws checkable with no upstream, a gain that has no figure. It is off so
	// that a forgotten upstream is an error, and not a mirror that never moves. Turn it on once the chain has ended and
	// the mirror holds all of it. See journal/real-lists.md.
	flags.BoolVar(&f.retired, "retired", false, "follow nobody, and serve the history in --dir of a chain that has ended")
	flags.Uint64Var(&f.end.Round, "last-round", 0, "with --retired: the newest `ROUND` that any server ever had")
	flags.Uint64Var(&f.end.Sealed, "last-sealed", 0, "with --retired: the newest `ROUND` whose seal any server ever had")
	flags.StringVar(&f.dir, "dir", "", "the `FOLDER` for history")
	// Dropping old shares saves most of the disk: with 90d they take 22 GB, where five years of history take 0.56 TB
	// (both calculated). It is off because audits and members' restores need shares. Turn it on at a mirror that only
	// serves readers. See journal/storage-layout.md.
	flags.StringVar(&f.keepShares, "keep-shares", "forever", "keep encrypted shares for this `TIME`, such as 90d or 12h")
	f.servingFlags.addFlags(cmd)
	configurable(cmd, "mirror", "dir", "genesis", "tls-cert", "tls-key", "keeper")
}

func (f *mirrorFlags) config() (c mirror.Config, err error) {
	c, err = f.servingFlags.config()
	if err != nil {
		return c, err
	}
	c.Dir, c.End = f.dir, f.end
	if err := f.follow(&c, "--upstream", f.upstreams); err != nil {
		return c, err
	}
	switch {
	case len(c.Upstreams) == 0 && !f.retired:
		return c, errors.New("name a member or mirror to follow with --upstream, or give --retired if the chain has ended")
	case len(c.Upstreams)+len(f.archives) > 0 && f.retired:
		return c, errors.New("a mirror of a retired chain follows nobody; " +
			"leave out --retired, or else --upstream, --pin and --archive")
	case f.retired && (f.end.Round == 0 || f.end.Sealed == 0):
		return c, errors.New("say where the chain ended with --last-round and --last-sealed; " +
			"take the highest numbers that any operator has, since this folder may be old")
	case !f.retired && f.end != mirror.End{}:
		return c, errors.New("--last-round and --last-sealed are for a chain that has ended; give them only with --retired")
	case f.dir == "":
		return c, errors.New("name a folder for history with --dir")
	}
	c.Organisers, err = cli.OrganisersFlag(f.organisers)
	if err != nil {
		return c, err
	}
	c.KeepShares, err = keepFlag(f.keepShares)
	return c, err
}

func (f *mirrorFlags) run(ctx context.Context) error {
	if f.holdsGenesis() {
		f.genesis = "" // checking its keys again would be most of a restart
	}
	c, err := f.config()
	if err != nil {
		return err
	}
	return f.serve(ctx, c, host.Registry("mirror", map[string]string{"data": f.dir}))
}

// holdsGenesis reports whether the mirror's folder has the very bytes of --genesis. A failure shows in loading.
func (f *mirrorFlags) holdsGenesis() bool {
	if given, err := os.Stat(f.genesis); err != nil || !given.Mode().IsRegular() { // a pipe can be read only once
		return false
	}
	given, _ := os.ReadFile(f.genesis)
	held, _ := os.ReadFile(filepath.Join(f.dir, "genesis.json"))
	return len(held) > 0 && bytes.Equal(given, held)
}

// keepFlag reads --keep-shares. A mirror takes 0 for "forever", so "0" becomes a nanosecond.
func keepFlag(text string) (time.Duration, error) {
	if text == "forever" {
		return 0, nil
	}
	keep, err := time.ParseDuration(text)
	if number, ok := strings.CutSuffix(text, "d"); ok {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		keep = time.Duration(days) * 24 * time.Hour
	}
	if err != nil || keep < 0 {
		return 0, fmt.Errorf(`--keep-shares takes "forever" or a time such as 90d or 12h, not %q`, text)
	}
	if strings.TrimLeft(text, "+.0123456789") == "m" {
		return 0, fmt.Errorf("--keep-shares %s could mean minutes or months, and dropped shares are gone; "+
			"give days, hours or seconds, such as 180d", text)
	}
	return max(keep, 1), nil
}
