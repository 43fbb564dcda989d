//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// These readers speak plain HTTP to one server each, so that no client's failover can hide what it answered.
// They record nothing of a mirror while it plays the traitor.

// stream follows a server from round 1 on, and after a break resumes from its last round.
func (d *driver) stream(server int, role string) {
	const count = 25
	p := d.servers[server]
	for next := uint64(1); ; time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithCancel(context.Background())
		silence := time.AfterFunc(4*time.Second, cancel)
		url := p.url + "/v1/stream?role=" + role
		if role == "second" {
			url += fmt.Sprint("&count=", count)
		}
		request := must(http.NewRequestWithContext(ctx, http.MethodGet, url, nil))
		request.Header.Set("Last-Event-ID", fmt.Sprint(next-1))
		began := now()
		if answer, err := plainClient.Do(request); err == nil {
			last, events := now(), 0
			for lines := bufio.NewReader(answer.Body); answer.StatusCode == 200; {
				line, err := lines.ReadBytes('\n')
				data, isRound := bytes.CutPrefix(line, []byte("data:"))
				e := event{kind: "http-" + role, who: server, num: next, sent: last, got: now(), code: "200"}
				if began < p.honest.Load() || (err != nil && ctx.Err() == nil) {
					break
				} else if err != nil {
					e.kind = "silence"
					emit(e)
					break
				} else if isRound {
					e = d.roundIn(e, data)
					next = max(next, e.round+1)
				} else if string(line) == ":\n" {
					e.kind = "heartbeat"
				} else {
					continue
				}
				emit(e)
				silence.Reset(4 * time.Second)
				last, events = e.got, events+1
				if role == "second" && events >= count {
					witness(48, events == count, "%s sent %d events for count=%d", p.name, events, count)
				}
			}
			answer.Body.Close()
		}
		silence.Stop()
		cancel()
	}
}

// pauseReaders opens a plain stream at a member every 8 s, and reads none of them until it is woken, minutes later.
// So some are woken just after a write has timed out. A stream may have ended, but must not skip.
func (d *driver) pauseReaders() (wake func()) {
	server, woken := d.Members-1, make(chan struct{})
	dialer := net.Dialer{Timeout: 3 * time.Second, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096) })
	}}
	var all sync.WaitGroup
	var ended, whole atomic.Int64
	reader := func() {
		conn, err := dialer.Dial("tcp", strings.TrimPrefix(d.servers[server].url, "http://"))
		if err != nil {
			return
		}
		defer conn.Close()
		from, began := d.newest.Load(), now()
		fmt.Fprintf(conn, "GET /v1/stream?from=%d HTTP/1.1\r\nHost: member\r\n\r\n", from)
		<-woken
		paused := (now() - began) / 1000
		conn.SetReadDeadline(time.Now().Add(3 * time.Second))
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || answer.StatusCode != 200 {
			return
		}
		body, err := io.ReadAll(answer.Body)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			whole.Add(1)
		} else {
			ended.Add(1)
		}
		events, next := strings.Split(string(body), "\n\n"), from
		for _, text := range events[:len(events)-1] { // a reader drops an event that has no end
			if !strings.Contains(text, "id:") {
				continue
			}
			data, inPlace := strings.CutPrefix(text, fmt.Sprintf("id: %d\ndata: ", next))
			if !inPlace || d.roundIn(event{who: server}, []byte(data)).round != next {
				witness(4, false,
					"a stream whose reader was paused for %d s has after round %d an event of %d bytes, with the IDs %s",
					paused, next-1, len(text), regexp.MustCompile(`id: \d+`).FindAllString(text, 3))
				return
			}
			next++
		}
		witness(4, true, "a reader that was paused for %d s had rounds %d to %d: %v", paused, from, next-1, err)
	}
	all.Go(func() {
		for range 60 {
			all.Go(reader)
			select {
			case <-time.After(8 * time.Second):
			case <-woken:
				return
			}
		}
	})
	return func() {
		close(woken)
		all.Wait()
		if ended.Load() == 0 || whole.Load() == 0 {
			missed(fmt.Sprintf("of the paused readers' streams %d had ended and %d went on, "+
				"so none was woken just after a failed write", ended.Load(), whole.Load()), 4)
		}
	}
}

// readAtRandom asks the mirrors for anything. It asks members only for the past, which leaves them quiet.
func (d *driver) readAtRandom() {
	random := rand.New(rand.NewPCG(seed, 1))
	busy := make([]chan struct{}, len(d.servers))
	for i := range busy {
		busy[i] = make(chan struct{}, 4)
	}
	for range time.Tick(10 * time.Millisecond) {
		server, newest := d.Members+random.IntN(mirrors), max(4, d.newest.Load())
		kind, num, id := "http-round", 1+random.Uint64N(newest-3), ""
		switch what := random.IntN(100); {
		case what < 25:
			server = random.IntN(d.Members)
		case what < 45:
			kind, num = "http-latest", 0
		case what < 55:
			kind, num = "http-health", 0
		case what < 70:
			num = newest - 2 + random.Uint64N(1<<random.IntN(8))
		case what < 72:
			kind, num = "http-range", newest-random.Uint64N(min(newest, 10))
		case what < 73:
			kind, num = "http-transcript", 1+num/16*16
		case what < 76:
			kind = "http-seal"
		case what < 84:
			if ids := d.confirmedIDs(); len(ids) > 0 {
				kind, num, id = "http-draw", 0, ids[num%uint64(len(ids))]
			}
		}
		select {
		case busy[server] <- struct{}{}:
			go func() {
				d.ask(server, kind, num, id)
				<-busy[server]
			}()
		default:
		}
	}
}

// probe questions a server in its first moments, when it knows least. To ask a member for its latest round makes
// it active, so in a large committee only some are asked.
func (d *driver) probe(server int) {
	if d.large() && server < d.Members && server%4 != 0 {
		return
	}
	seen, ids := d.newest.Load(), d.confirmedIDs()
	for began, answers := now(), 0; answers < 3 &&
		now() < began+60_000; time.Sleep(time.Duration(10+d.Members/2) * time.Millisecond) {
		d.ask(server, "http-round", seen, "")
		if len(ids) > 0 {
			d.ask(server, "http-draw", 0, ids[len(ids)-1])
		}
		if d.ask(server, "http-latest", 0, "").code == "200" {
			answers++
		}
	}
}

// sweep asks every server for every round that has been seen, and for confirmed draws, for up to a minute.
func (d *driver) sweep(promise int) {
	defer span("sweep", promise, "")()
	last, ids, deadline := d.newest.Load(), d.confirmedIDs(), now()+60_000
	var all sync.WaitGroup
	turns := make(chan struct{}, 3)
	for server := range d.servers {
		insist := func(kind string, num uint64, id string) (e event) {
			for ; ; time.Sleep(200 * time.Millisecond) {
				turns <- struct{}{}
				e = d.ask(server, kind, num, id)
				<-turns
				if e.code == "200" || e.code == "ok" || now() > deadline {
					return e
				}
			}
		}
		all.Go(func() {
			for next := uint64(1); next <= last+1 && now() < deadline; {
				next = max(next, insist("http-range", next, "").round) + 1
				if next > last {
					insist("http-round", last+1, "") // it may have been seen just before the sweep began
					break
				}
			}
			for i, id := range ids {
				if server >= d.Members || (i+server)%16 == 0 {
					e := insist("http-draw", 0, id)
					witness(54, e.code == "ok", "%s answered %s for the confirmed draw %s", d.Names[server], e.code, id)
				}
			}
		})
	}
	all.Wait()
}
