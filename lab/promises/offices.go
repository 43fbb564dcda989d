//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/ticket"
)

// Two offices sell tickets while the servers fail. One is a relay, and the other is the Node program of lab/offices,
// which takes the same calls. That test strikes the offices' own disks, so this one leaves them alone.

const (
	officePromise = 85
	receiptsStep  = "receipts"

	dicePlan = `{"title": "Dice", "method": "integers", "count": 20, "range": {"min": 1, "max": 6}}`
)

// A market is the offices and their buyers.
type market struct {
	offices   [2]*process
	checker   *ticket.Checker
	stopSales context.CancelFunc
	buyers    sync.WaitGroup
	sold      [2][]draw.Code // by office; each is its buyer's until that has ended
}

func officeCalls(k int) string { return fmt.Sprint("127.0.0.1:", 8092+k) }

// openOffices starts them in the rig's own network, with a buyer each.
func (d *driver) openOffices() {
	ctx, stop := context.WithCancel(context.Background())
	d.checker, d.stopSales = ticket.NewChecker(must(client.New(d.chain, d.URLs))), stop
	for k := range d.offices {
		d.offices[k] = d.furnish(k, draw.NewOrganiser())
		d.openOffice(d.offices[k], k, k == 1)
		d.buyers.Go(func() { d.buy(ctx, k) })
	}
}

// furnish makes an office's folder.
func (d *driver) furnish(k int, organiser *draw.Organiser) *process {
	p := &process{name: fmt.Sprint("office-", k), pool: "crowd"}
	p.data = d.path("work", p.name)
	check(os.Symlink("/proc/1/ns/net", d.path("ns", p.name)))
	check(os.Mkdir(p.data, 0o700))
	check(os.WriteFile(filepath.Join(p.data, "organiser.key"), organiser.File(), 0o600))
	return p
}

func (d *driver) openOffice(p *process, k int, inNode bool) {
	p.argv = d.reading(d.path("bin", "tallyglass"), "relay", "--http", fmt.Sprint("127.0.0.1:", 8100+k),
		"--calls", officeCalls(k), "--office", p.data)
	if inNode {
		server := d.path("tree", "js", "test", "offices", "server.js")
		p.argv = append([]string{"node", server, officeCalls(k), p.data, d.Chain}, d.URLs...)
	}
	d.start(p, officePromise)
}

func killOffices(offices [2]*process) {
	for _, p := range offices {
		p.expected.Store(true)
		p.cmd.Process.Kill()
		<-p.ended
	}
}

// buy asks an office for a ticket about once a round until ctx ends, and awaits each one's receipt.
func (d *driver) buy(ctx context.Context, k int) {
	for ; ctx.Err() == nil; wait(1.7) {
		brief, cancel := context.WithTimeout(ctx, time.Second)
		e := event{kind: "ticket", sent: now()}
		body, err := askRelay(brief, "POST", officeCalls(k)+"/ticket/submit", dicePlan)
		refused := brief.Err() != nil
		cancel()
		var t *draw.Ticket
		if err == nil {
			t, err = draw.ParseTicket(body)
		} else if refused {
			continue
		}
		if e.code = codeOf(err); err != nil {
			e.note = err.Error()
		} else {
			e.note, d.sold[k] = t.Code.String(), append(d.sold[k], t.Code)
			go d.redeem(context.Background(), k, t.Code, "result")
		}
		emit(e)
	}
}

// redeem makes an office's call "prove" or "result", and records what the buyer's checker says of the answer.
func (d *driver) redeem(ctx context.Context, k int, code draw.Code, call string) (status draw.Status) {
	e := event{kind: "ticket-" + call, sent: now(), note: code.String()}
	body, err := askRelay(ctx, "POST", officeCalls(k)+"/ticket/"+call, fmt.Sprintf(`{"code": "%v"}`, code))
	var t *draw.Ticket
	if err == nil {
		t, err = draw.ParseTicket(body)
	}
	var a *draw.Answer
	if err == nil {
		lookUp := d.checker.Find
		if call == "result" {
			lookUp = d.checker.Wait
		}
		a, err = lookUp(ctx, draw.Query{Code: code, Ticket: t})
	}
	switch e.code = codeOf(err); {
	case err != nil:
		e.note += " " + err.Error()
		emit(e)
		return status
	case a.Status == draw.Drawn:
		e.num, e.value, e.bytes = a.Round, digest(must(json.Marshal(a.Result))), uint64(a.Closes.UnixMilli())
	case a.Status != draw.Registered || !a.Proved:
		e.code = string(a.Status)
	}
	emit(e)
	return a.Status
}

// collectReceipts has no fault. Each folder is now in the other language's hands, and must give every ticket that it
// sold. A large beacon's rounds are minutes away, so a ticket that is not yet drawn need only be registered.
func (d *driver) collectReceipts() {
	d.stopSales()
	d.buyers.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(stampLimit(d.chain))*time.Millisecond)
	defer cancel()
	var all sync.WaitGroup
	for k, codes := range d.sold {
		all.Go(func() {
			for _, code := range codes {
				status := d.redeem(ctx, k, code, "prove")
				for ; status == draw.Pending; status = d.redeem(ctx, k, code, "prove") {
					wait(1)
				}
				if status == draw.Drawn {
					d.redeem(ctx, k, code, "result")
				}
			}
		})
	}
	all.Wait()
}
