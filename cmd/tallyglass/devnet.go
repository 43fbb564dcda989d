package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/schedule"
)

func devnetCommand() *cobra.Command {
	var c devnet.Config
	var rehearsals []string
	cmd := &cobra.Command{
		Use:   "devnet",
		Short: "Run a whole network on this machine, or on a few",
		Long: `Hold a ceremony, start every member and mirror as a process of its own, and print
verified rounds until Ctrl-C. One person holds all keys, so this is for trying
things out, and its values are not to be trusted.

DIR/devnet.json lists each process's URL, pid, folder and command line, so that
other tools can kill, wipe and restart them. The same --dir resumes the same chain.

With --rehearse, the devnet acts as the operators, and shows each command that they
would run. The changes are renew, stolen-key, lost-machine, join, leave, take-back
and settings. Each takes one lookahead to come into force.

With --hosts, the network is only laid out. Copy the folder to each host, and
start that host's part there with --host.`,
		Example: `  tallyglass devnet
  tallyglass devnet --preset draws
  tallyglass devnet --rehearse stolen-key,join,leave
  tallyglass devnet --members 120 --mirrors 2 --dir big
  tallyglass devnet --members 120 --dir wide --hosts ant,bee,cat
  tallyglass devnet --dir wide --host bee`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("mirrors") {
				c.Mirrors = -1
			} else if c.Mirrors < 0 || c.Mirrors > 1000 {
				return errors.New("--mirrors must be 0 to 1000")
			}
			if c.UplinkMbit < 1 {
				return errors.New("--uplink-mbit must be positive")
			}
			if err := devnet.CheckRehearsals(c, rehearsals); err != nil {
				return fmt.Errorf("--rehearse: %w", err)
			}
			defer stopOnHangUp(cmd)()
			return runDevnet(cmd, c, rehearsals)
		},
	}
	f := cmd.Flags()
	f.StringVar(&c.Dir, "dir", "", "the `folder` for keys, disks and logs (default a temporary one, removed at the end)")
	f.IntVar(&c.Members, "members", 7, "how many members")
	f.IntVar(&c.Mirrors, "mirrors", 1, "how many mirrors")
	f.DurationVar(&c.Warmup, "warmup", 0,
		"the time until genesis, in which to seal rounds ahead (default estimated from the cores)")
	f.StringSliceVar(&c.Hosts, "hosts", nil, "lay the network out over these hosts, and start nothing")
	f.IntVar(&c.BasePort, "base-port", devnet.DefaultBasePort,
		"the first port of a layout over --hosts; each process takes five")
	f.StringVar(&c.Host, "host", "", "start this host's part of the layout in --dir")
	f.IntVar(&c.UplinkMbit, "uplink-mbit", mesh.DefaultUplinkMbit, `as for "tallyglass member"`)
	f.StringSliceVar(&rehearsals, "rehearse", nil, "play these `CHANGES` in turn, once rounds are coming")
	c.AddFlags(f)
	cmd.MarkFlagsMutuallyExclusive("hosts", "host")
	return cmd
}

func runDevnet(cmd *cobra.Command, c devnet.Config, rehearsals []string) (err error) {
	c.Binary, err = os.Executable()
	if err != nil {
		return err
	}
	if c.Dir == "" {
		if len(c.Hosts) > 0 || c.Host != "" {
			return errors.New("a layout over several hosts needs a --dir")
		}
		c.Dir, err = os.MkdirTemp("", "tallyglass-devnet-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(c.Dir)
	}
	net, err := devnet.Open(c)
	if err != nil {
		return err
	}
	defer net.Close()
	if err := checkResumed(cmd, c, net); err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	describeDevnet(out, net)
	fmt.Fprint(cmd.ErrOrStderr(), c.Caveat(net.Chain))
	if net.Spread && c.Host == "" {
		fmt.Fprintf(out, "Copy the folder to each host, and before %s run there:\n  tallyglass devnet --dir %s --host HOST\n",
			net.Chain.Due(0).Format(time.RFC3339), c.Dir)
		return nil
	}
	if err := net.StartAll(); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	if strings.Contains(c.Binary, "go-build") {
		go stopWithParent(stop)
	}
	return net.Watch(ctx, out, rehearsals...)
}

// stopWithParent is for "go run", which dies of a signal without passing it on.
func stopWithParent(stop func()) {
	for parent := os.Getppid(); os.Getppid() == parent; {
		time.Sleep(200 * time.Millisecond)
	}
	stop()
}

// checkResumed refuses flags that the folder's chain contradicts.
func checkResumed(cmd *cobra.Command, c devnet.Config, net *devnet.Net) error {
	chain, s := net.Chain, schedule.Of(net.Chain)
	preset := "beacon"
	if s.ForDraws() {
		preset = "draws"
	}
	for _, setting := range []struct {
		flag       string
		given, has any
	}{
		{"members", c.Members, chain.Size()},
		{"preset", c.Preset, preset},
		{"period", c.Period, chain.Period()},
		{"rounds-per-epoch", c.RoundsPerEpoch, chain.RoundsPerEpoch},
		{"epochs-per-block", c.EpochsPerBlock, chain.EpochsPerBlock},
		{"lookahead", c.Lookahead, s.Lookahead()},
		{"timeout", c.Timeout, time.Duration(chain.TimeoutMS) * time.Millisecond},
		{"form", c.Form, chain.Form},
	} {
		if net.Resumed && cmd.Flags().Changed(setting.flag) && setting.given != setting.has {
			return fmt.Errorf("the chain in %s has --%s %v; leave the flag out to resume it, or choose another --dir",
				c.Dir, setting.flag, setting.has)
		}
	}
	return nil
}

func describeDevnet(w io.Writer, net *devnet.Net) {
	chain := net.Chain
	fmt.Fprintf(w, "chain    %s\n", chain.Hash())
	fmt.Fprintf(w, "network  members: %d (any %d open a round), mirrors: %d, period: %v\n",
		chain.Size(), chain.Quorum(), len(net.Mirrors), chain.Period())
	fmt.Fprintf(w, "layout   %s\n", devnet.ManifestPath(net.Dir))
	if due := chain.RoundAt(time.Now()); net.Resumed && due > 0 {
		fmt.Fprintf(w, "resuming the chain, of which round %d is due by now\n", due)
	}
}
