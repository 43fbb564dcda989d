package storm

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/feeds"
)

// These figures are for real mirrors, and come from the guide to sizing a mirror.
const (
	freeCores      = 11.5 // up to eight mirrors share 16, of which 300,000 reads a second take the rest
	maxConnections = 38_000
	requestCost    = 15 * time.Microsecond
	writeCost      = 11 * time.Microsecond
	rankStep       = 55 * time.Millisecond
)

const (
	ranks   = 8  // later ones share the queue of the last of these
	request = -1 // stands for a rank, and goes before all
)

// Admission says how mirrors treat newcomers. The zero value has none of these rules.
type Admission struct {
	NewestFirst bool // the newest hello is signed first, and one that has waited 3 s is dropped
	RefuseEarly bool // a full mirror refuses before it signs
	EvictIdle   bool // a newcomer takes the place of an idle connection
	EvictLast   bool // a stream beyond the first two ranks gives its place up before anybody else, the last rank first
}

// A fault is what is wrong with a mirror.
type fault int

const (
	healthy     fault = iota
	dead              // connections are reset and refused
	hung              // nothing comes from it
	lying             // its rounds do not verify
	withholding       // it repeats itself, and sends no new round
	delaying          // it sends each round 3 s late
	dawdling          // it sends each round to its first streams just before others write to their seconds
	buffering         // an answer arrives only when it is complete
	stingy            // its streams work, but it refuses reads
	creeping          // it sends each round half a second later than the one before
	expired           // its connections work, but clients refuse its certificate on new ones
	stopping          // it takes no new connections, and ends the others one batch after another
)

type mirror struct {
	*world
	fault fault
	have  uint64
	crept time.Duration

	conns      []*Conn // those that it has admitted; some may since have closed
	open       int
	held       [networks]int // of those, by network
	hellos     []*Conn
	signing    bool
	busyUntil  [ranks + 1]time.Duration // with requests, and then with the writes up to each rank
	readsUntil time.Duration            // see share
	stolen     time.Duration            // by those, from the handshake in hand

	leases       []*lease
	runs, sweeps int
}

// A Conn is a connection, as both of its ends see it.
type Conn struct {
	user   *User
	mirror *mirror
	Hear   func(feeds.Event) // tells the client

	abandoned bool // by the client
	gone      bool // as far as the mirror knows
	admitted  bool
	since     time.Duration // when its hello or its last event was handled

	wish
	askedAt   time.Duration
	sentUntil time.Duration
	sent      int           // counts requests and events, so that a stale timer can be told
	buffered  []feeds.Event // held back by a proxy
}

// A wish is a request for a stream. A long poll is one for a single event, with a quiet time of its own.
type wish struct {
	next  uint64
	left  int
	rank  int
	quiet time.Duration // after this long with no round, a heartbeat is sent
}

func (m *mirror) scaled(cost time.Duration) time.Duration {
	cores := cmp.Or(m.Cores, freeCores) / float64(min(8, len(m.mirrors)))
	return time.Duration(float64(cost) * float64(m.crowd()) / float64(m.Clients) / cores)
}

// work queues a request or a write of some rank, and returns how long it is until that is done.
// Each goes before the later ranks, and all go before handshakes.
func (m *mirror) work(cost time.Duration, rank int) time.Duration {
	took, queues := m.scaled(cost), m.busyUntil[min(rank+1, ranks):]
	m.stolen += took
	m.share(cost)
	for i := range queues {
		queues[i] = max(queues[i], m.now) + took
	}
	return queues[0] - m.now
}

// isFree reports whether streams cost nothing just now.
func (m *mirror) isFree() bool { return m.FreeStart && m.now < warmUp }

func (m *mirror) set(f fault) {
	if m.Trace > 0 {
		fmt.Printf("%9.3f mirror %d has fault %d\n", m.now.Seconds(), slices.Index(m.mirrors, m), f)
	}
	if f == dead || m.fault == hung {
		m.fault = dead
		m.forgetLeases()
		for _, c := range slices.Concat(m.conns, m.hellos) {
			c.reset()
		}
	}
	m.fault, m.crept = f, 0
	m.receive(m.newest())
}

// restart stops the mirror as a real one stops, in 40 batches within 4 s, and starts it again 3 s later.
func (m *mirror) restart() {
	m.fault = stopping
	conns := slices.Clone(m.conns)
	m.random.Shuffle(len(conns), reflect.Swapper(conns))
	for i, c := range conns {
		m.After(time.Duration(i*40/len(conns))*100*time.Millisecond, c.reset)
	}
	m.After(4*time.Second, func() { m.failFor(dead, 3*time.Second) })
}

func (m *mirror) receive(round uint64) {
	switch m.fault {
	case withholding:
	case delaying:
		m.After(3*time.Second, func() { m.broadcast(round) })
	case creeping:
		m.crept += 500 * time.Millisecond
		m.After(m.crept, func() { m.broadcast(round) })
	case dawdling:
		m.After(100*time.Millisecond, func() { m.broadcast(round) })
	default:
		m.After(m.Between(0, 10*time.Millisecond), func() { m.broadcast(round) })
	}
}

func (m *mirror) broadcast(round uint64) {
	m.have = max(m.have, round)
	m.conns = slices.DeleteFunc(m.conns, func(c *Conn) bool { return c.gone })
	for _, c := range m.conns {
		if c.left > 0 {
			m.After(min(m.Pace, m.period()/36)*time.Duration(min(c.rank, ranks-1))+time.Duration(c.rank), c.flush) // in order, even with no pace
		}
	}
	if m.Leases {
		m.sweep()
	}
}

// Dial opens a connection to a mirror, of which the client then hears.
func (u *User) Dial(number int, hear func(feeds.Event)) *Conn {
	m := u.mirrors[number]
	c := &Conn{user: u, mirror: m, Hear: hear}
	if u.now >= warmUp {
		u.result.Handshakes += 1 / float64(u.Clients)
	}
	u.After(3*u.trip, func() {
		if m.fault == dead || m.fault == stopping {
			c.reset()
		} else if m.fault != hung {
			c.since, m.hellos = m.now, append(m.hellos, c)
			m.sign()
		}
	})
	return c
}

// sign begins the next handshake, unless one is in hand. None is spent on a client that has left.
func (m *mirror) sign() {
	for !m.signing && len(m.hellos) > 0 {
		c := m.hellos[0]
		if last := len(m.hellos) - 1; m.Admission.NewestFirst {
			c, m.hellos = m.hellos[last], m.hellos[:last]
		} else {
			m.hellos = m.hellos[1:]
		}
		stale := m.Admission.NewestFirst && m.now-c.since > 3*time.Second
		if c.gone || stale || (m.Admission.RefuseEarly && !m.makeRoom(c)) {
			c.reset()
			continue
		}
		m.signing, m.stolen = true, m.scaled(m.Handshake)
		if m.scenario.pooled { // a mirror with two cores signs on only one
			m.stolen = 2 * m.onAllCores(m.Handshake)
		}
		if m.isFree() {
			m.stolen = 0
		} else if m.now >= warmUp {
			m.result.Signed += 1 / float64(m.Clients)
		}
		m.share(m.Handshake)
		m.finishSigning(c)
	}
}

func (m *mirror) finishSigning(c *Conn) {
	if owed := m.stolen; owed > 0 {
		m.stolen = 0
		m.After(owed, func() { m.finishSigning(c) })
		return
	}
	if c.gone || m.fault == expired || m.fault == stopping || !m.makeRoom(c) {
		c.reset()
	} else {
		c.admitted, c.since = true, m.now
		m.conns, m.open = append(m.conns, c), m.open+1
		m.held[c.user.network]++
		c.tell(0, feeds.Event{Kind: feeds.Connected})
	}
	m.signing = false
	m.sign()
}

// makeRoom says whether a newcomer can have a place, and frees one if that is needed and allowed.
func (m *mirror) makeRoom(newcomer *Conn) bool {
	// A mirror that everybody pins is sized for that.
	if m.open < cmp.Or(m.Places, maxConnections)*m.Clients/m.crowd() || m.isFree() ||
		(m.scenario.pinned && m == m.mirrors[0]) {
		return true
	}
	if m.Admission.EvictLast {
		last := 2
		for _, c := range m.conns {
			if !c.gone {
				last = max(last, c.rank)
			}
		}
		if m.evict(func(c *Conn) bool { return c.rank == last }) {
			return true
		}
	}
	idle := func(c *Conn) bool {
		standsBy := c.rank > 0 && m.now-c.askedAt > 3*time.Second
		return (c.left == 0 && m.now-c.since > 3*time.Second) || (c.left > 0 && standsBy)
	}
	fair := func(c *Conn) bool { return idle(c) && m.held[c.user.network] >= m.held[newcomer.user.network] }
	if m.Admission.EvictIdle && m.evict(fair) {
		return true
	}
	// The network that holds the most gives up a place, and an idle one if it can.
	largest := slices.Index(m.held[:], slices.Max(m.held[:]))
	if m.held[largest] <= m.held[newcomer.user.network]+1 {
		return false
	}
	return m.evict(func(c *Conn) bool { return c.user.network == largest && idle(c) }) ||
		m.evict(func(c *Conn) bool { return c.user.network == largest })
}

// evict resets the newest connection that fits, if there is one.
func (m *mirror) evict(fits func(*Conn) bool) bool {
	for _, c := range slices.Backward(m.conns) {
		if !c.gone && fits(c) {
			c.reset()
			return true
		}
	}
	return false
}

func (c *Conn) tell(delay time.Duration, events ...feeds.Event) {
	if c.mirror.fault == hung {
		return
	}
	c.user.After(delay+c.user.trip, func() {
		for _, event := range events {
			if !c.abandoned {
				c.Hear(event)
			}
		}
	})
}

func (c *Conn) release() {
	if c.admitted && !c.gone {
		c.mirror.open--
		c.mirror.held[c.user.network]--
	}
	c.gone, c.left = true, 0
}

// reset ends a connection from the mirror's side.
func (c *Conn) reset() {
	if !c.gone {
		c.release()
		c.tell(0, feeds.Event{Kind: feeds.Failed})
	}
}

// Close ends a connection from the client's side.
func (c *Conn) Close() {
	c.abandoned = true
	c.user.After(c.user.trip, c.release)
}

// Ask requests count events, starting at a round. A repeat is sent whenever the quiet time passes with no round.
func (c *Conn) Ask(from uint64, count int, rank int, quiet time.Duration) {
	r := wish{from, count, rank, quiet}
	delay := c.user.trip
	if c.user.scenario.pooled {
		delay += c.mirror.share(0) // the request waits its turn among the reads
	}
	c.user.After(delay, func() {
		if !c.gone {
			c.wish, c.askedAt = r, c.mirror.now
			c.write(feeds.Event{Kind: feeds.Spoke}, requestCost, request)
			c.flush()
		}
	})
}

// Sent returns a number that changes whenever the connection is used.
func (c *Conn) Sent() int { return c.sent }

// flush sends the rounds that the mirror has, and that the stream is owed.
func (c *Conn) flush() {
	for c.left > 0 && c.next <= c.mirror.have {
		event := feeds.Event{Kind: feeds.Round, Round: c.next}
		if c.mirror.fault == lying {
			event = feeds.Event{Kind: feeds.Failed}
		}
		c.next, c.left = c.next+1, c.left-1
		c.write(event, writeCost, c.rank)
	}
}

func (c *Conn) write(event feeds.Event, cost time.Duration, rank int) {
	m := c.mirror
	if m.isFree() {
		cost = 0
	}
	// A connection keeps its order, though a head goes before its rank.
	c.sentUntil = max(c.sentUntil, m.now+m.work(cost, rank))
	delay := c.sentUntil - m.now
	c.buffered = append(c.buffered, event)
	if m.fault != buffering || c.left == 0 {
		c.tell(delay, c.buffered...)
		c.buffered = nil
	}
	c.since, c.sent = m.now, c.sent+1
	sent := c.sent
	m.After(c.quiet, func() {
		if c.sent != sent || c.left == 0 {
			return
		} else if c.next <= m.have {
			c.flush()
			return
		}
		c.left--
		c.write(feeds.Event{Kind: feeds.Repeat}, writeCost, c.rank)
	})
}
