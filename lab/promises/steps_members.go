//go:build linux

package main

import (
	"fmt"
	"time"
)

// In these steps members fail, but keep their disks.

// killSome leaves a bare quorum. Three of those members are on slow links for part of the time.
func (d *driver) killSome() {
	picked, viewer := d.pick(d.f()+3), d.servers[d.Members-1].url
	which := picked[3:]
	d.kill(which)
	end := span("f-down", 0, "")
	wait(10)
	d.expect(67, 0, "status", "--url", viewer)
	d.expect(67, 1, "status", "--min-margin", "1", "--url", viewer)
	margin := d.status(d.Members - 1).Margin
	witness(67, margin == 0, "with f members dead the margin is %d", margin)
	var undo []func()
	for _, i := range picked[:3] {
		undo = append(undo, d.slow(d.servers[i], "10.1.0.0/16", 300))
	}
	wait(8)
	for _, f := range undo {
		f()
	}
	end()
	d.restart(which)
}

func (d *driver) restartSome() {
	which := d.pick(d.f())
	d.aim()
	d.kill(which)
	d.restart(which)
}

// pauseSome pauses f members for 30 s, and takes the copies of their disks that oldDisks gives back.
func (d *driver) pauseSome() {
	which := d.pick(d.f())
	d.aim()
	d.pause(which)
	until := time.Now().Add(30 * time.Second)
	d.copyDisks(which)
	time.Sleep(time.Until(until))
	d.resume(which)
}

func (d *driver) cutOffSome() {
	which := d.pick(d.f())
	d.fault(which, "cut")
	d.cut(which, nil)
	wait(16)
	d.mend()
}

// crowdMember leaves the four mirrors of one operator a single honest upstream, whose public port some networks crowd.
func (d *driver) crowdMember(path string, networks, each int) {
	which := d.numbers(0, d.f())
	stop := d.startFlood(22, d.servers[d.f()].public, path, networks, each)
	wait(3)
	d.fault(d.mirror(0, 1, 2, 3), "besieged") // this excuses them to their clients, and not from P22
	d.kill(which)
	wait(14)
	stop()
	d.restart(which)
}

// lateThenDeath makes three rounds 2 s late, and then kills a mirror.
func (d *driver) lateThenDeath() {
	which, end := d.pick(d.f()+1), span("beyond", 0, "")
	for range 3 {
		time.Sleep(time.Until(d.chain.Due(d.chain.RoundAt(time.Now()) + 2).Add(-100 * time.Millisecond)))
		d.pause(which)
		wait(2.1)
		d.resume(which)
	}
	end()
	wait(0.5)
	d.kill(d.mirror(2))
	wait(8)
	d.restart(d.mirror(2))
}

// haltAtHeadStarts pauses f + 1 members that no mirror pins, just before a head start or within one. Only in the second
// case may that round open, and it then shows that early shares are in use.
func (d *driver) haltAtHeadStarts() {
	which := d.unpinned(d.f() + 1)
	opened := false
	for _, ms := range []time.Duration{headStart + 60, 40, headStart + 60, 80} {
		round := d.chain.RoundAt(time.Now()) + 3
		time.Sleep(time.Until(d.chain.Due(round).Add(-ms * time.Millisecond)))
		end := span("beyond", 0, "")
		d.pause(which)
		endOutage := span("outage", 0, "")
		wait(3)
		opened = opened || d.newest.Load() >= round
		endOutage()
		d.resume(which)
		end()
	}
	if !opened {
		missed("no round opened by its early shares", 23)
	}
}

// killEverything kills all members and mirrors at once.
func (d *driver) killEverything() {
	all := d.numbers(0, len(d.servers))
	d.aim()
	end := span("beyond", 0, "")
	d.kill(all)
	wait(3)
	d.restart(all)
	end()
	d.awaitWell()
	wait(10)
	d.sweep(11)
}

// halt splits the members in halves for 40 s. Half way through, three mirrors turn hostile, and stay so until 20 s
// after the beacon has gone on. One holds rounds back.
// Two hear only the liar, which replays the halt, so they feign it perfectly.
func (d *driver) halt() {
	order, end := d.random.Perm(d.Members), span("beyond", 0, "")
	d.fault(order, "split")
	d.cut(order[:d.Members/2], order[d.Members/2:])
	endHalt := span("halt", 0, "")
	wait(12)
	d.expect(67, 1, "status", "--url", d.servers[d.Members-1].url)
	state := d.status(d.Members - 1).State
	witness(67, state == "halted", "12 s into a halt the state is %q", state)
	wait(8)
	defer d.replay(d.servers[d.Members+3].data)()
	d.betray(d.mirror(0, 1), "feign")
	d.cut(d.mirror(0, 1), order)
	d.betray(d.mirror(2), "hold")
	wait(20)
	endHalt()
	halted := d.newest.Load()
	d.mend()
	d.cut(d.mirror(0, 1), order)
	end()
	for began := now(); d.newest.Load() == halted && now() < began+70_000; wait(0.1) {
	}
	wait(20)
	if status, _, body := d.fetch(d.Members, "/v1/rounds/latest"); status != 200 ||
		d.roundIn(event{}, body).round > halted {
		missed(fmt.Sprintf("a mirror that should feign a halt answered %d %.20s", status, body), 32, 42)
	}
	d.mend()
	d.betray(d.mirror(0, 1, 2), "")
}

// restartInAHalt kills f + 1 members, and so every honest upstream of four mirrors. One of those is restarted, with
// another mirror and a member, and after 5 s they must serve the past. A small beacon's disks are copied for restoreAll.
func (d *driver) restartInAHalt() {
	dead, alive := d.numbers(0, d.f()+1), d.numbers(d.f()+1, d.Members)
	restarted, end := append(d.mirror(3, 5), alive[0]), span("beyond", 0, "")
	d.fault(d.mirror(0, 1, 2, 3), "cut")
	d.kill(dead)
	ends := []func(){span("outage", 0, "")}
	if !d.large() {
		d.pause(alive)
		d.forgetCopies()
		d.copyDisks(d.numbers(0, d.Members))
		d.resume(alive)
	}
	wait(6)
	d.kill(restarted)
	d.restart(restarted)
	wait(5)
	for _, i := range restarted {
		ends = append(ends, span("restarted", i, ""))
	}
	for range 30 {
		wait(0.1)
		for _, i := range restarted {
			d.ask(i, "http-round", 1+d.random.Uint64N(d.newest.Load()), "")
		}
	}
	for _, end := range ends {
		end()
	}
	d.restart(dead)
	end()
}
