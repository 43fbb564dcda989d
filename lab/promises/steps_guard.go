//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
)

// These steps try the guard against old disks, which decides when a member that has restarted may vote.

// guard gives every member the guide's defence against old disks, which a devnet does without.
func (d *driver) guard() {
	for _, p := range d.servers[:d.Members] {
		p.argv = slices.DeleteFunc(p.argv, func(word string) bool { return word == "--risk-old-disks" })
		p.argv = append(p.argv, "--restore-from", strings.Join(d.URLs, ","))
	}
}

// riskOldDisks has some members list no mirror from their next start.
func (d *driver) riskOldDisks(members []int) {
	for _, i := range members {
		p := d.servers[i]
		at := slices.Index(p.argv, "--restore-from")
		p.argv = slices.Replace(p.argv, at, at+2, "--risk-old-disks")
	}
}

// voters counts those of some members that say they vote. It is false if one of them does not say.
func (d *driver) voters(members []int) (count uint64, known bool) {
	known = true
	for _, i := range members {
		all := d.status(i).Members
		at := slices.IndexFunc(all, func(m memberStatus) bool { return m.Name == d.Names[i] })
		if known = known && at >= 0; at >= 0 && all[at].Says.Votes {
			count++
		}
	}
	return count, known
}

// awaitVotes records how long some members take until all of them vote.
func (d *driver) awaitVotes(members []int) {
	e := event{kind: "all-vote", sent: now(), code: "ok"}
	for ; e.num < uint64(len(members)) && now() < e.sent+2*leaveLimit; wait(0.5) {
		e.num, _ = d.voters(members)
	}
	emit(e)
}

// restartWithNoMirror restarts f members, and then all but f + 1. None can reach any mirror that it lists.
func (d *driver) restartWithNoMirror() {
	restart := func(which []int) {
		d.kill(which)
		for _, i := range which {
			shell(fmt.Sprintf("nft add rule ip t f ip saddr %s tcp dport 8443 drop", d.servers[i].ip))
		}
		d.restart(which)
		d.awaitVotes(which)
		d.mend()
	}
	restart(d.pick(d.f()))
	d.awaitWell()
	defer span("beyond", 0, "")()
	restart(d.pick(d.Members - d.f() - 1))
}

// restartBesideADeadGuest kills all members and one of their guests, which may hold blocks that they have lost.
// It stays dead for longer than the 20 s that a member gives a mirror which is no guest.
func (d *driver) restartBesideADeadGuest() {
	members, guest := d.numbers(0, d.Members), d.mirror(4)
	defer span("beyond", 0, "")()
	d.kill(slices.Concat(members, guest))
	d.restart(members)
	for began := now(); !d.isWell(0) && now() < began+60_000; wait(0.3) {
	}
	for began := now(); now() < began+26_000; wait(2) {
		if count, known := d.voters(members); known || count > 0 {
			emit(event{kind: "voters", num: count, code: "ok"})
		}
	}
	d.restart(guest)
	d.awaitVotes(members)
}

// restoreThroughOne is loseData where only member 1 lists any mirror.
func (d *driver) restoreThroughOne() {
	defer d.keepCommands()()
	d.riskOldDisks(append(d.numbers(2, d.Members), 0))
	d.loseData()
}
