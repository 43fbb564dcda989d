// Blackbox checks Tallyglass's promises from the outside. It runs the real program's members and
// mirrors, records what clients get while those fail, and judges the record. Of the product's code
// it uses only package beacon. README.md lists the promises and the faults.
package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	exitBroken     = 1
	exitUnfinished = 2
	exitLate       = 3 // only promises of timing were missed
)

type options struct {
	bin, dir, plan, devnetFlags, check, watch string
	nodes, rate, draws, rivals                int
	seed                                      uint64
	duration, aim                             time.Duration
}

func (o options) plays(step string) bool { return slices.Contains(strings.Split(o.plan, ","), step) }

func main() {
	var o options
	flag.StringVar(&o.bin, "bin", "", "the tallyglass `program`")
	flag.StringVar(&o.dir, "dir", "", "the `folder` for the cluster and the record (default a new temporary one)")
	flag.IntVar(&o.nodes, "nodes", 7, "how many members")
	flag.Uint64Var(&o.seed, "seed", 1, "chooses the victims, the moments and the reads")
	flag.StringVar(&o.plan, "plan", defaultPlan, "the `faults` to play, in order")
	flag.DurationVar(&o.duration, "duration", 0, "begin no fault later than this after round 1 (default no limit)")
	flag.DurationVar(&o.aim, "aim", 40*time.Second, "how long a fault may wait, to strike while a block is agreed")
	flag.IntVar(&o.rate, "rate", 500, "random reads a second, besides a stream and a long poll at every server")
	flag.IntVar(&o.draws, "draws", 30, "new draws a minute")
	flag.IntVar(&o.rivals, "rivals", 200, "how many claims are sent for every tenth draw")
	flag.StringVar(&o.watch, "watch", "", "start nothing, and watch the devnet whose layout is in this `folder`")
	flag.StringVar(&o.devnetFlags, "devnet-flags", "", "more `flags` for tallyglass devnet, such as \"--warmup 1m\"")
	flag.StringVar(&o.check, "check", "", "only judge this saved `record`")
	flag.Parse()
	log.SetFlags(log.Ltime | log.LUTC)
	log.SetOutput(os.Stdout)

	rec, unfinished := obtainRecord(o)
	status := 0
	if rec != nil {
		all, err := check(rec, newVerifier())
		unfinished = errors.Join(unfinished, err)
		if err == nil {
			summarize(os.Stdout, rec)
			status = all.print(os.Stdout)
		}
	}
	if unfinished != nil {
		fmt.Println("UNFINISHED:", unfinished)
		if status != exitBroken {
			status = exitUnfinished
		}
	}
	os.Exit(status)
}

// obtainRecord may return both a record and an error, if the plan was cut short.
func obtainRecord(o options) (_ *record, err error) {
	if o.check != "" {
		return loadRecord(o.check)
	}
	if (o.bin == "") == (o.watch == "") || flag.NArg() > 0 {
		return nil, errors.New("give one of --bin, --watch and --check, and no arguments; see --help")
	}
	for name := range strings.SplitSeq(o.plan, ",") {
		if steps[name] == nil {
			return nil, fmt.Errorf("there is no fault %q; choose from %s", name, slices.Sorted(maps.Keys(steps)))
		}
		if o.watch != "" && name != "given" && name != "calm" {
			return nil, fmt.Errorf("with --watch, the plan can have only given and calm, and not %s", name)
		}
	}
	if o.dir == "" {
		o.dir, err = os.MkdirTemp("", "blackbox-")
	} else {
		err = os.MkdirAll(o.dir, 0o755)
	}
	if err != nil {
		return nil, err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	return run(ctx, o)
}

func run(ctx context.Context, o options) (*record, error) {
	c, err := startCluster(ctx, o)
	if err != nil {
		return nil, err
	}
	defer c.close()
	rec := &recorder{record: record{Info: c.chain.Info(), Tenures: map[int]span{}}, places: map[[sha256.Size]byte]int{}}
	for _, s := range c.servers {
		rec.record.Servers = append(rec.record.Servers, s.name())
	}
	if o.plays("reseat") {
		rec.setTenure(len(c.servers)-1, span{From: never, To: never})
	}
	log.Printf("%d members in %s, seed %d; round 1 is due in %v",
		c.chain.size, o.dir, o.seed, time.Until(c.chain.Due(1)).Round(time.Second))
	sleep(ctx, time.Until(c.chain.Due(0)))

	d := &driver{cluster: c, readers: newReaders(c, rec), random: rand.New(rand.NewPCG(o.seed, 0)), aim: o.aim}
	reading, stopReading := context.WithCancel(ctx)
	d.readers.start(reading, o.rate, o.seed)
	if o.draws > 0 {
		d.readers.running.Go(func() { d.readers.organise(reading, o) })
	}
	if o.plays("renew") || o.plays("reseat") {
		d.readers.followLineages(reading)
	}
	err = d.play(reading, o)
	d.finish(reading)
	rec.record.End = now()
	stopReading()
	d.readers.running.Wait()
	if ctx.Err() != nil {
		return nil, errors.New("interrupted")
	}
	path := filepath.Join(o.dir, "record.jsonl.gz")
	log.Printf("saving %s", path)
	return &rec.record, errors.Join(err, rec.record.save(path))
}

func (d *driver) play(ctx context.Context, o options) error {
	sleep(ctx, time.Until(d.chain.Due(3)))
	if err := d.awaitWell(ctx); err != nil {
		return err
	}
	plan := strings.Split(o.plan, ",")
	for i, name := range plan {
		if o.duration > 0 && time.Since(d.chain.Due(1)) > o.duration {
			return fmt.Errorf("--duration left no time for %s", strings.Join(plan[i:], ","))
		}
		log.Printf("%s, at round %d", name, d.readers.newest.Load())
		if err := d.playStep(ctx, name); err != nil {
			log.Print(err)
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func (d *driver) playStep(ctx context.Context, name string) error {
	defer d.readers.addSpan(span{Kind: spanStep, Name: name, From: now()})
	if err := steps[name](d, ctx); err != nil {
		return err
	}
	if err := d.awaitWell(ctx); err != nil {
		return err
	}
	d.readers.sweep(ctx, spanSweep)
	return nil
}

// finish outlasts the sealed rounds, which would hide an agreement that has died.
func (d *driver) finish(ctx context.Context) {
	d.readers.mu.Lock()
	round := firstNewRound(d.chain, d.readers.record.Spans)
	d.readers.mu.Unlock()
	due := time.Until(d.chain.Due(round))
	log.Printf("waiting %v for round %d, whose block began after the last fault", due.Round(time.Second), round)
	waitFor(ctx, max(due, 0)+recoveryLimit, func() bool { return d.readers.newest.Load() >= round })
	d.readers.sweep(ctx, spanAudit)
	d.noteDeaths()
}
