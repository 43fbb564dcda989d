// Package clients runs many copies of the shipped Go client against given servers,
// and records what each round and each read cost them. Package load imitates clients
// cheaply; this one shows what the real ones do when a server fails.
//
// Each client has connections and TLS sessions of its own. But they all share one
// chain, so a process checks each opening once, and its cores are not the bottleneck.
package clients

import (
	"context"
	"errors"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// A Client is what a run needs of the shipped client, or of a design that competes with it.
type Client interface {
	Watch(ctx context.Context, from uint64) iter.Seq2[*beacon.Round, error]
	Get(ctx context.Context, round uint64) (*beacon.Round, error)
	Latest(ctx context.Context) (*beacon.Round, error)
}

// A Probe is what a run puts into one client.
type Probe struct {
	Now        func() time.Time // the client's clock
	Lie        func()           // to call for each answer that the client refuses as invalid
	Handshakes *atomic.Int64    // to count those that it completes; see [CountHandshakes]
}

// A Config describes a run. Every client waits for every round.
type Config struct {
	New         func(chain *beacon.Chain, urls []string, p Probe) (Client, error)
	URLs        []string
	Clients     int
	WrongClocks int       // how many of them have one; those make no reads, since Latest trusts the clock
	Rate        int       // reads a second, from all the clients together
	Start       time.Time // of the measured window
	Duration    time.Duration
	Rush        time.Duration // if set, the clients all arrive in this time before Start, and not early enough to settle
	ReadFirst   bool          // each client asks for the latest round before it watches
	Reconnect   time.Time     // if set, when every connection of this process is cut
	Progress    io.Writer     // if set, gets each round's line once its grace has passed
}

// grace is how long a read may take, and how long after the window its rounds may come.
const grace = 10 * time.Second

// Run plays the clients until the window has ended. If ctx ends first, the result has the rounds whose grace had passed.
func (c Config) Run(ctx context.Context, chain *beacon.Chain) (*Result, error) {
	first, last := chain.RoundAt(c.Start)+1, chain.RoundAt(c.Start.Add(c.Duration))
	if c.Clients <= c.WrongClocks || len(c.URLs) == 0 {
		return nil, errors.New("a run needs a URL, and a client whose clock is right")
	} else if first > last || c.Start.Before(time.Now().Add(c.Rush)) {
		return nil, errors.New("the window must lie in the future, and hold a round")
	}
	record := newRecord(chain, first, last, c.Clients)
	all := make([]Client, c.Clients)
	for i := range all {
		probe := Probe{time.Now, record.lie, &record.handshakes[i]}
		if i >= c.Clients-c.WrongClocks {
			probe.Now = wrongClock(i, c.Start)
		}
		var err error
		all[i], err = c.New(chain, c.urlsFor(i), probe)
		if err != nil {
			return nil, err
		}
	}
	run, cancel := context.WithDeadline(ctx, chain.Due(last+1).Add(grace))
	defer cancel()
	if !c.Reconnect.IsZero() {
		defer time.AfterFunc(time.Until(c.Reconnect), cutConnections).Stop()
	}
	// Unless they rush, the clients arrive during the first quarter of the time to settle, and read from its middle on.
	arrival, spread, reading := time.Now(), time.Until(c.Start)/4, c.Start.Add(-time.Until(c.Start)/2)
	if c.Rush > 0 {
		arrival, spread, reading = c.Start.Add(-c.Rush), c.Rush, c.Start
		if err := c.scout(run, chain, arrival); err != nil {
			return nil, err
		}
	}
	var running sync.WaitGroup
	running.Go(func() { record.meter(run, c.Progress) })
	for i, client := range all {
		running.Go(func() {
			delay.Sleep(run, time.Until(arrival)+rand.N(max(0, spread)+1))
			from := min(first, chain.RoundAt(time.Now())+1)
			if c.ReadFirst {
				_, _ = client.Latest(run) // what it costs shows in the first rounds
			}
			record.watch(client.Watch(run, from), from, i >= c.Clients-c.WrongClocks)
		})
	}
	// Reads leave at random times, whatever became of those before.
	for at := reading; c.Rate > 0 && chain.RoundAt(at) <= last && delay.Sleep(run, time.Until(at)); {
		client, planned := all[busyFirst(len(all)-c.WrongClocks)], at
		running.Go(func() { read(run, chain, client, planned, record) })
		at = at.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(c.Rate)))
	}
	running.Wait()
	if ctx.Err() != nil {
		last = min(last, chain.RoundAt(time.Now().Add(-grace-chain.Period())))
	}
	return record.result(last), nil
}

// scout has one more client wait for rounds until the crowd arrives. The shared chain then knows
// their certificates, which hundreds of clients would otherwise check side by side.
func (c Config) scout(ctx context.Context, chain *beacon.Chain, until time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	scout, err := c.New(chain, c.URLs, Probe{time.Now, func() {}, new(atomic.Int64)})
	if err == nil {
		for range scout.Watch(ctx, 0) {
		}
	}
	return err
}

// wrongClock returns a clock that is up to a minute fast or slow, and jumps every five minutes.
// Small errors are the likeliest. The client's number is the seed.
func wrongClock(client int, start time.Time) func() time.Time {
	return func() time.Time {
		now := time.Now()
		jumps := (now.Sub(start) + time.Duration(client)*time.Second) / (5 * time.Minute)
		x := 2*rand.New(rand.NewPCG(uint64(client), uint64(jumps))).Float64() - 1
		return now.Round(0).Add(time.Duration(x * x * x * float64(time.Minute)))
	}
}

// urlsFor gives a client every URL, each in its own order, so that no server is the first for all.
func (c Config) urlsFor(client int) []string {
	first := client % len(c.URLs)
	return slices.Concat(c.URLs[first:], c.URLs[:first])
}

// busyFirst picks a client, so that a tenth of them make nearly half of the reads.
func busyFirst(clients int) int {
	x := rand.Float64()
	return int(x * x * x * float64(clients))
}

// read asks for the latest round, or else for one of the two before it.
func read(ctx context.Context, chain *beacon.Chain, client Client, planned time.Time, record *record) {
	ctx, cancel := context.WithTimeout(ctx, grace)
	defer cancel()
	current := chain.RoundAt(planned)
	var wanted uint64
	var r *beacon.Round
	var err error
	if current < 3 || rand.N(3) > 0 {
		r, err = client.Latest(ctx)
	} else {
		wanted = current - 1 - rand.Uint64N(2)
		r, err = client.Get(ctx, wanted)
	}
	record.read(planned, wanted, r, err)
}
