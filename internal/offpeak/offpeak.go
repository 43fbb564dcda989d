// Package offpeak keeps work that can wait away from the due times, when a
// server has a round to open, store and send to everybody at once.
package offpeak

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// Delay returns how long after now such work should begin, which is mostly at once.
// The peak is the eighth of a period after a due time, but 250 ms at most, and half as long before it.
func Delay(p spec.Params, now time.Time) time.Duration {
	after := peakAfter(p)
	before := after / 2 // so that a block's check, begun any earlier, is over in time
	if wait := until(p, now, after); wait <= before+after {
		return wait
	}
	return 0
}

// Pause is [Delay] for work that is under way, given the oldest unopened round. It is nothing
// before the first round and while rounds are late, since no reader then waits for the due time.
func Pause(p spec.Params, now time.Time, next uint64) time.Duration {
	if now.Sub(p.Due(next)).Abs() > p.Period() {
		return 0
	}
	return Delay(p, now)
}

func peakAfter(p spec.Params) time.Duration { return min(p.Period()/8, 250*time.Millisecond) }

// until returns how long it is from now to the next moment that lies offset after a due time.
func until(p spec.Params, now time.Time, offset time.Duration) time.Duration {
	wait := (p.Due(p.RoundAt(now)).Add(offset).Sub(now)) % p.Period()
	if wait <= 0 {
		wait += p.Period()
	}
	return wait
}

// Beat is how often an idle member does each of its chores, such as looking for new files.
const Beat = time.Second

// UntilBeat returns how long it is from now to the next beat, which is more than nothing and at most interval.
// Chores that come every second or half second all wait for these beats. Waking an idle process costs
// more than such a chore does, so they had better share one wake-up. At a period of 2 s no beat is in the peak.
func UntilBeat(p spec.Params, now time.Time, interval time.Duration) time.Duration {
	first := p.Due(0).Add(peakAfter(p) + time.Second/2)
	return interval - (now.Sub(first)%interval+interval)%interval
}

// UntilTick is [UntilBeat] for a chore that counts time in its ticks. It returns the interval
// to within a twentieth, and so moves the ticks on to the beats a little at a time.
func UntilTick(p spec.Params, now time.Time, interval time.Duration) time.Duration {
	wait, most := interval/2+UntilBeat(p, now.Add(interval/2), interval), interval/20
	return min(max(wait, interval-most), interval+most)
}

// CollectGarbage starts a collection between two due times whenever the runtime
// would otherwise start one in the coming period, until ctx ends. Left alone it
// chooses the peak, since that is when most is allocated.
func CollectGarbage(ctx context.Context, p spec.Params, now func() time.Time) {
	last := readHeap()
	// By then clients have sent their requests for the next round. At a period of 2 s it is also a beat.
	for delay.Sleep(ctx, until(p, now(), p.Period()*5/8)) {
		h := readHeap()
		if h.nearCollection(h.allocated - last.allocated) {
			runtime.GC()
		}
		last = h
	}
}

// The runtime lets garbage grow as large as all that is live. [BoundGarbage] allows only
// so many bytes, or this part of what is live if that is more.
const (
	MaxGarbage       = 128 << 20
	LeastGarbagePart = 0.25
)

// A member has only about 10 MiB live, so it would collect eight times before it has started, and spend a sixth
// of a backlog's time on that. Such a rush may make more garbage, up to so many times what is live.
const (
	rushGarbage     = 24 << 20
	rushGarbagePart = 3
	rushAtStart     = 5 * time.Second
)

// AllowGarbage begins the rush of a member's start, which [BoundGarbage] ends.
func AllowGarbage() { debug.SetGCPercent(100 * rushGarbagePart) }

// BoundGarbage sets how much garbage a member makes between collections, until ctx ends. That is more in a rush: after
// its start, and while next, the oldest unopened round, is over a period late. It is less once [MaxGarbage] is live,
// so that memory which an attacker makes it hold does not count twice.
func BoundGarbage(ctx context.Context, p spec.Params, now func() time.Time, next func() uint64) {
	started := time.Now()
	for percent := 0; delay.Sleep(ctx, UntilBeat(p, now(), Beat)); {
		rush := time.Since(started) < rushAtStart || now().Sub(p.Due(next())) > p.Period()
		if wanted := garbagePercent(readHeap().live, rush); wanted != percent {
			percent = wanted
			debug.SetGCPercent(percent)
		}
	}
}

func garbagePercent(live uint64, rush bool) int {
	most, size := 1.0, float64(max(1, live))
	if rush {
		most = min(rushGarbagePart, 1+rushGarbage/size)
	}
	return int(100 * max(LeastGarbagePart, min(most, MaxGarbage/size)))
}

// A heap is the runtime's counts, in bytes.
type heap struct {
	allocated uint64 // since the process began
	used      uint64 // by objects, live or not
	live      uint64 // at the last collection
	goal      uint64 // the size by which the next should have ended
	resident  uint64 // all that has not been given back to the system
}

func readHeap() heap {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) uint64 { return samples[i].Value.Uint64() }
	resident := value(1) + value(4) + value(5)
	return heap{allocated: value(0), used: value(1), live: value(2), goal: value(3), resident: resident}
}

// nearCollection reports whether allocating so much more could start a collection.
// The runtime starts none before the heap is seven tenths of the way to its goal.
func (h heap) nearCollection(more uint64) bool {
	return h.used+more >= h.live+(max(h.goal, h.live)-h.live)/10*7
}
