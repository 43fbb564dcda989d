package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/keeper"
	"tallyglass.example/tallyglass/internal/ops/doctor"
	"tallyglass.example/tallyglass/internal/ops/setup"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/sys/host"
)

// mostParked drain within the time that the unit allows for a stop.
const mostParked = 4_000_000

type keeperFlags struct {
	keeper.Config
	metrics string
	logging
}

func keeperCommand() *cobra.Command {
	var f keeperFlags
	cmd := &cobra.Command{
		Use:   "keeper --device DEVICE --uplink-mbit N",
		Short: "Hold a mirror's TLS streams outside the kernel (experimental)",
		Long: `A keeper takes caught-up streams from the mirror or relay that names its socket with
--keeper, and writes each round to them as one ready-made frame. They outlast that
server's restarts. It is experimental, since it has met no real network card.

It needs Linux 6.6, CAP_NET_ADMIN, CAP_NET_RAW and CAP_BPF. Its frames skip the firewall.
When it is stopped, it first resets its streams, 5,000 a second.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd.Context()) },
	}
	f.addFlags(cmd)
	return cmd
}

func (f *keeperFlags) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.Device, "device", "", "the `DEVICE` of the default route, such as eth0")
	flags.IntVar(&f.Mbit, "uplink-mbit", 0, "how much of that link its frames may take, in Mbit/s")
	flags.StringVar(&f.Socket, "socket", "/run/tallyglass-keeper/socket", "the `PATH` at which the mirror finds it")
	flags.IntVar(&f.Places, "max-streams", 1_200_000, "parked streams at once; one network gets half at most")
	// As at a mirror, metrics have a gain with no figure, and are off because profiles cost CPU. "setup keeper" turns
	// them on, at a private address. See journal/running-it.md.
	flags.StringVar(&f.metrics, "metrics", "", "the `HOST:PORT` of /metrics and /debug/; keep it private")
	f.logging.addFlags(cmd)
	configurable(cmd, "keeper", "socket")
	cobra.CheckErr(flags.MarkHidden("tls-ca")) // it connects to nobody
}

func (f *keeperFlags) check() (err error) {
	switch {
	case f.Device == "":
		return errors.New("name the network device of the default route with --device")
	case f.Mbit < keeper.LeastMbit || f.Mbit > 1e6:
		return fmt.Errorf("give the link's speed with --uplink-mbit, from %d to 1000000", keeper.LeastMbit)
	case f.Places < 1 || f.Places > mostParked:
		return fmt.Errorf("--max-streams must be from 1 to %d", mostParked)
	}
	f.Log, err = f.logger(os.Stderr)
	return err
}

func (f *keeperFlags) run(ctx context.Context) error {
	if err := f.check(); err != nil {
		return err
	}
	outlastHangUps(f.Log)
	debug.SetGCPercent(10) // nearly all of the heap is ciphers, which hold no pointers and are quick to mark
	if f.metrics != "" {
		l, err := net.Listen("tcp", f.metrics)
		if err != nil {
			return fmt.Errorf("%w; choose another --metrics", err)
		}
		defer l.Close()
		registry := host.Registry("keeper", nil)
		f.Registry = registry
		go api.ServeMetrics(context.WithoutCancel(ctx), l, registry, http.NewServeMux()) // also while it drains
	}
	return keeper.Run(ctx, f.Config)
}

func setupKeeperCommand() *cobra.Command {
	var f setupFlags
	cmd := &cobra.Command{
		Use:   "keeper --device DEVICE --uplink-mbit N",
		Short: "Give this machine's mirror a keeper, or change its settings (experimental)",
		Long: fmt.Sprintf(setupHelp, "keeper") + `

Set the mirror up first, with TLS. This tells it of the keeper, so restart it afterwards.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			sites, err := f.sites(cmd)
			if err != nil {
				return err
			} else if len(sites) != 1 || sites[0].Draws {
				return errors.New("a device has room for one keeper, which serves the beacon's mirror; leave out --for")
			}
			return setUpKeeper(cmd, sites[0], f.given())
		},
	}
	f.addFlags(cmd, keeperCommand())
	return cmd
}

func setUpKeeper(cmd *cobra.Command, site *setup.Site, given map[string]any) error {
	var k keeperFlags
	var m mirrorFlags
	keeperServer, mirrorServer := new(cobra.Command), new(cobra.Command)
	k.addFlags(keeperServer)
	m.addFlags(mirrorServer)
	if err := tryOut(site, given, keeperServer, k.check); err != nil {
		return err
	}
	if !keeperServer.Flags().Changed("metrics") {
		given["metrics"] = "127.0.0.1:8082"
	}
	if !keeperServer.Flags().Changed("socket") && site.Root != "" { // where no systemd makes its folder
		k.Socket = filepath.Join(site.Home(), "socket")
		given["socket"] = k.Socket
	}
	mirror, told := &setup.Site{Root: site.Root, Role: "mirror"}, map[string]any{"keeper": k.Socket}
	if isSetUp, err := durable.Exists(mirror.Home()); err != nil || !isSetUp {
		return errors.Join(err, errors.New(`no mirror is set up here; run "tallyglass setup mirror" first`))
	} else if err := tryOut(mirror, told, mirrorServer, func() error { _, err := m.config(); return err }); err != nil {
		return fmt.Errorf("the mirror's settings: %w", err)
	} else if err := install(site, given, nil); err != nil {
		return err
	} else if err := mirror.Extend("keeper", "RestrictAddressFamilies=AF_UNIX"); err != nil {
		return err
	} else if err := install(mirror, told, nil); err != nil {
		return err
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "restart the mirror, so that it uses the keeper")
	return setupResult{}.print(cmd, site)
}

func doctorKeeperCommand() *cobra.Command {
	var f keeperFlags
	cmd := &cobra.Command{
		Use:   "keeper",
		Short: "Check a keeper's device and socket, and the tracking of connections",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.check(); err != nil {
				return err
			}
			return diagnose(cmd, doctor.Keeper(f.Config))
		},
	}
	f.addFlags(cmd)
	cli.AddJSONFlag(cmd)
	return cmd
}
