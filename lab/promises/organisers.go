//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
)

// organise begins a draw every 8 s, and one by the commands every minute. Every third organiser sends
// rival lists: two at once, one when its draw is confirmed, and one when it knows the value.
func (d *driver) organise() {
	finder := must(client.New(d.chain, d.URLs))
	for n := 0; ; n++ {
		organiser := draw.NewOrganiser()
		terms := draw.Terms{Rules: draw.Rules{Title: "Raffle", Method: draw.Winners, Count: 3},
			Closes: time.Now().Truncate(time.Minute)}
		if n%2 == 0 {
			terms.Closes = draw.Soonest(d.chain, time.Now())
		}
		go d.hold(organiser, terms, 50, n%3 == 0)
		if n%3 == 0 {
			go d.hold(organiser, terms, 51, false)
			go d.hold(organiser, terms, 52, false)
		}
		if n%8 == 0 {
			go d.holdByCommands(n)
		}
		for i := range 4 {
			time.Sleep(2 * time.Second)
			if ids := d.confirmedIDs(); len(ids) > 0 {
				go d.find(finder, ids[len(ids)-1-(i*n*7)%len(ids)])
			}
		}
	}
}

// hold registers a draw among count entrants, runs it, and verifies the receipt. One that cheats sends rivals later.
func (d *driver) hold(organiser *draw.Organiser, terms draw.Terms, count int, cheats bool) {
	c, ctx := must(client.New(d.chain, d.URLs)), context.Background()
	list := must(draw.ReadList(strings.NewReader(entrants(count)), draw.Layout{Format: draw.Text}))
	plan := must(organiser.Plan(d.chain, terms, list))
	id, hash := plan.ID().String(), plan.Hash()
	e := event{kind: "claim", num: uint64(terms.Closes.UnixMilli()), sent: now(), bytes: six(hash[:]), note: id}
	emit(e)
	stamp, err := c.Register(ctx, must(organiser.Sign(plan)))
	e.kind = "registered"
	if err != nil {
		e.code, e.note = "failed", id+" "+err.Error()
		emit(e)
		return
	}
	d.stampIn(&e, stamp)
	emit(e)
	d.confirm(id)
	if cheats {
		go d.hold(organiser, terms, 53, false)
	}
	if e.bytes != six(hash[:]) && !cheats {
		return
	}
	time.Sleep(time.Until(d.chain.Due(stamp.Round - 1)))
	round, err := c.Wait(ctx, stamp.Round)
	witness(29, err == nil, "Wait for a draw's round failed: %v", err)
	if err != nil {
		return
	}
	if cheats {
		go d.hold(organiser, terms, 54, false)
	}
	receipt, err := plan.Run(d.chain, stamp, round, list, 0)
	if e.bytes != six(hash[:]) {
		witness(52, err != nil, "a rival plan for %s gave a receipt", id)
		return
	}
	var file strings.Builder
	if err == nil {
		receipt.WriteTo(&file)
		// The command checks it, since that work would make this process's readers late.
		check(os.WriteFile(d.path("work", id+".json"), []byte(file.String()), 0o644))
		check(os.WriteFile(d.path("work", id+".txt"), []byte(entrants(count)), 0o644))
		d.expect(57, 0, "draw", "verify", "--chain", d.Chain, "--draw", id, "--entrants", id+".txt", id+".json")
	}
	witness(57, err == nil, "the receipt of %s: %v", id, err)
	if err == nil {
		positions := make([]int, len(receipt.Result.Winners))
		for i, name := range receipt.Result.Winners {
			fmt.Sscanf(name, "entrant %d", &positions[i])
		}
		emit(event{kind: "result", code: "ok", round: e.round, bytes: e.bytes,
			value: digest(must(json.Marshal(positions))), note: id})
	}
}

// find looks up a draw that is known to be confirmed.
func (d *driver) find(c *client.Client, id string) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*patience)
	defer cancel()
	e := event{kind: "find", sent: now(), note: id}
	if stamp, err := c.Stamp(ctx, must(beacon.ParseDrawID(id))); err != nil {
		e.code, e.note = codeOf(err), id+" "+err.Error()
	} else {
		d.stampIn(&e, stamp)
	}
	emit(e)
}

// holdByCommands follows the guide to a lottery.
// A command that could not reach a mirror at its start is run again, as the guide says.
func (d *driver) holdByCommands(n int) {
	dir := d.path("work", fmt.Sprint("draw-", n))
	check(os.Mkdir(dir, 0o755))
	write := func(name, text string) { check(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644)) }
	read := func(name string) string { text, _ := os.ReadFile(filepath.Join(dir, name)); return string(text) }
	run := func(args ...string) (out, said string, status int) {
		for try := 0; try == 0 || (status == 2 && try < 10); try++ {
			time.Sleep(time.Duration(min(try, 1)) * 10 * time.Second)
			out, said, status = d.command(time.Hour, dir, args...)
		}
		return out, said, status
	}
	write("list.txt", entrants(20))
	write("other.txt", entrants(21))
	commit := d.reading("draw", "commit", "--winners", "2", "--closes", time.Now().UTC().Format("2006-01-02 15:04 UTC"))
	id, said, status := run(append(commit, "--entrants", "list.txt")...)
	witness(56, status == 0, "draw commit ended with %d: %s", status, said)
	if status != 0 {
		return
	}
	id, saved := strings.TrimSpace(id), read("plan.json")
	d.confirm(id)
	_, _, status = d.command(time.Minute, dir, append(commit, "--entrants", "other.txt")...)
	witness(19, status != 0 && read("plan.json") == saved,
		"draw commit with another list ended with %d, or changed plan.json", status)
	_, said, status = run(d.reading("draw", "find", id)...)
	witness(55, status == 0, "draw find %s ended with %d: %s", id, status, said)
	first, said, status := run(d.reading("draw", "run", "--entrants", "list.txt", "plan.json")...)
	again, _, _ := run(d.reading("draw", "run", "--entrants", "list.txt", "--out", "again.json", "plan.json")...)
	witness(57, status == 0 && first == again, "draw run ended with %d, and gave %q and then %q: %s", status,
		first, again, said)
	if status != 0 {
		return
	}
	write("changed.json", strings.Replace(read("receipt.json"), `"entrant `, `"entrant 7`, 1))
	for _, c := range []struct {
		promise, want int
		args          string
	}{
		{57, 0, "list.txt --draw " + id + " receipt.json"},
		{58, 3, "list.txt receipt.json"},
		{58, 1, "other.txt --draw " + id + " receipt.json"},
		{58, 1, "list.txt --draw " + id + " changed.json"},
		{58, 1, "list.txt --draw " + d.otherID(id) + " receipt.json"},
	} {
		_, said, status := d.command(time.Minute, dir,
			append([]string{"draw", "verify", "--chain", d.Chain, "--entrants"}, strings.Fields(c.args)...)...)
		witness(c.promise, status == c.want, "draw verify --entrants %s ended with %d: %s", c.args, status, said)
	}
}

// otherID returns the ID of some other draw.
func (d *driver) otherID(id string) string {
	terms := draw.Terms{Rules: draw.Rules{Title: "Other", Method: draw.Winners, Count: 2},
		Closes: must(beacon.ParseDrawID(id)).Closes()}
	return must(draw.NewOrganiser().ID(d.chain, terms)).String()
}

// confirm notes that a draw is registered. The TypeScript clients read the file, and look such draws up.
func (d *driver) confirm(id string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !slices.Contains(d.confirmed, id) {
		d.confirmed = append(d.confirmed, id)
		file := must(os.OpenFile(d.path("confirmed.txt"), os.O_WRONLY|os.O_APPEND, 0))
		fmt.Fprintln(file, id)
		file.Close()
	}
}

func (d *driver) confirmedIDs() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clip(d.confirmed)
}

func entrants(count int) (text string) {
	for i := range count {
		text += fmt.Sprintln("entrant", i)
	}
	return text
}
