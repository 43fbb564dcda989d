//go:build linux

package main

import (
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/beacon"
)

// A driver plays the timetable. It also is the plain readers, the lying upstream and the organisers of draws.
// The record and the report call its process the rig.
type driver struct {
	plan
	market
	studios
	dir          string
	chain        *beacon.Chain
	servers      []*process // members, then mirrors
	users        []*process // the workers of the crowd, then the sentinels, then the TypeScript clients
	leased       *process   // Go clients on leases
	relayed      *process   // Go clients that list only the relays
	relays       [2]*process
	stranger     *process
	retired      *process // a mirror that follows nobody
	wakeReaders  func()
	replaying    atomic.Bool // the lying upstream passes on its answers
	copied       []int       // the servers of which there is an old copy
	random       *rand.Rand  // seeded afresh for each step
	authority    *x509.Certificate
	authorityKey *ecdsa.PrivateKey
	newest       atomic.Uint64 // the highest round that a plain reader has verified
	closing      sync.Once
	documents    sync.Map // what each answer that has been verified says
	mu           sync.Mutex
	confirmed    []string // the IDs of draws, under mu
}

func wait(seconds float64) { time.Sleep(time.Duration(seconds * float64(time.Second))) }

func (d *driver) path(parts ...string) string {
	return filepath.Join(append([]string{d.dir}, parts...)...)
}

// f is how many members may be faulty.
func (d *driver) f() int { return (d.Members - 1) / 3 }

// numbers returns those from first up to end, without end.
func (d *driver) numbers(first, end int) (list []int) {
	for i := first; i < end; i++ {
		list = append(list, i)
	}
	return list
}

// mirror returns the numbers that some mirrors have among the servers.
func (d *driver) mirror(numbers ...int) (list []int) {
	for _, j := range numbers {
		list = append(list, d.Members+j)
	}
	return list
}

// renewing is how many members, the last ones, renew their keys.
// Faults pass them by, which keeps the copying of disks simple.
func (d *driver) renewing() int { return (d.f() + 3) / 4 }

// pick chooses members by the step's seed.
func (d *driver) pick(count int) []int { return d.random.Perm(d.Members - d.renewing())[:count] }

// unpinned is pick among the members that are no mirror's own.
func (d *driver) unpinned(count int) []int {
	return slices.DeleteFunc(d.pick(d.Members-d.renewing()), func(i int) bool { return slices.Contains(d.Followed, i) })[:count]
}

// heightStart returns when members may begin to agree on a block.
func (d *driver) heightStart(height uint64) time.Time {
	return d.chain.Due((height-1)*d.chain.RoundsPerBlock() + 1).Add(-d.chain.Lookahead())
}

// nextHeight returns the first height that begins after a time.
func (d *driver) nextHeight(after time.Time) (height uint64) {
	for height = 1; !d.heightStart(height).After(after); height++ {
	}
	return height
}

// aim waits until about the time at which members vote on a block, if that is soon enough.
func (d *driver) aim() {
	offset := time.Duration((0.9 + 0.3*d.random.Float64()) * float64(min(d.Members*150,
		18_000)) * float64(time.Millisecond))
	pause := time.Until(d.heightStart(d.nextHeight(time.Now().Add(-offset))).Add(offset))
	if pause < 45*time.Second {
		time.Sleep(pause)
	}
}

// agreed waits for a member to hold a block.
func (d *driver) agreed(server int, height uint64, until time.Time) bool {
	for path := fmt.Sprintf("/v1/epochs/%d/shares",
		(height-1)*d.chain.EpochsPerBlock()); time.Now().Before(until); wait(0.5) {
		if code, _, _ := d.fetch(server, path); code == 200 {
			return true
		}
	}
	return false
}

// expectBlock waits until a mirror holds a block that has not begun yet.
func (d *driver) expectBlock(promise int, when string) {
	height := d.nextHeight(time.Now())
	witness(promise, d.agreed(len(d.servers)-1, height, d.heightStart(height).Add(255*time.Second)),
		"block %d, the first to begin %s, was not agreed in 4¼ minutes", height, when)
}

type status struct {
	State     string
	Margin    int
	Agreement struct{ Height uint64 }
	Members   []memberStatus
}

type memberStatus struct {
	Name, State string
	Says        struct {
		Votes    bool
		SlowSync int `json:"slow_sync_ms"`
	}
}

func (d *driver) status(member int) (s status) {
	_, _, body := d.fetch(member, "/v1/status")
	json.Unmarshal(body, &s)
	return s
}

func (d *driver) isWell(server int) bool {
	e := d.ask(server, "http-health", 0, "")
	return e.code == "200" && e.value == 0 && e.num+1 >= d.chain.RoundAt(time.Now())
}

// awaitWell waits until every server is on time and complete, and every member is ok.
// If that does not happen, the run ends.
func (d *driver) awaitWell() { d.awaitWellWithin(16, 180_000) }

// awaitWellWithin is awaitWell with a limit in milliseconds, which a promise gives.
func (d *driver) awaitWellWithin(promise int, limit int64) {
	began := now()
	for why := ""; ; wait(0.3) {
		why = ""
		for i, p := range d.servers {
			if p.endFault == nil && i < d.Members {
				continue
			} else if !d.isWell(i) {
				why += p.name + " is late or incomplete. "
			} else if p.endFault != nil && i >= d.Members {
				p.endFault()
				p.endFault = nil
			}
		}
		if s := d.status(d.Members - 1); s.State != "on time" {
			why += "The state is " + s.State
		} else {
			for _, m := range s.Members {
				if m.State != "ok" {
					why += m.Name + " is " + m.State + ". "
				}
			}
		}
		if why == "" || now() > began+limit {
			witness(promise, why == "", "it has not recovered after %d ms: %s", now()-began, why)
			if why != "" {
				d.stop(2)
			}
			break
		}
	}
	for _, p := range d.servers {
		if p.endFault != nil {
			p.endFault()
			p.endFault = nil
		}
	}
}
