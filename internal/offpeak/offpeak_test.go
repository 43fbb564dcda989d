package offpeak

import (
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

const ms = time.Millisecond

func TestOnlyThePeakDelaysWork(t *testing.T) {
	p := spec.Params{StartMS: 1e12, PeriodMS: 2000}
	for _, round := range []time.Duration{-5, 0, 1, 78_900_000} {
		for after, want := range map[time.Duration]time.Duration{
			-126 * ms: 0, -125 * ms: 375 * ms, 0: 250 * ms, 249 * ms: ms, 250 * ms: 0, 1000 * ms: 0,
		} {
			if got := Delay(p, p.Due(0).Add(round*p.Period()+after)); got != want {
				t.Errorf("%v after round %d is due, work waits %v and not %v", after, round, got, want)
			}
		}
	}
}

func TestChoresShareBeatsThatMissThePeak(t *testing.T) {
	p := spec.Params{StartMS: 1e12 + 123, PeriodMS: 2000}
	for now := p.Due(0).Add(-3 * time.Second); now.Before(p.Due(2)); now = now.Add(50 * ms) {
		for _, interval := range []time.Duration{time.Second / 2, time.Second} {
			wait := UntilBeat(p, now, interval)
			beat := now.Add(wait)
			if wait <= 0 || wait > interval || Delay(p, beat) > 0 || UntilBeat(p, beat, time.Second/2) != time.Second/2 {
				t.Fatalf("at %v, a chore of every %v waits for %v", now.Sub(p.Due(0)), interval, wait)
			}
		}
	}
}

var garbage []byte

func TestGarbageMadeAtThePeakIsCollectedAfterIt(t *testing.T) {
	ballast := make([]byte, 32<<20)
	defer runtime.KeepAlive(ballast)
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		p := spec.Params{StartMS: time.Now().UnixMilli(), PeriodMS: 2000}
		go CollectGarbage(t.Context(), p, time.Now)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range 60 {
			time.Sleep(p.Period())
			for range 64 {
				garbage = make([]byte, 64<<10)
			}
		}
		runtime.ReadMemStats(&after)
		all, forced := after.NumGC-before.NumGC, after.NumForcedGC-before.NumForcedGC
		if all != forced || forced == 0 || forced > 15 {
			t.Errorf("60 peaks took %d collections, of which %d were between them", all, forced)
		}
	})
}

func TestMuchLiveMemoryDoesNotCountTwice(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	ballast := make([]byte, 2*MaxGarbage) // which is never touched, and so costs nothing
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		p := spec.Params{PeriodMS: 2000}
		go BoundGarbage(t.Context(), p, time.Now, func() uint64 { return p.RoundAt(time.Now()) + 1 })
		time.Sleep(2 * time.Second)
		if h := readHeap(); h.goal > h.live+MaxGarbage*11/10 {
			t.Errorf("with %d bytes live, the heap may grow to %d", h.live, h.goal)
		}
		runtime.KeepAlive(ballast)
		time.Sleep(rushAtStart)
		runtime.GC()
		time.Sleep(2 * time.Second)
		if percent := debug.SetGCPercent(100); percent != 100 {
			t.Errorf("afterwards, garbage is still held to %d%%", percent)
		}
	})
}

func TestOnlyARushIsAllowedMoreGarbage(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		p := spec.Params{StartMS: time.Now().UnixMilli(), PeriodMS: 2000}
		go BoundGarbage(t.Context(), p, time.Now, func() uint64 {
			if due := p.RoundAt(time.Now()); due < 10 || due >= 20 {
				return due + 1
			}
			return 10 // a halt
		})
		for _, step := range []struct {
			round   uint64
			percent int
		}{{1, 300}, {9, 100}, {15, 300}, {22, 100}} {
			time.Sleep(time.Until(p.Due(step.round)))
			if percent := debug.SetGCPercent(step.percent); percent != step.percent {
				t.Errorf("at round %d garbage may be %d%%, and not %d%%", step.round, percent, step.percent)
			}
		}
	})
}

func TestWhatARushLeavesBehindIsGivenBack(t *testing.T) {
	ballast := make([]byte, 8*leastReturned) // so that the runtime sees no need to collect
	debug.FreeOSMemory()
	synctest.Test(t, func(t *testing.T) {
		before := readHeap().resident
		go ReturnMemory(t.Context(), spec.Params{PeriodMS: 2000}, time.Now)
		synctest.Wait()
		for range 4 * leastReturned >> 20 {
			garbage = make([]byte, 1<<20)
		}
		time.Sleep(6 * time.Second)
		if after := readHeap().resident; after > before+leastReturned {
			t.Errorf("the heap has grown from %d to %d bytes", before, after)
		}
	})
	runtime.KeepAlive(ballast)
}

func TestWorkUnderWayPausesOnlyWhileRoundsAreOnTime(t *testing.T) {
	p := spec.Params{StartMS: 1e12, PeriodMS: 2000}
	now := p.Due(10).Add(50 * ms)
	for next, want := range map[uint64]time.Duration{9: 0, 10: 200 * ms, 11: 200 * ms, 12: 0} {
		if got := Pause(p, now, next); got != want {
			t.Errorf("with round %d next, work pauses for %v and not %v", next, got, want)
		}
	}
}
