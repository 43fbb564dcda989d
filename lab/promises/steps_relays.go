//go:build linux

package main

import (
	"fmt"
	"sync"
	"syscall"
)

// In these steps relays fail, and the members are well.

// failRelays sends relays a signal. After some seconds it revives them, and waits until they are on time.
func (d *driver) failRelays(signal syscall.Signal, seconds float64, which ...int) {
	var all sync.WaitGroup
	for _, k := range which {
		all.Go(func() {
			defer span("relay-down", k, "")()
			p := d.relays[k]
			if signal == syscall.SIGSTOP {
				p.cmd.Process.Signal(signal)
				wait(seconds)
				p.cmd.Process.Signal(syscall.SIGCONT)
				d.awaitRelay(k, 0)
				return
			}
			p.expected.Store(true)
			p.cmd.Process.Signal(signal)
			<-p.ended
			wait(seconds)
			public := d.newest.Load()
			d.start(p, failoverPromise)
			go d.probeTiles(len(d.servers) + k)
			d.awaitRelay(k, public)
		})
	}
	all.Wait()
}

// awaitRelay waits until a relay is on time. If it has just started, it is meanwhile asked for the round that was
// public by then, for its latest round and for a confirmed draw.
func (d *driver) awaitRelay(k int, public uint64) {
	base, back := d.relays[k].url+"/chains/"+d.Chain, event{kind: "relay-back", who: k, sent: now()}
	ids := d.confirmedIDs()
	for healthy := 0; healthy != 200 && now() < back.sent+30_000; wait(0.01) {
		healthy, _, _ = fetchURL(base + "/healthz")
		back.got, back.code = now(), fmt.Sprint(healthy)
		if public == 0 {
			continue
		}
		paths := []string{"/v1/rounds/latest", fmt.Sprintf("/v1/rounds/%d?wait=0s", public)}
		for _, path := range paths {
			e := event{kind: "relay-round", who: k, num: public, sent: now()}
			status, _, body := fetchURL(base + path)
			if e.code = fmt.Sprint(status); status == 200 {
				e = d.roundIn(e, body)
			}
			emit(e)
		}
		if len(ids) > 0 {
			d.findAtRelay(k, ids[len(ids)-1])
		}
	}
	emit(back)
}

func (d *driver) findAtRelay(k int, id string) {
	e := event{kind: "relay-draw", who: k, sent: now(), note: id}
	status, _, body := fetchURL(d.relays[k].url + "/v1/draws/" + id)
	if e.code = fmt.Sprint(status); status == 200 {
		e = d.drawIn(e, body, id)
	}
	emit(e)
}

func (d *driver) killRelay() { d.failRelays(syscall.SIGKILL, 6, 0) }

func (d *driver) pauseRelays() {
	d.failRelays(syscall.SIGSTOP, 6, 0)
	wait(1.5)
	d.failRelays(syscall.SIGSTOP, 6, 1)
}

// restartRelays kills both at once. As the second starts, its lying upstream is near, and replays the first rounds as
// if they were the newest. Its honest ones are 300 ms away.
func (d *driver) restartRelays() {
	defer d.replay(d.path("old", "first-rounds-again"))()
	defer d.slow(d.relays[1], "10.2.0.0/16", relayTrip)()
	d.failRelays(syscall.SIGKILL, 1, 0, 1)
	wait(3)
}

// restartRelaysBesideFaults leaves them the smallest majority: one mirror is dead, and one hangs.
func (d *driver) restartRelaysBesideFaults() {
	d.kill(d.mirror(0))
	d.pause(d.mirror(4))
	d.failRelays(syscall.SIGKILL, 1, 0, 1)
	wait(4)
	d.resume(d.mirror(4))
	d.restart(d.mirror(0))
}
