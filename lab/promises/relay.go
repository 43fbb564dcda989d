//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/game"
)

const (
	relayHTTP, relayCalls = "10.9.0.1:8090", "127.0.0.1:8091"

	relayTrip = 300 // milliseconds from the second relay to the mirrors and back, in one step

	relayUser       = 2
	relayPromise    = 91
	failoverPromise = 100
)

var relayURLs = []string{"http://" + relayHTTP, "http://10.8.0.2:8090"}

// wireRelays makes two relays that list all the mirrors, and the Go clients that list only those two. The first runs in
// the rig's own network, since it answers calls only on loopback. The second also lists the lying upstream.
func (d *driver) wireRelays() {
	d.relays = [2]*process{{name: "relay-0", pool: "timed"}, d.wire("relay-1", "10.8.0.2", "timed")}
	check(os.Symlink("/proc/1/ns/net", d.path("ns", "relay-0")))
	for k, flag := range []string{"--calls=" + relayCalls, "--url=http://" + liarAddress} {
		p := d.relays[k]
		p.url = relayURLs[k]
		p.argv = d.reading(d.path("bin", "tallyglass"), "relay", "--http", strings.TrimPrefix(p.url, "http://"), flag)
	}
	d.relayed = d.wireCrowd("relayed", 101)
}

// useRelays starts the relays, and records a program that trusts the first as one more user.
func (d *driver) useRelays() {
	d.start(d.relays[0], relayPromise)
	d.start(d.relays[1], failoverPromise)
	go func() {
		d.awaitRelay(0, 0)
		d.awaitRelay(1, 0)
		fmt.Fprintln(d.relayed.input)
	}()
	from := d.chain.RoundAt(time.Now()) + 1
	emit(event{kind: "join", who: relayUser, num: from, code: "relay"})
	go func() {
		for next := from; ; next++ {
			body, err := askRelay(context.Background(), "POST", relayCalls+"/round", fmt.Sprintf(`{"round": %d}`, next))
			if reportRelay(event{kind: "round"}, body, err); err != nil {
				return
			}
		}
	}()
	go func() {
		random := rand.New(rand.NewPCG(seed, relayPromise))
		for range time.Tick(500 * time.Millisecond) {
			newest := d.newest.Load()
			go d.rollAtRelay(newest - random.Uint64N(min(newest, 1<<random.IntN(11))))
		}
	}()
}

// rollAtRelay reads a round from the relay, and holds the relay's dice for that round to the library's.
func (d *driver) rollAtRelay(number uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	read := event{kind: "get", num: number, sent: now()}
	body, err := askRelay(ctx, "GET", fmt.Sprintf("%s/chains/%s/v1/rounds/%d", relayHTTP, d.Chain, number), "")
	reportRelay(read, body, err)
	round, err := d.chain.VerifyRound(body)
	if err != nil {
		return // the judge has that answer
	}
	var dice struct{ Result []int }
	body, err = askRelay(ctx, "POST", relayCalls+"/game/dice", fmt.Sprintf(`{"round": %d, "label": "a", "count": 20}`, number))
	if codeOf(err) == "timeout" {
		reportRelay(read, nil, err) // the judge knows whether any mirror was good
		return
	}
	json.Unmarshal(body, &dice)
	witness(relayPromise, slices.Equal(dice.Result, must(game.From(round).Dice("a", 20, 6))),
		"the relay's dice for round %d are %v: %v", number, dice.Result, err)
}

// reportRelay records how a request for a round ended.
func reportRelay(e event, body []byte, err error) {
	if e.who, e.code = relayUser, codeOf(err); err != nil {
		e.note = err.Error()
	}
	emit(takenOnTrust(e, body))
}

// askRelay asks again for as long as the guide tells a program to.
func askRelay(ctx context.Context, method, url, request string) ([]byte, error) {
	for ; ctx.Err() == nil; wait(0.1) {
		answer, err := plainClient.Do(must(http.NewRequestWithContext(ctx, method, "http://"+url, strings.NewReader(request))))
		if err != nil {
			continue
		}
		body, err := io.ReadAll(answer.Body)
		answer.Body.Close()
		switch {
		case err != nil || answer.StatusCode == 503 || answer.Header.Get("Retry-After") != "":
		case answer.StatusCode == 200:
			return body, nil
		default:
			return nil, fmt.Errorf("%s: %s", answer.Status, body)
		}
	}
	return nil, ctx.Err()
}
