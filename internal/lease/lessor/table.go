package lessor

import (
	"hash/maphash"
	"math"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/lease"
)

// A flow is what a lease is held by: a client's address and port, and the mirror's address that it asked.
type flow struct {
	address [16]byte
	port    uint16
	local   uint16 // in table.locals
}

func (f *flow) remote() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(f.address).Unmap(), f.port)
}

// A slot holds one lease in 40 bytes, with no pointer for the collector to follow.
type slot struct {
	token lease.Token
	flow
	next     uint32 // in its bucket, or among the free slots; 0 ends either list
	ends     uint32 // the server's age in seconds, or 0 if the slot is free
	rank     uint8
	crowding uint8 // the least that its origin has had at one of its asks
}

const (
	// chunk is how many slots the table grows by. Slots never move, so a sweep can go on while leases come and go.
	chunk = 1 << 12
	// sample is how many leases a full table looks at to find one to evict. It finds a network that holds a quarter of
	// the table 9,999 times in 10,000.
	sample = 32
)

// A table holds the leases.
type table struct {
	limit    int
	networks *networks
	seed     maphash.Seed

	held, evicted atomic.Int64

	mu      sync.RWMutex
	buckets []uint32
	chunks  []*[chunk]slot
	used    uint32 // slots are numbered from 1 through this
	free    uint32
	locals  []netip.Addr
}

func newTable(limit int, n *networks) *table {
	return &table{limit: limit, networks: n, seed: maphash.MakeSeed(), buckets: make([]uint32, limit/2+1)}
}

func (t *table) slot(i uint32) *slot { return &t.chunks[i/chunk][i%chunk] }

// find returns the link to a flow's slot, or the 0 at the end of its bucket.
func (t *table) find(f flow) *uint32 {
	link := &t.buckets[maphash.Comparable(t.seed, f)%uint64(len(t.buckets))]
	for *link != 0 && t.slot(*link).flow != f {
		link = &t.slot(*link).next
	}
	return link
}

// set gives, renews or ends a lease as an ask wants, and reports whether it could.
func (t *table) set(remote netip.AddrPort, local netip.Addr, ask *lease.Ask, now time.Duration) bool {
	from := t.networks.originOf(remote.Addr())
	t.mu.Lock()
	defer t.mu.Unlock()
	place := slices.Index(t.locals, local)
	if place < 0 && len(t.locals) > math.MaxUint8 {
		return false
	} else if place < 0 {
		place, t.locals = len(t.locals), append(t.locals, local)
	}
	f := flow{remote.Addr().As16(), remote.Port(), uint16(place)}
	if ask.Seconds == 0 {
		t.remove(f)
		return true
	}
	i := *t.find(f)
	if i == 0 {
		i = t.add(f, from, ask.Rank)
	}
	if i == 0 {
		return false
	}
	s := t.slot(i)
	s.token, s.rank, s.crowding = ask.Token, ask.Rank, min(s.crowding, from.crowding())
	s.ends = uint32(now/time.Second) + uint32(ask.Seconds) + 1
	return true
}

// add returns a new slot for a flow, or 0.
func (t *table) add(f flow, from origin, rank uint8) uint32 {
	from.count(1) // first, so that the newcomer is weighed as it would then be
	if from[narrow].held.Load() > maxPerAddress || (int(t.held.Load()) >= t.limit && !t.evict(burden(from, rank))) {
		from.count(-1)
		return 0
	}
	if t.free == 0 {
		t.used++
		t.free = t.used
	}
	if int(t.free/chunk) == len(t.chunks) {
		t.chunks = append(t.chunks, new([chunk]slot))
	}
	i := t.free
	t.free = t.slot(i).next
	*t.slot(i) = slot{flow: f, crowding: maxCrowding}
	*t.find(f) = i
	t.held.Add(1)
	return i
}

func (t *table) remove(f flow) {
	link := t.find(f)
	i := *link
	if i == 0 {
		return
	}
	*link = t.slot(i).next
	*t.slot(i), t.free = slot{next: t.free}, i
	t.networks.originOf(f.remote().Addr()).count(-1)
	t.held.Add(-1)
}

// expire removes the leases that have run out. Asks are answered between its chunks.
func (t *table) expire(now time.Duration) {
	for c, more := 0, true; more; c++ {
		t.mu.Lock()
		more = c < len(t.chunks)
		for i := 0; more && i < chunk; i++ {
			if s := &t.chunks[c][i]; s.ends != 0 && s.ends <= uint32(now/time.Second) {
				t.remove(s.flow)
			}
		}
		t.mu.Unlock()
	}
}

// burden says how soon a lease should go. The largest network goes first, and among like ones the last rank.
func burden(from origin, rank uint8) int { return int(from.crowding()) + bits.Len8(rank) }

// evict removes a lease whose burden is greater than a newcomer's. If an equal one went, the two would take turns.
func (t *table) evict(newcomer int) bool {
	var victim *slot
	greatest := newcomer
	for range sample {
		s := t.slot(1 + rand.Uint32N(t.used)) // in a full table, no slot is free
		if b := burden(t.networks.originOf(s.remote().Addr()), s.rank); b > greatest {
			victim, greatest = s, b
		}
	}
	if victim != nil {
		t.remove(victim.flow)
		t.evicted.Add(1)
	}
	return victim != nil
}
