package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/lab/chaos/rig"
	"tallyglass.example/tallyglass/lab/check/history"
)

// A Layout names the hosts of a run. Each kind of process is dealt out to its hosts in turn.
// Attackers and mirrors that have no hosts of their own share those of the members.
type Layout struct{ Members, Attackers, Mirrors []string }

// planFile holds the [Config] of a run on several hosts, so that all of them measure the same thing.
const planFile = "plan.json"

// A record is what one host saw. Its Result has the meters alone, since deliveries are judged together.
type record struct {
	Host        string
	Hosts       []string // all that took part
	First, Last uint64
	Result      *Result
	Running     int      // members, with any attackers
	Up, Watched []string // of those
	Clients     []string
	History     *history.History
	Servers     []*server
}

// hosts returns the host of each member, and then of each mirror.
func (l Layout) hosts(c Config) (hosts []string) {
	deal := func(count int, to []string) {
		if len(to) == 0 {
			to = l.Members
		}
		for i := range count {
			hosts = append(hosts, to[i%len(to)])
		}
	}
	if c.Attack != "" && len(l.Attackers) > 0 {
		deal(spec.Faults(c.Members), l.Attackers)
	}
	deal(c.Members-len(hosts), l.Members)
	deal(c.Mirrors, l.Mirrors)
	return hosts
}

// LayOut fills c.Dir with all that the hosts need, and starts nothing.
func LayOut(c Config, l Layout) error {
	if len(l.Members) == 0 {
		return errors.New("--attacker-hosts and --mirror-hosts need --hosts")
	}
	if c.loaded() || c.DrawFlood > 0 || len(c.Cores)+c.Relays+c.TypeScriptClients > 0 || c.TLS {
		return errors.New(`a run on several hosts has no load, flood, relays, TLS, Node or --cores; run "tallylab load" or "flood" beside it`)
	}
	c.Hosts = l.hosts(c)
	b, err := open(c)
	if err != nil {
		return err
	}
	defer b.net.Close()
	fmt.Fprintf(c.Progress, "Copy %s to each host, and run there with --dir and --host. The window is from %s to %s.\n",
		c.Dir, b.chain.Due(b.first).Format(time.RFC3339), b.chain.Due(b.last).Format(time.RFC3339))
	return rig.WriteJSON(filepath.Join(c.Dir, planFile), c)
}

// RunHost starts and measures one host's part of a layout, and writes its record into the folder.
// Of here, only Dir, Host, Lab and Progress count.
func RunHost(ctx context.Context, here Config) error {
	var c Config
	if err := rig.ReadJSON(filepath.Join(here.Dir, planFile), &c); err != nil {
		return fmt.Errorf("%w; make a layout with --hosts, and copy it here", err)
	}
	c.Dir, c.Host, c.Lab, c.Progress = here.Dir, here.Host, here.Lab, here.Progress
	c.Binary = filepath.Join(c.Dir, "bin", "tallyglass")
	b, err := open(c)
	if err != nil {
		return err
	}
	defer b.net.Close()
	b.keepLocal()
	result, err := b.run(ctx)
	// The other hosts need these members until their own grace is over, even if measuring failed here.
	delay.Sleep(ctx, time.Until(b.chain.Due(b.last).Add(2*grace)))
	if err != nil {
		return err
	}
	running := b.local(b.net.Members[:c.Members-c.Down])
	return rig.WriteJSON(filepath.Join(c.Dir, "record-"+c.Host+".json"), record{
		Host: c.Host, Hosts: slices.Compact(slices.Sorted(slices.Values(c.Hosts))), First: b.first, Last: b.last,
		Result: result, Running: len(running), Up: names(b.up), Watched: names(b.watched), Clients: b.clients,
		History: b.history, Servers: b.servers,
	})
}

// keepLocal leaves other hosts' processes to them. It also watches each mirror's first
// upstream. Those have a reader anyway, so one more changes nothing in how they work.
func (b *bench) keepLocal() {
	b.up, b.mirrors = b.local(b.up), b.local(b.mirrors)
	b.watched = slices.DeleteFunc(slices.Clone(b.up), func(member *devnet.Process) bool {
		follows := func(mirror *devnet.Process) bool {
			return mirror.Argv[slices.Index(mirror.Argv, "--upstream")+1] == member.ReservedURL()
		}
		return !b.WatchMembers && !slices.ContainsFunc(b.net.Mirrors, follows)
	})
}

func (b *bench) local(all []*devnet.Process) []*devnet.Process {
	return slices.DeleteFunc(b.net.Local(), func(p *devnet.Process) bool { return !slices.Contains(all, p) })
}

func names(processes []*devnet.Process) (list []string) {
	for _, p := range processes {
		list = append(list, p.Name)
	}
	return list
}
