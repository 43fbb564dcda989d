package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const (
	mirrors     = 3
	holdTime    = 12 * time.Second // longer than a silent link lasts
	haltTime    = 16 * time.Second
	defaultPlan = "pause,kill,churn,rollback,flip,kill-all,restore,wipe,halt,lose-data,lose-records,calm"
)

// stepsThatLoseHistory may leave a server with a shorter lineage than it had, until they end.
var stepsThatLoseHistory = []string{"rollback", "wipe", "lose-data", "restore"}

// steps are the faults that a plan can name. Each begins with every server well.
var steps = map[string]func(*driver, context.Context) error{
	"pause":        (*driver).pauseSome,
	"kill":         (*driver).killSome,
	"churn":        (*driver).churn,
	"rollback":     (*driver).rollBack,
	"flip":         (*driver).flipBits,
	"wipe":         (*driver).wipeInWaves,
	"kill-all":     (*driver).killAll,
	"halt":         (*driver).halt,
	"lose-data":    (*driver).loseData,
	"restore":      (*driver).restore,
	"lose-records": (*driver).loseRecords,
	"renew":        (*driver).renewSome,
	"reseat":       (*driver).reseat,
	"cross":        (*driver).cross,
	"given":        (*driver).given,
	"calm":         (*driver).calm,
}

func (d *driver) faults() int { return (len(d.seated) - 1) / 3 }

func (d *driver) pick(members int) []int {
	picked := d.random.Perm(len(d.seated))[:members]
	for k, seat := range picked {
		picked[k] = d.seated[seat]
	}
	return picked
}

func (d *driver) pickMirror() int { return d.chain.size + d.random.IntN(mirrors) }

// aimAtHeight waits until a block is being agreed, if that is soon, and otherwise for any moment of a period.
func (d *driver) aimAtHeight(ctx context.Context) {
	part := d.random.Float64()
	wait := time.Until(d.chain.heightStart(d.chain.heightAfter(time.Now())))
	if wait > d.aim {
		sleep(ctx, time.Duration(part*float64(d.chain.Period())))
		return
	}
	heightTime := time.Duration(d.chain.size) * 60 * time.Millisecond
	sleep(ctx, wait+time.Duration(part*float64(heightTime)))
}

// noteDeaths records the servers that should be running and are not.
func (d *driver) noteDeaths() {
	if d.devnet == nil {
		return // they are somebody else's processes
	}
	look := span{Kind: spanRunning, From: now()}
	for i, s := range d.servers {
		if s.process != nil && !s.running() && !d.mayHaveLeft(i) {
			look.Servers, look.Failed = append(look.Servers, i), true
		}
	}
	d.readers.addSpan(look)
}

// mayHaveLeft reports whether a member is so far past its last round that it may erase its keys and end.
func (d *driver) mayHaveLeft(server int) bool {
	tenure, limited := d.readers.record.Tenures[server] // only this goroutine changes them
	return limited && time.Since(tenure.To) >= roundsBeforeErasing*d.chain.Period()
}

// crash kills servers, does the damage, and starts them again.
func (d *driver) crash(ctx context.Context, which []int, damage func() error) error {
	d.noteDeaths()
	defer d.readers.addSpan(span{Kind: spanFault, Servers: which, From: now()})
	d.kill(which)
	if err := damage(); err != nil {
		return err
	}
	for _, i := range which {
		if err := d.start(i); err != nil {
			return err
		}
		d.readers.probe(ctx, i)
	}
	return nil
}

func (d *driver) each(which []int, damage func(*server) error) func() error {
	return func() (err error) {
		for _, i := range which {
			err = errors.Join(err, damage(d.servers[i]))
		}
		return err
	}
}

func stayDown(ctx context.Context, d time.Duration) func() error {
	return func() error {
		sleep(ctx, d)
		return nil
	}
}

// beyondLimit begins a time with more than f faults, and returns what ends it.
func (d *driver) beyondLimit() (end func()) {
	beyond := span{Kind: spanBeyond, From: now()}
	return func() { d.readers.addSpan(beyond) }
}

// calm leaves the beacon alone, for long enough that some draws begin and are confirmed with no fault.
func (d *driver) calm(ctx context.Context) error {
	sleep(ctx, 2*d.chain.blockTime())
	return nil
}

func (d *driver) pauseSome(ctx context.Context) error {
	which := append(d.pick(d.faults()), d.pickMirror())
	d.aimAtHeight(ctx)
	defer d.readers.addSpan(span{Kind: spanFault, Servers: which, From: now()})
	d.signal(which, syscall.SIGSTOP)
	sleep(ctx, holdTime)
	d.signal(which, syscall.SIGCONT)
	return nil
}

func (d *driver) killSome(ctx context.Context) error {
	which := append(d.pick(d.faults()), d.pickMirror())
	d.aimAtHeight(ctx)
	return d.crash(ctx, which, stayDown(ctx, holdTime))
}

// churn kills the same f members and one mirror again and again, often before they have caught up.
func (d *driver) churn(ctx context.Context) error {
	which := append(d.pick(d.faults()), d.pickMirror())
	d.aimAtHeight(ctx)
	for range 30 {
		victim := which[d.random.IntN(len(which))]
		if err := d.crash(ctx, []int{victim}, stayDown(ctx, 0)); err != nil {
			return err
		}
		sleep(ctx, time.Duration(d.random.IntN(800))*time.Millisecond)
	}
	return nil
}

// rollBack gives f members and a mirror an old backup of their data folders.
func (d *driver) rollBack(ctx context.Context) error {
	which := append(d.pick(d.faults()), d.pickMirror())
	backUp := func(s *server) error { return copyFolder(s.Dir, s.Dir+".old") }
	if err := d.crash(ctx, which, d.each(which, backUp)); err != nil {
		return err
	}
	if err := d.awaitWell(ctx); err != nil {
		return err
	}
	sleep(ctx, holdTime)
	d.aimAtHeight(ctx)
	putBack := func(s *server) error { return errors.Join(remove(s.Dir), os.Rename(s.Dir+".old", s.Dir)) }
	return d.crash(ctx, which, d.each(which, putBack))
}

func copyFolder(from, to string) error { return os.CopyFS(to, os.DirFS(from)) }

// flipBits changes one bit in each kind of history on every member and mirror, while they run.
func (d *driver) flipBits(ctx context.Context) error {
	defer d.beyondLimit()()
	defer d.readers.addSpan(span{Kind: spanFault, Servers: d.all(), From: now()})
	for _, i := range d.all() {
		s := d.servers[i]
		for _, kind := range []string{"seals", "openings", "commitments", "shares", "claims"} {
			part := d.random.Float64()
			if mirror := slices.Index(d.mirrors(), i); mirror >= 0 {
				// A later fault may leave the mirrors with the only copies, so they must not all lose one record.
				part = (float64(mirror) + part) / mirrors
			}
			err := flipBit(filepath.Join(s.Dir, "store", kind, "000000000000"), part, d.random.IntN(8))
			if err != nil {
				return err
			}
		}
	}
	d.readers.sweep(ctx, spanAudit)
	return nil
}

// flipBit changes a byte that is so far through a file. It counts no zeros, since most are padding.
func flipBit(path string, part float64, bit int) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var used []int
	for at, b := range data {
		if b != 0 {
			used = append(used, at)
		}
	}
	if len(used) == 0 {
		return fmt.Errorf("%s holds nothing to damage", path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	at := used[int(part*float64(len(used)))]
	_, err = file.WriteAt([]byte{data[at] ^ 1<<bit}, int64(at))
	return errors.Join(err, file.Close())
}

// wipeInWaves has every member lose all but secret.key, f at a time, as fast as the guide allows.
func (d *driver) wipeInWaves(ctx context.Context) error {
	mirror := []int{d.pickMirror()}
	if err := d.crash(ctx, mirror, d.each(mirror, func(s *server) error { return remove(s.Dir) })); err != nil {
		return err
	}
	d.aimAtHeight(ctx)
	for wave := range slices.Chunk(d.pick(len(d.seated)), d.faults()) {
		if err := d.awaitMargin(ctx, len(wave)); err != nil {
			return err
		}
		if err := d.crash(ctx, wave, d.each(wave, keepOnlySecret)); err != nil {
			return err
		}
	}
	return nil
}

func keepOnlySecret(s *server) error {
	paths, _ := filepath.Glob(filepath.Join(s.keys(), "*"))
	renewed, _ := filepath.Glob(filepath.Join(s.keys(), "renewed", "*", "*"))
	paths = slices.DeleteFunc(append(paths, renewed...), func(path string) bool {
		return filepath.Base(path) == "secret.key" || filepath.Base(path) == "renewed"
	})
	return remove(append(paths, s.Dir)...)
}

func (d *driver) killAll(ctx context.Context) error {
	d.aimAtHeight(ctx)
	defer d.beyondLimit()()
	return d.crash(ctx, d.all(), stayDown(ctx, 3*time.Second))
}

// halt stops f + 1 members: it pauses half of them, and kills the rest.
func (d *driver) halt(ctx context.Context) error {
	which := d.pick(d.faults() + 1)
	paused, killed := which[:len(which)/2], which[len(which)/2:]
	d.aimAtHeight(ctx)
	defer d.beyondLimit()()
	defer d.readers.addSpan(span{Kind: spanFault, Servers: paused, From: now()})
	d.signal(paused, syscall.SIGSTOP)
	defer d.signal(paused, syscall.SIGCONT)
	return d.crash(ctx, killed, func() error {
		defer d.readers.addSpan(span{Kind: spanHalt, Servers: which, From: now()})
		sleep(ctx, haltTime)
		return nil
	})
}

// restoreFromMirrors gives a member the setting that the guide prescribes when all have lost their history.
func (d *driver) restoreFromMirrors(s *server) {
	if !slices.Contains(s.Argv, "--restore-from") {
		s.Argv = append(s.Argv, d.mirrorFlags("--restore-from")...)
	}
}

// loseData empties every member's data folder at once. One of them is told of the mirrors.
func (d *driver) loseData(ctx context.Context) error {
	d.restoreFromMirrors(d.servers[d.pick(1)[0]])
	d.aimAtHeight(ctx)
	defer d.beyondLimit()()
	return d.crash(ctx, d.members(), d.each(d.members(), func(s *server) error { return remove(s.Dir) }))
}

// restore has every member lose its data and pending folders between two heights. One operator
// then restores from the mirrors, which the guide says is enough.
func (d *driver) restore(ctx context.Context) error {
	restored := d.servers[d.pick(1)[0]]
	d.restoreFromMirrors(restored)
	if err := d.awaitQuiet(ctx); err != nil {
		return err
	}
	defer d.beyondLimit()()
	lose := d.each(d.members(), func(s *server) error { return remove(s.Dir, filepath.Join(s.keys(), "pending")) })
	return d.crash(ctx, d.members(), func() error {
		if err := lose(); err != nil {
			return err
		}
		args := []string{"restore", "--recent", "--genesis", d.genesisPath(), "--dir", restored.Dir}
		return d.await(ctx, "restore to succeed", func() bool {
			err := d.command(ctx, append(args, d.mirrorFlags("--from")...)...)
			d.unwell = fmt.Sprint(err)
			return err == nil
		})
	})
}

// loseRecords takes the signing records of a majority, so that agreement needs "tallyglass resume".
func (d *driver) loseRecords(ctx context.Context) error {
	which := d.pick(len(d.seated)/2 + 1)
	d.aimAtHeight(ctx)
	defer d.beyondLimit()()
	lose := func(s *server) error { return remove(filepath.Join(s.keys(), "signing.record")) }
	if err := d.crash(ctx, which, d.each(which, lose)); err != nil {
		return err
	}
	return d.resumeAsAsked(ctx)
}
