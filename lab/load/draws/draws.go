// Package draws times registered draws on real processes, from their submission to their verified results.
// They arrive one by one, on a schedule that waits for no answer, from organisers of very uneven size.
package draws

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/lab/chaos/harness"
	"tallyglass.example/tallyglass/lab/chaos/organisers"
	"tallyglass.example/tallyglass/ticket"
)

// Config describes a run.
type Config struct {
	devnet.Config
	Network harness.Network
	Fault   string // of f members: none, [Dead], or an attack
	Lab     string // the tallylab program

	Organisers int
	Rate       int // draws a second
	Burst      int // draws a second, for one second in each [burstEvery]
	For        time.Duration
	Flood      int // a stranger's connections; if any, it also fills the blocks, and the organisers are listed
	Progress   io.Writer
}

const (
	burstEvery = 30 * time.Second
	// A draw that has no result so long after the last was submitted counts as infinite.
	grace = 3 * time.Minute
)

type run struct {
	Config
	net     *devnet.Net
	urls    []string
	offices []*ticket.Office
	player  *ticket.Checker // with a client of its own
	result  Result
}

// Run starts a cluster, holds the draws and stops it.
func Run(ctx context.Context, c Config) (*Result, error) {
	if min(c.Organisers, c.Rate, c.Mirrors) < 1 || c.For < time.Second {
		return nil, errors.New("--organisers, --rate and --mirrors must be positive, and --for a second or more")
	} else if err := c.Network.Settle(c.Members); err != nil {
		return nil, err
	}
	net, err := devnet.Open(c.Config)
	if err != nil {
		return nil, err
	}
	defer net.Close()
	r := &run{Config: c, net: net, offices: make([]*ticket.Office, c.Organisers)}
	keys := make([]*draw.Organiser, c.Organisers)
	for i := range keys {
		keys[i] = draw.NewOrganiser()
	}
	for _, p := range net.Mirrors {
		r.urls = append(r.urls, p.URL)
	}
	if err := c.layOut(net, keys); err != nil {
		return nil, err
	} else if err := net.StartAll(); err != nil {
		return nil, err
	}
	fmt.Fprintf(c.Progress, "%d members are starting; the draws begin in %v\n",
		c.Members, time.Until(net.Chain.Due(1)).Round(time.Second))
	delay.Sleep(ctx, time.Until(net.Chain.Due(0)))
	for _, i := range c.faulty() {
		if c.Fault == Dead {
			net.Members[i].Kill()
		}
	}
	return &r.result, r.measure(ctx, keys)
}

// dial returns a client that shares no work with any other, and has the first round.
func (r *run) dial(ctx context.Context) (*client.Client, error) {
	chain, err := beacon.ParseInfo(r.net.Chain.Info())
	if err != nil {
		return nil, err
	}
	c, err := client.New(chain, r.urls)
	if err != nil {
		return nil, err
	}
	starting, cancel := context.WithTimeout(ctx, grace)
	defer cancel()
	_, err = c.Wait(starting, 1)
	return c, err
}

func (r *run) measure(ctx context.Context, keys []*draw.Organiser) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var opening errgroup.Group
	opening.SetLimit(8) // so that checking the genesis takes few cores from the members
	for i, key := range keys {
		opening.Go(func() error {
			c, err := r.dial(ctx)
			if err == nil {
				r.offices[i], err = ticket.Open(ctx, c, key, filepath.Join(r.net.Dir, "offices", fmt.Sprint(i)))
			}
			return err
		})
	}
	players, err := r.dial(ctx)
	err = errors.Join(err, opening.Wait())
	for _, office := range r.offices {
		if office != nil {
			defer office.Close()
		}
	}
	if err != nil {
		return err
	}
	r.player = ticket.NewChecker(players)

	begin := time.Now()
	defer time.AfterFunc(r.For+grace, stop).Stop()
	var beside sync.WaitGroup
	beside.Go(func() { r.timeRounds(ctx, players, begin) })
	beside.Go(func() { r.timeSeries(ctx, players, keys[0], begin.Add(r.For)) })
	if r.Flood > 0 {
		go organisers.RunFlood(ctx, r.net.Chain, r.urls, r.Flood)
	}
	r.submit(ctx, begin)
	beside.Wait()
	return nil
}

// weightOf gives the k-th organiser 1/k of the first one's draws.
func weightOf(organiser int) float64 { return 1 / float64(organiser+1) }

// arrive calls hold at random moments, each time for an organiser drawn by weight. It returns when all calls have.
func arrive(ctx context.Context, begin time.Time, lasts time.Duration, weights []float64,
	rate func(at time.Duration) float64, hold func(organiser int, at time.Duration),
) {
	shares, sum := make([]float64, len(weights)), 0.0
	for i, weight := range weights {
		sum += weight
		shares[i] = sum
	}
	var waiting sync.WaitGroup
	defer waiting.Wait()
	for next := time.Duration(0); next < lasts && sum > 0 && delay.Sleep(ctx, time.Until(begin.Add(next))); {
		i, _ := slices.BinarySearch(shares, sum*rand.Float64())
		at := next
		waiting.Go(func() { hold(i, at) })
		next += time.Duration(rand.ExpFloat64() * float64(time.Second) / rate(at))
	}
}

func (r *run) submit(ctx context.Context, begin time.Time) {
	weights := make([]float64, r.Organisers)
	for i := range weights {
		weights[i] = weightOf(i)
	}
	rate := func(at time.Duration) float64 {
		if at%burstEvery >= burstEvery-time.Second {
			return float64(max(r.Rate, r.Burst))
		}
		return float64(r.Rate)
	}
	arrive(ctx, begin, r.For, weights, rate, func(i int, at time.Duration) {
		took, err := r.hold(ctx, r.offices[i], begin.Add(at))
		r.result.note(err, took, &r.result.Draws, &r.result.ByQuarter[4*at/r.For])
	})
}

func someDice() draw.Rules {
	return draw.Rules{Method: draw.Integers, Count: 1 + rand.Uint64N(20), Range: &draw.Range{Min: 1, Max: 20 + rand.Int64N(99)}}
}

// hold times one draw, and then has a player check its receipt.
func (r *run) hold(ctx context.Context, office *ticket.Office, due time.Time) (time.Duration, error) {
	t, err := office.Submit(someDice(), nil)
	if err != nil {
		return 0, err
	}
	receipt, err := office.Result(ctx, t.Code, nil)
	if err != nil {
		return 0, err
	}
	took := time.Since(due)
	a, err := r.player.Wait(ctx, draw.Query{Code: t.Code, Ticket: receipt})
	if err == nil && (a.Status != draw.Drawn || !reflect.DeepEqual(a.Result, receipt.Result)) {
		err = fmt.Errorf("a player finds ticket %v %v, or with another result", t.Code, a.Status)
	}
	return took, err
}

// timeRounds notes how late each round of the window is.
func (r *run) timeRounds(ctx context.Context, c *client.Client, begin time.Time) {
	chain := r.net.Chain
	for round := chain.RoundAt(begin) + 1; round <= chain.RoundAt(begin.Add(r.For)); round++ {
		_, err := c.Wait(ctx, round)
		r.result.note(err, time.Since(chain.Due(round)), &r.result.Rounds)
	}
}

// timeSeries registers a game for each round, and notes how long after its round was due each has its result.
func (r *run) timeSeries(ctx context.Context, c *client.Client, key *draw.Organiser, end time.Time) {
	chain := c.Chain()
	terms := draw.SeriesTerms{
		Rules: draw.Rules{Method: draw.Integers, Count: 20, Range: &draw.Range{Min: 1, Max: 80}},
		First: draw.SoonestSeries(chain, time.Now()), Every: chain.Period(),
	}
	if terms.Parts = int(end.Sub(terms.First) / terms.Every); terms.Parts < 2 {
		return
	}
	first, err := key.Series(chain, terms, time.Now())
	var claim []byte
	if err == nil {
		claim, err = key.SignSeries(first)
	}
	if err == nil {
		_, err = c.Register(ctx, claim)
	}
	if err != nil {
		r.result.note(err, 0, &r.result.Series)
		return
	}
	for i := range terms.Parts {
		late, err := r.awaitGame(ctx, first, i)
		r.result.note(err, late, &r.result.Series)
	}
}

func (r *run) awaitGame(ctx context.Context, first *draw.Ticket, part int) (late time.Duration, err error) {
	game, err := first.At(part)
	if err != nil {
		return 0, err
	}
	a, err := r.player.Wait(ctx, draw.Query{Code: game.Code})
	if err != nil {
		return 0, err
	} else if a.Status != draw.Drawn {
		return 0, fmt.Errorf("a game of the series is %v", a.Status)
	}
	return time.Since(a.Due), nil
}
