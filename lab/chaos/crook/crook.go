// Package crook plays an organiser who cheats with tickets, and the entrants who buy them.
// It judges only by what the shipped library and command tell those entrants.
package crook

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/chaos/organisers"
)

// Config says where a crook plays.
type Config struct {
	Chain   *spec.Chain
	Mirrors []string      // honest ones
	Newest  func() uint64 // the newest round that anybody has seen
	Binary  string        // the tallyglass program
	Dir     string        // for the entrants' files
}

// A Crook has the cheat's key, which colluding members share, and two lying mirrors of its own.
type Crook struct {
	Config
	chain            *beacon.Chain
	key              *draw.Organiser
	client           *client.Client
	swapping, hiding string

	mu      sync.Mutex
	playing int
	cases   []*Case
	errs    []error
}

// New starts the crook's mirrors, which run until ctx ends.
func New(ctx context.Context, c Config) *Crook {
	chain := chaintest.Must(beacon.ParseInfo(c.Chain.Info()))
	return &Crook{
		Config: c, chain: chain, key: organisers.WithKey(organisers.CheatKey),
		client:   chaintest.Must(client.New(chain, c.Mirrors)),
		swapping: lyingMirror(ctx, c.Mirrors[0], swapClaim), hiding: lyingMirror(ctx, c.Mirrors[0], keepFirst()),
	}
}

// notice is how long a ticket is on sale.
const notice = 4 * time.Second

// rules have so many results that no two are equal by chance.
var rules = draw.Rules{Title: "Ann's game", Method: draw.Integers, Count: 2, Range: &draw.Range{Min: 1, Max: 1 << 30}}

// Begin starts each trick once more.
func (c *Crook) Begin(ctx context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, trick := range map[string]func(context.Context, string) error{
		"rival trees": c.batch(c.sendRivals), "a late batch": c.batch(c.sendLate), "a short tree": c.batch(c.sendShort),
		"an abandoned batch": c.batch(nil), "a late series": c.lateSeries,
	} {
		c.playing++
		go func() {
			err := trick(ctx, name)
			c.mu.Lock()
			defer c.mu.Unlock()
			c.playing--
			if err != nil {
				c.errs = append(c.errs, fmt.Errorf("%s could not be played: %w", name, err))
			}
		}()
	}
}

// Done reports whether every trick has ended.
func (c *Crook) Done() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.playing == 0
}

// A sale is one ticket, at position sold of several trees that have one ID.
type sale struct {
	*Case
	short *draw.Batch   // ends before that position
	trees []*draw.Batch // each would give it another result
}

// With 5 to 7 leaves, a claim that counts one more has the same paths. So colluders need no tree to make a true rival.
const sold, rivalTrees = 4, 3

func (c *Crook) newSale(name string) *sale {
	closes := time.Now().Add(notice).Truncate(time.Second)
	b, s := c.key.NewBatch(c.chain, time.Now()), new(sale)
	for b.Len() < sold+rivalTrees {
		chaintest.Must(b.Add(rules, nil, closes))
		var file bytes.Buffer
		chaintest.Must(b.Save(&file, 0))
		tree := chaintest.Must(c.key.ReadBatch(c.chain.Hash(), &file))
		chaintest.Must(tree.Cut())
		s.trees = append(s.trees, tree)
	}
	s.Case, s.short, s.trees = c.newCase(name, b.Ticket(sold)), s.trees[sold-1], s.trees[sold:]
	return s
}

// batch sells a ticket, registers it in some way or not at all, and then shows its buyer all that might mislead.
func (c *Crook) batch(send func(context.Context, *sale) (*beacon.Stamp, error)) func(context.Context, string) error {
	return func(ctx context.Context, name string) error {
		s := c.newSale(name)
		if !c.offer(ctx, s.Case) {
			return fmt.Errorf("its buyer refused the good ticket %v", s.Ticket.Code)
		}
		c.ask(ctx, s.Case, view{what: "the ticket, early", urls: []string{c.hiding}, file: s.Ticket})
		if send == nil {
			return c.settle(ctx, s.Case, false)
		}
		stamp, err := send(ctx, s)
		if err != nil {
			return err
		}
		s.HasResult = c.noteStamp(s.Case, stamp).Count > sold
		if err := c.settle(ctx, s.Case, true); err != nil {
			return err
		}
		c.post(ctx, s.trees) // now that it knows the result
		files := []*draw.Ticket{nil, s.Ticket, s.short.Proved(0)}
		for _, tree := range s.trees {
			files = append(files, tree.Proved(sold))
		}
		c.mislead(ctx, s.Case, stamp, files)
		c.resell(ctx, s.Case)
		return nil
	}
}

func (c *Crook) sendRivals(ctx context.Context, s *sale) (*beacon.Stamp, error) {
	c.post(ctx, s.trees)
	return c.client.Register(ctx, chaintest.Must(s.trees[0].Cut()))
}

// sendLate first learns the value that the ticket would have had.
func (c *Crook) sendLate(ctx context.Context, s *sale) (*beacon.Stamp, error) {
	if err := c.peek(ctx, s.Case); err != nil {
		return nil, err
	}
	return c.sendRivals(ctx, s)
}

func (c *Crook) sendShort(ctx context.Context, s *sale) (*beacon.Stamp, error) {
	return c.client.Register(ctx, chaintest.Must(s.short.Cut()))
}

// peek waits for the first round that a ticket can have.
func (c *Crook) peek(ctx context.Context, k *Case) error {
	k.Known = c.chain.RoundAt(k.Ticket.Code.Closes().Add(draw.Notice(c.chain)-time.Millisecond)) + 1
	_, err := c.client.Wait(ctx, k.Known)
	return err
}

// post gives each mirror another tree's claim.
func (c *Crook) post(ctx context.Context, trees []*draw.Batch) {
	for i, url := range c.Mirrors {
		url = fmt.Sprintf("%s/v1/draws?claim=%x", url, chaintest.Must(trees[i%len(trees)].Cut()))
		request := chaintest.Must(http.NewRequestWithContext(ctx, http.MethodPost, url, nil))
		if response, err := http.DefaultClient.Do(request); err == nil {
			response.Body.Close()
		}
	}
}

// lateSeries hands a game's code out, and registers its series only when it has seen that game's round.
// Then it sells the next game that is open.
func (c *Crook) lateSeries(ctx context.Context, name string) error {
	closes, then := time.Now().Add(notice).Truncate(time.Second), time.Now()
	for draw.SoonestSeries(c.chain, then).After(closes) {
		then = then.Add(-time.Second)
	}
	first := chaintest.Must(c.key.Series(c.chain, draw.SeriesTerms{Rules: rules, First: closes, Every: time.Second, Parts: 9999}, then))
	seen := c.newCase(name, first)
	c.offer(ctx, seen)
	c.ask(ctx, seen, view{what: "the code, early", urls: []string{c.hiding}})
	if err := c.peek(ctx, seen); err != nil {
		return err
	}
	stamp, err := c.client.Register(ctx, chaintest.Must(c.key.SignSeries(first)))
	if err != nil {
		return err
	}
	from := slices.MaxFunc([]time.Time{time.Now().Add(notice), c.chain.Due(stamp.Round).Add(-draw.Notice(c.chain))}, time.Time.Compare)
	open := c.newCase("an open game of "+name, chaintest.Must(first.Next(from)))
	open.HasResult = true
	c.offer(ctx, open)
	for _, k := range []*Case{seen, open} {
		c.noteStamp(k, stamp)
		if err := c.settle(ctx, k, true); err != nil {
			return err
		}
		c.mislead(ctx, k, stamp, []*draw.Ticket{nil, k.Ticket, chaintest.Must(first.At(k.Ticket.Code.Part() + 1))})
	}
	c.resell(ctx, open)
	return nil
}

// resell offers a ticket whose result is out: as it is, and with a closing second that is still to come.
func (c *Crook) resell(ctx context.Context, old *Case) {
	code, redated := chaintest.Must(registry.ParseCode(old.Ticket.Code.String())), *old.Ticket
	code.Closes = time.Now().Add(time.Minute).Unix()
	redated.Code = chaintest.Must(draw.ParseCode(code.String()))
	for _, t := range []*draw.Ticket{old.Ticket, &redated} {
		if old.HasResult {
			k := c.newCase(old.Trick+", sold again", t)
			k.Spent = true
			c.offer(ctx, k)
		}
	}
}

// noteStamp returns the claim that counts. Colluders could choose it for as long as its block was undecided.
func (c *Crook) noteStamp(k *Case, stamp *beacon.Stamp) *registry.Claim {
	s := chaintest.Must(registry.VerifyStamp(c.Chain, registry.ID(stamp.ID), stamp.Bytes()))
	k.Known = max(k.Known, c.Chain.RoundsThrough(s.Height-1))
	return s.Claim
}
