package httpd

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"
	"time"
)

// debtHalfLife is long, so that a flood cannot pass for newcomers by taking its networks in turn.
const debtHalfLife = 10 * time.Minute

// turns lets one job run at a time, and the next is always that of the network which has asked for the least work.
// Sharing the places is not enough if jobs are slow: a few dozen networks would fill them with one job each.
type turns struct {
	places int
	price  uint32 // of asking, whether or not the job is run
	seed   maphash.Seed

	mu       sync.Mutex
	busy     bool
	waiting  []*asker        // the oldest first
	debts    [1 << 16]uint32 // by a secret hash of the network, so that no number of networks takes more memory
	halvedAt time.Time
}

type asker struct {
	debt *uint32
	turn chan bool // gets false if it loses its place
}

func byDebt(a, b *asker) int { return cmp.Compare(*a.debt, *b.debt) }

// debtOf needs t.mu.
func (t *turns) debtOf(c *Conn) *uint32 {
	if halvings := time.Since(t.halvedAt) / debtHalfLife; halvings > 0 {
		for i := range t.debts {
			t.debts[i] >>= halvings
		}
		t.halvedAt = time.Now()
	}
	return &t.debts[maphash.Comparable(t.seed, c.Network())%uint64(len(t.debts))]
}

// take reports whether a request has got its turn, which it must then pass on.
func (t *turns) take(c *Conn, needless <-chan struct{}) bool {
	w := t.join(c)
	select {
	case got := <-w.turn:
		return got
	case <-needless:
		t.refund(c, t.price) // whoever does the job has paid
	case <-c.closed:
	case <-time.After(maxQueueWait):
	}
	t.mu.Lock()
	t.tell(w, false)
	t.mu.Unlock()
	return <-w.turn // which may have come meanwhile
}

func (t *turns) join(c *Conn) *asker {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := &asker{t.debtOf(c), make(chan bool, 1)}
	*w.debt = max(*w.debt, *w.debt+t.price) // which never wraps round
	t.waiting = append(t.waiting, w)
	if !t.busy {
		t.busy = true
		t.tell(w, true)
	} else if len(t.waiting) > t.places {
		t.tell(slices.MaxFunc(t.waiting, byDebt), false)
	}
	return w
}

func (t *turns) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.busy = len(t.waiting) > 0
	if t.busy {
		t.tell(slices.MinFunc(t.waiting, byDebt), true)
	}
}

// tell ends a wait, unless it has ended. It needs t.mu.
func (t *turns) tell(w *asker, turn bool) {
	if at := slices.Index(t.waiting, w); at >= 0 {
		t.waiting = slices.Delete(t.waiting, at, at+1)
		w.turn <- turn
	}
}

func (t *turns) refund(c *Conn, unused uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	debt := t.debtOf(c)
	*debt -= min(*debt, unused)
}
