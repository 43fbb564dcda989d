package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/lab/chaos/byzantine"
	"tallyglass.example/tallyglass/lab/chaos/harness"
)

func memberCommand() *cobra.Command {
	var c harness.Config
	var level slog.Level
	var attack string
	cmd := &cobra.Command{
		Use:   "member",
		Short: "Run a member with a wrong clock, bad links or an attacker in charge; chaos starts these",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
			if c.Adversary = byzantine.Adversaries()[attack]; c.Adversary == nil && attack != "" {
				return fmt.Errorf("there is no adversary %q", attack)
			}
			return harness.Run(cmd.Context(), c)
		},
	}
	f := cmd.Flags()
	for name, value := range map[string]*string{
		"genesis": &c.Genesis, "peers": &c.Peers, "keys": &c.Keys, "dir": &c.Dir, "listen": &c.Listen, "http": &c.HTTP, "metrics": &c.Metrics,
		"reserved-http": &c.Reserved,
	} {
		f.StringVar(value, name, "", `as for "tallyglass member"`)
	}
	f.StringSliceVar(&c.RestoreFrom, "restore-from", nil, `as for "tallyglass member"`)
	f.Bool("risk-old-disks", true, `taken for the sake of "tallyglass member"`)
	f.StringSliceVar(&c.Organisers, "organiser", nil, `as for "tallyglass member"`)
	f.Uint8Var(&c.MaxProtocol, "max-protocol", 0, `as for "tallyglass member"`)
	c.Network.AddFlags(f)
	f.TextVar(&level, "log", level, "the least `level` to log")
	f.StringVar(&c.Conditions, "conditions", "", "the `file` that describes the network, the clocks and any rigged orders")
	f.BoolVar(&c.Wired, "wired", false, "apply the conditions to links, and not only to the clock")
	f.StringVar(&c.Sent, "sent", "", "the `file` for a record of the votes, proposals, headers and shares that it sends")
	f.BoolVar(&c.Witness, "witness", false, "also record those that others send it")
	f.StringVar(&attack, "adversary", "", "the `name` of the attack to play")
	f.IntSliceVar(&c.Colluders, "colluders", nil, "the members in the attacker's hands")
	f.Uint64Var(&c.Seed, "seed", 1, "for the attacker's choices")
	return cmd
}
