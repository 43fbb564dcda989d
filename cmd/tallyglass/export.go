package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/ops/export"
	"tallyglass.example/tallyglass/internal/spec"
)

func exportCommand() *cobra.Command {
	var f cli.SourceFlags
	var job export.Job
	cmd := &cobra.Command{
		Use:   "export --url URL --chain HASH [--from WHEN] [--to WHEN] --out DIR",
		Short: "Save verified history as plain files, which any web server can serve",
		Long: `Export writes whole tiles, of about 120 rounds each, so the folder may begin a little
sooner and end a little later than you ask. "tallyglass verify" checks it offline.

Run it again to go on after an interruption, or to add more rounds. It fetches only
what the folder lacks, and leaves no gap. Over half of the servers must answer.
It does not read the old tiles again, so run "verify" now and then to find damage.

Exit status 1 means that something was forged or damaged; 2, that it did not finish.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if len(f.URLs) == 0 || job.Dir == "" {
				return errors.New("name a mirror with --url, and a folder with --out")
			}
			job.Remote, err = f.Server(cmd.Context())
			if err != nil {
				return err
			}
			job.First, job.Last, err = f.Rounds(job.Chain)
			if err != nil {
				return err
			}
			return runExport(cmd, &job)
		},
	}
	f.AddSourceFlags(cmd)
	f.AddRangeFlags(cmd, "the folder's first, or else 1", "the newest that a tile holds")
	cmd.Flags().StringVar(&job.Dir, "out", "", "the export's `FOLDER`, which holds nothing else")
	cmd.Flags().BoolVar(&job.WithClaims, "claims", false, "also keep the registered draws, from now on, for \"draw list\"")
	cli.AddJSONFlag(cmd)
	return cmd
}

func runExport(cmd *cobra.Command, job *export.Job) (err error) {
	var index spec.Index
	showTiles(cmd.ErrOrStderr(), &job.Progress, func() { index, err = job.Run(cmd.Context()) })
	if err != nil && cmd.Context().Err() != nil {
		return errors.New("interrupted; run the same command again to go on")
	} else if err != nil {
		return cli.Verdict(err)
	}
	r := cli.NewReport(12)
	first, last := job.Chain.RoundsOf(index)
	tiles, fetched := index.LastTile-index.FirstTile+1, job.Progress.Total.Load()
	r.AddRounds("exported", job.Chain, first, last)
	r.Add("chain", job.Chain.Hash())
	r.Values["tiles"], r.Values["new_tiles"] = tiles, fetched
	r.Say("tiles", "%d, of which this run has fetched and verified %d", tiles, fetched)
	return r.Print(cmd)
}

// showTiles does some work on tiles, with a progress bar if stderr is a terminal.
func showTiles(stderr io.Writer, progress *export.Progress, work func()) {
	const width = 30
	began := time.Now()
	cli.ShowProgress(stderr, work, func() string {
		done, total := progress.Done.Load(), progress.Total.Load()
		if done == 0 || !cli.IsTerminal(stderr) {
			return ""
		}
		left := time.Duration(float64(time.Since(began)) * float64(total-done) / float64(done))
		return fmt.Sprintf("[%-*s] %d of %d tiles, %v left",
			width, strings.Repeat("#", int(width*done/total)), done, total, left.Round(time.Second))
	})
}
