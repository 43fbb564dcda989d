package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/load"
)

func loadCommand() *cobra.Command {
	var c load.Config
	var dir, genesis, save string
	var start int64
	var reconnect, asJSON bool
	cmd := &cobra.Command{
		Use:   "load (--devnet DIR | --genesis FILE --url URL)",
		Short: "Play the beacon's readers against running servers",
		Long: `Send reads on a schedule, keep a crowd waiting for every round, and check every
answer. A read's time counts from when it should have been sent. What never
comes counts as infinite, which is null in JSON. A large load runs as several
processes. The result says so if the load itself was the bottleneck. An https URL
may have any certificate, since answers prove themselves.

To load servers from several machines, whose clocks must agree, give each the same
--start and --duration, and --save. "tallylab load merge" then adds the files up.`,
		Example: "  tallylab load --devnet net --rate 50000 --waiters 10000 --duration 1m",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			chain, err := loadTarget(dir, genesis, &c)
			if err != nil {
				return err
			}
			argv, err := loadArgv()
			if err != nil {
				return err
			}
			earliest := time.Now().Add(c.Lead() + load.Startup)
			c.Start = time.Unix(start, 0)
			if start == 0 {
				c.Start = earliest
			} else if c.Start.Before(earliest) {
				return fmt.Errorf("this crowd needs time to connect, so --start must be after %d", earliest.Unix())
			}
			if reconnect {
				c.Reconnect = c.WorstMoment(chain)
			}
			result, err := load.RunProcesses(cmd.Context(), chain, c, argv...)
			if err != nil {
				return err
			}
			return errorOf(result, errors.Join(printResult(cmd, result, asJSON), saveLoad(result, save)))
		},
	}
	f := cmd.Flags()
	f.StringVar(&dir, "devnet", "", "a running devnet's `folder`; its mirrors are the default servers")
	f.StringVar(&genesis, "genesis", "", "the genesis `file`")
	f.StringSliceVar(&c.URLs, "url", nil, "a server's `URL`; repeat it")
	f.DurationVar(&c.Duration, "duration", 30*time.Second, "of the measured window")
	f.BoolVar(&asJSON, "json", false, "print JSON, and the table on standard error")
	f.Int64Var(&start, "start", 0, "when the window opens, in Unix `seconds` (default: once all have connected)")
	f.BoolVar(&reconnect, "reconnect", false, reconnectHelp)
	f.StringVar(&save, "save", "", "a `file` for the result, to merge with those of other machines")
	addLoadFlags(f, &c, 1000, 100)
	cmd.AddCommand(mergeLoadsCommand())
	cmd.AddCommand(&cobra.Command{
		Use: "part", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return load.Part(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	})
	return cmd
}

const reconnectHelp = "have everybody reconnect at once, just before the window's middle round"

// errorOf returns errBroken if a load got a wrong answer, missed a round or lost a read, and otherwise err.
func errorOf(result *load.Result, err error) error {
	if result.Wrong+result.Missed+result.Failed+result.Refused > 0 {
		return errors.Join(errBroken, err)
	}
	return err
}

func saveLoad(result *load.Result, path string) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(result.Save(file), file.Close())
}

func mergeLoadsCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Add up the saved results of loads that shared a window",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			var saved []io.Reader
			for _, path := range paths {
				data, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				saved = append(saved, bytes.NewReader(data))
			}
			result, err := load.Merge(saved...)
			if err != nil {
				return err
			}
			return errorOf(result, printResult(cmd, result, asJSON))
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON, and the table on standard error")
	return cmd
}

func addLoadFlags(f *pflag.FlagSet, c *load.Config, rate, waiters int) {
	f.IntVar(&c.Rate, "rate", rate, "reads a second")
	f.IntVar(&c.Connections, "connections", 0, "that carry the reads (default one for each 100 a second)")
	f.DurationVar(&c.Warmup, "read-warmup", 0, "how long to make reads before the window, without counting them")
	f.Float64Var(&c.Burst, "burst", 2, "how many times busier the tenth of a period after each due time is")
	f.IntVar(&c.Waiters, "waiters", waiters, "connections that wait for each round")
	f.BoolVar(&c.Shipped, "shipped", false, "make the waiters act as the shipped clients do, with a stream from each server of a list")
	f.BoolVar(&c.Together, "together", false, "start all waiters at once, just before the first round that counts")
	f.IntVar(&c.List, "list", load.DefaultList, "how many servers each of those lists")
	f.IntVar(&c.Busy, "busy", 0, "how many servers get five times the reads, and five times the first places in lists")
	f.IntVar(&c.Streams, "streams", 0, "connections that follow the event stream")
	m := load.DefaultMix
	f.IntVar(&c.Mix.Latest, "mix-latest", m.Latest, "the weight of reads of latest")
	f.IntVar(&c.Mix.Recent, "mix-recent", m.Recent, "of recent rounds")
	f.IntVar(&c.Mix.Old, "mix-old", m.Old, "of old rounds, a few far busier than the rest")
	f.IntVar(&c.Mix.Transcript, "mix-transcript", m.Transcript, "of transcripts")
	f.IntVar(&c.Mix.NotYet, "mix-not-yet", m.NotYet, "of rounds that are not due")
}

func loadTarget(dir, genesis string, c *load.Config) (*spec.Chain, error) {
	if dir == "" && genesis == "" {
		return nil, errors.New("name a devnet's folder with --devnet, or give --genesis and --url")
	} else if dir == "" {
		return ceremony.LoadGenesis(genesis)
	}
	manifest, err := devnet.ReadManifest(dir)
	if err != nil {
		return nil, fmt.Errorf("%w; check --devnet", err)
	}
	if len(c.URLs) == 0 {
		for _, mirror := range manifest.Mirrors {
			c.URLs = append(c.URLs, mirror.URL)
		}
	}
	return ceremony.LoadGenesis(ceremony.GenesisPath(dir))
}

func loadArgv() ([]string, error) {
	self, err := os.Executable()
	return []string{self, "load", "part"}, err
}
