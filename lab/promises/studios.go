//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/ticket"
)

// Two more offices, the studios, sell postmarked tickets while the servers fail. Every server lists their keys.

const (
	postmarksStep = "studios-crash"
	firstStudio   = 2 // among the offices
)

type studios struct {
	studio     [2]*process
	stopOrders context.CancelFunc
	players    sync.WaitGroup
	orders     [2]int // by studio; each is its player's until that has ended
}

// listStudios makes their folders, and has the servers list them.
func (d *driver) listStudios() {
	for k := range d.studio {
		organiser := draw.NewOrganiser()
		d.studio[k] = d.furnish(firstStudio+k, organiser)
		for _, p := range d.servers {
			p.argv = append(p.argv, "--organiser", organiser.Key().String())
		}
	}
}

// startStudios starts one in Node and the other in Go, and waits until both answer.
func (d *driver) startStudios(inNode int) {
	for k, p := range d.studio {
		d.openOffice(p, firstStudio+k, k == inNode)
	}
	for k := range d.studio {
		for began, status := now(), 0; status == 0 && now() < began+30_000; wait(0.1) {
			status, _, _ = fetchURL("http://" + officeCalls(firstStudio+k))
		}
	}
}

// openStudios gives each a player, who makes one order after another, and asks until that has its ticket.
func (d *driver) openStudios() {
	ctx, stop := context.WithCancel(context.Background())
	d.stopOrders = stop
	d.players.Go(func() {
		defer span("studio-down", 0, "")()
		d.startStudios(1)
		for k := range d.studio {
			d.players.Go(func() {
				for random := rand.New(rand.NewPCG(seed, uint64(postmarkPromise+k))); ctx.Err() == nil; d.orders[k]++ {
					wait(2 * random.Float64())
					if e, t := d.order(context.Background(), "order", k, d.orders[k]); t != nil {
						d.players.Go(func() { d.playTicket(e, t) })
					}
				}
			})
		}
	})
}

// order asks a studio for the ticket of one order, for up to five minutes.
func (d *driver) order(ctx context.Context, kind string, k, n int) (e event, t *draw.Ticket) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	e = event{kind: kind, sent: now(), note: fmt.Sprintf("studio-%d-%d", k, n)}
	body, err := askRelay(ctx, "POST", officeCalls(firstStudio+k)+"/ticket/submit",
		fmt.Sprintf(`{"order": %q, "postmarked": true, %s`, e.note, dicePlan[1:]))
	if err == nil {
		t, err = draw.ParseTicket(body)
	}
	if err == nil {
		e.num, e.value, e.bytes = t.Slip.Round, digest([]byte(t.Code.String())), uint64(t.Code.Closes().UnixMilli())
	}
	return emitOutcome(e, err), t
}

func emitOutcome(e event, err error) event {
	if e.code = codeOf(err); err != nil {
		e.note += " " + err.Error()
	}
	emit(e)
	return e
}

// playTicket has the player's checker accept a ticket, which it may refuse, and work the result out by itself.
func (d *driver) playTicket(e event, t *draw.Ticket) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	if e.kind = "order-accepted"; d.checker.Accept(ctx, t) == nil {
		emit(e)
	}
	a, err := d.checker.Wait(ctx, draw.Query{Code: t.Code, Ticket: t})
	if e.kind = "order-result"; err == nil && a.Status != draw.Drawn {
		err = fmt.Errorf("it is %s", a.Status)
	} else if err == nil {
		e.value = digest(must(json.Marshal(a.Result)))
	}
	emitOutcome(e, err)
}

// crashStudios has them sell while f members are dead, and kills both twice as they do. Each folder is then in the
// other language's hands, and must repeat every order, give its player's result, and pass an audit.
func (d *driver) crashStudios() {
	dead := d.unpinned(d.f())
	d.kill(dead)
	for range 2 {
		wait(9 + 2*d.random.Float64())
		end := span("studio-down", 0, "")
		killOffices(d.studio)
		d.startStudios(0)
		end()
	}
	wait(4)
	d.restart(dead)
	d.stopOrders()
	d.players.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for k, p := range d.studio {
		d.players.Go(func() {
			for n := range d.orders[k] {
				d.repeatOrder(ctx, k, n)
			}
			e := event{kind: "order-audit", num: 1, note: p.name}
			numbers, err := ticket.Audit(ctx, must(client.New(d.chain, d.URLs)), filepath.Join(p.data, "batches"), 0)
			if err == nil {
				e.num = uint64(len(numbers.Gaps) + len(numbers.Twice) + len(numbers.Faults))
				e.note = fmt.Sprintf("%s sold %d, with the gaps %v, twice %v, the faults %q and %d spans unsold", p.name,
					numbers.Sold, numbers.Gaps, numbers.Twice, numbers.Faults, len(numbers.Unsold))
			}
			emitOutcome(e, err)
		})
	}
	d.players.Wait()
}

// repeatOrder also records the studio's own word on the result.
func (d *driver) repeatOrder(ctx context.Context, k, n int) {
	e, t := d.order(ctx, "order-again", k, n)
	if t == nil {
		return
	}
	body, err := askRelay(ctx, "POST", officeCalls(firstStudio+k)+"/ticket/result", fmt.Sprintf(`{"code": "%v"}`, t.Code))
	if err == nil {
		t, err = draw.ParseTicket(body)
	}
	if e.kind = "order-result"; err == nil {
		e.value = digest(must(json.Marshal(t.Result)))
	}
	emitOutcome(e, err)
}
