// Package chaos attacks a cluster of real processes under read load, and has
// package check judge what its clients saw.
//
// A [Scenario] is a short script on a [Run]: faults (faults.go, disk.go,
// network.go), and what is expected meanwhile (expect.go). The promises that
// hold in every situation need no mention. After the script all faults are
// lifted, and every honest server must serve every round that anybody saw.
//
// The seed fixes the victims and the moments. It cannot fix how the system
// schedules processes, so a seed makes a failure likely again, and not certain.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/chaos/harness"
	"tallyglass.example/tallyglass/lab/chaos/organisers"
	"tallyglass.example/tallyglass/lab/chaos/volume"
	"tallyglass.example/tallyglass/lab/check"
	"tallyglass.example/tallyglass/lab/check/history"
	"tallyglass.example/tallyglass/lab/load"
)

// A Scenario is one attack, for a cluster of any size.
type Scenario struct {
	Name, Summary string
	// Buffer, if any, is the least lookahead that it needs, in rounds.
	Buffer int
	// Mirrors, if any, is the least number that it needs.
	Mirrors int
	// Preset, if any, is the kind of chain that it needs.
	Preset string
	// Changing says that the committee changes. Below full size, the period is then a quarter
	// of the usual, since old keys and links last for hundreds of rounds.
	Changing bool
	// Floods says that it keeps two cores busy by itself, and still has deadlines to meet.
	Floods bool
	// Spreads says that it can do without touching most members, so that they may run on other hosts.
	Spreads bool
	// Place, if any, lists the host of each member and then of the mirror. Otherwise they are dealt out in turn.
	Place func(hosts []string, members int) ([]string, error)
	// Setup, if any, runs before the processes start. It says which members are
	// built by the lab, are Byzantine, or live on a volume.
	Setup func(*Run)
	// Play runs once the first rounds are out.
	Play func(*Run)
}

// Config describes a run.
type Config struct {
	devnet.Config
	Network harness.Network
	Seed    uint64
	Lab     string // the tallylab program, for members built by the lab
	Release string // an earlier tallyglass program, for the scenario from-release
	// TapAll builds every member in the lab, so that all they send is on record.
	// Otherwise most are the product, and on record is what witnesses got from them.
	TapAll bool
	// FewReaders leaves all but f + 1 members without readers, so that they are quiet.
	FewReaders bool
	// AtMake moves the faults that fall in the middle of a block from its votes to its sending and vouching.
	AtMake   bool
	Load     int // reads a second, beside the recorded ones
	Progress io.Writer
}

// A Run is a scenario in progress. Only the script's goroutine may use it.
type Run struct {
	schedule.Schedule
	Net  *devnet.Net
	Rand *rand.Rand
	F    int // how many members may be faulty
	// Victims are F members, drawn by the seed. Setup may choose others.
	Victims Members

	config      Config
	ctx         context.Context
	history     *history.History
	result      Result
	states      []state // by member
	conditions  *harness.Conditions
	volume      *volume.Volume
	mounted     Members
	loaded      *load.Result
	loadErr     error
	calm        time.Time       // since when the schedule is owed; zero if it is not
	picked      uint64          // how many records have been picked for damage
	turns       map[uint64]int  // by height, the turn that decided it, where a script has looked
	mustClear   bool            // the run is void unless a backlog is held to check.MinClearing
	reading     context.Context // ends with the script
	readers     sync.WaitGroup
	feeding     Members  // newcomers that the mirrors follow too
	changes     *changes // nil unless the scenario is Changing
	gates       *gates   // nil unless they are the first mirror's upstreams
	plans       plans
	unwitnessed bool // every member is the product, so nothing that they send is on record
}

// state is what the script has done to a member.
type state struct {
	lab         bool // it runs "tallylab member", and not the product
	wired       bool // the script can spoil its links
	unguarded   bool // it lists no mirror
	adversary   string
	down        bool
	restarted   bool
	paused      bool
	mayDie      bool // its disk is failing
	dishonest   bool // what it sends and serves is not judged
	absent      bool // it has yet to start, or has left
	leaving     bool // it has lost its seat, and may stop once it has erased its keys
	stopReading context.CancelFunc

	resumedHeight uint64 // by its operator
	resumedAt     time.Time
}

// Play runs a scenario in c.Dir, and leaves the logs and the history there.
func Play(ctx context.Context, s Scenario, c Config) (*Result, error) {
	if err := c.Network.Settle(c.Members); err != nil {
		return nil, err
	}
	if len(c.Hosts) > 0 {
		if !s.Spreads {
			return nil, errors.New("its faults need every member on this machine, so leave out --hosts")
		}
		c.Host, c.BasePort = c.Hosts[0], devnet.DefaultBasePort
	}
	if len(c.Hosts) > 0 && s.Place != nil {
		hosts, err := s.Place(c.Hosts, c.Members)
		if err != nil {
			return nil, err
		}
		c.Hosts = hosts
	}
	c.Preset = cmp.Or(s.Preset, c.Preset)
	if s.Changing && c.Members < harness.FullSize {
		if err := c.quicken(); err != nil {
			return nil, err
		}
	}
	if err := c.lookAhead(time.Duration(s.Buffer) * c.Period); err != nil {
		return nil, err
	}
	c.Mirrors = max(c.Mirrors, s.Mirrors)
	net, err := devnet.Open(c.Config)
	if err != nil {
		return nil, err
	}
	r := &Run{
		Schedule: schedule.Of(net.Chain), Net: net, Rand: rand.New(rand.NewPCG(c.Seed, 0)), F: spec.Faults(c.Members),
		config: c, ctx: ctx, history: history.New(net.Chain), result: Result{Scenario: s.Name, Members: c.Members, Seed: c.Seed},
		states: make([]state, c.Members), conditions: harness.Fair(c.Members), turns: map[uint64]int{},
	}
	r.Victims = r.Pick(r.F, r.All())
	reading, stopReading := context.WithCancel(ctx)
	r.reading = reading
	var script sync.WaitGroup
	script.Go(func() { // on a goroutine of its own, which Fatalf can end
		if s.Changing {
			r.prepareChanges()
		}
		if s.Setup != nil {
			s.Setup(r)
		}
		r.begin()
		s.Play(r)
		r.finish()
	})
	script.Wait()
	r.Lapse()
	stopReading()
	r.readers.Wait()
	if err := errors.Join(r.close(), r.loadErr, ctx.Err()); err != nil {
		return nil, err
	}
	if r.result.Skipped != "" {
		return &r.result, nil
	}
	return &r.result, r.judge()
}

// quicken shortens the period. A block then holds so many tiny epochs that it costs twice the usual estimate.
func (c *Config) quicken() error {
	c.Period /= 4
	s, err := c.Schedule()
	if err == nil && c.Warmup == 0 {
		c.Warmup = 2 * devnet.Warmup(s, float64(runtime.GOMAXPROCS(0))/float64(1+c.OtherDevnets))
	}
	return err
}

// lookAhead lengthens the lookahead, if it would be less than least.
func (c *Config) lookAhead(least time.Duration) error {
	s, err := c.Schedule()
	if err == nil && s.Lookahead() < least {
		c.Lookahead = least
	}
	return err
}

func (r *Run) begin() {
	r.readers.Go(func() { r.result.Saturated = watchMachine(r.reading) })
	r.guard()
	r.enlist()
	if r.config.FewReaders {
		r.shareUpstreams()
	}
	if r.gates != nil {
		r.openGates()
	}
	r.addUpstreams()
	r.result.Network = strings.Join(r.config.Network.Args(), " ")
	for i, p := range r.Net.All() {
		p.Argv = append(p.Argv, organisers.Listing()...)
		if i >= len(r.states) || !r.states[i].absent && !r.far(i) {
			r.must(r.Net.Start(p))
		}
	}
	r.writeStartScripts()
	r.must(r.Net.WriteManifest())
	r.Logf("started; round 1 is due in %v", time.Until(r.Due(1)).Round(time.Second))
	r.Wait(time.Until(r.Due(0)))
	for i, p := range r.honestServers() {
		r.read(p, rand.New(rand.NewPCG(r.config.Seed, uint64(i+1))))
	}
	r.readers.Go(func() { r.loaded, r.loadErr = r.applyLoad(r.reading) })
	if r.changes != nil {
		r.watchAsClient()
	}
	r.startOrganisers()
	r.calm = r.Due(0)
	r.await("the third round", r.Due(3).Add(check.MaxGap), func() bool { return r.history.Newest() >= 3 })
}

// read gives a server its recorded readers.
func (r *Run) read(p *devnet.Process, random *rand.Rand) {
	ctx, member := r.reading, slices.Index(r.Net.Members, p)
	if member >= 0 {
		ctx, r.states[member].stopReading = context.WithCancel(ctx)
	}
	if slices.Contains(r.unread(), member) {
		r.readers.Go(func() { r.trail(ctx, p) })
		return
	}
	reader := r.reader(p)
	if r.changes != nil {
		own := rand.New(rand.NewPCG(random.Uint64(), 0))
		r.readers.Go(func() { reader.WatchLineage(ctx, own, time.Duration(1+r.config.Members/8)*time.Second) })
	}
	r.readers.Go(func() { reader.Follow(ctx, 1, math.MaxUint64) })
	r.readers.Go(func() { reader.Probe(ctx, random, 250*time.Millisecond) })
}

func (r *Run) reader(p *devnet.Process) history.Reader {
	return history.Reader{History: r.history, Chain: r.Net.Chain, Server: p.Name, URL: p.URL}
}

func (r *Run) honestServers() (servers []*devnet.Process) {
	for _, i := range r.Honest().Without(r.leavers()) {
		servers = append(servers, r.Net.Members[i])
	}
	return append(servers, r.Net.Mirrors...)
}

// finish lifts every fault, and reads all history again from every honest server.
func (r *Run) finish() {
	if !r.plans.owed.From.IsZero() {
		r.expectAllConfirmed()
	}
	r.Mend()
	var sweeps sync.WaitGroup
	for _, p := range r.honestServers() {
		sweeps.Go(func() { r.reader(p).Reread(r.ctx, RejoinEmpty) })
	}
	sweeps.Wait()
	r.Wait(0)
}

func (r *Run) close() (err error) {
	if r.volume != nil {
		r.volume.Thaw() // or its processes could not end
	}
	for _, p := range r.Net.All() {
		p.Kill()
	}
	r.Net.Close()
	if r.volume != nil {
		err = r.volume.Close()
	}
	return err
}

func (r *Run) judge() error {
	if r.Net.Members[0].Run() == nil && !r.Net.Spread {
		return nil // Setup failed
	}
	if err := r.collectSent(); err != nil {
		return err
	}
	r.findPanics()
	r.judgeLoad()
	report, err := check.Judge(r.history)
	if err != nil {
		return err
	}
	r.result.Report = *report
	if r.mustClear && report.Figures.Backlogs == 0 {
		r.result.Failures = append(r.result.Failures, "no backlog was long enough to time")
	}
	return r.history.Save(filepath.Join(r.Net.Dir, "history.json.gz"))
}

// Logf records what the script is doing.
func (r *Run) Logf(format string, args ...any) {
	what := fmt.Sprintf(format, args...)
	r.history.AddEvent(what)
	fmt.Fprintf(cmp.Or(r.config.Progress, io.Discard), "%+8.2fs  %s\n", time.Since(r.Due(0)).Seconds(), what)
}

// Notef puts a figure in the result.
func (r *Run) Notef(format string, args ...any) {
	r.Logf(format, args...)
	r.result.Notes = append(r.result.Notes, fmt.Sprintf(format, args...))
}

// Fatalf fails the run and ends the script. What was recorded so far is still judged.
func (r *Run) Fatalf(format string, args ...any) {
	r.Logf("FAILED: "+format, args...)
	r.result.Failures = append(r.result.Failures, fmt.Sprintf(format, args...))
	runtime.Goexit()
}

func (r *Run) must(err error) {
	if err != nil {
		r.Fatalf("%v", err)
	}
}
