package load

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/spec"
)

// processConnections leaves a process files for those that it makes when a server fails.
const processConnections = 14000

// Startup is how long the processes of a load need before they can connect.
const Startup = time.Second

type order struct {
	Genesis []byte
	Config  Config
}

// RunProcesses is [Run], split over as many processes as the load needs.
// argv must name a program that calls [Part].
func RunProcesses(ctx context.Context, chain *spec.Chain, c Config, argv ...string) (*Result, error) {
	if c.Start.IsZero() {
		c.Start = time.Now().Add(c.Lead() + Startup)
	}
	c, err := c.withDefaults()
	if err != nil {
		return nil, err
	}
	c.OwnAddresses, c.Arriving = true, c.connecting()
	parts := c.split()
	reports := make([]io.Reader, len(parts))
	group, ctx := errgroup.WithContext(ctx)
	for i, part := range parts {
		group.Go(func() (err error) {
			reports[i], err = runPart(ctx, order{chain.Info(), part}, argv)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return Merge(reports...)
}

// split keeps each process within its open files, and the reads of a large load apart from its crowd.
func (c Config) split() (parts []Config) {
	if c.Connections+c.crowdConnections() <= processConnections {
		return []Config{c}
	}
	add := func(n int, fill func(part *Config, share func(total int) int)) {
		for i := range n {
			part := c
			part.Rate, part.Connections, part.Waiters, part.Streams = 0, 0, 0, 0
			fill(&part, func(total int) int { return (total + i) / n })
			parts = append(parts, part)
			c.FirstClient += part.Connections + part.Waiters + part.Streams
		}
	}
	add(needed(c.Connections, processConnections), func(part *Config, share func(int) int) {
		part.Rate, part.Connections = share(c.Rate), share(c.Connections)
	})
	add(needed(c.crowdConnections(), processConnections), func(part *Config, share func(int) int) {
		part.Waiters, part.Streams = share(c.Waiters), share(c.Streams)
	})
	return parts
}

func runPart(ctx context.Context, o order, argv []string) (report io.Reader, err error) {
	var in, out, complaint bytes.Buffer
	if err := gob.NewEncoder(&in).Encode(o); err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = &in, &out, &complaint
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // it still reports
	ended := cmd.Run()
	if out.Len() == 0 {
		return nil, fmt.Errorf("a part of the load failed: %v: %s", ended, complaint.Bytes())
	}
	return &out, nil
}

// Part applies the share of a load that [RunProcesses] sends it, and reports back.
func Part(ctx context.Context, in io.Reader, out io.Writer) error {
	var o order
	if err := gob.NewDecoder(in).Decode(&o); err != nil {
		return err
	}
	chain, err := spec.ParseInfo(o.Genesis)
	if err != nil {
		return err
	}
	// A worker keeps its thread while it sleeps, so the verifiers and the handshakes need others.
	// A crowd has many processes, so each gets few, or their handshakes would starve the servers after a crash.
	forReads, forCrowd := o.Config.workers()
	runtime.GOMAXPROCS(forReads + forCrowd + 1 + forReads/2)
	result, err := Run(ctx, chain, o.Config)
	if err != nil {
		return err
	}
	return result.Save(out)
}
