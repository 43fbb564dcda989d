package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/lab/chaos/rig"
	"tallyglass.example/tallyglass/lab/check/history"
	"tallyglass.example/tallyglass/lab/load"
)

// A Layout names the hosts of a run. Each kind of process is dealt out to its hosts in turn.
// Attackers and mirrors that have no hosts of their own share those of the members.
type Layout struct{ Members, Attackers, Mirrors []string }

// planFile holds the [Config] of a run on several hosts, so that all of them measure the same thing.
const planFile = "plan.json"

type plan struct {
	Config
	Load load.Config // of all hosts together
}

// portsEach is how many ports the devnet gives a process.
const portsEach = 5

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

	Load     []byte // as [load.Result.Save] writes it
	Spells   []spell
	Turns    []string
	Readings map[uint64]reading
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
	if err := l.check(c); err != nil {
		return err
	}
	c.Hosts = l.hosts(c)
	b, err := open(c)
	if err != nil {
		return err
	}
	defer b.net.Close()
	fmt.Fprintf(c.Progress, "Copy %s to each host, and run there with --dir and --host. The window is from %s to %s.\n",
		c.Dir, b.chain.Due(b.first).Format(time.RFC3339), b.chain.Due(b.last).Format(time.RFC3339))
	return rig.WriteJSON(filepath.Join(c.Dir, planFile), plan{c, c.Load})
}

func (l Layout) check(c Config) error {
	sites := max(1, c.Sites)
	switch {
	case c.Flood || c.Crowd != nil || c.Relays+c.TypeScriptClients+len(c.Faults) > 0:
		return errors.New("a run on several hosts has no --flood, --leases, --relays or --ts-clients, and --spells in place of --faults")
	case c.Sites < 0 || len(l.Members)%sites+len(l.Mirrors)%sites+len(c.LoadHosts)%sites+c.Mirrors%sites > 0:
		return errors.New("each of the --sites needs as many hosts, and as many mirrors, as the others")
	case (c.loaded() || len(c.Cores) > 0) && (c.Mirrors == 0 || len(l.Mirrors) == 0 || c.Mirrors%len(l.Mirrors) > 0):
		return errors.New("a load or --cores needs --mirror-hosts, with as many --mirrors on each as on the others")
	case len(c.LoadHosts) > 0 && (c.Mirrors == 0 || len(c.Cores) > 0 || !apart(c.LoadHosts, l.hosts(c))):
		return errors.New("--load-hosts needs --mirrors, cannot go with --cores, and names each host once and none that has a server")
	case len(c.Spells) > 0 && (c.Load.Waiters == 0 || c.Down > 0 || c.WatchMembers || c.Clients == 0):
		return errors.New("--spells needs --waiters and --clients, and cannot go with --down or --watch-members")
	case c.Attack != "" && slices.ContainsFunc(c.Spells, strikesMembers):
		return errors.New("an attack takes every member that may be faulty, so no spell can kill or freeze others")
	}
	return nil
}

func distinct(hosts []string) []string { return slices.Compact(slices.Sorted(slices.Values(hosts))) }

// apart reports whether some hosts all differ, and none is among the others.
func apart(some, others []string) bool {
	return len(distinct(slices.Concat(some, others))) == len(some)+len(distinct(others))
}

// RunHost starts and measures one host's part of a layout, and writes its record into the folder.
// Of here, only Dir, Host, Lab, LoadArgv and Progress count.
func RunHost(ctx context.Context, here Config) error {
	var p plan
	if err := rig.ReadJSON(filepath.Join(here.Dir, planFile), &p); err != nil {
		return fmt.Errorf("%w; make a layout with --hosts, and copy it here", err)
	}
	c := p.Config
	c.Dir, c.Host, c.Lab, c.Progress = here.Dir, here.Host, here.Lab, here.Progress
	c.Load, c.LoadArgv = p.Load, here.LoadArgv
	c.Binary = filepath.Join(c.Dir, "bin", "tallyglass")
	b, err := open(c)
	if err != nil {
		return err
	}
	defer b.net.Close()
	if b.spells != nil {
		if b.device, err = interfaceOf(c.Host); err != nil {
			return err
		}
	}
	result, err := b.run(ctx)
	// The other hosts need these members until their own grace is over, even if measuring failed here.
	delay.Sleep(ctx, time.Until(b.chain.Due(b.last).Add(2*grace)))
	if err != nil {
		return err
	}
	var saved bytes.Buffer
	if result.Load != nil {
		if err := result.Load.Save(&saved); err != nil {
			return err
		}
	}
	for _, s := range b.servers {
		s.Struck = map[uint64]bool{}
		for round, names := range b.struck {
			if slices.Contains(names, s.Name) {
				s.Struck[round] = true
			}
		}
	}
	result.Load = nil // the saved form has all of it
	running := b.local(b.net.Members[:c.Members-c.Down])
	return rig.WriteJSON(filepath.Join(c.Dir, "record-"+c.Host+".json"), record{
		Host: c.Host, Hosts: distinct(slices.Concat(c.Hosts, c.LoadHosts)), First: b.first, Last: b.last,
		Result: result, Running: len(running), Up: names(b.up), Watched: names(b.watched), Clients: b.clients,
		History: b.history, Servers: b.servers, Load: saved.Bytes(), Spells: b.spells, Turns: c.Turns, Readings: b.readings,
	})
}

// prepareHost is [bench.prepare] for a layout. All hosts work out the same window, and then each keeps its own part.
func (b *bench) prepareHost() (err error) {
	b.listNearFirst()
	if hosts := len(b.carriers()); hosts > 0 {
		l := &b.Load
		l.Rate, l.Waiters, l.Streams, l.Connections = l.Rate/hosts, l.Waiters/hosts, l.Streams/hosts, l.Connections/hosts
		l.URLs, l.Cores = urls(b.net.Mirrors[:b.Mirrors/max(1, b.Sites)]), 2 // the lead must not depend on a host's cores
	}
	b.chooseWindow()
	if len(b.Spells) > 0 {
		if b.spells, b.last, err = planSpells(b.Spells, b.first, 2*b.roundsIn(recovery)); err != nil {
			return err
		}
		b.Rounds, b.struck, b.readings = b.last-b.first+1, map[uint64][]string{}, map[uint64]reading{}
	}
	if slices.ContainsFunc(b.spells, func(s spell) bool { return s.has(mirrorsCrash) }) {
		b.Load.Overtime = time.Minute
	}
	if err := b.corrupt(); err != nil {
		return err
	}
	b.keepLocal()
	if len(b.mirrors) == 0 {
		b.Cores, b.DrawFlood = nil, 0
	}
	if !b.carriesLoad() { // the rest tells real clients how to list their mirrors
		b.Load = load.Config{Shipped: b.Load.Shipped, List: b.Load.List, Busy: b.Load.Busy}
	}
	if err := b.arrangeServers(); err != nil {
		return err
	}
	b.aimLoad()
	return nil
}

// carriers returns the hosts that share the load and the offices.
func (b *bench) carriers() []string {
	if len(b.LoadHosts) > 0 {
		return b.LoadHosts
	}
	return distinct(b.Hosts[b.Members:])
}

func (b *bench) carriesLoad() bool { return len(b.Hosts) == 0 || slices.Contains(b.carriers(), b.Host) }

// listNearFirst has each mirror choose members of its own site, and other ones than the site's other mirrors do.
func (b *bench) listNearFirst() {
	for m, p := range b.net.Mirrors {
		if b.Sites < 2 {
			return
		}
		var list []string
		const chosen = 3
		for k := range min(chosen, b.Members/b.Sites) {
			place := (m/b.Sites*chosen + k) % (b.Members / b.Sites)
			list = append(list, b.net.Members[m%b.Sites+b.Sites*place].ReservedURL())
		}
		for k := range b.Members {
			if url := b.net.Members[(m*b.Members/b.Mirrors+k)%b.Members].ReservedURL(); !slices.Contains(list, url) {
				list = append(list, url)
			}
		}
		p.Follow(list[0], list[:b.Upstreams])
	}
}

// aimLoad gives this host's readers the mirrors of its site, and its own by loopback. With lists of one, they have only those, if there are any.
func (b *bench) aimLoad() {
	first, sites := slices.Index(b.LoadHosts, b.Host), max(1, b.Sites)
	if len(b.mirrors) > 0 {
		first = slices.Index(b.net.Mirrors, b.mirrors[0])
	} else if first < 0 {
		return
	} else {
		b.Load.FirstClient = first * b.Load.Waiters // or every host would draw the same lists
	}
	b.Load.URLs = nil
	for m, p := range b.net.Mirrors {
		address, _ := url.Parse(p.URL) // the devnet made it
		if b.TLS {
			address.Scheme = "https"
		}
		if slices.Contains(b.mirrors, p) {
			address.Host = net.JoinHostPort("127.0.0.1", address.Port())
		} else if (b.Load.List == 1 && len(b.mirrors) > 0) || m%sites != first%sites {
			continue
		}
		b.Load.URLs = append(b.Load.URLs, address.String())
	}
}

// keepLocal leaves other hosts' processes to them. It also watches each mirror's first
// upstream. Those have a reader anyway, so one more changes nothing in how they work. A spell may strike them.
func (b *bench) keepLocal() {
	b.up, b.mirrors = b.local(b.up), b.local(b.mirrors)
	b.watched = slices.DeleteFunc(slices.Clone(b.up), func(member *devnet.Process) bool {
		follows := func(mirror *devnet.Process) bool {
			return mirror.Argv[slices.Index(mirror.Argv, "--upstream")+1] == member.ReservedURL()
		}
		return !b.WatchMembers && (b.spells != nil || !slices.ContainsFunc(b.net.Mirrors, follows))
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

// interfaceOf returns the network device by which the other hosts reach this one.
func interfaceOf(host string) (*net.Interface, error) {
	own, err := net.ResolveIPAddr("ip4", host)
	if err != nil {
		return nil, err
	}
	devices, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	for _, device := range devices {
		addresses, _ := device.Addrs() // one that has just gone has none
		if slices.ContainsFunc(addresses, func(a net.Addr) bool { return a.(*net.IPNet).IP.Equal(own.IP) }) {
			return &device, nil
		}
	}
	return nil, fmt.Errorf("no interface of this machine has the address %s, which is that of %s", own, host)
}
