// Package bench measures a cluster, healthy or with some members down or hostile:
// how late rounds are, and what each costs. Every answer is verified and compared.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/lab/chaos/harness"
	"tallyglass.example/tallyglass/lab/check"
	"tallyglass.example/tallyglass/lab/check/history"
	"tallyglass.example/tallyglass/lab/load"
)

// Config describes a run.
type Config struct {
	devnet.Config
	Network  harness.Network
	Down     int       // members to kill at the genesis time
	Attack   string    // for f members to play, from byzantine.Adversaries
	Makers   int       // how many of those come first as makers; the rest do as proposers
	Lab      string    // the tallylab program, which runs those
	Rounds   uint64    // to measure; if zero, whole blocks that cover minWindow
	Clients  int       // verifying clients of each mirror
	Progress io.Writer `json:"-"` // for people who wait

	// WatchMembers keeps a reader waiting at every member. Otherwise the only
	// readers of members are the mirrors, each of which has so many Upstreams, or the devnet's f + 1 if 0.
	WatchMembers bool
	Upstreams    int

	// Load is applied to the mirrors over the window, if it has any readers.
	// Its servers and times are filled in here.
	Load     load.Config `json:"-"`
	LoadArgv []string    // see [load.RunProcesses]
	Flood    bool        // aim the load straight at the members
	// DrawFlood is how many connections send the mirrors bad claims and look-ups. If there are any, every block is full too.
	DrawFlood int
	// Cores, if given, are how many the members, the mirrors and the load each get
	// to themselves, as if they had machines of their own.
	Cores []int
}

const (
	minWindow = 30 * time.Second
	settling  = 4 * time.Second // from the genesis time until the window
	// A delivery that has not come this long after the window is missed.
	grace = check.MaxGap
)

type bench struct {
	Config
	net         *devnet.Net
	chain       *spec.Chain
	history     *history.History
	up, mirrors []*devnet.Process // those that are measured from here
	watched     []*devnet.Process // the members that have a reader waiting
	first, last uint64            // the window's rounds
	clients     []string
}

// Run starts a cluster, measures it and stops it.
func Run(ctx context.Context, c Config) (*Result, error) {
	b, err := open(c)
	if err != nil {
		return nil, err
	}
	defer b.net.Close()
	result, err := b.run(ctx)
	if err != nil {
		return nil, err
	}
	b.net.Close() // so that the checker has the machine
	report, err := check.Judge(b.history)
	if err != nil {
		return nil, err
	}
	b.addDeliveries(result, report)
	return result, nil
}

// open lays the cluster out, and settles each process's command. It starts nothing.
func open(c Config) (*bench, error) {
	if c.Down < 0 || c.Down >= c.Members || c.Clients < 0 {
		return nil, fmt.Errorf("--down must be 0 to %d, and --clients at least 0", c.Members-1)
	}
	if c.DrawFlood > 0 && c.Mirrors == 0 {
		return nil, errors.New("--draw-flood needs a mirror")
	}
	if c.Upstreams < 0 {
		return nil, errors.New("--upstreams must not be negative")
	}
	c.Upstreams = min(cmp.Or(c.Upstreams, c.Members), spec.Faults(c.Members)+1)
	// Without a mirror's client there would be nothing to time.
	c.WatchMembers = c.WatchMembers || c.Flood || c.Mirrors*c.Clients == 0
	if err := c.Network.Settle(c.Members); err != nil {
		return nil, err
	}
	net, err := devnet.Open(c.Config)
	if err != nil {
		return nil, err
	}
	b := &bench{Config: c, net: net, chain: net.Chain, history: history.New(net.Chain)}
	b.up, b.mirrors = net.Members[:c.Members-c.Down], net.Mirrors
	b.chooseWindow()
	b.dropUpstreams()
	if err := cmp.Or(b.corrupt(), b.pin()); err != nil {
		net.Close()
		return nil, err
	}
	b.shapeLinks()
	if c.WatchMembers {
		b.watched = b.up
	}
	return b, nil
}

// run starts this machine's processes, and measures them.
func (b *bench) run(ctx context.Context) (*Result, error) {
	if err := b.net.StartAll(); err != nil {
		return nil, err
	}
	fmt.Fprintf(b.Progress, "%d members are sealing ahead; rounds %d to %d are measured, and done in %v\n",
		b.Members, b.first, b.last, time.Until(b.chain.Due(b.last)).Round(time.Second))
	if !delay.Sleep(ctx, time.Until(b.chain.Due(0))) {
		return nil, ctx.Err()
	}
	for _, p := range b.net.Members[b.Members-b.Down:] {
		p.Kill()
	}
	if err := b.pinMembers(); err != nil {
		return nil, err
	}
	return b.measure(ctx)
}

// shapeLinks has the lab build the members, unless the machine's own network will do.
// The cost of a round then includes that of playing the network.
func (b *bench) shapeLinks() {
	if b.Network.Plain() {
		return
	}
	fmt.Fprintln(b.Progress, "the links are shaped, so the members run tallylab's own code; "+
		"to measure --bin, give --uplink none, and neither --delay nor --regions")
	for _, p := range b.net.Members {
		p.Argv = slices.Concat([]string{b.Lab, "member"}, p.Argv[2:], b.Network.Args())
	}
}

// dropUpstreams leaves each mirror only the first few of the upstreams that the devnet gave it, if so asked.
func (b *bench) dropUpstreams() {
	for _, p := range b.net.Mirrors {
		p.Argv = p.Argv[:slices.Index(p.Argv, "--upstream")+2*b.Upstreams]
	}
}

// chooseWindow covers whole blocks, because the work of epochs comes once a block.
func (b *bench) chooseWindow() {
	if b.Rounds == 0 {
		span := schedule.Of(b.chain).Span()
		b.Rounds = uint64((minWindow+span-1)/span) * uint64(span/b.chain.Period())
	}
	b.first = 2 + uint64(settling/b.chain.Period())
	if b.loaded() {
		b.first += uint64(b.Load.Lead() / b.chain.Period())
	}
	b.last = b.first + b.Rounds - 1
}

func (b *bench) measure(ctx context.Context) (*Result, error) {
	reading, stop := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	if err := b.startReaders(reading, &readers); err != nil {
		return nil, err
	}
	// The meters are read between rounds, when the members have least to do.
	begin := b.chain.Due(b.first).Add(-b.chain.Period() / 2)
	end := b.chain.Due(b.last).Add(b.chain.Period() / 2)
	result := b.newResult()
	var loadErr error
	if b.loaded() {
		readers.Go(func() { loadErr = b.applyLoad(ctx, result, begin, end) })
	}
	if b.DrawFlood > 0 {
		readers.Go(func() { result.DrawFlood = b.floodDraws(ctx, end) })
	}
	delay.Sleep(ctx, time.Until(begin))
	before, err := b.readMeters(ctx)
	if err != nil {
		return nil, err
	}
	result.Buffer = b.watchBuffer(ctx, end)
	after, err := b.readMeters(ctx)
	if err != nil {
		return nil, err
	}
	result.Cost, result.MachineBusy = cost(before, after, b.Rounds)
	result.MachineStolen = (after.stolen - before.stolen) / max(after.total-before.total, 1e-9)
	used := after.mirrors
	used.Cores = (used.Cores - before.mirrors.Cores) / end.Sub(begin).Seconds()
	if b.net.Spread {
		result.MirrorsUsed = &used
	}
	overdue := time.AfterFunc(time.Until(b.chain.Due(b.last).Add(grace)), stop)
	defer overdue.Stop()
	readers.Wait()
	b.readBack(ctx)
	return result, cmp.Or(ctx.Err(), loadErr)
}

// readBack asks each member that was not watched for every round, once the window is over. It does not
// ask to wait, which would make it a member with readers. A round may be on its way until the grace ends.
func (b *bench) readBack(ctx context.Context) {
	overdue := b.chain.Due(b.last).Add(grace)
	var readers sync.WaitGroup
	for _, p := range b.up {
		if slices.Contains(b.watched, p) {
			continue
		}
		reader := history.Reader{History: b.history, Chain: b.chain, Server: p.Name, URL: p.ReservedURL()}
		readers.Go(func() {
			for round := uint64(1); round <= b.last && ctx.Err() == nil; {
				status := reader.Ask(ctx, history.Round, round, 0)
				if status == http.StatusOK || time.Now().After(overdue) {
					round++
				} else {
					delay.Sleep(ctx, 100*time.Millisecond)
				}
			}
		})
	}
	readers.Wait()
}

func (b *bench) startReaders(ctx context.Context, readers *sync.WaitGroup) error {
	for _, p := range b.watched {
		reader := history.Reader{History: b.history, Chain: b.chain, Server: p.Name, URL: p.URL}
		if b.Flood {
			reader.URL = p.ReservedURL()
		}
		readers.Go(func() { reader.Follow(ctx, 1, b.last) })
	}
	for _, p := range b.mirrors {
		for k := range b.Clients {
			// A chain and connections of its own, so that it shares no work with the others.
			chain, err := beacon.ParseInfo(b.chain.Info())
			if err != nil {
				return err
			}
			transport := &plainPaths{prefix: "/chains/" + b.chain.Hash().String()}
			c, err := client.New(chain, []string{p.URL}, client.WithHTTPClient(&http.Client{Transport: transport}))
			if err != nil {
				return err
			}
			name := fmt.Sprintf("%s/client-%d", p.Name, k)
			b.clients = append(b.clients, name)
			readers.Go(func() { b.watch(ctx, c, name) })
		}
	}
	return nil
}

// plainPaths takes the chain's name out of a client's requests. Version 1 has no
// paths that name a chain, and every version must be asked the same questions.
type plainPaths struct {
	prefix    string
	transport http.Transport
}

func (p *plainPaths) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.URL.Path = strings.TrimPrefix(r.URL.Path, p.prefix)
	return p.transport.RoundTrip(r)
}

// watch records when the real client hands over each verified round.
func (b *bench) watch(ctx context.Context, c *client.Client, name string) {
	asked := time.Now()
	for r, err := range c.Watch(ctx, 1) {
		if err != nil {
			return
		}
		now := time.Now()
		b.history.AddRead(history.Read{Server: name, Document: history.Round, Round: r.Number, Asked: asked, Answered: now, Status: http.StatusOK}, r.JSON())
		if asked = now; r.Number == b.last {
			return
		}
	}
}
