package stub

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/chaos/rig"
	"tallyglass.example/tallyglass/lab/load"
)

// These tests try the stub and the load on each other.

const period = 500 * time.Millisecond

var prepared = sync.OnceValues(func() (*spec.Chain, *Answers) { return Prepare(4, period, 90*time.Second) })

func serve(t *testing.T, a *Answers, secure bool) (url string) {
	l, scheme, config := apitest.Listen(), "http://", (*tls.Config)(nil)
	if secure {
		pem := chaintest.Must(rig.Certificate())
		pair := chaintest.Must(tls.X509KeyPair(pem, pem))
		scheme, config = "https://", &tls.Config{Certificates: []tls.Certificate{pair}}
	}
	apitest.Background(t, func(ctx context.Context) error { return a.Serve(ctx, l, config, 1) })
	return scheme + l.Addr().String()
}

// fourRounds returns a load of ten waiters, which connect a few rounds before its window.
func fourRounds(urls ...string) load.Config {
	chain, _ := prepared()
	start := chain.Due(chain.RoundAt(time.Now()) + 4).Add(period / 2)
	return load.Config{URLs: urls, Waiters: 10, Start: start, Duration: 4 * period}
}

// joined returns four rounds of shipped waiters, which begin once those have joined both their servers.
func joined() load.Config {
	c := fourRounds("", "")
	c.Shipped = true
	c.Start = c.Start.Add(c.Lead().Truncate(period) - 3*period)
	return c
}

func TestEverybodyReconnectsAndResumes(t *testing.T) {
	t.Parallel()
	chain, answers := prepared()
	c := fourRounds(serve(t, answers, true))
	c.Rate, c.Connections, c.Reconnect = 200, 1, c.WorstMoment(chain)
	r := chaintest.Must(load.Run(t.Context(), chain, c))
	if r.Wrong+r.Missed+r.Failed+r.Refused+r.Stale+r.Moved > 0 || r.Deliveries != 40 || r.Resumed != 11 {
		t.Errorf("%+v", r)
	}
}

func TestShippedWaitersGetEachRoundFromBothServers(t *testing.T) {
	t.Parallel()
	chain, answers := prepared()
	c := joined()
	c.URLs = []string{serve(t, answers, false), serve(t, answers, false)}
	r := chaintest.Must(load.Run(t.Context(), chain, c))
	if r.Wrong+r.Missed > 0 || r.Deliveries != 40 || r.Copies < 10 || r.FromSecond == 40 {
		t.Errorf("%+v", r)
	}
}

func TestShippedWaitersOutliveASilentServer(t *testing.T) {
	t.Parallel()
	chain, answers := prepared()
	c, silent := joined(), *answers
	silent.Rounds = answers.Rounds[:chain.RoundAt(c.Start)+2]
	c.URLs = []string{serve(t, &silent, false), serve(t, answers, false)}
	r := chaintest.Must(load.Run(t.Context(), chain, c))
	if r.Wrong+r.Missed > 0 || r.FromSecond < 5 || r.Lag.Max < 25 || r.Lag.Max > 3000 {
		t.Errorf("%+v", r)
	}
}

func TestShippedWaitersCheckSeals(t *testing.T) {
	t.Parallel()
	chain, answers := prepared()
	liar := *answers
	liar.Seals = answers.Seals[1:]
	c := fourRounds(serve(t, &liar, false))
	c.Shipped, c.Waiters = true, 1
	r := chaintest.Must(load.Run(t.Context(), chain, c))
	if said := strings.Join(r.Examples, "\n"); !strings.Contains(said, "another block") {
		t.Error(said)
	}
}

func TestAFalseCopyIsNoDelivery(t *testing.T) {
	t.Parallel()
	chain, answers := prepared()
	liar := *answers
	liar.Copies = nil
	for i, later := range answers.Copies[1:] {
		_, opening, _ := bytes.Cut(later[httpd.Chunk], []byte("data: "))
		liar.Copies = append(liar.Copies, httpd.NewPiece(fmt.Appendf(nil, "id: %d\ndata: %.96s\n\n", i+1, opening)))
	}
	for _, expected := range []bool{false, true} {
		t.Run(fmt.Sprint("expected=", expected), func(t *testing.T) {
			t.Parallel()
			c := fourRounds(serve(t, &liar, false))
			c.Shipped = true
			if expected {
				c.Liar = c.URLs[0]
			}
			r := chaintest.Must(load.Run(t.Context(), chain, c))
			if r.Missed != 40 || r.Lag.P50 != load.Never || (r.Lies > 0) != expected || (r.Wrong > 0) == expected {
				t.Errorf("%+v", r)
			}
		})
	}
}

func TestSavedResultsAddUp(t *testing.T) {
	t.Parallel()
	chain, answers := prepared()
	c := fourRounds(serve(t, answers, false))
	c.Rate = 100
	results, saved := make([]*load.Result, 3), make([]bytes.Buffer, 3)
	var machines sync.WaitGroup
	for i := range results {
		c := c
		c.Start = c.Start.Add(time.Duration(i/2) * period) // the last is late
		machines.Go(func() {
			results[i] = chaintest.Must(load.Run(t.Context(), chain, c))
			_ = results[i].Save(&saved[i]) // Merge would fail
		})
	}
	machines.Wait()
	read := func(i int) io.Reader { return bytes.NewReader(saved[i].Bytes()) }
	sum, a, b := chaintest.Must(load.Merge(read(0), read(1))), results[0], results[1]
	if sum.Deliveries != 80 || sum.Missed+sum.Wrong > 0 || sum.Answered != a.Answered+b.Answered || sum.Lag.Max != max(a.Lag.Max, b.Lag.Max) {
		t.Errorf("%+v", sum)
	}
	if _, err := load.Merge(read(0), read(2)); err == nil {
		t.Error("loads of two windows were merged")
	}
}
