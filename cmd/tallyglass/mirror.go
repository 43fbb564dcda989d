package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/mirror"
	"tallyglass.example/tallyglass/internal/sys/host"
)

type mirrorFlags struct {
	chain, genesis, dir, keepShares string
	http, metrics, cert, key        string
	upstreams, organisers, proxies  []string
	retired                         bool
	end                             mirror.End
	limits                          api.Limits
	leases                          leaseFlags
	logging
}

func mirrorCommand() *cobra.Command {
	var f mirrorFlags
	cmd := &cobra.Command{
		Use:   "mirror --chain HASH --upstream URL --dir DIR",
		Short: "Copy a chain, verify it, and serve it to readers",
		Long: `A mirror holds no secret and trusts only the chain's hash. It follows all its
upstreams at once, members or other mirrors, and stores the first answer that
verifies. Give it more than may be faulty, which is 40 for 120 members, with your
own member first. Dead, slow or lying ones then cannot hold it up. But at a start
it waits until the first, or over half of them, confirm what it takes.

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
	f.limits = api.MirrorLimits()
	flags := cmd.Flags()
	flags.StringVar(&f.chain, "chain", "", "the chain's `HASH`, from a source that you trust")
	flags.StringSliceVar(&f.upstreams, "upstream", nil, "the `URL` of a member or mirror to follow; repeat it")
	// A listed organiser's claims are handed on before all others. A mirror's part in that gain was not measured by
	// itself. Nobody is listed by default, since that is the operator's choice. List the same keys as at your member.
	// See journal/registering-in-blocks.md.
	flags.StringSliceVar(&f.organisers, "organiser", nil, organiserHelp)
	// A retired mirror keeps an ended chain's draws checkable with no upstream, a gain that has no figure. It is off so
	// that a forgotten upstream is an error, and not a mirror that never moves. Turn it on once the chain has ended and
	// the mirror holds all of it. See journal/real-lists.md.
	flags.BoolVar(&f.retired, "retired", false, "follow nobody, and serve the history in --dir of a chain that has ended")
	flags.Uint64Var(&f.end.Round, "last-round", 0, "with --retired: the newest `ROUND` that any server ever had")
	flags.Uint64Var(&f.end.Sealed, "last-sealed", 0, "with --retired: the newest `ROUND` whose seal any server ever had")
	flags.StringVar(&f.dir, "dir", "", "the `FOLDER` for history")
	flags.StringVar(&f.genesis, "genesis", "", "the genesis `FILE` (default: ask the upstreams)")
	flags.StringVar(&f.http, "http", "127.0.0.1:8080", "the `HOST:PORT` for readers")
	// As at a member, metrics feed the alerts, a gain that has no figure, and are off because profiles cost CPU. Turn
	// them on in production, at a private address. See journal/running-it.md.
	flags.StringVar(&f.metrics, "metrics", "", "the `HOST:PORT` of /metrics and /debug/pprof/; keep it private")
	// TLS lets pages on HTTPS read the mirror, and keeps those on the path from changing its own page. That gain has no
	// figure. It is off because it needs a certificate, and a proxy in front may do it. Turn it on if readers connect
	// directly. See journal/admission.md for what handshakes cost.
	flags.StringVar(&f.cert, "tls-cert", "", "serve TLS with this PEM `FILE`, which is read again when renewed")
	flags.StringVar(&f.key, "tls-key", "", "the certificate's key `FILE`")
	// Dropping old shares saves most of the disk: with 90d they take 22 GB, where five years of history take 0.56 TB
	// (both calculated). It is off because audits and members' restores need shares. Turn it on at a mirror that only
	// serves readers. See journal/storage-layout.md.
	flags.StringVar(&f.keepShares, "keep-shares", "forever", "keep encrypted shares for this `TIME`, such as 90d or 12h")
	flags.IntVar(&f.limits.Connections, "max-connections", f.limits.Connections, "readers' connections at once")
	// A limit keeps one address from filling the mirror. Its gain was not measured, and a full mirror evicts its largest
	// user anyway. It is off because all readers behind a proxy share one address. Turn it on if readers connect
	// directly. See journal/sharing-a-mirror.md.
	flags.IntVar(&f.limits.PerAddress, "max-per-address", 0,
		"connections from one address (default: no limit, to suit a proxy in front)")
	// Behind a proxy that is not named, one stranger can take every place for look-ups and claims, a loss that has no
	// figure. None is trusted by default, because one that passes the header on unchanged would let strangers pick their
	// networks. Name yours if it sets the header. See journal/bugs/H6-look-ups-behind-nginx.md.
	flags.StringSliceVar(&f.proxies, "proxy", nil,
		"the `ADDRESS` or network of a proxy whose X-Forwarded-For is believed; repeat it")
	f.leases.addFlags(cmd)
	f.logging.addFlags(cmd)
	configurable(cmd, "mirror", "dir", "genesis", "tls-cert", "tls-key")
}

func (f *mirrorFlags) config() (c mirror.Config, err error) {
	c = mirror.Config{Dir: f.dir, Limits: f.limits, End: f.end}
	c.Log, err = f.logger(os.Stderr)
	if err != nil {
		return c, err
	}
	c.Hash, err = chainFlag(f.chain)
	if err != nil {
		return c, err
	}
	switch {
	case len(f.upstreams) == 0 && !f.retired:
		return c, errors.New("name a member or mirror to follow with --upstream, or give --retired if the chain has ended")
	case len(f.upstreams) > 0 && f.retired:
		return c, errors.New("a mirror of a retired chain follows nobody; leave out --upstream or --retired")
	case f.retired && (f.end.Round == 0 || f.end.Sealed == 0):
		return c, errors.New("say where the chain ended with --last-round and --last-sealed; " +
			"take the highest numbers that any operator has, since this folder may be old")
	case !f.retired && f.end != mirror.End{}:
		return c, errors.New("--last-round and --last-sealed are for a chain that has ended; give them only with --retired")
	case f.dir == "":
		return c, errors.New("name a folder for history with --dir")
	case (f.cert == "") != (f.key == ""):
		return c, errors.New("give --tls-cert and --tls-key together")
	case f.limits.Connections < 1 || f.limits.PerAddress < 0:
		return c, errors.New("--max-connections and --max-per-address must be positive")
	}
	if err := addressFlag("--http", f.http); err != nil {
		return c, err
	}
	c.Upstreams, err = serversFlag("--upstream", f.upstreams)
	if err != nil {
		return c, err
	}
	c.Organisers, err = organisersFlag(f.organisers)
	if err != nil {
		return c, err
	}
	c.Proxies, err = proxiesFlag(f.proxies)
	if err != nil {
		return c, err
	}
	c.KeepShares, err = keepFlag(f.keepShares)
	if err != nil {
		return c, err
	}
	if f.cert != "" {
		c.TLS, err = httpd.LoadTLS(f.cert, f.key, c.Log)
		if err != nil {
			return c, fmt.Errorf("%w; check --tls-cert and --tls-key", err)
		}
	}
	if f.genesis != "" {
		c.Chain, err = trustedGenesis(f.genesis, f.chain, true)
	}
	return c, err
}

func (f *mirrorFlags) run(ctx context.Context) error {
	c, err := f.config()
	if err != nil {
		return err
	}
	outlastSignals(c.Log)
	c.Listener, err = net.Listen("tcp", f.http)
	if err != nil {
		return fmt.Errorf("%w; choose another --http", err)
	}
	c.Leases, err = f.leases.open()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	if f.metrics != "" {
		l, err := net.Listen("tcp", f.metrics)
		if err != nil {
			return fmt.Errorf("%w; choose another --metrics", err)
		}
		registry := host.Registry("mirror", map[string]string{"data": f.dir})
		c.Registry = registry
		group.Go(func() error { return api.ServeMetrics(ctx, l, registry) })
	}
	group.Go(func() error { return mirror.Run(ctx, c) })
	return group.Wait()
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
