// Package load plays the beacon's readers: a stream of reads at a fixed rate,
// and a crowd that waits for every round.
//
// Reads are open loop. Each has a time on a schedule, and its latency counts
// from then, so a slow server cannot slow the load down. No connection carries
// two requests at once. Every answer is checked: the first of each document is
// verified, and the rest must hash the same. A few event loops do all of it, and
// the result says how much of each time was spent in the load itself.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/feeds"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/lab/load/eventloop"
)

// Config describes a load.
type Config struct {
	URLs []string // a reader whose server fails or is silent moves to another
	Busy int      // so many of the first are far busier than the rest
	Liar string   // the URL of one that is made to lie, whose lies are counted and not taken

	Rate        int     // reads a second, on average
	Connections int     // that carry them; if zero, one for each 100 a second
	Burst       float64 // how many times busier the tenth of a period after each due time is; if zero, 2
	Mix         Mix     // if zero, [DefaultMix]

	Waiters int // connections that ask for each round with ?wait=
	Streams int // connections that follow /v1/stream
	// Shipped makes the waiters act as the shipped clients do, with a stream from each server of a list.
	// Otherwise they are plain long polls.
	Shipped bool
	List    int // if zero, [DefaultList]
	// FirstClient is the number of this load's first client, which decides its list and its address.
	FirstClient  int
	OwnAddresses bool // whether clients have those, on loopback
	// Reconnect, unless zero, is when every connection is dropped, and made again at once.
	Reconnect time.Time

	Start    time.Time     // of the measured window; if zero, once all have had time to connect
	Duration time.Duration // if zero, until the context ends
	// Warmup is how long reads are made before the window, and not counted. A first
	// second of reads makes every process grow its memory, which no later one does.
	Warmup time.Duration
	// Arriving is how long the crowd takes to connect. If zero, that follows from its size, and from
	// the Cores that it has, which by default are all.
	Arriving time.Duration
	Cores    int
	// Together makes the whole crowd start just before the window's first round, whose lag is then its wait.
	Together bool
	// Overtime is added to the [Grace] of rounds, if the beacon is to be halted.
	Overtime time.Duration
	// Between these times the beacon is halted or catching up, so a server may say that it does not know the latest round.
	HaltFrom, HaltTo time.Time
}

// A Mix gives each kind of read a weight.
type Mix struct {
	Latest     int
	Recent     int // one of the last 32 rounds, the newer the likelier
	Old        int // anywhere in history, with a few rounds far busier than the rest
	Transcript int
	NotYet     int
}

// DefaultMix is in thousandths.
var DefaultMix = Mix{Latest: 500, Recent: 300, Old: 175, Transcript: 5, NotYet: 20}

// Grace is how late a round may reach a waiter before it counts as missed.
const Grace = 5 * time.Second

// connectEach spreads the crowd's first connections out, at 10,000 a second.
const connectEach = 100 * time.Microsecond

// Lead returns how long before its window a load must be started.
func (c Config) Lead() time.Duration {
	crowd := c.settling() + c.connecting()
	if c.Together {
		crowd = Startup
	}
	return max(crowd, c.Warmup+time.Second/2) + time.Second/2
}

// connecting is how long the crowd takes to arrive.
func (c Config) connecting() time.Duration {
	each := connectEach
	if c.Shipped { // both ends of a handshake take about half of this, which leaves the servers on time
		each = 1500 * time.Microsecond / time.Duration(cmp.Or(c.Cores, runtime.NumCPU()))
	}
	return cmp.Or(c.Arriving, time.Duration(c.crowdConnections())*each)
}

// settling is how long the last to arrive has before the window. A shipped client
// joins its servers one handshake at a time, and takes two rounds more to make long requests.
func (c Config) settling() time.Duration {
	if c.Shipped {
		return time.Duration(feeds.JoinTime)*time.Millisecond + time.Duration(min(c.listLength()-1, 8)+4)*time.Second
	}
	return time.Second / 2
}

func (c Config) crowdConnections() int {
	if c.Shipped {
		return c.listLength()*c.Waiters + c.Streams
	}
	return c.Waiters + c.Streams
}

// WorstMoment returns the time just before the middle round of the window is due. A fault
// then leaves a waiter no time to recover, and meets the burst of reads.
func (c Config) WorstMoment(chain *spec.Chain) time.Time {
	return chain.Due(chain.RoundAt(c.Start.Add(c.Duration/2)) + 1).Add(-10 * time.Millisecond)
}

func (c Config) withDefaults() (Config, error) {
	c.Burst, c.Mix = cmp.Or(c.Burst, 2), cmp.Or(c.Mix, DefaultMix)
	if c.Rate > 0 {
		c.Connections = max(cmp.Or(c.Connections, c.Rate/100+4), len(c.URLs))
	} else {
		c.Connections = min(c.Connections, 0)
	}
	if c.Start.IsZero() {
		c.Start = time.Now().Add(c.Lead())
	}
	m := c.Mix
	if len(c.URLs) == 0 {
		return c, errors.New("a load needs a server's URL")
	} else if c.Busy > len(c.URLs) {
		return c, fmt.Errorf("only %d servers can be busy", len(c.URLs))
	} else if min(c.Busy, c.List, c.Rate, c.Connections, c.Waiters, c.Streams, m.Latest, m.Recent, m.Old, m.Transcript, m.NotYet) < 0 || c.Burst <= 0 || min(c.Duration, c.Warmup) < 0 {
		return c, fmt.Errorf("no number of a load can be negative: %+v", c)
	}
	return c, nil
}

var errOverdue = errors.New("the window and its grace are over")

// What one worker takes on. A read costs it about 20 µs, so it has time to spare even in the burst.
const (
	workerRate  = 20000
	workerCrowd = 1250
)

type run struct {
	Config
	chain       *spec.Chain
	servers     []*server
	checker     *checker
	end         time.Time
	first, last uint64 // the rounds that fall due in the window
	readers     atomic.Int64
	stragglers  atomic.Int64 // reads that were left at a silent server
}

// Run applies a load from this process, which bounds it to about 19,000
// connections; [RunProcesses] goes further. The end of ctx is no error.
func Run(ctx context.Context, chain *spec.Chain, c Config) (*Result, error) {
	r, err := newRun(chain, c)
	if err != nil {
		return nil, err
	}
	t, err := r.measure(ctx)
	if err != nil {
		return nil, err
	}
	return t.result(), nil
}

func newRun(chain *spec.Chain, c Config) (*run, error) {
	c, err := c.withDefaults()
	if err != nil {
		return nil, err
	}
	r := &run{Config: c, chain: chain, end: c.Start.Add(cmp.Or(c.Duration, 1<<62))}
	r.first, r.last = chain.RoundAt(c.Start)+1, min(chain.RoundAt(r.end), chain.LastRound())
	for _, address := range c.URLs {
		s, err := newServer(address)
		if err != nil {
			return nil, err
		}
		s.prefix, s.mayLie = api.ChainPath(chain.Hash()), address == c.Liar
		r.servers = append(r.servers, s)
	}
	r.checker = newChecker(chain)
	r.checker.sources = c.URLs
	return r, nil
}

func (r *run) measure(ctx context.Context) (*tally, error) {
	ctx, stop := context.WithDeadlineCause(ctx, r.end.Add(Grace), errOverdue)
	defer stop()
	var running sync.WaitGroup
	workers, err := r.startWorkers(ctx, &running)
	if err != nil {
		stop()
	}
	watched := newTally()
	watching, stopWatching := context.WithDeadline(ctx, r.end)
	defer stopWatching()
	running.Go(func() { r.watch(watching, watched) })
	delay.Sleep(ctx, time.Until(r.Start))
	before := cpuSeconds()
	whole := delay.Sleep(ctx, time.Until(r.end)) // the clock cannot tell, since it may have been set back meanwhile
	t := newTally()
	t.CPU = cpuSeconds() - before
	t.First, t.Last, t.Crowd, t.Window = r.first, r.last, r.Waiters+r.Streams, r.end.Sub(r.Start)
	if now := time.Now(); !whole && now.Before(r.end) { // only what has had its grace is owed
		t.Last, t.Window = r.chain.RoundAt(now.Add(-Grace)), max(0, now.Sub(r.Start))
	}
	running.Wait()
	t.add(watched)
	for _, w := range workers {
		t.add(w.tally)
	}
	r.checker.finish(t)
	return t, err
}

// workers returns how many workers carry the reads, and how many the crowd. In one
// worker the reads would queue behind thousands of waiters, and the server would get the blame.
func (c Config) workers() (forReads, forCrowd int) {
	most := runtime.NumCPU()
	return min(most, needed(c.Rate, workerRate)), min(most, needed(c.Waiters+c.Streams, workerCrowd))
}

func needed(total, each int) int { return (total + each - 1) / each }

func (r *run) startWorkers(ctx context.Context, running *sync.WaitGroup) (workers []*worker, err error) {
	forReads, forCrowd := r.workers()
	for i := range forReads + forCrowd {
		w, err := r.newWorker(ctx)
		if err != nil {
			return workers, err
		}
		workers = append(workers, w)
		if i < forReads {
			running.Go(func() { w.carryReads(forReads, (r.Connections+i)/forReads) })
		} else {
			running.Go(func() { w.playCrowd(i-forReads, forCrowd) })
		}
	}
	return workers, nil
}

func (w *worker) carryReads(workers, connections int) {
	eventloop.Hurry()
	if workers > 1 { // waking would then be a large part of what a read costs
		w.loop.Tick = time.Millisecond
	}
	pacer := w.addReads(workers, connections)
	w.loop.Run(w.ctx)
	if context.Cause(w.ctx) == errOverdue { // and not because our caller hung up
		pacer.failRest()
	}
}

// playCrowd plays one of so many parts of the crowd. Each part has waiters at every server.
func (w *worker) playCrowd(part, parts int) {
	w.loop.Tick = time.Millisecond
	crowd, spread := w.Waiters+w.Streams, w.connecting()
	first, end := crowd*part/parts, crowd*(part+1)/parts
	for i := first; i < end; i++ {
		early := w.settling() + spread*time.Duration(end-i)/time.Duration(end-first)
		connect := w.Start.Add(-early)
		if w.Together {
			connect = w.chain.Due(w.first).Add(-10 * time.Millisecond)
		}
		w.addWaiter(i, connect)
	}
	// Hanging up sooner would disturb the last round's delivery to the others.
	w.stayUntil(w.chain.Due(w.last).Add(w.chain.Period() / 2))
	w.loop.Run(w.ctx)
}

func cpuSeconds() float64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, _ := self.Stat() // zero is all there is to say without it
	return stat.CPUTime()
}
