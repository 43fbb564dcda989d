package devnet

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
)

// Watch prints the progress of start-up, then verified rounds and the deaths of
// processes, until ctx ends. It fails only if a process cannot start at all.
func (n *Net) Watch(ctx context.Context, out io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	lines, rounds := make(chan string), make(chan *beacon.Round)
	refused := make(chan error, len(n.Local()))
	for _, p := range n.Local() {
		watchers.Go(func() { n.mourn(ctx, p, lines, refused) })
	}
	starting, started := context.WithCancel(ctx)
	watchers.Go(func() { n.reportProgress(starting, lines) })
	watchers.Go(func() { n.follow(ctx, rounds) })
	defer watchers.Wait()
	defer cancel()
	defer started()
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-refused:
			return err
		case line := <-lines:
			fmt.Fprintln(out, line)
		case r := <-rounds:
			if starting.Err() == nil {
				started()
				fmt.Fprintf(out, "\nTry:  curl %s/v1/rounds/latest\nCtrl-C stops everything.\n\n", n.readOrder()[0].URL)
			}
			fmt.Fprintf(out, "round %d  %s  verified %v after it was due\n", r.Number, r.Randomness, time.Since(r.Due).Round(time.Millisecond))
		}
	}
}

func send[T any](ctx context.Context, to chan<- T, v T) {
	select {
	case to <- v:
	case <-ctx.Done():
	}
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// mourn reports the end of a process. One that exits with an error by itself,
// straight away, was refused what it needs, and the devnet should not limp on.
func (n *Net) mourn(ctx context.Context, p *Process, lines chan<- string, refused chan<- error) {
	began := time.Now()
	select {
	case <-ctx.Done():
		return
	case <-p.run.Done:
	}
	exit, _ := p.run.Err.(interface{ ExitCode() int })
	switch {
	case exit == nil:
		send(ctx, lines, p.Name+" has stopped")
	case exit.ExitCode() < 0:
		send(ctx, lines, fmt.Sprintf("%s has stopped (%v)", p.Name, p.run.Err))
	case !n.Resumed && time.Since(began) < 2*time.Second:
		refused <- fmt.Errorf("%s could not start: %s", p.Name, p.LastWords())
	default:
		send(ctx, lines, fmt.Sprintf("%s has failed: %s (see %s)", p.Name, p.LastWords(), p.Log))
	}
}

// reportProgress says, when it changes and every few seconds, what the first round waits for.
func (n *Net) reportProgress(ctx context.Context, lines chan<- string) {
	witnesses := slices.Concat(n.Local(), n.Nodes)
	witnesses = slices.DeleteFunc(witnesses, func(p *Process) bool { return p.Keys == "" })
	var last string
	var lastAt time.Time
	for k := 0; ; {
		if pause(ctx, 500*time.Millisecond); ctx.Err() != nil {
			return
		}
		state := "the nodes are starting"
		if m, err := witnesses[k%len(witnesses)].Metrics(ctx); err == nil {
			state = fmt.Sprintf("%.0f of %d members linked, %.0f blocks agreed, sealed through round %.0f",
				m["tallyglass_peers_connected"]+1, len(n.Nodes), m["tallyglass_certified_height"], m["tallyglass_sealed_round"])
		} else {
			k++
		}
		if state == last && time.Since(lastAt) < 5*time.Second || ctx.Err() != nil {
			continue
		}
		last, lastAt = state, time.Now()
		if left := time.Until(n.Chain.Due(1)); left > 0 {
			state += fmt.Sprintf("; round 1 is due in %v", left.Round(time.Second))
		}
		send(ctx, lines, "  "+state)
	}
}

// readOrder lists the servers as a reader would prefer them: mirrors first.
func (n *Net) readOrder() []*Process { return slices.Concat(n.Mirrors, n.Nodes) }

// follow sends each round in turn, from the newest that anybody has. It moves on
// to another server whenever one fails or is slow.
func (n *Net) follow(ctx context.Context, rounds chan<- *beacon.Round) {
	servers, next := n.readOrder(), uint64(0)
	if n.Chain.RoundAt(time.Now()) == 0 {
		next = 1
		pause(ctx, time.Until(n.Chain.Due(1))-time.Second)
	}
	for k := 0; ctx.Err() == nil; {
		path, patience := "latest", time.Second
		if next > 0 {
			patience += max(0, time.Until(n.Chain.Due(next)))
			path = fmt.Sprintf("%d?wait=30s", next)
		}
		r, err := n.fetch(ctx, servers[k%len(servers)].URL+"/v1/rounds/"+path, patience)
		if err != nil || next > 0 && r.Number != next {
			k++
			pause(ctx, 50*time.Millisecond)
			continue
		}
		next = r.Number + 1
		send(ctx, rounds, r)
	}
}

func (n *Net) fetch(ctx context.Context, url string, patience time.Duration) (*beacon.Round, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := direct.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, 1<<20))
	if err != nil {
		return nil, err
	}
	return n.Chain.VerifyRound(body)
}
