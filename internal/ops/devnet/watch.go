package devnet

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/upstream"
)

// Watch prints the progress of start-up, then verified rounds and the deaths of
// processes, until ctx ends. Once rounds come, it plays the rehearsals in turn.
// It fails only if a process cannot start at all, or if a rehearsal does.
func (n *Net) Watch(ctx context.Context, out io.Writer, rehearsals ...string) error {
	chain, err := beacon.ParseInfo(n.Chain.Info())
	if err != nil {
		return err
	}
	reader, err := client.New(chain, n.urls(), client.WithHTTPClient(direct))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	lines, rounds := make(chan string), make(chan *beacon.Round)
	refused, firstURL := make(chan error), n.urls()[0]
	for _, p := range n.Local() {
		if run := p.run; run != nil {
			watchers.Go(func() { n.reportExit(ctx, p, run, lines, refused) })
		}
	}
	starting, started := context.WithCancel(ctx)
	watchers.Go(func() {
		n.reportProgress(starting, lines)
		if err := n.rehearse(ctx, rehearsals, lines); err != nil && ctx.Err() == nil {
			send(ctx, refused, err)
		}
	})
	watchers.Go(func() { n.follow(ctx, reader, rounds) })
	defer watchers.Wait()
	defer cancel()
	defer started()
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case err = <-refused:
		case line := <-lines:
			_, err = fmt.Fprintln(out, line)
		case r := <-rounds:
			if starting.Err() == nil {
				started()
				fmt.Fprintf(out, invitation, firstURL, chain.Hash())
			}
			late := time.Since(r.Due).Round(time.Millisecond)
			_, err = fmt.Fprintf(out, "round %d  %s  verified %v after it was due\n", r.Number, r.Randomness, late)
		}
	}
	return err
}

const invitation = `
Try:  curl %[1]s/v1/rounds/latest
Or paste this, for a verified round and a draw of six numbers:
      export URL=%[1]s CHAIN=%[2]v
      tallyglass get --url $URL --chain $CHAIN
      tallyglass draw commit --url $URL --chain $CHAIN --drum "6 of 49" --unregistered --in 12s --out lotto.json
      tallyglass draw run --url $URL --chain $CHAIN --out numbers.json lotto.json
Ctrl-C stops everything.

`

func send[T any](ctx context.Context, to chan<- T, v T) {
	select {
	case to <- v:
	case <-ctx.Done():
	}
}

// reportExit reports the end of a process. One that exits with an error by itself,
// straight away, was refused what it needs, and the devnet should not limp on.
func (n *Net) reportExit(ctx context.Context, p *Process, run *Run, lines chan<- string, refused chan<- error) {
	began := time.Now()
	select {
	case <-ctx.Done():
		return
	case <-run.Done:
	}
	exit, _ := run.Err.(interface{ ExitCode() int })
	switch {
	case exit == nil:
		send(ctx, lines, p.Name+" has stopped")
	case exit.ExitCode() < 0:
		send(ctx, lines, fmt.Sprintf("%s has stopped (%v)", p.Name, run.Err))
	case !n.Resumed && time.Since(began) < 2*time.Second:
		send(ctx, refused, fmt.Errorf("%s could not start: %s", p.Name, p.LastLogLine()))
	default:
		send(ctx, lines, fmt.Sprintf("%s has failed: %s (see %s)", p.Name, p.LastLogLine(), p.Log))
	}
}

// reportProgress says, when it changes and every few seconds, what the first round waits for.
func (n *Net) reportProgress(ctx context.Context, lines chan<- string) {
	members := slices.Concat(n.Local(), n.Members) // the members, this machine's first
	members = slices.DeleteFunc(members, func(p *Process) bool { return p.Keys == "" })
	var last string
	var lastAt time.Time
	for k := 0; ; {
		delay.Sleep(ctx, 500*time.Millisecond)
		if ctx.Err() != nil {
			return
		}
		state := "the members are starting"
		if m, err := members[k%len(members)].Metrics(ctx); err == nil {
			state = fmt.Sprintf("%.0f of %d members linked, %.0f blocks agreed, sealed through round %.0f",
				m["tallyglass_peers_connected"]+1, len(n.Members), m["tallyglass_certified_height"], m["tallyglass_sealed_round"])
		} else {
			k++
		}
		if (state == last && time.Since(lastAt) < 5*time.Second) || ctx.Err() != nil {
			continue
		}
		last, lastAt = state, time.Now()
		if left := time.Until(n.Chain.Due(1)); left > 0 {
			state += fmt.Sprintf("; round 1 is due in %v", left.Round(time.Second))
		}
		send(ctx, lines, "  "+state)
	}
}

// urls lists the servers as a reader would prefer them: mirrors first.
func (n *Net) urls() (urls []string) {
	for _, p := range slices.Concat(n.Mirrors, n.Members) {
		urls = append(urls, p.URL)
	}
	return urls
}

// newestHeld returns the newest round that any server holds, or 0. It cannot ask for the latest,
// since no server that starts behind the schedule names one before it has caught up.
func (n *Net) newestHeld(ctx context.Context) (newest uint64) {
	for _, url := range n.urls() {
		if server, err := upstream.New(url); err == nil {
			held, _ := server.Newest(ctx, n.Chain, history.Openings) // one that is not up holds nothing
			newest = max(newest, held)
			server.Close()
		}
	}
	return newest
}

// follow sends each round in turn, from the newest that anybody has.
func (n *Net) follow(ctx context.Context, reader *client.Client, rounds chan<- *beacon.Round) {
	from := uint64(1)
	for n.Chain.RoundAt(time.Now()) > 0 && ctx.Err() == nil {
		if newest := n.newestHeld(ctx); newest > 0 {
			from = newest
			break
		}
		delay.Sleep(ctx, 200*time.Millisecond)
	}
	// Asking sooner would only teach the client that the mirrors are not up yet.
	delay.Sleep(ctx, time.Until(n.Chain.Due(from))-500*time.Millisecond)
	for r, err := range reader.Watch(ctx, from) {
		if err == nil {
			send(ctx, rounds, r)
		}
	}
}
