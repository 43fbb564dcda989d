package parked

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/load"
)

type run struct {
	Config
	*Stage
	ctx context.Context
	out io.Writer

	mirror, keeper *exec.Cmd
	receivers      []int
	workers        []process
	phantoms       phantoms
	broken         bool
}

type process struct {
	cmd       *exec.Cmd
	questions *gob.Encoder
	reports   *gob.Decoder
}

// Run admits the crowd, measures some quiet rounds, and then those of each fault.
func Run(ctx context.Context, c Config, out io.Writer) (err error) {
	dir, err := os.MkdirTemp("", "parked-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if err := exec.Command("taskset", "-apc", listOf(c.CrowdCores), strconv.Itoa(os.Getpid())).Run(); err != nil {
		return fmt.Errorf("moving to the crowd's cores: %w", err)
	}
	r := &run{Config: c, ctx: ctx, out: out}
	params := spec.Params{StartMS: time.Now().UnixMilli(), PeriodMS: c.Period.Milliseconds()}
	params.RoundsPerEpoch, params.EpochsPerBlock, params.LookaheadMS = 30, 1, 90*params.PeriodMS
	if r.Stage, err = NewStage(dir, chaintest.New(1, 120, params), len(c.ServerCores)); err != nil {
		return err
	}
	defer r.Close()
	defer func() {
		end(r.mirror, os.Kill)
		end(r.keeper, os.Kill)
		for _, w := range r.workers {
			end(w.cmd, os.Kill)
		}
	}()
	all, attached, err := r.attachPhantoms(c.Streams, len(spec.Copy{Number: 1}.Event()), c.Loss)
	if err != nil {
		return err
	}
	defer attached.Close()
	if c.Real > 0 { // from the start, or reading rounds would take the cores that the crowd needs for its handshakes
		r.phantoms = all[c.Real:]
	}
	for i := range r.phantoms {
		r.phantoms[i].active.Store(1)
	}
	if _, err := r.Far.receiveOn(c.CrowdCores); err != nil {
		return err
	} else if err := errors.Join(r.startKeeper(), r.startMirror()); err != nil {
		return err
	} else if err := r.admit(); err != nil {
		return err
	}
	if c.Loss > 0 {
		mend, err := r.Lose(c.Loss)
		if err != nil {
			return err
		}
		defer mend()
	}
	for _, phase := range append([]string{"steady"}, c.Faults...) {
		if err := r.measure(phase); err != nil {
			return err
		}
	}
	if r.broken {
		return ErrBroken
	}
	return nil
}

func (r *run) admit() error {
	_, empty := spent(r.keeper.Process.Pid)
	var crowd []int
	count := max((r.Streams+r.Churn*8+perWorker-1)/perWorker, min(len(r.CrowdCores), r.Streams))
	for i := range count {
		cmd := pinned(r.CrowdCores, append([]string{"nice"}, r.Worker...)...) // so that the beacon is on time
		cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
		in, _ := cmd.StdinPipe() // Start fails too if these do
		out, _ := cmd.StdoutPipe()
		if err := r.Far.Start(cmd); err != nil {
			return err
		}
		crowd = append(crowd, cmd.Process.Pid)
		r.workers = append(r.workers, process{cmd, gob.NewEncoder(in), gob.NewDecoder(out)})
		o := order{Identity: r.Identity, RoundZero: r.Chain.Due(1).Add(-r.Period), Period: r.Period, Real: r.Real}
		o.First, o.Dialling = r.Streams*i/count, max(1, min(dialling, 250*len(r.ServerCores))/count)
		o.Count = r.Streams*(i+1)/count - o.First
		if err := r.workers[i].questions.Encode(o); err != nil {
			return err
		}
	}
	began := time.Now()
	if err := r.awaitAll(0); err != nil {
		return err
	}
	keeper, full := spent(r.keeper.Process.Pid)
	mirror, _ := spent(r.mirror.Process.Pid)
	clients, theirs := spent(crowd...)
	fmt.Fprintf(r.out, "%d clients in %d processes were parked in %.1f s; bytes a stream: %d in the keeper, %d in the kernel\n",
		r.Streams, count, time.Since(began).Seconds(), (full-empty)/r.Streams, tableBytes(r.keeper.Process.Pid)/r.places())
	micros := 1e6 / float64(r.Streams)
	fmt.Fprintf(r.out, "  µs of CPU for each so far: keeper %.0f, mirror %.0f, crowd %.0f, which also takes %d KB\n",
		keeper*micros, mirror*micros, clients*micros, theirs/r.Streams/1000)
	return nil
}

// awaitAll returns once every client is parked, and has the round that was the newest a period ago. Those that
// have phantoms need only some round, since they read no more once they are parked.
func (r *run) awaitAll(patience time.Duration) error {
	progress := rate.Sometimes{Interval: 20 * time.Second}
	for best, bestAt := 0, time.Now(); delay.Sleep(r.ctx, r.Period/4); {
		round := r.Chain.RoundAt(time.Now().Add(-r.Period))
		if r.Real > 0 {
			round = 1
		}
		total, err := r.ask(question{From: round + 1, To: round, Patience: patience})
		figures := r.Figures()
		done := min(total.Current, int(figures["streams"]))
		progress.Do(func() { fmt.Fprintf(r.out, "  %d keep up, and %.0f are parked\n", total.Current, figures["streams"]) })
		switch {
		case err != nil || done == r.Streams:
			return err
		case done > best:
			best, bestAt = done, time.Now()
		case time.Since(bestAt) > 2*time.Minute:
			return fmt.Errorf("only %d clients keep up, and the keeper says %v", total.Current, figures)
		}
	}
	return r.ctx.Err()
}

// ask sums up the workers' reports, and checks all that they have read.
func (r *run) ask(q question) (total report, err error) {
	q.Churn /= float64(len(r.workers))
	for _, w := range r.workers {
		err = cmp.Or(err, w.questions.Encode(q))
	}
	for _, w := range r.workers {
		var part report
		if err := cmp.Or(err, w.reports.Decode(&part)); err != nil {
			return total, fmt.Errorf("a process of the crowd has ended: %w", err)
		} else if err := r.Check(part.Texts); err != nil || len(part.Wrong) > 0 {
			fmt.Fprintln(r.out, "WRONG:", err, part.Wrong)
			return total, ErrBroken
		}
		total.Lags.Merge(&part.Lags)
		total.Current, total.Broken = total.Current+part.Current, total.Broken+part.Broken
		total.Visits, total.Refused = total.Visits+part.Visits, total.Refused+part.Refused
	}
	return total, nil
}

func (r *run) sleepUntil(t time.Time) { delay.Sleep(r.ctx, time.Until(t)) }

func (r *run) cause(fault string) error {
	switch fault {
	case "restart":
		end(r.mirror, syscall.SIGTERM)
		return r.startMirror()
	case "crash":
		end(r.mirror, os.Kill)
		delay.Sleep(r.ctx, 2*time.Second) // as its unit waits
		return r.startMirror()
	case "outage":
		mend, err := r.Lose(1)
		if err == nil {
			delay.Sleep(r.ctx, 10*time.Second)
			mend()
		}
		return err
	case "death":
		began := time.Now()
		end(r.keeper, os.Kill)
		end(r.mirror, os.Kill)
		err := errors.Join(r.startKeeper(), r.startMirror())
		if err = cmp.Or(err, r.awaitAll(2*r.Period)); err == nil {
			fmt.Fprintf(r.out, "death: all were back and parked after %.1f s\n", time.Since(began).Seconds())
		}
		return err
	}
	return nil
}

// measure times the rounds from a fault until some have passed after it.
func (r *run) measure(phase string) error {
	churning := question{From: 1, Churn: float64(r.Churn)}
	before, err := r.ask(churning)
	if err != nil {
		return err
	}
	first := r.Chain.RoundAt(time.Now()) + 2
	r.sleepUntil(r.Chain.Due(first).Add(-r.Period / 8))
	cpu := func() (seconds [3]float64) {
		seconds[0], _ = spent(r.keeper.Process.Pid)
		seconds[1], _ = spent(r.receivers...)
		seconds[2], _ = spent(r.mirror.Process.Pid)
		return seconds
	}
	cpuBefore, figuresBefore := cpu(), r.Figures()
	if err := r.cause(phase); err != nil {
		return err
	}
	last := max(first, r.Chain.RoundAt(time.Now())+1) + r.Rounds - 1
	var stamped load.Histogram
	for round := first; round <= last; round++ {
		r.sleepUntil(r.Chain.Due(round + 1).Add(-r.Period / 8))
		r.phantoms.count(&stamped, r.Chain.Due(round))
	}
	cpuAfter, figures := cpu(), r.Figures()
	r.sleepUntil(r.Chain.Due(last + 3))
	after, err := r.ask(question{From: first, To: last})
	if err != nil || r.ctx.Err() != nil {
		return cmp.Or(err, r.ctx.Err())
	}

	rounds := int64(last - first + 1)
	missed := rounds * int64(r.Streams-len(r.phantoms))
	for _, n := range after.Lags {
		missed -= n
	}
	after.Lags[len(after.Lags)-1] += missed
	broken := after.Broken - before.Broken
	r.broken = r.broken || missed > 0 || (broken > 0 && phase != "death")
	fmt.Fprintf(r.out, "%s, %d rounds:\n  real clients: %v; %d copies missed, %d streams broken\n  %d visits ended, %d of them with no round\n",
		phase, rounds, after.Lags.Times(), missed, broken, after.Visits-before.Visits, after.Refused-before.Refused)
	if len(r.phantoms) > 0 {
		times := stamped.Times()
		fmt.Fprintf(r.out, "  phantoms: first %v ms, p90 %v ms, %v; %d copies not within their period\n",
			times.Min, times.P90, times, stamped[len(stamped)-1])
	}
	if phase == "death" {
		return nil
	}
	for name, value := range figuresBefore {
		figures[name] -= value
	}
	fmt.Fprint(r.out, "  keeper:")
	for name, value := range figures {
		if strings.Contains(name, "_total") && value > 0 {
			fmt.Fprintf(r.out, " %s %.0f;", strings.Replace(name, "_total", "", 1), value)
		}
	}
	fmt.Fprintf(r.out, " mean sweep %.0f ms\n", 1000*figures["sweep_seconds_sum"]/figures["sweep_seconds_count"])
	if phase == "steady" {
		per := func(i int) float64 { return (cpuAfter[i] - cpuBefore[i]) * 1e6 / float64(rounds) / float64(r.Streams) }
		fmt.Fprintf(r.out, "  µs of CPU for a client's round, with its seals: keeper %.2f, receiving %.2f, mirror %.2f; %.2f frames\n",
			per(0), per(1), per(2), figures["frames_total"]/float64(rounds)/float64(r.Streams))
	}
	return nil
}
