//go:build linux

package main

import (
	"net/http"
	"syscall"
	"time"

	"tallyglass.example/tallyglass/client"
)

// In these steps mirrors fail, and the members are well.

func (d *driver) killMirror() {
	d.kill(d.mirror(3))
	wait(7)
	d.restart(d.mirror(3))
}

// pauseMirror also takes the copy of its disk that oldDisks gives back.
func (d *driver) pauseMirror() {
	d.pause(d.mirror(4))
	d.copyDisks(d.mirror(4))
	wait(9)
	d.resume(d.mirror(4))
}

func (d *driver) cutOffMirror() {
	d.fault(d.mirror(0), "hung")
	d.cut(d.mirror(0), nil)
	wait(7)
	d.mend()
}

// rollingRestart stops and starts each mirror in turn, as an upgrade would.
func (d *driver) rollingRestart() {
	for j := range mirrors {
		p, began := d.servers[d.Members+j], now()
		p.expected.Store(true)
		d.signal(d.mirror(j), "stopped", syscall.SIGTERM)
		select {
		case <-p.ended:
		case <-time.After(15 * time.Second):
			d.kill(d.mirror(j))
		}
		witness(51, now()-began <= 6000, "%s took %d ms to stop", p.name, now()-began)
		d.restart(d.mirror(j))
		d.awaitWell()
		wait(1.5)
	}
}

// fillMirror has one network ask for all of a mirror's places.
func (d *driver) fillMirror() {
	p := d.servers[len(d.servers)-1]
	defer d.startFlood(50, p.url, "/v1/stream", 1, d.places())()
	wait(2 + float64(d.places())/1500)
	fresh := &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	for range 30 {
		answer, err := fresh.Get(p.url + "/v1/rounds/1")
		witness(50, err == nil && answer.StatusCode == 200 && answer.Body.Close() == nil,
			"a newcomer at the full %s got %v, %v", p.name, answer, err)
		wait(0.2)
	}
}

func (d *driver) threeHoldBack() {
	d.betrayFor(18, "hold", "", 0, 1, 2)
	wait(4)
}

func (d *driver) threeDawdle() {
	d.betrayFor(18, "dawdle", "nap", 0, 1, 2)
	wait(4)
}

func (d *driver) threeIgnoreReads() {
	d.betrayFor(18, "ignore", "nap", 0, 1, 2)
	wait(6)
}

func (d *driver) pauseThreeMirrors() {
	d.pause(d.mirror(1, 3, 4))
	wait(10)
	d.resume(d.mirror(1, 3, 4))
	wait(4)
}

// waves kills three mirrors at once, three times. The next three die as soon as the last are well.
func (d *driver) waves() {
	for _, wave := range [][]int{{0, 2, 4}, {1, 3, 5}, {0, 3, 4}} {
		d.kill(d.mirror(wave...))
		wait(7)
		d.restart(d.mirror(wave...))
		d.awaitWell()
		wait(1.5)
	}
}

// loseHalf leaves half of every list dead for longer than any read may take. Meanwhile both offices are killed as they
// sell, and each folder is opened in the other language. Their sales end with this step.
func (d *driver) loseHalf() {
	d.kill(d.mirror(0, 3, 4))
	if ids := d.confirmedIDs(); len(ids) > 0 { // by a new client, which has had no confirmation yet
		go d.find(must(client.New(d.chain, d.URLs)), ids[0])
	} else {
		missed("no draw was confirmed when half of the list died", 55)
	}
	wait(6)
	killOffices(d.offices)
	for k, p := range d.offices {
		d.openOffice(p, k, k == 0)
	}
	wait(10)
	d.restart(d.mirror(0, 3, 4))
	d.awaitWell()
	wait(4)
	d.stopSales()
}
