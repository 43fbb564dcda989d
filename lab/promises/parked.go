//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
)

const parkedReaders = 20

// park gives a mirror a keeper. That holds the streams of some plain readers, and of any TypeScript client that comes,
// while the mirror crashes twice. Then the plain readers leave and the keeper crashes, which only clients can outlast.
func (d *driver) park() {
	which, undo := d.mirror(3), d.keepCommands()
	p, socket := d.servers[which[0]], d.path("keeper")
	keeper := &process{name: "keeper", pool: "mirrors", argv: []string{d.path("bin", "tallyglass"), "keeper",
		"--device", "e0", "--uplink-mbit", "1000", "--max-streams", "10000", "--socket", socket, "--metrics", ":8082"}}
	check(os.Symlink(d.path("ns", p.name), d.path("ns", keeper.name)))
	d.start(keeper, parkedPromise)
	crash := func(seconds float64) {
		d.kill(which)
		wait(seconds)
		d.restart(which)
		d.awaitWell()
	}
	p.argv = append(p.argv, "--keeper", socket)
	crash(1)
	ctx, leave := context.WithCancel(context.Background())
	defer leave()
	var readers sync.WaitGroup
	for range parkedReaders {
		readers.Go(func() { d.readParked(ctx, which[0]) })
	}
	wait(10)
	if held := gauge(p.ip+":8082", "tallyglass_keeper_streams"); held < parkedReaders {
		missed(fmt.Sprintf("the keeper held only %d streams", held), parkedPromise)
	} else {
		crash(0)
		wait(3)
		crash(8)
		wait(8)
	}
	leave()
	readers.Wait()
	d.fault(which, "keeper")
	keeper.expected.Store(true)
	keeper.cmd.Process.Kill()
	wait(5)
	undo()
	crash(0)
}

// readParked records one stream with seals until ctx ends. It holds each copy to a member's verified round.
func (d *driver) readParked(ctx context.Context, server int) {
	e := event{kind: "parked", who: server, num: d.newest.Load(), sent: now()}
	url := fmt.Sprintf("%s/v1/stream?seals=true&from=%d", d.servers[server].url, e.num+1)
	// The rig's nearer address is the mirror's neighbour, and a stream with a route of its own is not parked.
	afar := http.Transport{DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(10, 9, 0, 1)}}).DialContext}
	answer, err := afar.RoundTrip(must(http.NewRequestWithContext(ctx, http.MethodGet, url, nil)))
	var copies []event
	if err == nil {
		defer answer.Body.Close()
		lines := bufio.NewScanner(answer.Body)
		for lines.Scan() {
			e.value = e.num
			if _, err := fmt.Sscanf(lines.Text(), "id: %d", &e.num); err == nil && lines.Scan() {
				e.got, e.note = now(), strings.TrimPrefix(lines.Text(), "data: ")
				copies, e.sent = append(copies, e), e.got
			}
		}
		err = lines.Err()
	}
	if e.got, e.code, e.note = now(), "broken", fmt.Sprint(err); ctx.Err() == nil || e.got > e.sent+3000 {
		emit(e)
	}
	for _, e := range copies {
		_, _, round := d.fetch(d.Members-1, fmt.Sprint("/v1/rounds/", e.num))
		e.code = "false"
		if d.roundIn(event{who: d.Members - 1}, round).round == e.num && bytes.Contains(round, []byte(`"`+e.note+`"`)) {
			e.code, e.note = "ok", ""
		}
		emit(e)
	}
}

// gauge reads one of a server's metrics.
func gauge(address, name string) (value int) {
	_, _, metrics := fetchURL("http://" + address + "/metrics")
	_, rest, _ := strings.Cut(string(metrics), "\n"+name+" ")
	fmt.Sscan(rest, &value)
	return value
}
