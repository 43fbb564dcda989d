//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// In these steps servers come back with old, empty, damaged or slow disks.

// copyDisks is for servers that are paused.
func (d *driver) copyDisks(which []int) {
	for _, i := range which {
		p := d.servers[i]
		shell(fmt.Sprintf("mkdir %[1]s; cp -a --sparse=always %[2]s %[1]s/data; "+
			"[ -z '%[3]s' ] || cp -a --sparse=always '%[3]s' %[1]s/keys", d.path("old", p.name), p.data, p.keys))
	}
	d.copied = append(d.copied, which...)
}

func (d *driver) forgetCopies() {
	shell("rm -rf " + d.path("old", "node-*"))
	d.copied = nil
}

// restoreCopy gives a dead member both its folders back as they were copied.
func (d *driver) restoreCopy(p *process) {
	shell(fmt.Sprintf("rm -r %[2]s %[3]s; mv %[1]s/data %[2]s; mv %[1]s/keys %[3]s", d.path("old", p.name),
		p.data, p.keys))
}

// comeBack kills servers, changes their disks, and starts them together.
func (d *driver) comeBack(which []int, promise int, damage func(k int, p *process)) {
	d.kill(which)
	for k, i := range which {
		damage(k, d.servers[i])
	}
	for _, i := range which {
		if promise != 18 { // with bad bytes, the disk is still the same one
			emit(event{kind: "new-disk", who: i})
		}
	}
	d.restart(which)
	if promise == 18 {
		d.sweep(promise) // which makes them meet the damage
	}
}

// empty leaves a member only its secret key, and a mirror nothing.
func empty(_ int, p *process) {
	check(os.RemoveAll(p.data))
	if p.keys != "" {
		shell("find " + p.keys + " -mindepth 1 -maxdepth 1 ! -name secret.key -exec rm -r {} +")
	}
}

// oldDisks gives f members and a mirror the data folders that they had minutes ago,
// and half of those members the keys folder too.
func (d *driver) oldDisks() {
	d.aim()
	d.comeBack(d.copied, 11, func(k int, p *process) {
		for name, path := range map[string]string{"data": p.data, "keys": p.keys} {
			if name == "data" || (path != "" && k%2 == 1) {
				check(os.RemoveAll(path))
				check(os.Rename(d.path("old", p.name, name), path))
			}
		}
	})
	d.awaitWell()
	d.sweep(11)
}

// oldUpstream gives a mirror an old folder and then an empty one. Its lying upstream is near, and replays the first
// rounds as if they were the newest. Its honest ones are 300 ms away.
func (d *driver) oldUpstream() {
	which, old := d.mirror(3), d.path("old", "first-rounds")
	defer d.replay(old)()
	for _, wipe := range []bool{false, true} {
		var undo func()
		d.comeBack(which, 11, func(_ int, p *process) {
			undo = d.slow(p, "10.1.0.0/16", 300)
			check(os.RemoveAll(p.data))
			if !wipe {
				check(os.Rename(old, p.data))
			}
		})
		wait(4)
		undo()
		d.awaitWell()
	}
}

// emptyDisks leaves f members only their secret keys, and a mirror nothing.
func (d *driver) emptyDisks() {
	d.aim()
	d.comeBack(append(d.pick(d.f()), d.mirror(1)...), 11, empty)
	d.awaitWell()
	witness(70, true, "f members made new signing records unaided")
	d.sweep(11)
}

// emptyOneMore kills f members. One more loses its disk just after it has checked a block, and is back at once, so that
// only f are down. They stay down until that block is agreed, or its rounds are 8 s overdue. The victim is on a
// slow link, so that the moment is easy to hit. A large beacon has minutes of rounds sealed, which is too long to wait.
func (d *driver) emptyOneMore() {
	picked, viewer := d.pick(d.f()+1), d.Members-1
	victim, down := d.servers[picked[0]], picked[1:]
	d.kill(down)
	for range 2 {
		undo := d.slow(victim, "10.1.0.0/16", 300)
		height, checked := d.nextHeight(time.Now().Add(time.Second)), false
		for began := now(); !checked && now() < began+60_000; wait(0.005) {
			checked = len(must(filepath.Glob(filepath.Join(victim.keys, "pending", "heights", fmt.Sprint(height),
				"block-*")))) > 0
		}
		if !checked {
			missed("no block was seen to reach the member that was to lose its disk", 20, 70)
		}
		wait(0.2)
		end := span("beyond", 0, "")
		d.comeBack(picked[:1], 11, empty)
		undo()
		for began := now(); !d.isWell(picked[0]) && now() < began+30_000; wait(0.1) {
		}
		end()
		began, overdue := now(), d.heightStart(height).Add(d.chain.Lookahead()+8*time.Second)
		agreed := d.agreed(viewer, height, overdue)
		witness(70, agreed,
			"f members were down, and one more had lost its signing record and was running again. "+
				"Block %d was still not agreed %d s later; the state is %q", height, (now()-began)/1000, d.status(viewer).State)
		if !agreed {
			break
		}
	}
	d.restart(down)
}

// badBytes changes a bit in each kind of history on f members and a mirror.
// They are restarted, so that no cache hides it.
func (d *driver) badBytes() {
	d.comeBack(append(d.pick(d.f()), d.mirror(3)...), 18, func(_ int, p *process) {
		for _, kind := range []string{"seals", "openings", "commitments", "shares"} {
			file := must(os.OpenFile(filepath.Join(p.data, "store", kind, "000000000000"), os.O_RDWR, 0))
			at, b := d.random.Int64N(2000), []byte{0}
			for ; b[0] == 0; at++ { // zeros are mostly padding
				must(file.ReadAt(b, at))
			}
			must(file.WriteAt([]byte{b[0] ^ 4}, at-1))
			file.Close()
		}
	})
}

// loseData takes every member's data folder away.
func (d *driver) loseData() {
	end := span("beyond", 0, "")
	d.comeBack(d.numbers(0, d.Members), 17, func(_ int, p *process) { check(os.RemoveAll(p.data)) })
	end()
	height := d.nextHeight(time.Now())
	d.awaitWellWithin(17, 300_000) // every member checks all of the past, on cores that they share
	d.sweep(17)
	witness(17, d.agreed(len(d.servers)-1, height, time.Now().Add(255*time.Second)),
		"block %d, the first to begin after the loss, was not agreed", height)
}

// restoreAll gives every member the disks that it had in restartInAHalt, as a host that they share might. Only their
// mirrors keep them from sealing the blocks since then anew, and those are 300 ms away, while their peers are near.
// The step after it shows that agreement goes on.
func (d *driver) restoreAll() {
	if len(d.copied) != d.Members {
		missed("there were no copies of all members' disks", 1)
		return
	}
	end := span("beyond", 0, "")
	d.fault(d.numbers(d.Members, len(d.servers)), "cut")
	for _, p := range d.servers[d.Members:] {
		defer d.slow(p, "10.1.0.0/16", 300)()
	}
	d.comeBack(d.copied, 11, func(_ int, p *process) { d.restoreCopy(p) })
	end()
	d.awaitWell()
	d.sweep(11)
}

// slowDisks has every quorum need a member whose syncs each take a thirtieth of a block's time.
// Those members run the product with the hook in testdata/slow.go.
func (d *driver) slowDisks() {
	defer d.keepCommands()()
	slow, setting := d.pick(d.f()+1), d.path("work", "sync-time")
	for turn := range slices.Chunk(slow, d.f()) {
		d.kill(turn)
		for _, i := range turn {
			p := d.servers[i]
			p.argv[0], p.env = d.path("bin", "slow"), append(p.env, "SYNC_TIME="+setting)
		}
		d.restart(turn)
		d.awaitWell()
	}
	height := d.nextHeight(time.Now().Add(5 * time.Second))
	time.Sleep(time.Until(d.heightStart(height).Add(-5 * time.Second)))
	d.fault(slow, "slow")
	block := time.Duration(d.chain.RoundsPerBlock()) * d.chain.Period()
	check(os.WriteFile(setting, []byte((block / 30).String()), 0o644))
	defer os.Remove(setting)
	began := d.heightStart(height)
	d.agreed(len(d.servers)-1, height, began.Add(d.chain.Lookahead()+time.Second))
	emit(event{kind: "slow-block", num: height, sent: began.UnixMilli(), code: "ok"})
	time.Sleep(time.Until(began.Add(15 * time.Second))) // a member judges its disk by several syncs
	e := event{kind: "slow-named", code: "ok"}
	for _, m := range d.status(d.Members - 1).Members {
		if (m.Says.SlowSync > 0) != slices.Contains(slow, slices.Index(d.Names, m.Name)) {
			e.num, e.note = e.num+1, fmt.Sprintf("%s%s has %d ms. ", e.note, m.Name, m.Says.SlowSync)
		}
	}
	emit(e)
}

// fork tries to have one block sealed twice. While f members are down, the rest seal it. Then f of those go down, and
// the first f return. Of the others, f collude, which takes only a copy of their own folders. One is restored from a
// snapshot, and two have empty disks. None lists a mirror, which would show them the first seal.
func (d *driver) fork() {
	defer d.keepCommands()()
	d.riskOldDisks(d.numbers(0, d.Members))
	n, f := d.Members, d.f()
	early, rest := append(d.numbers(n-f+1, n), 1), append(d.numbers(2, n-f+1), 0)
	late, moving := rest[:f], rest[f:]
	restored, emptied := moving[:f+1], moving[f+1:]
	height := d.nextHeight(time.Now().Add(8 * time.Second))
	sealed := func(member int, height uint64, seconds int64) (shares uint64) {
		epoch := fmt.Sprint("/v1/epochs/", (height-1)*d.chain.EpochsPerBlock())
		for began := now(); now() < began+1000*seconds; wait(0.3) {
			_, _, seal := d.fetch(member, epoch+"/seal")
			status, _, body := d.fetch(member, epoch+"/shares")
			if _, err := d.chain.VerifySeal(seal); err == nil && status == 200 {
				return digest(body)
			}
		}
		return 0
	}
	d.agreed(late[0], height-1, d.heightStart(height))
	wait(1)
	d.kill(rest)
	d.forgetCopies()
	d.copyDisks(restored)
	tooLate := time.Now().After(d.heightStart(height))
	d.restart(moving)
	first := sealed(early[0], height, 100) // which takes the next block too
	if tooLate || first == 0 {
		missed("no block was sealed just after the snapshots", 1)
		return
	}
	d.kill(append(early, moving...))
	for _, i := range restored {
		d.restoreCopy(d.servers[i])
	}
	d.restart(slices.Concat(late, restored))
	// One at a time, so that they make new records before a block can be made.
	for k, i := range slices.Concat(emptied, emptied) {
		if k < len(emptied) {
			empty(k, d.servers[i])
		}
		d.restart([]int{i})
		wait(4)
		d.kill([]int{i})
	}
	d.restart(emptied)
	second := sealed(late[0], height, 45)
	witness(1, second == 0 || second == first,
		"the honest members %s and %s served two seals for block %d. "+
			"Both verify, and the shares under them differ, so round %d has two values",
		d.Names[early[0]], d.Names[late[0]], height, (height-1)*d.chain.RoundsPerBlock()+1)
}
