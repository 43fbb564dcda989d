package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/ticket"
)

// The checker has the series' stamp from when all mirrors were up. The one that is left could hold retired keys.
func TestATicketsRoundWaitsForAMajority(t *testing.T) {
	net, organiser := chaintest.New(2, 4, network().Params), draw.NewOrganiser()
	first := chaintest.Must(organiser.Series(net.Reader(), draw.SeriesTerms{
		Rules: draw.Rules{Method: draw.Integers, Count: 1, Range: &draw.Range{Min: 1, Max: 6}},
		First: draw.SoonestSeries(net.Reader(), net.Due(1)).Add(time.Minute), Every: time.Minute, Parts: 2,
	}, net.Due(1)))
	id := registry.ID(first.Code.ID())
	height := id.FirstHeight(net.Params)
	net.Register(height, chaintest.Must(registry.ParseSigned(chaintest.Must(organiser.SignSeries(first))))...)
	stamp := fmt.Appendf(nil, `{"stamp":"%x"}`, net.Stamp(id, height).Bytes())

	type lookUp = func(*ticket.Checker, context.Context, draw.Query) (*draw.Answer, error)
	for name, find := range map[string]lookUp{"Find": (*ticket.Checker).Find, "Wait": (*ticket.Checker).Wait} {
		bubble(t, name, func(t *testing.T) {
			var away atomic.Bool
			rest := serving(net, 0)
			good := func(r *http.Request) (*http.Response, error) {
				if strings.Contains(r.URL.Path, "/draws") {
					return respond(200, stamp)
				}
				return rest(r)
			}
			other := func(r *http.Request) (*http.Response, error) {
				if away.Load() {
					return dead(r)
				}
				return good(r)
			}
			checker := ticket.NewChecker(newFleet(good, other, other).clientOf(genesisOf(net)))
			ask := func(part *draw.Ticket) (*draw.Answer, error) {
				time.Sleep(time.Hour)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				return find(checker, ctx, draw.Query{Code: part.Code})
			}
			chaintest.Must(ask(first))
			second := chaintest.Must(first.At(1))
			away.Store(true)
			if a, err := ask(second); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("one mirror of three gave %+v, %v", a, err)
			}
			away.Store(false)
			if a, err := ask(second); err != nil || a.Status != draw.Drawn {
				t.Errorf("all three gave %+v, %v", a, err)
			}
		})
	}
}
