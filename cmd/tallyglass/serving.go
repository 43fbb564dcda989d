package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/mirror"
	"tallyglass.example/tallyglass/internal/upstream"
)

// servingFlags are those that mirrors and relays have in common.
type servingFlags struct {
	chain, genesis, pinned   string
	http, metrics, cert, key string
	keeper                   string
	proxies, archives        []string
	limits                   api.Limits
	leases                   leaseFlags
	logging
}

func (f *servingFlags) addFlags(cmd *cobra.Command) {
	f.limits = api.MirrorLimits()
	flags := cmd.Flags()
	flags.StringVar(&f.chain, "chain", "", "the chain's `HASH`, from a source that you trust")
	flags.StringVar(&f.genesis, "genesis", "", "the genesis `FILE` (default: ask the upstreams)")
	// A pin lets a server start while most of its list is down or starting too, a gain that has no figure. It is off
	// because only the operator knows whom to trust. Pin a member or mirror that you run. See journal/pins-and-lists.md.
	flags.StringVar(&f.pinned, "pin", "", "the `URL` of a server of your own to follow, whose word counts for a majority")
	flags.StringVar(&f.http, "http", "127.0.0.1:8080", "the `HOST:PORT` for readers")
	// As at a member, metrics feed the alerts, a gain that has no figure, and are off because profiles cost CPU. Turn
	// them on in production, at a private address. See journal/running-it.md.
	flags.StringVar(&f.metrics, "metrics", "", "the `HOST:PORT` of /metrics and /debug/; keep it private")
	// TLS lets pages on HTTPS read the mirror, and keeps those on the path from changing its own page. That gain has no
	// figure. It is off because it needs a certificate, and a proxy in front may do it. Turn it on if readers connect
	// directly. See journal/admission.md for what handshakes cost.
	flags.StringVar(&f.cert, "tls-cert", "", "serve TLS with this PEM `FILE`, which is read again when renewed")
	flags.StringVar(&f.key, "tls-key", "", "the certificate's key `FILE`")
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
	// An archive spares the upstreams reads of old rounds, and gives those that they lack, a gain that has no figure.
	// There is none by default, since only the operator knows one. Name one if you have one. See journal/exports.md.
	flags.StringSliceVar(&f.archives, "archive", nil, "the `URL` of a served export, to read old rounds from; repeat it")
	// A parked stream takes a fraction of the CPU and memory, and outlasts a restart. Parking is off because it needs a
	// privileged service, and has met no real network card. Turn it on for over 150,000 streams. See journal/keeper.md.
	flags.StringVar(&f.keeper, "keeper", "", "experimental: park TLS streams with the keeper at this `SOCKET`")
	f.leases.addFlags(cmd)
	f.logging.addFlags(cmd)
}

func (f *servingFlags) config() (c mirror.Config, err error) {
	c = mirror.Config{Limits: f.limits, Keeper: f.keeper}
	c.Log, err = f.logger(os.Stderr)
	if err != nil {
		return c, err
	}
	c.Hash, err = cli.ChainFlag(f.chain)
	if err != nil {
		return c, err
	}
	switch {
	case (f.cert == "") != (f.key == ""):
		return c, errors.New("give --tls-cert and --tls-key together")
	case f.keeper != "" && f.cert == "":
		return c, errors.New("a keeper takes only streams in TLS; give --tls-cert and --tls-key, or leave out --keeper")
	case f.limits.Connections < 1 || f.limits.PerAddress < 0:
		return c, errors.New("--max-connections and --max-per-address must be positive")
	}
	if err := cli.AddressFlag("--http", f.http); err != nil {
		return c, err
	}
	c.Archives, err = cli.ServersFlag("--archive", f.archives)
	if err != nil {
		return c, err
	}
	c.Proxies, err = cli.ProxiesFlag(f.proxies)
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
		c.Chain, err = cli.TrustedGenesis(f.genesis, f.chain, true)
	}
	return c, err
}

// follow gives c its upstreams: the pinned one, and then those that a flag lists.
func (f *servingFlags) follow(c *mirror.Config, flag string, urls []string) error {
	servers, err := cli.ServersFlag(flag, urls)
	if err != nil {
		return err
	}
	if f.pinned != "" {
		pinned, err := cli.ServersFlag("--pin", []string{f.pinned})
		if err != nil {
			return err
		}
		c.Pinned, servers = pinned[0].URL, append(pinned, servers...)
	}
	c.Upstreams = upstream.Distinct(servers)
	return nil
}

func (f *servingFlags) serve(ctx context.Context, c mirror.Config, registry *prometheus.Registry) (err error) {
	outlastHangUps(c.Log)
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
		c.Registry, c.Debug = registry, http.NewServeMux()
		group.Go(func() error { return api.ServeMetrics(ctx, l, registry, c.Debug) })
	}
	group.Go(func() error { return mirror.Run(ctx, c) })
	return group.Wait()
}
