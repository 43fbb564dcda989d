// Package bench measures a cluster, healthy or with some members down or hostile:
// how late rounds are, and what each costs. Every answer is verified and compared.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/lab/chaos/harness"
	"tallyglass.example/tallyglass/lab/check"
	"tallyglass.example/tallyglass/lab/check/history"
	"tallyglass.example/tallyglass/lab/load"
	"tallyglass.example/tallyglass/lab/load/draws"
)

// Config describes a run.
type Config struct {
	devnet.Config
	Network           harness.Network
	Down              int       // members to kill at the genesis time
	Attack            string    // for f members to play, from byzantine.Adversaries
	Makers            int       // how many of those come first as makers; the rest do as proposers
	Lab               string    // the tallylab program, which runs those
	Rounds            uint64    // to measure; if zero, whole blocks that cover minWindow
	Clients           int       // verifying clients of each mirror
	TypeScriptClients int       // in all
	Relays            int       // in front of the mirrors, to take the load and the clients
	TLS               bool      // whether mirrors and relays serve it
	Progress          io.Writer `json:"-"` // for people who wait

	// WatchMembers keeps a reader waiting at every member. Otherwise the only
	// readers of members are the mirrors, each of which has so many Upstreams, or the devnet's 2f + 1 if 0.
	WatchMembers bool
	Upstreams    int

	// Load is applied to the mirrors over the window, if it has any readers.
	// Its servers and times are filled in here.
	Load     load.Config `json:"-"`
	LoadArgv []string    // see [load.RunProcesses]
	Flood    bool        // aim the load straight at the members
	Crowd    Crowd       `json:"-"` // if not nil, it plays the load's waiters
	Faults   []string    // to play in turn under the load, from [FaultNames]; they decide the window
	// DrawFlood is how many connections send the mirrors bad claims and look-ups. If there are any, every block is full too.
	DrawFlood int
	// Shop sells postmarked tickets over the window, if it has a rate.
	Shop draws.Shop
	// Cores, if given, are how many the members, the mirrors and the load each get
	// to themselves, as if they had machines of their own.
	Cores []int

	// These are for a run on several hosts.
	Sites  int      // that the hosts are listed round; a mirror's first upstreams are of its own
	Spells []string // to play in turn under the load, each in the [SpellForm]; they decide the window
	Turns  []string // the variants that a build plays round by round, from round 0 on and over again
	// LoadHosts carry the load and the offices, and no server. If there are none, the mirrors' hosts do.
	LoadHosts []string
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
	targets     []*devnet.Process // of the load
	clients     []string
	values      sync.Map // each round's randomness, as the Go clients had it
	sightings   []sighting
	steps       []*step
	servers     []*server // with their notes

	spells   []spell
	device   *net.Interface
	struck   map[uint64][]string // this host's servers that were dead or frozen in each round
	readings map[uint64]reading

	lives sync.Mutex // held to stop, start or meter mirrors
	spent Mirrors    // by those that were stopped
}

// Run starts a cluster, measures it and stops it.
func Run(ctx context.Context, c Config) (*Result, error) {
	if c.Crowd != nil {
		defer c.Crowd.Close()
	}
	if c.betrayed() {
		if err := buildTraitor(ctx, c.traitor()); err != nil {
			return nil, err
		}
	}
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
	if c.Shop.Rate < 0 || c.Shop.Offices < min(1, c.Shop.Rate) || (c.Shop.Rate > 0 && c.Flood) || (c.Shop.Flood != 0 && c.Shop.Rate == 0) {
		return nil, errors.New("--tickets needs --offices and cannot go with --flood, and --slip-flood needs --tickets")
	}
	if c.DrawFlood+c.Shop.Rate+c.Relays+c.TypeScriptClients > 0 && c.Mirrors == 0 {
		return nil, errors.New("--draw-flood, --tickets, --relays and --ts-clients need a mirror")
	}
	if min(c.Upstreams, c.Relays, c.TypeScriptClients, c.Load.Busy, c.Load.List) < 0 {
		return nil, errors.New("--upstreams, --relays, --ts-clients, --busy and --list must not be negative")
	}
	c.Upstreams = min(cmp.Or(c.Upstreams, c.Members), 2*spec.Faults(c.Members)+1)
	// Without a mirror's client there would be nothing to time.
	c.WatchMembers = c.WatchMembers || c.Flood || c.Mirrors*c.Clients == 0
	if err := c.Network.Settle(c.Members); err != nil {
		return nil, err
	}
	layout := c.Config
	layout.Mirrors += c.Relays
	if slices.Contains(c.LoadHosts, c.Host) {
		layout.Host = "" // no process of the devnet is here
	}
	net, err := devnet.Open(layout)
	if err != nil {
		return nil, err
	}
	b := &bench{Config: c, net: net, chain: net.Chain, history: history.New(net.Chain)}
	b.up, b.mirrors = net.Members[:c.Members-c.Down], net.Mirrors
	if err := b.prepare(); err != nil {
		net.Close()
		return nil, err
	}
	b.shapeLinks()
	b.listOffices()
	if c.WatchMembers {
		b.watched = b.up
	}
	return b, nil
}

func (b *bench) prepare() error {
	b.dropUpstreams()
	if len(b.Hosts) > 0 {
		return b.prepareHost()
	}
	if err := b.arrangeServers(); err != nil {
		return err
	}
	if b.Crowd != nil {
		if err := b.Crowd.Prepare(b.targets); err != nil {
			return err
		}
	}
	b.chooseWindow()
	return cmp.Or(b.planFaults(), b.corrupt())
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
		p.KeepUpstreams(b.Upstreams)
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
		b.first += uint64(b.lead() / b.chain.Period())
	}
	if b.Shop.Rate > 0 {
		b.first += uint64(draws.ShopLead / b.chain.Period())
	}
	b.last = b.first + b.Rounds - 1
}

func (b *bench) measure(ctx context.Context) (*Result, error) {
	idle := b.meterMirrors()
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
	result, finishNotes := b.newResult(), b.collectNotes(reading)
	var loadErr, nodeErr, faultErr, shopErr error
	if b.loaded() {
		readers.Go(func() { loadErr = b.applyLoad(ctx, result, begin, end) })
	}
	if b.loaded() || len(b.LoadHosts) > 0 {
		readers.Go(func() { result.Pulse, result.LoadPulse = b.takePulses(ctx) })
	}
	readers.Go(func() { nodeErr = b.watchInNode(reading) })
	readers.Go(func() { faultErr = errors.Join(b.playFaults(reading), b.playSpells(reading)) })
	if b.Shop.Rate > 0 && b.carriesLoad() {
		readers.Go(func() { result.Sales, shopErr = b.sellTickets(ctx, begin, end) })
	}
	if b.DrawFlood > 0 {
		readers.Go(func() { result.DrawFlood = b.floodDraws(ctx, end) })
	}
	delay.Sleep(ctx, time.Until(begin)-b.Load.Warmup-settling/2)
	if err := b.pinMembers(); err != nil {
		return nil, err
	}
	delay.Sleep(ctx, time.Until(begin))
	before, err := b.readMeters(ctx)
	if err != nil {
		return nil, err
	}
	held := connections(ctx, b.mirrors)
	result.Buffer = b.watchBuffer(ctx, end)
	after, err := b.readMeters(ctx)
	if err != nil {
		return nil, err
	}
	result.Cost, result.MachineBusy = cost(before, after, b.Rounds)
	result.MachineStolen = (after.stolen - before.stolen) / max(after.total-before.total, 1e-9)
	result.TCP = TCP{after.segments - before.segments, after.resent - before.resent}
	used := after.mirrors.since(before.mirrors, end.Sub(begin).Seconds())
	used.Connections = held
	used.MemoryEach, used.KernelEach = (used.Memory-idle.Memory)/max(held, 1), (used.slabs-idle.slabs)/2/max(held, 1)
	if b.net.Spread || b.loaded() {
		result.MirrorsUsed = &used
	}
	overdue := time.AfterFunc(time.Until(b.chain.Due(b.last).Add(grace)), stop)
	defer overdue.Stop()
	readers.Wait()
	b.readBack(ctx)
	finishNotes(ctx)
	return result, cmp.Or(ctx.Err(), loadErr, nodeErr, faultErr, shopErr)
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
