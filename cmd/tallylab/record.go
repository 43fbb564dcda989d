package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/lab/chaos/organisers"
	"tallyglass.example/tallyglass/lab/check/history"
)

func recordCommand() *cobra.Command {
	var dir string
	var length time.Duration
	var draws bool
	cmd := &cobra.Command{
		Use:   "record --dir DEVNET HISTORY",
		Short: "Record clients of a running devnet, while something else attacks it",
		Long: `Follow and probe every member and mirror in a devnet.json, until the time is up or
Ctrl-C. Then read all history again from each, and save the record for "tallylab check".

With --draws, organisers register plans meanwhile, and the record goes on until the
last is confirmed, for up to five blocks. The first has 200 rivals.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			manifest, errManifest := devnet.ReadManifest(dir)
			chain, errGenesis := ceremony.LoadGenesis(ceremony.GenesisPath(dir))
			if err := errors.Join(errManifest, errGenesis); err != nil {
				return err
			}
			h := history.New(chain)
			var servers []history.Reader
			for _, p := range append(manifest.Members, manifest.Mirrors...) {
				servers = append(servers, history.Reader{History: h, Chain: chain, Server: p.URL, URL: p.URL})
			}
			ending, cancel := context.WithTimeout(cmd.Context(), length)
			defer cancel()
			ctx, stop := context.WithCancel(context.Background())
			var readers sync.WaitGroup
			for i, reader := range servers {
				readers.Go(func() { reader.Follow(ctx, 1, math.MaxUint64) })
				readers.Go(func() {
					reader.Probe(ctx, rand.New(rand.NewPCG(0, uint64(i))), 250*time.Millisecond)
					reader.Reread(context.Background(), time.Minute)
					reader.ReadLineage(context.Background())
				})
			}
			if members := len(manifest.Members); draws && len(servers) > members {
				o := organisers.New(chain, h, servers[members:], servers[:members])
				o.Rivals(ctx, 200)
				o.Keep(ctx, ending.Done())
				<-ending.Done()
				for end := time.Now().Add(5 * schedule.Of(chain).Span()); o.Waiting() > 0 && time.Now().Before(end); {
					time.Sleep(time.Second)
				}
				fmt.Fprintln(cmd.ErrOrStderr(), o.Waiting(), "plans were never confirmed")
			}
			<-ending.Done()
			stop()
			readers.Wait()
			return h.Save(args[0])
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the devnet's `folder`")
	cmd.Flags().DurationVar(&length, "for", 10*time.Minute, "how long to record")
	cmd.Flags().BoolVar(&draws, "draws", false, "also register plans at the mirrors")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}
