package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/lab/chaos/rig"
	"tallyglass.example/tallyglass/lab/load/bench"
)

func benchCommand() *cobra.Command {
	var c bench.Config
	var layout bench.Layout
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure the lag and the cost of a round on real processes",
		Long: `Start a cluster, let it fill its buffer, and measure a window of rounds.

Lag runs from a round's due time until each client of a mirror holds it verified.
Members have no other readers, unless --watch-members gives each of them one.
Afterwards every member must hold every round. A delivery that never comes counts
as infinite, which is null in JSON. Every answer is verified, and compared byte for
byte with the others. CPU, memory and disk come from /proc, so this needs Linux.
The report ends with where the time went, by the notes that each server takes.
The exit status is 1 if a delivery was missed, an answer was wrong or a read was lost.

With --hosts, the run is only laid out. Copy the folder to each host, and start
that host's part there with --host. Then give all their records to "bench report".`,
		Example: "  tallylab bench --members 120 --down 39\n  tallylab bench --members 120 --mirrors 24 --rate 300000 --waiters 40000 --shipped",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var err error
			if c.LoadArgv, err = loadArgv(); err != nil {
				return err
			}
			c.Lab, c.Progress = c.LoadArgv[0], cmd.ErrOrStderr()
			if !cmd.Flags().Changed("tls") {
				c.TLS = c.Load.Shipped
			}
			if !cmd.Flags().Changed("busy") && c.Relays+len(c.Cores)+len(layout.Members) == 0 {
				c.Load.Busy = c.Mirrors / 8
			}
			if c.Dir == "" && (c.Host != "" || len(layout.Members) > 0) {
				return errors.New("--hosts and --host need a --dir")
			}
			if len(layout.Members) == 0 && c.Sites+len(c.Spells)+len(c.Turns)+len(c.LoadHosts) > 0 {
				return errors.New("--load-hosts, --sites, --spells and --turns need --hosts")
			}
			if c.Host != "" {
				return bench.RunHost(cmd.Context(), c)
			}
			remove, err := rig.Prepare(cmd.Context(), &c.Config)
			if err != nil {
				return err
			}
			defer remove()
			if len(layout.Members)+len(layout.Attackers)+len(layout.Mirrors) > 0 {
				return bench.LayOut(c, layout)
			}
			result, err := bench.Run(cmd.Context(), c)
			if err != nil {
				return err
			}
			err = printResult(cmd, result, asJSON)
			if failures := result.Failures(c.Flood); failures != nil {
				return fmt.Errorf("%w: %s", errBroken, strings.Join(failures, ", "))
			}
			return err
		},
	}
	f := cmd.Flags()
	rig.AddFlags(f, &c.Config)
	c.Network.AddFlags(f)
	f.IntVar(&c.UplinkMbit, "uplink-mbit", 0, `with --uplink none, pass this flag to each "tallyglass member"`)
	f.IntVar(&c.Down, "down", 0, "how many members to kill before the window")
	f.StringVar(&c.Attack, "attack", "", "the `name` of a Byzantine scenario, for f members to play during the window")
	f.IntVar(&c.Makers, "attack-makers", 1, "how many attackers come first as makers; the rest do as proposers")
	f.Uint64Var(&c.Rounds, "rounds", 0, "how many rounds to measure (default whole blocks, of 30 s or more)")
	f.IntVar(&c.Clients, "clients", 4, "verifying clients of each mirror")
	f.IntVar(&c.TypeScriptClients, "ts-clients", 0, `TypeScript clients in all; first run "npm run build" in js`)
	f.IntVar(&c.Relays, "relays", 0, "how many relays to put in front of the mirrors, to take the load")
	f.BoolVar(&c.TLS, "tls", false, "have mirrors and relays serve TLS (default: with --shipped)")
	f.StringSliceVar(&c.Faults, "faults", nil, "play these in turn under the load, in place of --rounds: "+bench.FaultNames)
	f.IntVar(&c.Upstreams, "upstreams", 0, "give each mirror fewer upstreams than the 2f + 1 that the guide asks for")
	f.BoolVar(&c.WatchMembers, "watch-members", false, "keep a reader waiting at every member, and time those too")
	addLoadFlags(f, &c.Load, 0, 0)
	f.Lookup("busy").Usage += " (default: one mirror in eight, unless --relays, --cores or --hosts is given)"
	f.IntSliceVar(&c.Cores, "cores", nil, "pin the members, the mirrors and the load to so many cores each, such as 10,12,10")
	f.BoolVar(&c.Flood, "flood", false, "aim the reads and waiters straight at the members")
	f.IntVar(&c.DrawFlood, "draw-flood", 0, "keep every block full, and send the mirrors bad claims and look-ups on so many connections")
	f.IntVar(&c.Shop.Rate, "tickets", 0, "sell so many postmarked tickets a second, and time each from its order to its verified result")
	f.IntVar(&c.Shop.Offices, "offices", 120, "that sell those; the k-th has 1/k of the first one's orders")
	f.IntVar(&c.Shop.Flood, "slip-flood", 0, "list those offices, and have a stranger send the mirrors slips on so many connections")
	f.BoolVar(&asJSON, "json", false, "print JSON, and the table on standard error")
	f.StringSliceVar(&layout.Members, "hosts", nil, "lay the members out over these hosts, and start nothing")
	f.StringSliceVar(&layout.Attackers, "attacker-hosts", nil, "and the attackers over these (default the same)")
	f.StringSliceVar(&layout.Mirrors, "mirror-hosts", nil, "and the mirrors over these (default the same)")
	f.StringSliceVar(&c.LoadHosts, "load-hosts", nil, "and the load and the offices over these, which have no server (default the mirrors' hosts)")
	f.IntVar(&c.Sites, "sites", 0, "those lists go round so many sites, and each mirror chooses members of its own")
	f.StringSliceVar(&c.Spells, "spells", nil, "on those hosts, play these in turn under the load, in place of --rounds: "+bench.SpellForm)
	f.StringSliceVar(&c.Turns, "turns", nil, "the variants that --bin plays round by round, from round 0 on; each is reported apart")
	f.IntVar(&c.BasePort, "base-port", devnet.DefaultBasePort, "the first port of such a layout; a process takes five")
	f.StringVar(&c.Host, "host", "", "start and measure this host's part of the layout in --dir")
	addLeases(cmd, &c)
	cmd.MarkFlagsMutuallyExclusive("hosts", "host")
	cmd.AddCommand(benchReportCommand())
	return cmd
}

func benchReportCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "report RECORD...",
		Short: "Merge and judge the records of a run on several hosts",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			merged, err := bench.Merge(paths)
			if err != nil {
				return err
			}
			err = printResult(cmd, merged, asJSON)
			if failures := merged.Failures(); failures != nil {
				return fmt.Errorf("%w: %s", errBroken, strings.Join(failures, ", "))
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON, and the table on standard error")
	return cmd
}
