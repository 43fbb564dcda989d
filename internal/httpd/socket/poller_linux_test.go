package socket

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestALoopNapsOnlyForACrowdThatWillNotNotice(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		clients   int
		gap, want time.Duration
	}{
		{1, time.Hour, 0},
		{50, time.Hour, longestNap},
		{50, 4 * ms, ms},
	} {
		var b batch
		for range c.clients {
			b.note(c.gap)
		}
		if got, again := b.nextNap(), b.nextNap(); got != c.want || again != 0 {
			t.Errorf("%d clients that ask every %v cause naps of %v and %v", c.clients, c.gap, got, again)
		}
	}
}

// Go now and then gives a goroutine that yields its core straight back, but never twice in a row.
func TestABacklogLetsOtherGoroutinesInAfterEachBatch(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	b := batch{loop: &loop{epoll: -1, gate: new(sync.Mutex)}, helper: true}
	var ran atomic.Bool
	go ran.Store(true)
	for range batchesPerYield - 1 {
		b.count = batchSize
		b.refill()
	}
	if !ran.Load() {
		t.Error("the worker kept the core")
	}
}
