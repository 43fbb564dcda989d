// Package leases plays a crowd of clients that hold datagram leases, for the benchmark.
//
// A million sockets cannot be had, so the crowd sits behind a virtual Ethernet cable, in a network namespace of its
// own, and reads and writes whole frames. Each client has its own address, port, tokens and cookies. Every datagram
// really crosses, and its bytes are compared with verified ones. The clients ask when the shipped one would
// (client.go), but they begin with no stream, and where it would dial one they only count that.
package leases

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/lab/load"
	"tallyglass.example/tallyglass/lab/load/bench"
)

// A Crowd is a bench.Crowd. Its process must have a network namespace of its own, from [Isolate].
type Crowd struct {
	Hold   int  // how many of its list a client holds leases from while rounds come
	XDP    bool // whether the mirrors send with AF_XDP
	Layout *bench.Config

	wire *wire
}

// Clients arrive over one term of renewals, so that those are spread evenly from the start.
const arriving, settling = renewEvery * time.Millisecond, 4 * time.Second

// Lead leaves some seconds to get ready, beside members that are still sealing ahead.
func (c *Crowd) Lead() time.Duration { return 6*time.Second + arriving + settling }

// Prepare lays a cable to each server, and has it give leases.
func (c *Crowd) Prepare(servers []*devnet.Process) (err error) {
	if len(servers) == 0 || len(servers) > 256 || c.Hold < 1 {
		return errors.New("a crowd with leases needs 1 to 256 mirrors, and must hold at least one lease")
	}
	c.wire, err = newWire(len(servers), max(2, runtime.NumCPU()/2))
	for i, p := range servers {
		p.Argv = append(p.Argv, "--leases", fmt.Sprint(":", mirrorAddress(i).Port()), "--max-leases", "1000000")
		if len(c.Layout.Cores) == 0 {
			// The machine's cores send in proportion to the first ranks, and each mirror keeps one thread from sending.
			share := load.Config{URLs: make([]string, len(servers)), Busy: c.Layout.Load.Busy}.Share(i)
			program := slices.IndexFunc(p.Argv, func(word string) bool { return word == "mirror" || word == "relay" }) - 1
			p.Argv = slices.Insert(p.Argv, program, "env", fmt.Sprint("GOMAXPROCS=", 1+math.Ceil(share*float64(runtime.NumCPU()))))
		}
		if c.XDP {
			p.Argv = append(p.Argv, "--lease-device", mirrorDevice(i))
		}
	}
	return err
}

// Close implements bench.Crowd.
func (c *Crowd) Close() {
	if c.wire != nil {
		c.wire.close()
	}
}

const firstPort, mostClients = 7000, 254 << 16

func mirrorDevice(i int) string { return fmt.Sprint("mirror", i) }

func mirrorAddress(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, byte(i), 1}), uint16(firstPort+i))
}

// clientAddress spreads the clients over all of 10.0.0.0/8.
func clientAddress(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(i), byte(i >> 8), byte(1 + i>>16)}), uint16(20000+i%30011))
}

// clientAt undoes clientAddress, or returns -1.
func clientAt(address netip.AddrPort) int {
	b := address.Addr().As4()
	if i := int(b[1]) | int(b[2])<<8 | int(b[3]-1)<<16; clientAddress(i) == address {
		return i
	}
	return -1
}

// A run is what the workers share.
type run struct {
	load.Config
	chain       *spec.Chain
	truth       *truth
	began       time.Time
	period      millis
	hold        int
	seed        uint64 // of tokens
	first, last uint64 // the rounds that are owed

	clients []client
	wakes   []atomic.Int32 // each client's next timer, apart so that looking through them is quick
	done    atomic.Int64   // clients that have the last round

	batchesRung atomic.Int64 // see [worker.ringNext]; sweeps that were left out count too
}

func newRun(chain *spec.Chain, c load.Config, hold int) *run {
	r := &run{
		Config: c, chain: chain, began: c.Start.Add(-arriving - settling), period: millis(chain.PeriodMS), hold: hold,
		seed: rand.Uint64(), first: chain.RoundAt(c.Start) + 1, last: chain.RoundAt(c.Start.Add(c.Duration)),
		clients: make([]client, c.Waiters), wakes: make([]atomic.Int32, c.Waiters),
	}
	r.truth = newTruth(chain, chain.RoundAt(r.deadline())+1)
	useLargePages(r.clients)
	for i := range r.clients {
		r.clients[i].list(c.ListOf(i))
		r.wakes[i].Store(rand.Int32N(renewEvery))
	}
	return r
}

func (r *run) deadline() time.Time { return r.chain.Due(r.last).Add(load.Grace + r.Overtime) }

// Run implements bench.Crowd.
func (c *Crowd) Run(ctx context.Context, chain *spec.Chain, config load.Config) (*load.Result, error) {
	if config.Waiters < 1 || config.Waiters > mostClients || len(config.ListOf(0)) > listLength {
		return nil, fmt.Errorf("a crowd with leases has 1 to %d clients, with lists of %d at most", mostClients, listLength)
	}
	r := newRun(chain, config, c.Hold)
	ctx, stop := context.WithDeadline(ctx, r.deadline())
	defer stop()
	var running sync.WaitGroup
	for _, url := range r.URLs {
		running.Go(func() { r.truth.followSeals(ctx, url) })
	}
	// A crowd that has been slow to get ready must not arrive all at once.
	for r.truth.seal(r.heightOf(r.first)+1) == nil && time.Until(r.Start) > arriving && delay.Sleep(ctx, 10*time.Millisecond) {
	}
	if time.Until(r.Start) <= arriving {
		return nil, errors.New("the crowd was not ready in time, or the mirrors had too few seals; try a longer --warmup")
	} else if time.Now().After(r.began) {
		r.began = time.Now()
	}
	var workers []*worker
	for _, e := range c.wire.ends {
		w := r.newWorker(e)
		workers = append(workers, w)
		running.Go(func() { w.work(ctx) })
	}
	delay.Sleep(ctx, time.Until(r.Start))
	used := -cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	delay.Sleep(ctx, time.Until(r.Start.Add(r.Duration)))
	used += cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	for int(r.done.Load()) < r.Waiters && delay.Sleep(ctx, 10*time.Millisecond) {
	}
	stop()
	running.Wait()
	result, counts := r.result(workers)
	result.Cores = used.Seconds() / r.Duration.Seconds()
	if in, out := c.wire.dropped(); in+out > 0 {
		result.Bottleneck = fmt.Sprintf("the crowd had no room for %d answers and %d asks", in, out)
	}
	fmt.Fprintln(c.Layout.Progress, "the crowd with leases, in the window:", counts)
	return result, nil
}

func cpuTime(clock int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(clock, &t) // every process and thread has that clock
	return time.Duration(t.Nano())
}
