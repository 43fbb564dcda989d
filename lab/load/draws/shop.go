package draws

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/lab/chaos/organisers"
	"tallyglass.example/tallyglass/ticket"
)

// A Shop is a load of postmarked tickets, for a cluster that somebody else runs. Each office has a client of its own.
type Shop struct {
	Rate    int // tickets a second
	Offices int
	Flood   int // a stranger's connections; if any, servers must list the offices
}

const (
	// ShopLead is how long before a window a shop must be run. It sells from 7 s before, so that slips are signed throughout.
	ShopLead = 12 * time.Second
	cutAhead = 7 * time.Second
	// A ticket that has no result so long after the last was ordered counts as infinite.
	shopGrace = 15 * time.Second
	// After the window, an office must give the same result as its buyer has for one ticket in so many.
	receiptEvery = 20
)

// Keys returns the organisers, who are the same on every host.
func (s Shop) Keys(chain spec.Hash) (keys []*draw.Organiser) {
	for i := range s.Offices {
		seed := curve.Hash("office", chain[:], fmt.Append(nil, i))
		public := ed25519.NewKeyFromSeed(seed[:]).Public()
		key, err := draw.ParseOrganiser(fmt.Appendf(nil, `{"organiser":"%x","seed":"%x"}`, public, seed))
		if err != nil {
			panic(err)
		}
		keys = append(keys, key)
	}
	return keys
}

// A Stall is the part of a shop that one host runs: every so-manieth office, from one on.
type Stall struct {
	Shop
	Index, Of int
	Chain     *spec.Chain
	URLs      []string // of its mirrors
	Dir       string
}

type sale struct {
	office *ticket.Office
	*draw.Answer
	code draw.Code
}

// Run sells tickets for the rounds of a window. Each is accepted, and then waited for, by a buyer with another client.
func (s Stall) Run(ctx context.Context, begin, end time.Time) (*Sales, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var chains [2]*beacon.Chain // the offices share one, since its keys take a quarter of a second to check
	for i := range chains {
		var err error
		if chains[i], err = beacon.ParseInfo(s.Chain.Info()); err != nil {
			return nil, err
		}
	}
	buyers, err := client.New(chains[0], s.URLs)
	if err != nil {
		return nil, err
	}
	go func() {
		for range buyers.Watch(ctx, 1) { // as a buyer's program does, so that it knows the latest round
		}
	}()
	var offices []*ticket.Office
	var weights []float64
	var own, all float64
	for i, key := range s.Keys(s.Chain.Hash()) {
		if all += weightOf(i); i%s.Of != s.Index {
			continue
		}
		c, err := client.New(chains[1], s.URLs)
		if err != nil {
			return nil, err
		}
		office, err := ticket.Open(ctx, c, key, filepath.Join(s.Dir, fmt.Sprint(i)))
		if err != nil {
			return nil, err
		}
		defer office.Close()
		offices, weights, own = append(offices, office), append(weights, weightOf(i)), own+weightOf(i)
	}

	begin, end = begin.Add(-cutAhead), end.Add(-cutAhead)
	sales, buyer := newSales(), ticket.NewChecker(buyers)
	var flood sync.WaitGroup
	flooding, stopFlood := context.WithDeadline(ctx, end.Add(cutAhead))
	defer stopFlood()
	flood.Go(func() {
		delay.Sleep(flooding, time.Until(begin.Add(-cutAhead)))
		sales.Flood = organisers.FloodSlips(flooding, s.Chain, s.URLs, s.Flood/s.Of)
	})
	selling, stopSelling := context.WithDeadline(ctx, end.Add(shopGrace))
	defer stopSelling()
	var mu sync.Mutex
	var sample []sale
	arrive(selling, begin, end.Sub(begin), weights, func(time.Duration) float64 { return float64(s.Rate) * own / all },
		func(i int, at time.Duration) {
			sold, ticketAt, err := buy(selling, offices[i], buyer)
			mu.Lock()
			defer mu.Unlock()
			sales.note(err, ticketAt.Sub(begin)-at, time.Since(begin)-at)
			if err == nil && rand.IntN(receiptEvery) == 0 {
				sample = append(sample, sold)
			}
		})
	flood.Wait()
	checking, stopChecking := context.WithTimeout(ctx, shopGrace)
	defer stopChecking()
	var checks sync.WaitGroup
	for _, sold := range sample {
		checks.Go(func() {
			err := sold.checkReceipt(checking)
			mu.Lock()
			defer mu.Unlock()
			sales.Receipts++
			sales.fail(err)
		})
	}
	checks.Wait()
	for _, office := range offices {
		stats := office.Stats()
		sales.Slips, sales.Missed = sales.Slips+int64(stats.Slips), sales.Missed+int64(stats.Missed)
	}
	return sales, nil
}

func buy(ctx context.Context, office *ticket.Office, buyer *ticket.Checker) (sold sale, ticketAt time.Time, err error) {
	t, err := office.Sell(ctx, ticket.Order{Rules: someDice(), Postmarked: true})
	if err == nil {
		err = buyer.Accept(ctx, t)
	}
	if err != nil {
		return sold, ticketAt, err
	}
	sold, ticketAt = sale{office: office, code: t.Code}, time.Now()
	if sold.Answer, err = buyer.Wait(ctx, draw.Query{Code: t.Code, Ticket: t}); err == nil && sold.Status != draw.Drawn {
		err = fmt.Errorf("its buyer finds ticket %v %v", t.Code, sold.Status)
	}
	return sold, ticketAt, err
}

func (s sale) checkReceipt(ctx context.Context) error {
	receipt, err := s.office.Result(ctx, s.code, nil)
	if err == nil && !reflect.DeepEqual(receipt.Result, s.Result) {
		return errors.New("an office and its buyer have two results for " + s.code.String())
	}
	return err
}

// Sales is what a shop has measured. Times count from when an order was due to be made.
type Sales struct {
	Tickets  Counts               `json:"to_ticket"` // until the buyer had accepted it
	Results  Counts               `json:"to_result"`
	Slips    int64                `json:"slips"`
	Missed   int64                `json:"slips_missed"`
	Receipts int64                `json:"receipts_compared"`
	Failures int64                `json:"failures"`
	First    string               `json:"first_failure,omitempty"`
	Flood    organisers.SlipFlood `json:"flood,omitzero"`
}

// Counts are how many things took each number of milliseconds, rounded up to tens. What failed has the largest int32.
type Counts map[int32]int64

func newSales() *Sales { return &Sales{Tickets: Counts{}, Results: Counts{}} }

func (s *Sales) note(err error, toTicket, toResult time.Duration) {
	bucket := func(d time.Duration) int32 {
		if err != nil {
			return math.MaxInt32
		}
		return int32(d.Milliseconds()/10*10 + 10)
	}
	s.Tickets[bucket(toTicket)]++
	s.Results[bucket(toResult)]++
	s.fail(err)
}

func (s *Sales) fail(err error) {
	if err != nil {
		s.Failures, s.First = s.Failures+1, cmp.Or(s.First, err.Error())
	}
}

// Plus returns the sum of two hosts' sales, of which either may be nil.
func (s *Sales) Plus(other *Sales) *Sales {
	if s == nil || other == nil {
		return cmp.Or(s, other)
	}
	sum := newSales()
	for _, part := range []*Sales{s, other} {
		for ms, count := range part.Tickets {
			sum.Tickets[ms] += count
		}
		for ms, count := range part.Results {
			sum.Results[ms] += count
		}
		sum.Slips, sum.Missed, sum.Receipts = sum.Slips+part.Slips, sum.Missed+part.Missed, sum.Receipts+part.Receipts
		sum.Failures, sum.First = sum.Failures+part.Failures, cmp.Or(sum.First, part.First)
		sum.Flood.Sent, sum.Flood.Postmarked = sum.Flood.Sent+part.Flood.Sent, sum.Flood.Postmarked+part.Flood.Postmarked
	}
	return sum
}

func (c Counts) String() string {
	var times Times
	for _, ms := range slices.Sorted(maps.Keys(c)) {
		took := time.Duration(ms) * time.Millisecond
		if ms == math.MaxInt32 {
			took = never
		}
		times = append(times, slices.Repeat(Times{took}, int(c[ms]))...)
	}
	return times.String()
}

// Rows returns the sales as lines of a table, each with one tab.
func (s *Sales) Rows() []string {
	rows := []string{
		fmt.Sprintf("order to verified result\t%v", s.Results),
		fmt.Sprintf("order to accepted ticket\t%v", s.Tickets),
		fmt.Sprintf("slips\t%d, and %d missed their round; %d receipts were compared", s.Slips, s.Missed, s.Receipts),
	}
	if s.Flood.Sent > 0 {
		rows = append(rows, fmt.Sprintf("flood of slips\t%v", s.Flood))
	}
	if s.Failures > 0 {
		rows = append(rows, fmt.Sprintf("tickets FAILED\t%d, the first with: %s", s.Failures, s.First))
	}
	return rows
}
