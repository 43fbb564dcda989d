//go:build linux

package main

import (
	"bufio"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
)

const (
	patience = 10 * time.Second // how long a caller lets a read take
	napTime  = 8000             // milliseconds for which a caller is busy with something else
	farTrip  = 1000             // milliseconds for a round trip of the Go clients on a slow link
)

// A user is one shipped Go client, with its default transport.
type user struct {
	*client.Client
	id     int
	newest atomic.Uint64 // that it has returned
	ready  atomic.Bool
	sleepy atomic.Bool // its loop is to be busy for a while, after the next round
	trip   int         // to the mirrors, in milliseconds, if it is on a slow link
}

// codeOf gives the record's word for how a call ended.
func codeOf(err error) string {
	switch {
	case err == nil:
		return "ok"
	case errors.Is(err, context.DeadlineExceeded):
		return "timeout"
	case errors.As(err, new(*client.StaleError)):
		return "stale"
	case errors.Is(err, client.ErrNotYet):
		return "not-yet"
	}
	return "failed"
}

// report records the end of a call.
func (u *user) report(e event, r *beacon.Round, err error) {
	e.who, e.got, e.code = u.id, now(), codeOf(err)
	if err != nil {
		if e.kind != "future" || e.code != "not-yet" {
			e.note = err.Error()
		}
	} else {
		e.round, e.value, e.bytes = r.Number, six(r.Randomness[:]), digest(r.JSON())
		for old := u.newest.Load(); old < r.Number; old = u.newest.Load() {
			u.newest.CompareAndSwap(old, r.Number)
		}
	}
	emit(e)
}

func (u *user) read(kind string, round uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), patience+time.Duration(setUpTrips*u.trip)*time.Millisecond)
	defer cancel()
	e := event{kind: kind, num: round, sent: now()}
	var r *beacon.Round
	var err error
	switch kind {
	case "latest":
		e.num = u.newest.Load()
		r, err = u.Latest(ctx)
	case "transcript":
		var t *beacon.Transcript
		t, err = u.Transcript(ctx, round)
		if err == nil {
			r = t.Round
		}
	default:
		r, err = u.Get(ctx, round)
	}
	u.report(e, r, err)
}

// follow waits for every round from now on, by Wait or by Watch.
func (u *user) follow(class, list string, byWait bool) {
	from := u.RoundAt(time.Now()) + 1
	emit(event{kind: "join", who: u.id, num: from, round: uint64(u.trip), code: class, note: list})
	if class == "latest-first" {
		u.read("latest", 0)
	}
	time.AfterFunc(100*time.Millisecond, func() { u.ready.Store(true) })
	for next := from; byWait; next++ {
		r, err := u.Wait(context.Background(), next)
		u.report(event{kind: "round"}, r, err)
		if err != nil {
			return
		}
		u.nap()
	}
	for r, err := range u.Watch(context.Background(), from) {
		u.report(event{kind: "round"}, r, err)
		u.nap()
	}
}

func (u *user) nap() {
	if u.sleepy.Swap(false) {
		emit(event{kind: "nap", who: u.id, num: napTime})
		time.Sleep(napTime * time.Millisecond)
	}
}

// crowd runs one process of users. They all arrive within 2 s of a line on its input, and it ends with that input.
// Later lines are orders: "nap" makes some callers busy for a while, and "burst" has some make a hundred reads at once.
// They share a chain, so a process checks each signature once, but each has its own connections and sessions.
func crowd(dir string, process int, class string) {
	p, chain := loadPlan(dir)
	openRecord(dir, process)
	random := rand.New(rand.NewPCG(seed, uint64(process)))
	count, rate, past := p.Clients/p.Workers, p.Reads/p.Workers, 3
	switch class {
	case "sentinel":
		count, rate, past = sentinels, 60, 10
	case "far":
		count, rate = 12, 2
	case "leased":
		count, rate, past = leaseHolders, 24, 10
	case "named":
		count, rate, past, p.URLs = 24, 24, 10, namedURLs()
	case "relayed":
		count, rate, past, p.URLs = 24, 24, 10, relayURLs
	}
	// A scout has the shared chain learn the certificates, which hundreds of users would otherwise check side by side.
	scouting, stopScout := context.WithCancel(context.Background())
	go func() {
		for range must(client.New(chain, p.URLs)).Watch(scouting, 0) {
		}
	}()
	input := bufio.NewReader(os.Stdin)
	input.ReadString('\n')
	time.AfterFunc(3*time.Second, stopScout)

	users := make([]*user, count)
	for i := range users {
		class, options, urls, list := class, []client.Option{}, p.URLs, ""
		if class == "sentinel" && i%8 >= 4 && i%8 < 7 {
			urls, list = p.LongList, withLongList
		}
		if class == "sentinel" && i%4 == 0 {
			class, options = "pinned", append(options, client.WithPinned(p.URLs[mirrors-1]))
		}
		users[i] = &user{Client: must(client.New(chain, urls, options...)), id: process*perWorker + i}
		if class == "far" {
			users[i].trip, list = farTrip, fmt.Sprint(farTrip, " ms away")
		} else if class == "named" {
			list = byName
		}
		time.AfterFunc(time.Duration(random.Int64N(int64(2*time.Second))), func() { users[i].follow(class, list, i%3 == 0) })
	}
	go readAtRate(p, chain, random, users, process, class, rate, past)
	for orders := bufio.NewScanner(input); orders.Scan(); {
		for i, u := range users {
			if orders.Text() == "nap" && i >= count*2/3 {
				u.sleepy.Store(true)
			} else if (orders.Text() == "burst" && i%8 == 1) || (orders.Text() == "burst" && i%8 == 2) {
				time.AfterFunc(time.Duration(i)*30*time.Millisecond, func() {
					for range 100 {
						go u.read("get", chain.RoundAt(time.Now())-2)
					}
				})
			}
		}
	}
	emit(event{kind: "leave", who: process})
	flush()
}

// readAtRate has the users of a process make so many reads a second, of which past percent are of any old round.
// Reads leave on time, whatever became of those before.
func readAtRate(p plan, chain *beacon.Chain, random *rand.Rand, users []*user, process int, class string,
	rate, past int) {
	count := len(users)
	for at, n := time.Now(), 0; ; n++ {
		at = at.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(rate)))
		time.Sleep(time.Until(at))
		x, current := random.Float64(), chain.RoundAt(at)
		u := users[int(x*x*float64(count*2/3))] // the rest only wait
		switch what := random.IntN(100); {
		case class == "sentinel" && n%30 == 0:
			u = &user{Client: must(client.New(chain, p.URLs)), id: process*perWorker + count + n/30}
			emit(event{kind: "join", who: u.id, code: "newcomer"})
			go u.read([]string{"latest", "get"}[what%2], current-2)
		case !u.ready.Load():
		case what < past:
			go u.read("get", 1+random.Uint64N(current-1))
		case what == 99:
			go u.read("future", current+8+random.Uint64N(100))
		case what == 98 && class == "sentinel" && n%4 == 0:
			go u.read("transcript", current-2)
		case what < 45:
			go u.read("get", current-1-random.Uint64N(2))
		default:
			go u.read("latest", 0)
		}
	}
}

// watchByCommand records "tallyglass watch" as one more user.
func (d *driver) watchByCommand() {
	from := d.chain.RoundAt(time.Now()) + 1
	cmd := d.onCores(context.Background(), "timed",
		d.reading(d.path("bin", "tallyglass"), "watch", "--json", "--from", fmt.Sprint(from))...)
	lines := bufio.NewScanner(must(cmd.StdoutPipe()))
	check(cmd.Start())
	emit(event{kind: "join", who: 1, num: from, code: "command"})
	for lines.Scan() {
		emit(takenOnTrust(event{kind: "round", who: 1, code: "ok"}, lines.Bytes()))
	}
	witness(69, false, "tallyglass watch ended: %v", cmd.Wait())
}

// takenOnTrust fills an event in with what a round's JSON says. The judge compares that with what was verified.
func takenOnTrust(e event, round []byte) event {
	var r struct {
		Round      uint64
		Randomness string
	}
	json.Unmarshal(round, &r)
	value, _ := hex.DecodeString(r.Randomness + "0000000000000000")
	e.round, e.value, e.bytes = r.Round, six(value), digest(round)
	return e
}
