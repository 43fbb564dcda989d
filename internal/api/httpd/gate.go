package httpd

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A gate keeps other work off the cores that a broadcast needs.
//
// Handshakes and costly requests always wait for the writes. Reads from memory go on if there are cores for both.
// If there are not, sharing would make the round late, and would clear the readers' own queue no sooner.
// So a flood of reads shuts the gate on itself.
type gate struct {
	writing sync.RWMutex // is locked during the writes
	spare   atomic.Int64 // how many of the poller's workers may go on meanwhile
	reads   atomic.Int64 // since the last broadcast
	since   time.Time    // when that was
}

// These are what one core can carry. The operator's guide sizes mirrors by them.
const (
	waitersPerCore = 2500
	readsPerCore   = 25000 // a second
)

// divideCores returns how many cores write to so many waiters, and how many may be reading meanwhile.
// A core may be in both, since a few reads cost a writer little.
func divideCores(cores, waiters int, readRate float64) (writers, spare int) {
	forReads := int(math.Round(readRate / readsPerCore))
	spare = cores - (waiters+waitersPerCore/2)/waitersPerCore
	if spare < max(1, forReads) || forReads == cores {
		return cores, 0
	}
	return cores - forReads, spare
}

// shut begins the writes to so many waiters, and returns how many cores they are to use.
func (g *gate) shut(waiters int) (writers int) {
	now := time.Now()
	readRate := float64(g.reads.Swap(0)) / max(now.Sub(g.since), time.Millisecond).Seconds()
	writers, spare := divideCores(runtime.GOMAXPROCS(0), waiters, readRate)
	g.since = now
	g.spare.Store(int64(spare))
	g.writing.Lock()
	return writers
}

func (g *gate) open() {
	g.writing.Unlock()
	g.spare.Store(0)
}

// awaitWrites returns once no broadcast is being written.
func (g *gate) awaitWrites() {
	g.writing.RLock()
	defer g.writing.RUnlock()
}

// awaitCore counts the reads that one of the poller's workers has made, and holds it while a broadcast needs its core.
func (g *gate) awaitCore(worker, reads int) {
	if reads > 0 {
		g.reads.Add(int64(reads))
	}
	if int64(worker) >= g.spare.Load() {
		g.awaitWrites()
	}
}
