// Parked times the sweep of a million parked streams, which are made up. A kernel program at the far end of a veth
// acknowledges their frames, on cores of its own. See journal/parked-streams.md. It needs root, and twice -cores:
//
//	unshare --net --mount sh -c 'mount -t sysfs none /sys && go run -C experiments ./parked'
package main

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tallyglass.example/tallyglass/internal/lease/udp"
)

var (
	count    = flag.Int("streams", 1_000_000, "how many streams are parked")
	cores    = flag.Int("cores", 8, "how many cores send frames and take acknowledgements")
	rounds   = flag.Int("rounds", 8, "how many rounds are timed")
	loss     = flag.Float64("loss", 0, "the percentage of frames that is lost in each direction")
	batch    = flag.Int("batch", 64, "how many frames are handed to the device at once")
	coalesce = flag.Duration("coalesce", 0, "how long a receiving thread waits for more frames")
)

const (
	period      = 2 * time.Second
	repairEvery = 100 * time.Millisecond
	eventSize   = 119
)

func main() {
	flag.Parse()
	var allowed unix.CPUSet
	check(unix.SchedGetaffinity(0, &allowed))
	var free []int
	for core := range 1024 {
		if allowed.IsSet(core) {
			free = append(free, core)
		}
	}
	// The crowd's cores are as far as can be from ours. A veth answers on the queue that the core's number gives.
	near, far := free[:*cores], free[len(free)-*cores:]

	f := newFilter(*count)
	array, listeners := sharedArray[listener](*count)
	ours, theirs := newLink(*cores, f.program, load(crowdCode(array, int32(*loss*1e4))))
	shares := make([]share, *cores)
	for i := range shares {
		shares[i] = share{out: must(udp.OpenRing(ours.index, i)), batch: *batch}
		pin(ours.threads[far[i]%*cores], near[i])
		interrupt(ours.threads[i])
		pin(theirs.threads[i], far[i])
		interrupt(theirs.threads[i])
	}
	for i := range *count {
		h := &shares[i**cores / *count]
		h.streams = append(h.streams, madeUp(f, i, &listeners[i]))
	}
	runtime.GC()
	resident := must(must(procfs.Self()).Stat()).ResidentMemory()

	var l log
	var all []time.Duration
	for round := range *rounds + 1 {
		l = l.with(make([]byte, eventSize))
		before := spent(ours.threads)
		due, sending, swept := play(shares, near, l)
		lags := lagsOf(listeners, due)
		if round == 0 { // which warms up
			continue
		}
		all = append(all, lags...)
		var repairs, dropped int
		for i := range shares {
			repairs, dropped = repairs+shares[i].repairs, dropped+shares[i].dropped
			shares[i].repairs, shares[i].dropped = 0, 0
		}
		fmt.Printf("swept in %d ms; ns a copy: %d sending, %d acknowledging; %d dropped, %d repairs\n", swept.Milliseconds(),
			int(sending) / *count, int(spent(ours.threads)-before) / *count, dropped, repairs)
	}
	slices.Sort(all)
	at := func(part float64) time.Duration { return all[int(part*float64(len(all)-1))].Round(time.Millisecond) }
	missed, _ := slices.BinarySearch(all, math.MaxInt64)
	fmt.Printf("lag p50 %v, p90 %v, p99 %v, p99.9 %v, last %v; %d missed; %d bytes a stream in the process\n",
		at(0.5), at(0.9), at(0.99), at(0.999), at(1), len(all)-missed, resident / *count)
	runtime.KeepAlive([]end{ours, theirs})
}

// madeUp parks a stream with a key of its own. Its port scatters it over the kernel's table.
func madeUp(f *filter, index int, client *listener) stream {
	var random [16 + 12 + 2 + 4]byte
	rand.Read(random[:])
	s := stream{slot: &f.slots[index], cipher: must(cipher.NewGCM(must(aes.NewCipher(random[:16])))), iv: [12]byte(random[16:])}
	s.flow = flow{4: random[28], 5: random[29], 6: 443 >> 8, 7: 443 & 0xff}
	binary.BigEndian.PutUint32(s.flow[:], uint32(index))
	s.seq = binary.BigEndian.Uint32(random[30:])
	s.acked.Store(s.seq)
	s.sent.Store(s.seq)
	client.expects.Store(s.seq)
	check(f.flows.Put(s.flow, uint32(index)))
	return s
}

// play sends the log's last entry, and repairs for the rest of a period. It returns when that began,
// the CPU time of all its sweeps, and how long the slowest thread's first sweep took.
func play(shares []share, cores []int, l log) (due, sending, swept time.Duration) {
	var mu sync.Mutex
	var threads sync.WaitGroup
	due = clock(unix.CLOCK_MONOTONIC) + 20*time.Millisecond
	since := func() time.Duration { return clock(unix.CLOCK_MONOTONIC) - due }
	millis := func() uint32 { return uint32(clock(unix.CLOCK_MONOTONIC).Milliseconds()) }
	for i := range shares {
		threads.Go(func() {
			runtime.LockOSThread() // and it ends with this goroutine
			pin(0, cores[i])
			time.Sleep(-since())
			before := clock(unix.CLOCK_THREAD_CPUTIME_ID)
			shares[i].sweep(l, millis)
			first := since()
			for since() < period-2*repairEvery {
				time.Sleep(repairEvery)
				shares[i].sweep(l, millis)
			}
			mu.Lock()
			defer mu.Unlock()
			sending, swept = sending+clock(unix.CLOCK_THREAD_CPUTIME_ID)-before, max(swept, first)
		})
	}
	threads.Wait()
	return due, sending, swept
}

// lagsOf counts a missing copy as infinite.
func lagsOf(listeners []listener, due time.Duration) (lags []time.Duration) {
	for i := range listeners {
		lag := time.Duration(listeners[i].heard.Load()) - due
		if lag < 0 {
			lag = math.MaxInt64
		}
		lags = append(lags, lag)
	}
	return lags
}

func clock(id int32) time.Duration {
	var t unix.Timespec
	check(unix.ClockGettime(id, &t))
	return time.Duration(t.Nano())
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
