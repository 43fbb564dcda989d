package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/addresses"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/sys/version"
)

type memberFlags struct {
	member.Config
	genesis, peers, keys    string
	restoreFrom, organisers []string
	risksOldDisks           bool
	setsListen              bool // only memberSettings says so
	leftStatus              uint8
	logging
}

func memberCommand() *cobra.Command {
	var f memberFlags
	cmd := &cobra.Command{
		Use:     "member --genesis FILE --peers FILE --keys DIR --dir DIR",
		Aliases: []string{"node"},
		Short:   "Run one member of the beacon",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.addFlags(cmd)
	return cmd
}

func (f *memberFlags) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.genesis, "genesis", "", "the genesis `FILE`")
	flags.StringVar(&f.peers, "peers", "", "the `FILE` of members' addresses; edits take effect without a restart")
	flags.StringVar(&f.keys, "keys", "", "the `DIR` that keygen wrote; it also holds the signing record")
	flags.StringVar(&f.Dir, "dir", "", "the `DIR` for history, which is fetched again if lost")
	flags.StringSliceVar(&f.restoreFrom, "restore-from", nil,
		"the `URL` of a mirror to ask for the newest block before voting, and to fetch missing history from; repeat it")
	// Without a mirror, a member votes after a start whoever is down, a gain that has no figure. It is off because a
	// quorum of restored disks would then give rounds second values. Turn it on for a beacon that nobody relies on, or
	// to end a halt in which every mirror is gone. See journal/bugs/M1-old-disk-fork.md.
	flags.BoolVar(&f.risksOldDisks, "risk-old-disks", false,
		"run with no --restore-from, though many restored disks could then give a round two values")
	// No flood can crowd out a listed organiser: beside 39 colluders, all 41 of its plans were confirmed, in 305 s at
	// most (journal/results/draws.md). Nobody is listed by default, since whom to favour is the operator's choice. List
	// those whose draws must not fail. See journal/registering-in-blocks.md.
	flags.StringSliceVar(&f.organisers, "organiser", nil, cli.OrganiserHelp)
	flags.StringVar(&f.Address, "address", "",
		"the `HOST:PORT` to tell the other members, who then reach this one there (default: a newcomer's, from its card)")
	flags.StringVar(&f.Listen, "listen", ":7400", "the `ADDRESS` for other members")
	flags.IntVar(&f.UplinkMbit, "uplink-mbit", mesh.DefaultUplinkMbit,
		"the `SPEED` of the network link in Mbit/s; blocks and history use three quarters of it at most")
	flags.StringVar(&f.HTTP, "http", "127.0.0.1:7401", "the `ADDRESS` of the HTTP API, which is strictly limited")
	// The reserved port keeps a flood on --http from shutting out the operator's own mirrors. That gain was not measured
	// by itself. It is off because only a firewall keeps strangers from it. Turn it on, behind one, if you run a mirror.
	// See journal/shielding-members.md.
	flags.StringVar(&f.Reserved, "reserved-http", "",
		"an `ADDRESS` of the API outside those limits; let only your own mirrors reach it")
	f.Limits = api.MemberLimits()
	flags.IntVar(&f.Limits.Connections, "max-connections", f.Limits.Connections, "connections to --http at once")
	flags.IntVar(&f.Limits.PerAddress, "max-per-address", f.Limits.PerAddress, "of those, from one address")
	flags.IntVar(&f.Limits.Rate, "max-rate", f.Limits.Rate,
		"requests a second to --http; every 8 KiB of an answer counts as one more")
	// Metrics feed the alerts and the dashboard, a gain that has no figure. They are off because anybody who reaches the
	// address can spend CPU on profiles. Turn them on in production, at a private address. See journal/running-it.md.
	flags.StringVar(&f.Metrics, "metrics", "", "the `ADDRESS` of /metrics and /debug/; keep it private")
	// A status of its own lets a supervisor start a member again after every other end, such as a stray SIGTERM. That
	// gain has no figure. It is off because a supervisor that restarts on failure would then restart a leaver for ever.
	// Turn it on where the supervisor knows the status, as the shipped unit does. See journal/who-may-end-a-server.md.
	flags.Uint8Var(&f.leftStatus, "left-status", 0, "the exit `STATUS` of a member that has left the beacon")
	// A limit keeps the way back to an older release open, and a quorum of limits undoes a switch. Names let a switch go
	// ahead without members that are dead or refuse it. These gains have no figure. Both are off because one limit holds
	// everybody back, and whoever is left behind counts as faulty. Set them for one upgrade. See journal/upgrades.md.
	flags.Uint8Var((*uint8)(&f.Upgrade.Limit), "max-protocol", uint8(version.Newest),
		"the `NUMBER` of the newest protocol that this member sends, or lets the members switch to")
	flags.StringSliceVar(&f.Upgrade.Without, "switch-without", nil,
		"the `NAME` of a member for which the switch to a newer protocol need not wait; repeat it")
	// Once over a third of the members set this, none sends early shares, and three fast clocks no longer leak a value.
	// It is off because readers then wait for the 81st nearest member and not the 42nd. Turn it on, together, if the
	// members' clocks cannot be trusted. See journal/head-start.md.
	flags.BoolVar(&f.NoHeadStart, "no-head-start", false,
		"send and use no early shares; all members stop once more than f have this set")
	for _, name := range []string{"genesis", "peers", "keys", "dir"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	f.logging.addFlags(cmd)
	configurable(cmd, "member", "genesis", "peers", "keys", "dir")
}

// memberSettings returns what a member would take from a configuration file, if any, and the environment.
func memberSettings(config string) (*memberFlags, error) {
	f, cmd := new(memberFlags), &cobra.Command{}
	f.addFlags(cmd)
	if config != "" {
		cobra.CheckErr(cmd.Flags().Set("config", config))
	}
	err := cmd.PreRunE(cmd, nil)
	f.setsListen = cmd.Flags().Changed("listen")
	return f, err
}

// check refuses the settings that are wrong whatever the files hold, and makes the logger.
func (f *memberFlags) check(cmd *cobra.Command) (err error) {
	if min(f.Limits.Connections, f.Limits.PerAddress, f.Limits.Rate) < 1 {
		return errors.New("--max-connections, --max-per-address and --max-rate must be positive")
	} else if f.UplinkMbit < 1 {
		return errors.New("--uplink-mbit must be positive; give the speed of the network link, such as 100")
	} else if limit := f.Upgrade.Limit; limit < version.Oldest || limit > version.Newest {
		speaks := version.Range(version.Oldest, version.Newest)
		return fmt.Errorf("--max-protocol is %d, and this release speaks %s", limit, speaks)
	} else if f.Dir == "" {
		return errors.New("name a folder for history with --dir")
	}
	if err := keyfolder.CheckAddress(f.Address); f.Address != "" && err != nil {
		return fmt.Errorf("--address: %w", err)
	}
	f.RestoreFrom, err = cli.ServersFlag("--restore-from", f.restoreFrom)
	if err != nil {
		return err
	}
	f.Organisers, err = cli.OrganisersFlag(f.organisers)
	if err != nil {
		return err
	}
	f.Log, err = f.logger(cmd.ErrOrStderr())
	return cmp.Or(err, cli.AddressFlag("--listen", f.Listen), cli.AddressFlag("--http", f.HTTP))
}

// checkGuard refuses to go without the guard against restored disks, unless the operator has said so.
func (f *memberFlags) checkGuard() error {
	if len(f.restoreFrom) > 0 || f.risksOldDisks {
		return nil
	}
	return errors.New("the member will not start until restore-from names a mirror that would not be restored with it, " +
		`since many old disks could give a round two values; run "tallyglass setup member --restore-from URL", ` +
		"or refuse that guard with --risk-old-disks")
}

func (f *memberFlags) run(cmd *cobra.Command) (err error) {
	if err := cmp.Or(f.check(cmd), f.checkGuard()); err != nil {
		return err
	}
	outlastHangUps(f.Log)
	offpeak.AllowGarbage()
	f.Chain, err = ceremony.LoadMembersGenesis(f.genesis, f.keys)
	if err != nil {
		return err
	}
	directory, err := ceremony.OpenDirectory(f.peers, f.Log)
	if err != nil {
		return err
	}
	f.Record, f.Dial, f.Contacts = keyfolder.RecordPath(f.keys), directory.Dial, directory.Names
	f.Book = addresses.NewBook(f.keys, directory.Listed)
	directory.Learned = f.Book.Learned
	f.Address = addresses.Own(f.Address, f.keys, f.Chain)
	if err := member.Run(cmd.Context(), f.Config); err != nil {
		return err
	}
	f.Log.Info("member stopped")
	if cmd.Context().Err() == nil { // it has ended by itself, which only a leaver does
		os.Exit(int(f.leftStatus))
	}
	return nil
}
