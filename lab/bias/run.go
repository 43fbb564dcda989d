package bias

import (
	"cmp"
	"context"
	"encoding/json"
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

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/ceremony"
	"tallyglass.example/tallyglass/internal/devnet"
	"tallyglass.example/tallyglass/internal/keys"
)

// Config describes a run. A folder that already holds one is resumed, and then
// only Dir, Host, Out and Progress count.
type Config struct {
	devnet.Config
	Rounds         uint64
	Weakness       Weakness
	CoalitionHosts []string // if Hosts is set: where the colluders run instead
	Out            string   // for this host's records; by default, in Dir
	Progress       io.Writer
}

// A plan is fixed when a run is laid out, so that it cannot stop when it looks good.
type plan struct {
	Rounds   uint64   `json:"rounds"`
	Weakness Weakness `json:"weakness"`
	Commit   string   `json:"commit"`
	Spread   bool     `json:"spread"`
}

// Files of a run's records. Each host has a log and a cost of its own.
const (
	planFile   = "plan.json"
	valuesFile = "values.bin"
	logFiles   = "coalition-*.log"
	costFiles  = "cost-*.json"
	sampleFile = "transcript-*.json"
)

type run struct {
	Config
	plan      plan
	net       *devnet.Net
	honest    []*devnet.Process // this host's
	coalition *coalition        // this host's part, if any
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
			r.Dir, r.net.Chain.Due(1), hostOf(r.net.Nodes[Colluders(r.net.Chain.Size())[0]]))
		return nil, nil
	}
	running, stop := context.WithCancel(ctx)
	g, running := errgroup.WithContext(running)
	err := r.start(running, g)
	tallies := err == nil && r.coalition != nil && r.coalition.ear == r.coalition.members[0]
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
	if err = readJSON(path, &r.plan); errors.Is(err, os.ErrNotExist) {
		err = r.prepare(ctx)
	} else if r.Hosts, r.Binary = nil, filepath.Join(r.Dir, "bin", "tallyglass"); r.plan.Weakness == Drop {
		err = errors.New("this control cannot be resumed; choose another --dir")
	}
	if err != nil {
		return err
	}
	r.Mirrors = 0
	if r.net, err = devnet.Open(r.Config.Config); err != nil {
		return err
	}
	if err = errors.Join(writeJSON(path, r.plan), os.MkdirAll(r.Out, 0o755), writeJSON(filepath.Join(r.Out, planFile), r.plan),
		os.WriteFile(ceremony.GenesisPath(r.Out), r.net.Chain.Info(), 0o644)); err != nil {
		r.net.Close()
	}
	return err
}

func (r *run) prepare(ctx context.Context) error {
	switch {
	case r.Nodes < beacon.MinMembers || r.Nodes > beacon.MaxMembers || r.Rounds == 0:
		return fmt.Errorf("a run needs %d to %d nodes, and at least one round", beacon.MinMembers, beacon.MaxMembers)
	case r.Host != "":
		return fmt.Errorf("%s holds no layout; make one with --hosts, and copy it here", r.Dir)
	case (len(r.Hosts) > 0) != (len(r.CoalitionHosts) > 0):
		return errors.New("--hosts and --coalition-hosts go together")
	case r.Weakness != Sound && (r.Binary != "" || len(r.Hosts) > 0):
		return errors.New("a weakened beacon is built from the source, and runs on one machine")
	}
	if entries, _ := os.ReadDir(r.Dir); len(entries) > 0 {
		return fmt.Errorf("%s holds something other than a run; choose another --dir", r.Dir)
	}
	r.Form = cmp.Or(r.Form, r.Weakness.form())
	commit, _ := exec.CommandContext(ctx, "git", "describe", "--always", "--dirty", "--abbrev=12", "--exclude=*").Output()
	r.plan = plan{r.Rounds, r.Weakness, cmp.Or(strings.TrimSpace(string(commit)), "unknown"), len(r.Hosts) > 0}
	if r.plan.Spread {
		r.Hosts = placement(r.Nodes, r.Hosts, r.CoalitionHosts)
	}
	if r.Binary != "" {
		return nil
	}
	r.Binary = filepath.Join(r.Dir, "bin", "tallyglass")
	return r.Weakness.build(ctx, r.Binary)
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

// start starts this host's honest members as processes, and its colluders in this one.
func (r *run) start(ctx context.Context, g *errgroup.Group) error {
	pooled, listeners := map[int]*keys.Private{}, map[int]net.Listener{}
	for member, p := range r.net.Nodes {
		var err error
		local := slices.Contains(r.net.Local(), p)
		if slices.Contains(Colluders(len(r.net.Nodes)), member) {
			if pooled[member], err = ceremony.LoadKeys(p.Keys); err == nil && local {
				listeners[member], err = net.Listen("tcp", argument(p, "--listen"))
			}
		} else if r.plan.Weakness == Drop && r.referee == nil {
			if r.referee, err = newReferee(r.net); err == nil {
				g.Go(func() error { return r.referee.run(ctx, r.net, member) })
			}
		} else if local {
			r.honest, err = append(r.honest, p), r.net.Start(p)
		}
		if err != nil {
			return err
		}
	}
	if len(listeners) > 0 {
		file, err := os.OpenFile(r.ownFile(logFiles), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return err
		}
		if r.coalition, err = newCoalition(newAttacker(r.net.Chain, pooled), listeners, r.net.Addresses(), newLogbook(file)); err != nil {
			return errors.Join(err, file.Close())
		}
		g.Go(func() error { return errors.Join(r.coalition.run(ctx), file.Close()) })
	}
	err := r.net.WriteManifest()
	g.Go(func() error { return r.supervise(ctx) })
	return err
}

func (r *run) ownFile(pattern string) string {
	return filepath.Join(r.Out, strings.Replace(pattern, "*", cmp.Or(r.Host, "local"), 1))
}

func argument(p *devnet.Process, flag string) string { return p.Argv[slices.Index(p.Argv, flag)+1] }

func hostOf(p *devnet.Process) string {
	host, _, _ := net.SplitHostPort(strings.TrimPrefix(p.URL, "http://"))
	return host
}

func readJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, v any) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	// Hosts may share a folder, so each writes through a file of its own.
	temp := fmt.Sprint(path, ".", os.Getpid())
	return errors.Join(os.WriteFile(temp, append(data, '\n'), 0o644), os.Rename(temp, path))
}
