package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"

	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/spec"
)

const loopback = "127.0.0.1"

// Each process has a slot of five ports. The devnet listens on the first for as
// long as it runs, so no other devnet takes the rest, even while the process is dead.
const (
	guardPort = iota
	peerPort
	httpPort
	metricsPort
	reservedPort // a member's way in for mirrors
	slotSize
)

// Slots on loopback lie below the ports that systems give to outgoing connections,
// which start as low as 16384, and above those that browsers refuse.
const firstSlot, slots = 10100, 1250

// DefaultBasePort is where the slots of a layout over several hosts begin.
const DefaultBasePort = 7100

func (p *Process) address(port int) string {
	return net.JoinHostPort(p.host, strconv.Itoa(p.slot+port))
}

// ReservedURL returns a member's way in for mirrors, which the public's limits do not touch.
func (p *Process) ReservedURL() string { return "http://" + p.address(reservedPort) }

// Dialer connects to members at fixed addresses, as [Net.Addresses] gives them.
func Dialer(addresses []string) func(ctx context.Context, member int) (net.Conn, error) {
	return func(ctx context.Context, member int) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addresses[member])
	}
}

// DialerByName is [Dialer] for a member, which dials the members of the genesis by their names.
func DialerByName(chain *spec.Chain, addresses []string) func(ctx context.Context, name string) (net.Conn, error) {
	return func(ctx context.Context, name string) (net.Conn, error) {
		member, ok := chain.Committee(0).Find(name)
		if !ok {
			return nil, fmt.Errorf("%s has no address", name)
		}
		return Dialer(addresses)(ctx, member)
	}
}

// listen returns what the process binds: loopback, or else every interface.
func (p *Process) listen(port int) string {
	if ip := net.ParseIP(p.host); ip != nil && ip.IsLoopback() {
		return p.address(port)
	}
	return ":" + strconv.Itoa(p.slot+port)
}

// recall takes the host and slot that a process had last time.
func (p *Process) recall(old []*Process, i int) {
	if i >= len(old) || old[i] == nil {
		return
	}
	if u, err := url.Parse(old[i].URL); err == nil && u.Port() != "" {
		port, _ := strconv.Atoi(u.Port())
		p.host, p.slot = u.Hostname(), port-httpPort
	}
}

// place names the processes, and gives each a host and a slot.
func (n *Net) place(c Config, old *Manifest) error {
	n.Members, n.Mirrors = n.processes("node", c.Members, old.Members), n.processes("mirror", c.Mirrors, old.Mirrors)
	for i := range old.Newcomers {
		n.addNewcomer().recall(old.Newcomers, i)
	}
	hosts := c.Hosts
	if len(hosts) == 0 {
		for _, p := range n.All() {
			if p.host != "" && p.host != loopback && !slices.Contains(hosts, p.host) {
				hosts = append(hosts, p.host)
			}
		}
	}
	n.Spread = len(hosts) > 0
	switch last := c.BasePort + slotSize*len(n.All()); {
	case c.Host != "" && !slices.Contains(hosts, c.Host):
		return fmt.Errorf("the layout in %s has no host %q; its hosts are %q", n.Dir, c.Host, hosts)
	case slices.Contains(hosts, "") || slices.Contains(hosts, loopback):
		return fmt.Errorf("each host needs a name or address that the others can reach, unlike those in %q", hosts)
	case n.Spread && (c.BasePort < 1 || last > 1<<16):
		return fmt.Errorf("the ports %d to %d do not all exist; choose another --base-port", c.BasePort, last-1)
	}
	next := rand.IntN(slots)
	for i, p := range n.All() {
		if !n.Spread {
			if err := n.claim(p, &next); err != nil {
				return err
			}
		} else if p.host == "" || len(c.Hosts) > 0 {
			p.host, p.slot = hosts[i%len(hosts)], c.BasePort+slotSize*i
		}
	}
	return nil
}

func (n *Net) process(name string, isMember bool) *Process {
	p := &Process{Name: name, Dir: filepath.Join(n.Dir, "data", name), Log: filepath.Join(n.Dir, "logs", name+".log")}
	if isMember {
		p.Keys = filepath.Join(n.Dir, "keys", name)
	}
	return p
}

func (n *Net) addNewcomer() *Process {
	p := n.process(fmt.Sprint("new-", len(n.Newcomers)), true)
	n.Newcomers = append(n.Newcomers, p)
	return p
}

func (n *Net) processes(role string, count int, old []*Process) []*Process {
	list := make([]*Process, count)
	for i := range list {
		// Padded, so that the order of names is that of member numbers.
		name := fmt.Sprintf("%s-%0*d", role, len(strconv.Itoa(count-1)), i)
		list[i] = n.process(name, role == "node")
		list[i].recall(old, i)
	}
	return list
}

// claim holds the process's old slot if that is free, and otherwise the next that is.
func (n *Net) claim(p *Process, next *int) error {
	p.host = loopback
	for range slots + 1 {
		if guard := p.hold(); guard != nil {
			n.held = append(n.held, guard)
			return nil
		}
		p.slot, *next = firstSlot+*next*slotSize, (*next+1)%slots
	}
	return errors.New("no ports are free on " + loopback + "; stop another devnet, or raise the limit on open files")
}

// hold returns the guard of the process's slot, or nil if any port of it is taken.
func (p *Process) hold() io.Closer {
	if p.slot <= 0 {
		return nil
	}
	// A child forked just now would keep a probe's port bound until it has started.
	forking.Lock()
	defer forking.Unlock()
	guard, err := net.Listen("tcp", p.address(guardPort))
	if err != nil {
		return nil
	}
	for port := peerPort; port < slotSize; port++ {
		probe, err := net.Listen("tcp", p.address(port))
		if err != nil {
			guard.Close()
			return nil
		}
		probe.Close()
	}
	return guard
}

func (n *Net) setMemberCommand(p *Process) {
	p.Argv = []string{n.binary(), "member", "--genesis", ceremony.GenesisPath(n.Dir), "--peers", ceremony.PeersPath(n.Dir),
		"--keys", p.Keys, "--dir", p.Dir, "--listen", p.listen(peerPort), "--http", p.listen(httpPort),
		"--metrics", p.listen(metricsPort), "--reserved-http", p.listen(reservedPort),
		"--risk-old-disks"} // its mirrors lie in the same folder, and so would be restored with it
	if n.uplink != 0 {
		p.Argv = append(p.Argv, "--uplink-mbit", strconv.Itoa(n.uplink))
	}
}

func (p *Process) setURLs() {
	p.URL, p.MetricsURL = "http://"+p.address(httpPort), "http://"+p.address(metricsPort)+"/metrics"
}

func (n *Net) setCommands() {
	genesis := ceremony.GenesisPath(n.Dir)
	for _, p := range n.All() {
		p.setURLs()
		if p.Keys != "" {
			n.setMemberCommand(p)
		}
	}
	// Of 2f + 1 upstreams, a majority outlasts any faults that the beacon does.
	f := spec.Faults(len(n.Members))
	for i, p := range n.Mirrors {
		p.Argv = []string{n.binary(), "mirror", "--chain", n.Chain.Hash().String(), "--genesis", genesis,
			"--dir", p.Dir, "--http", p.listen(httpPort), "--metrics", p.listen(metricsPort)}
		var upstreams []string
		for k := range 2*f + 1 {
			upstreams = append(upstreams, n.Members[(i*(f+1)+k)%len(n.Members)].ReservedURL())
		}
		p.Follow(upstreams[0], upstreams)
	}
}

// Follow ends a mirror's command with its pin, if it has one, and its upstreams, in place of any that it had.
func (p *Process) Follow(pin string, upstreams []string) {
	if i := slices.IndexFunc(p.Argv, func(word string) bool { return word == "--pin" || word == "--upstream" }); i >= 0 {
		p.Argv = p.Argv[:i]
	}
	if pin != "" {
		p.Argv = append(p.Argv, "--pin", pin)
	}
	for _, url := range upstreams {
		p.Argv = append(p.Argv, "--upstream", url)
	}
}

// KeepUpstreams leaves a mirror only its first few upstreams.
func (p *Process) KeepUpstreams(count int) {
	p.Argv = p.Argv[:slices.Index(p.Argv, "--upstream")+2*count]
}
