package main

import (
	"errors"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/lab/load/clients"
)

func clientsCommand() *cobra.Command {
	var c clients.Config
	var genesis, ca string
	var start int64
	var reconnect, limit time.Duration
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "clients --genesis FILE --url URL",
		Short: "Run many copies of the shipped client, and report the slowest",
		Long: `Have every client wait for every round, and make reads through them too. They
use their default settings, so break a server meanwhile to see how they fail over.
A client may open three connections, so run 6,000 at most in one process, and give
several processes the same --start. Clients need about 20 s to settle before it.
The exit status is 1 if a round was missed, wrong or over --limit, or a read failed.`,
		Example: "  tallylab clients --genesis genesis.json --url https://a --url https://b --ca ca.pem --clients 4000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			info, err := os.ReadFile(genesis)
			if err != nil {
				return err
			}
			chain, err := beacon.ParseInfo(info)
			if err != nil {
				return err
			}
			if ca != "" { // so that the clients need no transport but their own
				os.Setenv("SSL_CERT_FILE", ca)
			}
			c.Start = time.Unix(start, 0)
			if start == 0 {
				c.Start = time.Now().Add(20 * time.Second)
			}
			if reconnect > 0 {
				c.Reconnect = chain.Due(chain.RoundAt(c.Start.Add(reconnect)) + 1).Add(-10 * time.Millisecond)
			}
			c.New, c.Progress = newProbedClient, cmd.ErrOrStderr()
			reserveHeap(c.Clients << 20)
			result, err := c.Run(cmd.Context(), chain)
			if err != nil {
				return err
			}
			err = printResult(cmd, result, asJSON)
			if result.Missed+result.Wrong+result.FailedReads > 0 || result.Slowest > float64(limit.Milliseconds()) {
				return errBroken
			}
			return err
		},
	}
	f := cmd.Flags()
	f.StringVar(&genesis, "genesis", "genesis.json", "the genesis `file`")
	f.StringSliceVar(&c.URLs, "url", nil, "a server's `URL`; repeat it. Each client gets all, and they take turns at being first")
	f.StringVar(&ca, "ca", "", "a PEM `file` of certificates to trust")
	f.IntVar(&c.Clients, "clients", 1000, "clients, each of which waits for every round")
	f.IntVar(&c.Rate, "rate", 500, "reads a second; a few clients make most of them")
	f.Int64Var(&start, "start", 0, "when the measured window opens, in Unix `seconds` (default: in 20 s)")
	f.DurationVar(&c.Duration, "duration", 30*time.Second, "of the measured window")
	f.DurationVar(&reconnect, "reconnect", 0, "cut every connection 10 ms before the first round after this `time` in the window")
	f.DurationVar(&limit, "limit", 500*time.Millisecond, "how late a round may be")
	f.DurationVar(&c.Rush, "rush", 0, "start all the clients within this `time` before the window")
	f.BoolVar(&c.ReadFirst, "read-first", false, "have each client ask for the latest round before it watches")
	f.IntVar(&c.WrongClocks, "wrong-clocks", 0, "how many of the clients have clocks that are up to a minute wrong, and jump")
	f.BoolVar(&asJSON, "json", false, "print JSON, and the table on standard error")
	return cmd
}

func newProbedClient(chain *beacon.Chain, urls []string, p clients.Probe) (clients.Client, error) {
	c, err := client.New(chain, urls, client.WithClock(p.Now), client.WithReport(func(err *client.ServerError) {
		if errors.Is(err, beacon.ErrInvalid) {
			p.Lie()
		}
	}))
	if err != nil {
		return nil, err
	}
	return c, clients.CountHandshakes(c, p.Handshakes)
}

// reserveHeap touches so many bytes, and has garbage collected only when they are used up. No real service
// pays for the heap of thousands of clients, and a virtual machine is slow to give fresh pages.
func reserveHeap(size int) {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(size) + 1<<30)
	heap := make([]byte, size)
	for at := 0; at < size; at += 4096 {
		heap[at] = 1
	}
	runtime.KeepAlive(heap)
	runtime.GC()
}
