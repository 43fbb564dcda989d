//go:build linux

package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// In these steps operators follow the guide, to move their members and to change releases. Each step leaves the
// servers' commands as it found them, so that lastStep is played as it always was.

// keepCommands returns what gives every server its present command back, for its next start.
func (d *driver) keepCommands() (undo func()) {
	var commands [][]string
	for _, p := range d.servers {
		commands = append(commands, slices.Clone(p.argv))
	}
	return func() {
		for i, p := range d.servers {
			p.argv = slices.Clone(commands[i])
		}
	}
}

// flag returns where a process's command has the value of a flag.
func (p *process) flag(name string) *string { return &p.argv[slices.Index(p.argv, name)+1] }

// move gives f members new addresses at once, and edits no list. Then f others die, so that the moved ones are needed.
// At last they move back.
func (d *driver) move() {
	undo := d.keepCommands()
	picked := d.pick(2 * d.f())
	moving, dying := picked[:d.f()], picked[d.f():]
	moveTo := func(network string) {
		d.kill(moving)
		var addresses []string
		for _, i := range moving {
			p := d.servers[i]
			address := fmt.Sprintf("%s.%d.2%s", network, i, *p.flag("--listen"))
			*p.flag("--listen"), addresses = address, append(addresses, address)
			p.argv = append(p.argv, "--address", address)
		}
		d.restart(moving)
		undo()
		d.awaitWellWithin(96, 60_000)
		d.expectAddresses(addresses, dying)
	}
	for _, i := range moving {
		shell(fmt.Sprintf("ip route add 10.11.%[1]d.2 via %[2]s; nsenter --net=%[3]s ip addr add 10.11.%[1]d.2/32 dev e0",
			i, d.servers[i].ip, d.path("ns", d.Names[i])))
	}
	moveTo("10.11")
	d.kill(dying)
	wait(6)
	d.restart(dying)
	d.awaitWellWithin(96, 60_000)
	moveTo("10.1")
}

// expectAddresses gives some members half a minute to know all the addresses.
func (d *driver) expectAddresses(addresses []string, members []int) {
	deadline := now() + 30_000
	for _, i := range members {
		p, settings, known := d.servers[i], d.path("work", "member.toml"), ""
		check(os.WriteFile(settings, fmt.Appendf(nil, "[member]\ngenesis = %q\npeers = %q\nkeys = %q\n",
			*p.flag("--genesis"), *p.flag("--peers"), p.keys), 0o644))
		lacks := func(address string) bool { return !strings.Contains(known, `"`+address+`"`) }
		for ; ; wait(0.3) {
			known, _, _ = d.command(time.Minute, d.dir, "peers", "--config", settings)
			if !slices.ContainsFunc(addresses, lacks) || now() > deadline {
				break
			}
		}
		witness(96, !slices.ContainsFunc(addresses, lacks), "members are at %v, and %s knows %s", addresses, p.name, known)
	}
}

// upgrade takes all members and three mirrors back to a release, and then upgrades them by the changelog.
// One member and one mirror begin that release with no data, so that it has written all that they then hold.
func (d *driver) upgrade(release string) {
	undo := d.keepCommands()
	defer undo()
	d.inTurns(func(i int, p *process) {
		p.argv[0] = d.path("bin", release)
		if i >= d.Members && release == "bd7d54a" {
			p.argv[slices.Index(p.argv, "--pin")] = "--upstream"
		}
		if i == 2 || i == d.Members+mayFail {
			check(os.RemoveAll(p.data))
		}
	})
	d.expectBlock(92, "under "+release)
	undo()
	d.inTurns(func(int, *process) {})
	d.expectBlock(92, "after the upgrade")
	d.sweep(75)
}

// inTurns restarts servers with a change: the mirrors that stay honest one by one, and then f members at a time.
func (d *driver) inTurns(change func(i int, p *process)) {
	turns := slices.Collect(slices.Chunk(d.numbers(d.Members+mayFail, len(d.servers)), 1))
	for _, turn := range slices.AppendSeq(turns, slices.Chunk(d.numbers(0, d.Members), d.f())) {
		d.kill(turn)
		for _, i := range turn {
			change(i, d.servers[i])
		}
		d.restart(turn)
		d.awaitWellWithin(92, 120_000)
	}
}
