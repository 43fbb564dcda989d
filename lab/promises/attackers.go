//go:build linux

package main

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"
)

// There are three kinds of attacker: mirrors that turn traitor, an upstream that lies, and strangers who fill a port.

// betray has mirrors do a deed of lab/load/crowd/testdata/traitor.go, or with no deed be honest again.
func (d *driver) betray(which []int, deed string) {
	d.fault(which, deed)
	if deed != "" && deed != "delay" && deed != "feign" {
		time.AfterFunc(300*time.Millisecond, func() {
			began := now()
			status, _, body := d.fetch(which[0], "/v1/rounds/1")
			if _, err := d.chain.VerifyRound(body); status == 200 && err == nil && now()-began < 1000 {
				missed("a mirror that was told to "+deed+" gave a true and prompt answer", 28, 30, 31, 32, 35, 36, 40, 42, 43, 44)
			}
		})
	}
	for _, i := range which {
		p := d.servers[i]
		p.honest.Store(1 << 62)
		check(os.WriteFile(d.path(p.name+".deed"), []byte(deed), 0o644))
		if deed == "" {
			p.honest.Store(now() + 1100) // a delayed write may still be on its way
		}
	}
}

// betrayFor also gives the timed users an order.
func (d *driver) betrayFor(seconds float64, deed, order string, which ...int) {
	d.betray(d.mirror(which...), deed)
	for _, u := range append([]*process{d.leased}, d.users[d.Workers:]...) {
		fmt.Fprintln(u.input, order)
	}
	wait(seconds)
	d.betray(d.mirror(which...), "")
}

const liarAddress = "10.9.0.1:7000"

// lie is the upstream that changes a bit in all the history that it passes on, and drops claims.
// For one step it replays the true state of long ago instead.
func (d *driver) lie() {
	check(http.ListenAndServe(liarAddress, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			w.WriteHeader(http.StatusAccepted)
			return
		}
		source, replays := d.servers[d.Members-1].url, d.replaying.Load()
		if replays {
			source = d.retired.url
		}
		request := must(http.NewRequestWithContext(r.Context(), http.MethodGet, source+r.URL.RequestURI(), nil))
		request.Header = r.Header
		answer, err := plainClient.Do(request)
		if err != nil {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		defer answer.Body.Close()
		body, _ := io.ReadAll(answer.Body)
		if !replays && answer.StatusCode == http.StatusOK && strings.Contains(r.URL.Path, "/history/") && len(body) > 8 {
			body[8+rand.IntN(len(body)-8)] ^= 1
			emit(event{kind: "lie"})
		}
		for name, values := range answer.Header {
			w.Header()[name] = values
		}
		w.WriteHeader(answer.StatusCode)
		w.Write(body)
	})))
}

// replay has the lying upstream say that a mirror's folder, as it is now, is all that there is.
func (d *driver) replay(folder string) (stop func()) {
	p, copied := d.retired, d.path("old", "retired")
	shell(fmt.Sprintf("rm -rf %[2]s; cp -a --sparse=always %[1]s %[2]s", folder, copied))
	p.argv = []string{d.path("bin", "tallyglass"), "mirror", "--chain", d.Chain, "--genesis",
		d.path("net", "genesis.json"), "--retired", "--last-round", "1", "--last-sealed", "1", "--dir", copied, "--http", ":8080"}
	d.start(p, 0)
	serves := false
	for began := now(); !serves && now() < began+10_000; wait(0.1) {
		answer, err := (&http.Client{Timeout: time.Second}).Get(p.url + "/v1/rounds/latest")
		serves = err == nil && answer.Body.Close() == nil && answer.StatusCode == 200
	}
	if !serves {
		missed("the retired mirror, whose answers the liar replays, gave no latest round", 13, 14, 32, 42)
	}
	d.replaying.Store(true)
	return func() {
		d.replaying.Store(false)
		p.cmd.Process.Kill()
		<-p.ended
	}
}

// startFlood starts strangers, who must fill the server for the promise to be put to the test.
func (d *driver) startFlood(promise int, url, path string, networks, each int) (stop func()) {
	d.stranger.argv = []string{d.path("bin", "promises"), "flood", d.dir, url, path, fmt.Sprint(networks),
		fmt.Sprint(each)}
	said := d.path("net", "logs", "stranger.log")
	os.Remove(said)
	d.start(d.stranger, 0)
	return func() {
		d.stranger.cmd.Process.Kill()
		<-d.stranger.ended
		if !bytes.Contains(must(os.ReadFile(said)), []byte("full")) {
			missed(fmt.Sprintf("%d connections from each of %d networks did not fill %s", each, networks, url), promise)
		}
	}
}

// flood holds so many connections from each of so many networks, for a minute at most. Each makes one request, and
// one that is closed dials again after a pause. It says "full" when that first happens.
func flood(target, path string, networks, each int) {
	to, full := must(url.Parse(target)), sync.OnceFunc(func() { fmt.Println("full") })
	for n := range networks * each {
		go func() {
			dialer := &net.Dialer{Timeout: 3 * time.Second, LocalAddr: &net.TCPAddr{IP: net.IPv4(10, 5, byte(n%networks), 2)}}
			pause := max(time.Second, time.Duration(networks*each)*time.Second/1500) // at most 1,500 dials a second
			for time.Sleep(rand.N(pause)); ; time.Sleep(pause) {
				conn, err := dialer.Dial("tcp", to.Host)
				if err != nil {
					continue
				}
				if to.Scheme == "https" {
					conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.CurveP256}})
				}
				fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", path, to.Host)
				io.Copy(io.Discard, conn)
				full()
				conn.Close()
			}
		}()
	}
	time.Sleep(time.Minute)
}
