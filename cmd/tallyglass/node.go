package main

import (
	"errors"
	"log/slog"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/ceremony"
	"tallyglass.example/tallyglass/internal/node"
)

func nodeCommand() *cobra.Command {
	var (
		cfg                  node.Config
		genesis, peers, keys string
		level                = "info"
	)
	cmd := &cobra.Command{
		Use:   "node --genesis FILE --peers FILE --keys DIR --dir DIR",
		Short: "Run one member of the beacon",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if min(cfg.Limits.Connections, cfg.Limits.PerAddress, cfg.Limits.Rate) < 1 {
				return errors.New("--max-connections, --max-per-address and --max-rate must be positive")
			}
			var threshold slog.Level
			if err := threshold.UnmarshalText([]byte(level)); err != nil {
				return err
			}
			cfg.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: threshold}))
			if cfg.Chain, err = ceremony.LoadGenesis(genesis); err != nil {
				return err
			}
			if cfg.Keys, err = ceremony.LoadKeys(keys); err != nil {
				return err
			}
			addresses, err := ceremony.LoadPeers(peers, cfg.Chain)
			if err != nil {
				return err
			}
			cfg.Record, cfg.Dial = ceremony.RecordPath(keys), node.DialTCP(addresses)
			return node.Run(cmd.Context(), cfg)
		},
	}
	f := cmd.Flags()
	f.StringVar(&genesis, "genesis", "", "the genesis `FILE`")
	f.StringVar(&peers, "peers", "", "the `FILE` of members' addresses")
	f.StringVar(&keys, "keys", "", "the `DIR` that keygen wrote; it also holds the signing record")
	f.StringVar(&cfg.Dir, "dir", "", "the `DIR` for history, which is fetched again if lost")
	f.StringVar(&cfg.Listen, "listen", ":7400", "the `ADDRESS` for other members")
	f.StringVar(&cfg.HTTP, "http", "127.0.0.1:7401", "the `ADDRESS` of the HTTP API, which is strictly limited")
	f.StringVar(&cfg.Reserved, "reserved-http", "", "an `ADDRESS` of the API outside those limits; let only your own mirrors reach it")
	cfg.Limits = api.MemberLimits()
	f.IntVar(&cfg.Limits.Connections, "max-connections", cfg.Limits.Connections, "connections to --http at once")
	f.IntVar(&cfg.Limits.PerAddress, "max-per-address", cfg.Limits.PerAddress, "of those, from one address")
	f.IntVar(&cfg.Limits.Rate, "max-rate", cfg.Limits.Rate, "requests a second to --http; every 8 KiB of an answer counts as one more")
	f.StringVar(&cfg.Metrics, "metrics", "", "the `ADDRESS` of /metrics; keep it private")
	f.StringVar(&level, "log", level, "the least `LEVEL` to log: debug, info, warn or error")
	for _, name := range []string{"genesis", "peers", "keys", "dir"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}
