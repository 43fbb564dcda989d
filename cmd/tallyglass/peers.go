package main

import (
	"cmp"
	"errors"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/member/addresses"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
)

func peersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "peers",
		Short: "Print where the present members are, as this member knows it",
		Long: `Print a peers file that is up to date: the present members, with the addresses that this one
has learned since its own was written. Give it to a newcomer, or to an operator who has lost
a machine, or make a firewall's list from it.`,
		Example: "  tallyglass peers > peers.json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			member, err := memberSettings(settingsFile(cmd))
			if err != nil {
				return err
			} else if member.genesis == "" || member.peers == "" || member.keys == "" {
				return errors.New("name the member's settings with --config")
			}
			present, err := member.presentPeers()
			if err != nil {
				return err
			}
			return cli.PrintResult(cmd, present, string(keyfolder.Indented(present)))
		},
	}
	cli.AddJSONFlag(cmd)
	return cmd
}

func (f *memberFlags) presentPeers() (map[string]string, error) {
	chain, err := ceremony.LoadGenesis(f.genesis)
	if err != nil {
		return nil, err
	}
	listed, err := ceremony.ReadPeers(f.peers)
	book := addresses.NewBook(f.keys, func(name string) string { return listed[name] })
	if err := cmp.Or(err, book.Load(), keyfolder.LoadLineage(f.keys, chain)); err != nil {
		return nil, err
	}
	present := map[string]string{}
	seat, _ := keyfolder.FindSeat(f.keys, chain.Newest()) // a leaver knows the others too
	for _, m := range chain.Newest().Members {
		address := book.Learned(m.Name)
		if seat != nil && seat.Name() == m.Name {
			address = addresses.Own(f.Address, f.keys, chain)
		}
		if known := cmp.Or(address, listed[m.Name]); known != "" {
			present[m.Name] = known
		}
	}
	return present, nil
}
