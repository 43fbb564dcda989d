package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

func genesisCommand() *cobra.Command {
	var settings ceremony.Settings
	var start, out string
	cmd := &cobra.Command{
		Use:   "genesis --start TIME CARD.json...",
		Short: "Assemble the members' public files into a chain",
		Long: `Check every member's signed card, and write genesis.json and peers.json.

The same files and flags give the same chain hash, in any order and on any
machine. So each operator should run this, and compare the hash with the others.
Compare each fingerprint with its owner's too, since only that covers the address.
Choose a start that leaves time for every member to be up some minutes before it.`,
		Example: "  tallyglass genesis --start 2030-01-01T12:00:00Z cards/*.json",
		RunE: func(cmd *cobra.Command, paths []string) error {
			chain, addresses, err := assemble(settings, start, paths)
			if err != nil {
				return cli.Verdict(err)
			}
			if anyGiven(cmd, "config") && !anyGiven(cmd, "out") {
				out = filepath.Dir(namedSettings(cmd))
			}
			if err := ceremony.Publish(out, chain, addresses); err != nil {
				return err
			}
			err = printGenesis(cmd, chain, addresses, out)
			fmt.Fprint(cmd.ErrOrStderr(), settings.Caveat(chain))
			if chain.Due(1).Before(time.Now()) {
				fmt.Fprintln(cmd.ErrOrStderr(), "warning: the start has passed, so a new chain would begin with overdue rounds")
			}
			return err
		},
	}
	cmd.Flags().StringVar(&start, "start", "",
		"the genesis `time`, such as 2030-01-01T12:00:00Z; round 1 is due a period later")
	cmd.Flags().StringVar(&out, "out", ".", "the `folder` for genesis.json and peers.json, or that of --config")
	settings.AddFlags(cmd.Flags())
	cli.AddJSONFlag(cmd)
	cmd.MarkFlagRequired("start")
	return cmd
}

func assemble(settings ceremony.Settings, start string, paths []string) (*spec.Chain, []string, error) {
	at, err := time.Parse(time.RFC3339, start)
	if err != nil {
		return nil, nil, fmt.Errorf("--start must be a time such as 2030-01-01T12:00:00Z, not %q", start)
	}
	cards, err := loadCards(paths)
	if err != nil {
		return nil, nil, err
	}
	s, err := settings.Schedule(at, len(cards))
	if err != nil {
		return nil, nil, err
	}
	return ceremony.Assemble(s.Params, cards)
}

func loadCards(paths []string) (cards []keyfolder.Card, err error) {
	for _, path := range paths {
		card, err := keyfolder.LoadCard(path)
		if err != nil {
			return nil, err
		}
		cards = append(cards, card)
	}
	return cards, nil
}

func printGenesis(cmd *cobra.Command, c *spec.Chain, addresses []string, dir string) error {
	w, members := new(strings.Builder), []cli.Object{}
	for i, m := range c.Members {
		fingerprint := keyfolder.Card{Address: addresses[i], Member: m}.Fingerprint()
		members = append(members, cli.Object{"name": m.Name, "fingerprint": fingerprint, "address": addresses[i]})
		fmt.Fprintf(w, "member     %s  %s  %s\n", fingerprint, m.Name, addresses[i])
	}
	fmt.Fprintf(w, "quorum     %d of %d, so %d may be faulty\n", c.Quorum(), c.Size(), spec.Faults(c.Size()))
	fmt.Fprintf(w, "old disks  %s\n", spec.DescribeOldDisks(c.Size()))
	fmt.Fprintf(w, "rounds     every %v from %s, %d an epoch\n",
		c.Period(), c.Due(1).Format(spec.TimeLayout), c.RoundsPerEpoch)
	fmt.Fprintf(w, "blocks     %d epochs, begun %v ahead\n",
		c.EpochsPerBlock, schedule.Of(c).Lookahead().Round(time.Second))
	fmt.Fprintf(w, "wrote      %s and %s\n", ceremony.GenesisPath(dir), ceremony.PeersPath(dir))
	fmt.Fprintf(w, "chain      %s\n", c.Hash())
	value := cli.Object{"chain": c.Hash(), "members": members, "quorum": c.Quorum(), "settings": c.Params,
		"genesis_file": ceremony.GenesisPath(dir), "peers_file": ceremony.PeersPath(dir)}
	return cli.PrintResult(cmd, value, w.String())
}
