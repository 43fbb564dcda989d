package clients_test

import (
	"context"
	"errors"
	"iter"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/load/clients"
)

// A fake has each round 10 ms late, but for what its flaw makes of round 7.
type fake struct {
	chain *beacon.Chain
	flaw  string
}

func (f fake) Watch(ctx context.Context, from uint64) iter.Seq2[*beacon.Round, error] {
	return func(yield func(*beacon.Round, error) bool) {
		for number := from; ; number++ {
			r, lag := &beacon.Round{Number: number}, 10*time.Millisecond
			switch {
			case number != 7:
			case f.flaw == "late":
				lag = 4 * time.Second
			case f.flaw == "stuck":
				lag = time.Hour
			case f.flaw == "repeats":
				r.Number--
			case f.flaw == "forges":
				r.Randomness[0], lag = 1, 2*lag
			}
			delay.Sleep(ctx, time.Until(f.chain.Due(number))+lag)
			if !yield(r, ctx.Err()) {
				return
			}
		}
	}
}

func (f fake) Latest(context.Context) (*beacon.Round, error) {
	return &beacon.Round{Number: f.chain.RoundAt(time.Now())}, nil
}

func (f fake) Get(_ context.Context, round uint64) (*beacon.Round, error) {
	if f.flaw == "stuck" {
		return nil, errors.New("no")
	}
	return &beacon.Round{Number: round}, nil
}

func TestLateMissedAndWrongRoundsAndFailedReadsAllShow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := chaintest.New(1, 4, spec.Params{StartMS: time.Now().UnixMilli()}).Reader()
		config := clients.Config{
			URLs:    []string{"good", "good", "late", "stuck", "repeats", "forges"},
			Clients: 6, Rate: 200, Start: chain.Due(5), Duration: 4 * chain.Period(),
			New: func(chain *beacon.Chain, urls []string, p clients.Probe) (clients.Client, error) {
				p.Handshakes.Add(2)
				return fake{chain, urls[0]}, nil
			},
		}
		r := chaintest.Must(config.Run(t.Context(), chain))
		if len(r.Rounds) != 4 || r.Rounds[0].Slowest != 10 || r.Rounds[1].Median != 10 || r.Slowest != 4000 ||
			r.LongestWait != 5990 || r.Rounds[1].LongWaits != 1 || r.Missed != 3*3 || r.Wrong != 2 ||
			r.Rounds[0].Handshakes != 12 || r.Rounds[1].Handshakes != 0 || r.Rounds[1].MostHandshakes != 2 ||
			r.FailedReads == 0 || r.FailedReads > r.Reads/4 || !strings.HasSuffix(r.Examples[0], ": no") {
			t.Errorf("got %+v", r)
		}
	})
}
