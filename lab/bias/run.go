package bias

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/chaos/rig"
)

// Config describes a run. A folder that already holds one is resumed, and then
// only Dir, Host, Out and Progress count.
type Config struct {
	devnet.Config
	Rounds         uint64
	Networks       int // how many like this one are to be judged together
	Weakness       Weakness
	Rigged         bool     // a colluder has the first place at every height
	CoalitionHosts []string // if Hosts is set: where the colluders run instead
	Out            string   // for this host's records; by default, in Dir
	Progress       io.Writer
}

// A plan is fixed when a run is laid out, so that it cannot stop when it looks good.
type plan struct {
	Rounds   uint64   `json:"rounds"`
	Weakness Weakness `json:"weakness"`
	Rigged   bool     `json:"rigged"`
	Commit   string   `json:"commit"`
	Spread   bool     `json:"spread"`
	Networks int      `json:"networks"`
}

// Files of a run's records. Each part of the coalition has a log, and each host a cost.
const (
	planFile   = "plan.json"
	valuesFile = "values.bin"
	logFiles   = "coalition-*.log"
	costFiles  = "cost-*.json"
	sampleFile = "transcript-*.json"
)

// uplinkMbit lifts the upload budget, which at a short period would be all that a run waits for.
const uplinkMbit = 100_000

type run struct {
	Config
	plan      plan
	net       *devnet.Net
	honest    []*devnet.Process // this host's
	attackers []int             // the process IDs of this host's parts of the coalition
	referee   *referee          // if the weakness is Drop
}

// Run runs this host's part. On the host of the first colluder, which also
// keeps the tally, it returns the result after the last round. Other hosts go
// on until ctx ends. They return no result, and nor does laying out Hosts.
func Run(ctx context.Context, c Config) (*Result, error) {
	r := &run{Config: c}
	r.Out = cmp.Or(c.Out, filepath.Join(c.Dir, "records"))
	if err := r.open(ctx); err != nil {
		return nil, err
	}
	defer r.net.Close()
	if r.net.Spread && r.Host == "" {
		fmt.Fprintf(r.Progress, "Copy %s to each host, and run there with --dir and --host. Round 1 is due at %v. The tally is kept on %s.\n",
			r.Dir, r.net.Chain.Due(1), hostOf(r.net.Members[Colluders(r.net.Chain.Size())[0]]))
		return nil, nil
	}
	running, stop := context.WithCancel(ctx)
	g, running := errgroup.WithContext(running)
	err := r.start(running, g)
	tallies := err == nil && slices.Contains(r.net.Local(), r.net.Members[Colluders(len(r.net.Members))[0]])
	if tallies {
		err = r.tally(running)
	} else if err == nil {
		<-running.Done()
	}
	stop()
	if err = cmp.Or(g.Wait(), err); ctx.Err() != nil && tallies && err != nil {
		return nil, fmt.Errorf("interrupted; the same --dir %s goes on from here", r.Dir)
	} else if err != nil || !tallies {
		return nil, err
	}
	return Load(r.Out)
}

// open lays the run out, or takes it up again.
func (r *run) open(ctx context.Context) (err error) {
	path := filepath.Join(r.Dir, planFile)
	if err = rig.ReadJSON(path, &r.plan); errors.Is(err, os.ErrNotExist) {
		err = r.prepare(ctx)
	} else if r.Hosts, r.Binary = nil, filepath.Join(r.Dir, "bin", "tallyglass"); r.plan.Weakness == Drop {
		err = errors.New("this control cannot be resumed; choose another --dir")
	}
	if err != nil {
		return err
	}
	r.Mirrors, r.UplinkMbit = 0, uplinkMbit
	if r.net, err = devnet.Open(r.Config.Config); err != nil {
		return err
	}
	if err = errors.Join(rig.WriteJSON(path, r.plan), os.MkdirAll(r.Out, 0o755), rig.WriteJSON(filepath.Join(r.Out, planFile), r.plan),
		os.WriteFile(ceremony.GenesisPath(r.Out), r.net.Chain.Info(), 0o644)); err != nil {
		r.net.Close()
	}
	return err
}

func (r *run) prepare(ctx context.Context) error {
	switch {
	case r.Members < spec.MinMembers || r.Members > spec.MaxMembers || r.Rounds == 0:
		return fmt.Errorf("a run needs %d to %d members, and at least one round", spec.MinMembers, spec.MaxMembers)
	case r.Networks < 0:
		return errors.New("--networks cannot be negative")
	case r.Host != "":
		return fmt.Errorf("%s holds no layout; make one with --hosts, and copy it here", r.Dir)
	case (len(r.Hosts) > 0) != (len(r.CoalitionHosts) > 0):
		return errors.New("--hosts and --coalition-hosts go together")
	case r.Weakness != Sound && !slices.Contains(Controls, r.Weakness):
		return fmt.Errorf("there is no weakness %q; there are %q", r.Weakness, Controls)
	case r.Rigged && r.Binary != "":
		return errors.New("a beacon with a rigged order is built from the source, so leave out --bin")
	case r.Weakness != Sound && (r.Binary != "" || len(r.Hosts) > 0):
		return errors.New("a weakened beacon is built from the source, and runs on one machine")
	}
	if entries, _ := os.ReadDir(r.Dir); len(entries) > 0 {
		return fmt.Errorf("%s holds something other than a run; choose another --dir", r.Dir)
	}
	r.Form = cmp.Or(r.Form, r.Weakness.form())
	commit, _ := exec.CommandContext(ctx, "git", "describe", "--always", "--dirty", "--abbrev=12", "--exclude=*").Output()
	r.plan = plan{r.Rounds, r.Weakness, r.Rigged, cmp.Or(strings.TrimSpace(string(commit)), "unknown"), len(r.Hosts) > 0, r.Networks}
	if r.plan.Spread {
		r.Hosts = placement(r.Members, r.Hosts, r.CoalitionHosts)
	}
	if r.Binary != "" {
		return nil
	}
	r.Binary = filepath.Join(r.Dir, "bin", "tallyglass")
	return r.plan.build(ctx, r.Binary)
}

// placement returns each member's host.
func placement(n int, honest, coalition []string) (hosts []string) {
	colluders := Colluders(n)
	for member := range n {
		if before, colludes := slices.BinarySearch(colluders, member); colludes {
			hosts = append(hosts, coalition[before%len(coalition)])
		} else {
			hosts = append(hosts, honest[(member-before)%len(honest)])
		}
	}
	return hosts
}

// start starts this host's honest members as processes, and then its colluders.
func (r *run) start(ctx context.Context, g *errgroup.Group) error {
	var colluders []int
	for member, p := range r.net.Members {
		var err error
		switch {
		case !slices.Contains(r.net.Local(), p):
		case slices.Contains(Colluders(len(r.net.Members)), member):
			colluders = append(colluders, member)
		case r.plan.Weakness == Drop && r.referee == nil:
			if r.referee, err = newReferee(r.net); err == nil {
				g.Go(func() error { return r.referee.run(ctx, r.net, member, r.plan.Rigged) })
			}
		default:
			r.honest, err = append(r.honest, p), r.net.Start(p)
		}
		if err != nil {
			return err
		}
	}
	for i, members := range split(len(r.net.Members), colluders) {
		p, pid := r.part(members), os.Getpid()
		var err error
		if i == 0 {
			g.Go(func() error { return p.run(ctx) })
		} else if pid, err = p.spawn(ctx, g, r.Progress); err != nil {
			return err
		}
		r.attackers = append(r.attackers, pid)
	}
	err := r.net.WriteManifest()
	g.Go(func() error { return r.supervise(ctx) })
	return err
}

func (r *run) part(members []int) part {
	p := part{
		Genesis: ceremony.GenesisPath(r.net.Dir), Keys: map[int]string{}, Listen: map[int]string{},
		Addresses: r.net.Addresses(), Rigged: r.plan.Rigged,
		Log: filepath.Join(r.Out, strings.Replace(logFiles, "*", fmt.Sprint(members[0]), 1)),
	}
	for _, member := range Colluders(len(r.net.Members)) {
		p.Keys[member] = r.net.Members[member].Keys
	}
	for _, member := range members {
		p.Listen[member] = argument(r.net.Members[member], "--listen")
	}
	return p
}

func (r *run) ownFile(pattern string) string {
	return filepath.Join(r.Out, strings.Replace(pattern, "*", cmp.Or(r.Host, "local"), 1))
}

func argument(p *devnet.Process, flag string) string { return p.Argv[slices.Index(p.Argv, flag)+1] }

func hostOf(p *devnet.Process) string {
	host, _, _ := net.SplitHostPort(strings.TrimPrefix(p.URL, "http://"))
	return host
}
