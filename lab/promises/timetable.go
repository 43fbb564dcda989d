//go:build linux

package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A step is one fault, with its mending.
type step struct {
	name      string
	promises  []int // which are not called kept unless this step was played to its end
	smallOnly bool
	play      func(*driver)
}

func always(name string, play func(*driver), promises ...int) step {
	return step{name, promises, false, play}
}

// inSmall makes a step that is left out at the full size.
func inSmall(name string, play func(*driver), promises ...int) step {
	return step{name, promises, true, play}
}

// lastStep may ruin the chain. So it is played after all others, when the users have left,
// and the judge takes only its word on P1.
const lastStep = "old-disk-and-colluders"

// steps is the timetable. Each step begins with every server well, and is followed here by the promises that it bears
// on. The judge and the planted faults go by these names: those that begin with "one-" have one bad mirror at a time,
// and those with "crowd-" a crowd that arrives. A step's place in the list is part of its seed.
var steps = []step{
	always("crowd-watches-first", func(d *driver) { d.admit(0) }, 34),
	always("crowd-reads-first", func(d *driver) { d.admit(1) }, 34),
	always("calm", (*driver).calm, 19, 49, 51, 67, 69, 70),
	always("renew", (*driver).renew, 61),
	always("one-dies", (*driver).killMirror, 31, 35, 37, 43, 101),
	always("one-hangs", (*driver).pauseMirror, 31, 35, 37, 43, 44, 101),
	always("one-vanishes", (*driver).cutOffMirror, 31, 35, 43),
	always("one-lies", func(d *driver) { d.betrayFor(6, "lie", "", 1) }, 28, 31, 35, 40, 43, 91, 101),
	always("one-holds-back", func(d *driver) { d.betrayFor(7, "hold", "", 2) }, 31, 43, 101),
	always("one-delays", func(d *driver) { d.betrayFor(6, "delay", "", 0) }, 31, 43),
	always("one-refuses-reads", func(d *driver) { d.betrayFor(6, "refuse", "burst", 1) }, 35),
	always("one-restarts-in-turn", (*driver).rollingRestart, 31, 51),
	always("mirror-full", (*driver).fillMirror, 50),
	always("three-hold-back", (*driver).threeHoldBack, 30, 33, 36, 42, 101),
	always("three-dawdle-over-reads", (*driver).threeDawdle, 33, 36, 44),
	always("three-ignore-reads", (*driver).threeIgnoreReads, 30, 33, 36, 42, 44, 55),
	always("three-hang", (*driver).pauseThreeMirrors, 30, 36, 37, 42, 44),
	always("mirror-waves", (*driver).waves, 29, 30, 36, 41, 42, 69, 91, 101),
	always("slow-readers", (*driver).slowReaders, 4, 30, 42, 44),
	always("f-die", (*driver).killSome, 10, 20, 56, 67),
	always("f-restart", (*driver).restartSome, 20),
	always("f-pause-30s", (*driver).pauseSome, 15, 20),
	always("f-cut-off", (*driver).cutOffSome, 15, 20),
	always("39-crowd-a-member", func(d *driver) { d.crowdMember("/v1/stream", 39, 20) }, 22),
	always("200-crowd-a-member", func(d *driver) { d.crowdMember("/v1/stream", 200, 4) }, 22),
	inSmall("256-idle-at-a-member", func(d *driver) { d.crowdMember("/v1/rounds/1", 256, 2) }, 22),
	always("late-then-death", (*driver).lateThenDeath, 32, 42),
	always("old-disks", (*driver).oldDisks, 1, 11, 13, 14, 15, 16, 54),
	always("old-mirror-old-upstream", (*driver).oldUpstream, 13, 14, 54),
	always("empty-disks", (*driver).emptyDisks, 1, 14, 15, 16, 54, 70),
	inSmall("empty-disk-while-f-down", (*driver).emptyOneMore, 20, 70),
	always("bad-bytes", (*driver).badBytes, 18),
	always("kill-everything", (*driver).killEverything, 1, 11, 13, 24, 29, 41, 52, 54),
	always("halt-with-traitors", (*driver).halt, 1, 4, 23, 24, 26, 32, 38, 42, 45, 47, 48, 53, 67, 69, 91),
	always("afterwards", (*driver).afterwards, 1, 2, 3, 5, 6, 11, 16, 25, 46, 52, 53, 56, 57, 58, 61, 64, 65, 68),
	always("all-lose-data", (*driver).loseData, 17),
	inSmall(lastStep, (*driver).fork, 1),
	always("datagrams-lost", (*driver).loseDatagrams, 101),
	always("relay-dies", (*driver).killRelay, 91, 100),
	always("relays-hang-in-turn", (*driver).pauseRelays, 91, 100),
	always("relays-restart", (*driver).restartRelays, 90, 91, 100),
	always("half-of-the-list-dies", (*driver).loseHalf, 36, 44, 55, 83, 85, 91),
	always("restart-in-a-halt", (*driver).restartInAHalt, 23, 24, 26),
	always("relays-beside-faults", (*driver).restartRelaysBesideFaults, 90, 91, 100),
	always("members-move", (*driver).move, 96),
	always("datagrams-spoiled", (*driver).spoilDatagrams, 101),
	always("export", (*driver).exportTiles, 88, 98),
	always(receiptsStep, (*driver).collectReceipts, 83, 85),
	inSmall("all-on-old-disks", (*driver).restoreAll, 1, 11, 14, 54),
	inSmall("upgrade", func(d *driver) { d.upgrade("bd7d54a") }, 75, 92),
	inSmall("upgrade-again", func(d *driver) { d.upgrade("e9cccf82") }, 75, 92),
	always("name-servers-die", (*driver).killNameServers, 30, 36, 42, 44),
	always("parked-streams", (*driver).park, parkedPromise),
	always("halts-in-the-head-start", (*driver).haltAtHeadStarts, 23),
	always("restart-with-no-mirror", (*driver).restartWithNoMirror, leavePromise),
	always("all-restart-guest-dead", (*driver).restartBesideADeadGuest, guardPromise, leavePromise),
	always("slow-disks", (*driver).slowDisks, 20, slowDiskPromise, namingPromise),
	always(postmarksStep, (*driver).crashStudios, postmarkPromise, orderPromise, promptPromise),
	inSmall("one-member-restores", (*driver).restoreThroughOne, 17),
}

// play makes a record in a folder. It must be the first process of new namespaces, in which run.sh starts it.
func play(dir string, p plan) {
	if os.Getpid() != 1 { // anywhere else it would change the machine's own routes and firewall
		usage()
	}
	d := &driver{plan: p, dir: dir}
	for name, field := range map[string]*int{"CLIENTS": &d.Clients, "READS": &d.Reads} {
		if text := os.Getenv(name); text != "" {
			*field = must(strconv.Atoi(text))
		}
	}
	d.shareCores()
	d.layOut()
	_, d.chain = loadPlan(dir)
	openRecord(dir, 0)
	shell(fmt.Sprintf("taskset -acp %s %d", d.Cores["rig"], os.Getpid()))
	runtime.GOMAXPROCS(4) // so that the kernel, which is quicker at it, shares that core out
	go d.meter()
	go d.lie()
	d.layLines()
	for _, p := range d.servers {
		d.start(p, 64)
	}
	d.wireOthers()
	log.Printf("%d members, %d mirrors of %d places, %d Go clients with %d reads a second, %d TypeScript clients; "+
		"cores %v; round 1 is due in %v",
		d.Members, mirrors, d.places(), d.Clients, d.Reads, d.TypeScript, d.Cores,
		time.Until(d.chain.Due(1)).Round(time.Second))
	d.startLoad()
	d.playSteps()
	d.stop(0)
}

// startLoad starts the users and the plain readers as the first rounds come. The crowd waits for its steps.
func (d *driver) startLoad() {
	// A TypeScript client takes seconds to connect.
	time.Sleep(time.Until(d.chain.Due(1)) - time.Duration(d.Members)*200*time.Millisecond)
	for _, u := range d.users {
		if u.argv[0] == "node" {
			d.start(u, 41)
		} else {
			d.start(u, 29)
		}
	}
	d.start(d.leased, 29)
	d.start(d.relayed, 29)
	time.Sleep(time.Until(d.chain.Due(0)))
	for j := range mirrors {
		go d.stream(d.Members+j, "first")
		go d.stream(d.Members+j, "second")
		if !slices.Contains(d.Followed[:j], d.Followed[j]) {
			go d.stream(d.Followed[j], "first")
		}
	}
	time.Sleep(time.Until(d.chain.Due(4)))
	d.awaitWell()
	d.pause(d.mirror(3)) // for a copy of its folder, which oldUpstream and restartRelays need
	shell(fmt.Sprintf("cp -a --sparse=always %s %s", d.servers[d.Members+3].data, d.path("old", "first-rounds")))
	d.resume(d.mirror(3))
	shell(fmt.Sprintf("cp -a --sparse=always %[1]s %[1]s-again", d.path("old", "first-rounds")))
	d.awaitWell()
	fmt.Fprintln(d.users[d.Workers].input) // lets the sentinels in
	fmt.Fprintln(d.leased.input)
	go d.readAtRandom()
	go d.watchByCommand()
	d.useRelays()
	go d.organise()
	go d.readTiles()
	d.openOffices()
	d.openStudios()
	d.wakeReaders = d.pauseReaders()
	wait(6)
}

// playSteps plays the timetable. If $STEPS names some steps it plays only those, after the two that admit the crowd.
func (d *driver) playSteps() {
	last := slices.IndexFunc(steps, func(s step) bool { return s.name == lastStep })
	for _, i := range slices.Concat(d.numbers(0, last), d.numbers(last+1, len(steps)), []int{last}) {
		step, only := steps[i], os.Getenv("STEPS")
		leftOut := only != "" && i > 1 && !slices.Contains(strings.Split(only, ","), step.name)
		if leftOut || (step.smallOnly && d.large()) {
			continue
		}
		d.random = rand.New(rand.NewPCG(seed, uint64(100+i)))
		log.Printf("%s, at round %d", step.name, d.newest.Load())
		if step.name == lastStep {
			d.closeRecord()
		}
		emit(event{kind: "step", note: step.name})
		begins := time.Now().Add(time.Duration(2 * d.random.Float64() * float64(time.Second)))
		if slices.Contains(step.promises, leasePromise) {
			d.expectLeases(step.name)
		}
		time.Sleep(time.Until(begins))
		step.play(d)
		if step.name == lastStep {
			emit(event{kind: "played", note: step.name})
			break
		}
		d.awaitWell()
		wait(2)
		emit(event{kind: "played", note: step.name})
		proofs := must(filepath.Glob(d.path("net", "data", "*", "evidence", "*")))
		witness(15, len(proofs) == 0, "members hold proofs of misconduct: %v", proofs)
	}
}

// closeRecord ends the part of the record that the judge reads.
func (d *driver) closeRecord() {
	d.closing.Do(func() {
		d.weigh(d.numbers(0, len(d.servers)))
		emit(event{kind: "end"})
		wait(1)
		d.dismiss(append(d.users, d.leased, d.relayed)...)
		for _, p := range d.servers {
			if p.endFault != nil {
				p.endFault()
			}
		}
	})
}

func (d *driver) stop(status int) {
	d.closeRecord()
	flush()
	os.Exit(status) // which ends every process of the namespace
}
