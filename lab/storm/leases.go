package storm

import (
	"cmp"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/feeds"
)

const (
	copyCost  = 3 * time.Microsecond   // with AF_XDP, and the receiver's part
	askCost   = 6 * time.Microsecond   // with its answer
	askBuffer = 100 * time.Millisecond // asks that would wait longer overflow the socket
	retaking  = 8 * time.Second        // in which a client that has lost all its leases takes them again
	term      = 45 * time.Second
)

// A lease is what a mirror and one client know of each other's datagrams.
type lease struct {
	user   *User
	mirror *mirror
	hear   func(kind feeds.EventKind, from, to uint64) // tells the client of a datagram with those rounds
	cookie cookie                                      // the client's

	rank, port int
	until      time.Duration // or 0, if it is not in the mirror's table
}

// A cookie is good for one run of a mirror and one port of a client, until the end of the next minute.
type cookie struct {
	run, port int
	expires   time.Duration
}

// datagram carries one between the client and a mirror, unless it is lost.
func (u *User) datagram(delay time.Duration, arrive func()) {
	if !u.blocked && u.random.Float64() >= u.loss {
		u.After(delay+u.trip, arrive)
	}
}

// ask sends a request, and once more if its cookie was stale, as the real driver does.
func (l *lease) ask(again bool, serve func(port int, delay time.Duration)) {
	m, port, sent := l.mirror, l.user.port, l.cookie
	if m.now >= warmUp {
		m.result.Asks += 1 / float64(m.Clients)
	}
	l.user.datagram(0, func() {
		if m.fault == dead || m.fault == hung || m.busyUntil[0] > m.now+askBuffer {
			return
		}
		delay, fresh := m.work(askCost, request), cookie{m.runs, port, m.now.Truncate(time.Minute) + 2*time.Minute}
		if sent.run == fresh.run && sent.port == port && m.now < sent.expires {
			serve(port, delay)
			return
		}
		newest := m.have
		l.user.datagram(delay, func() {
			l.cookie = fresh
			l.arrive(port, feeds.Fetched, newest, newest)
			if again {
				l.ask(false, serve)
			}
		})
	})
}

// hold asks for a lease that lasts so long. With no time at all, it only ends one and gets the newest round.
func (l *lease) hold(rank int, lasts time.Duration) {
	m := l.mirror
	l.ask(true, func(port int, delay time.Duration) {
		if l.until == 0 {
			m.leases = append(m.leases, l)
		}
		l.rank, l.port, l.until = rank, port, m.now+lasts
		l.send(port, delay, feeds.Granted, m.have, m.have)
	})
}

func (l *lease) fetch(from uint64, count int) {
	m := l.mirror
	l.ask(true, func(port int, delay time.Duration) {
		if from <= m.have && m.fault != stingy {
			l.send(port, delay, feeds.Fetched, from, min(m.have, from+uint64(count)-1))
		}
	})
}

func (l *lease) send(port int, delay time.Duration, kind feeds.EventKind, from, to uint64) {
	l.user.datagram(delay, func() { l.arrive(port, kind, from, to) })
}

func (l *lease) arrive(port int, kind feeds.EventKind, from, to uint64) {
	switch {
	case port != l.user.port:
	case l.mirror.fault != lying:
		l.hear(kind, from, to)
	case kind == feeds.Granted:
		l.hear(kind, 0, 0)
	}
}

// sweep sends the newest round to all leases, in order of rank. The next round ends it, or else it is repeated.
func (m *mirror) sweep() {
	m.leases = slices.DeleteFunc(m.leases, func(l *lease) bool {
		if l.until <= m.now {
			l.until = 0
		}
		return l.until == 0
	})
	slices.SortStableFunc(m.leases, func(a, b *lease) int { return cmp.Compare(a.rank, b.rank) })
	m.sweeps++
	number := m.sweeps
	m.sweepOn(number, slices.Clone(m.leases))
	m.After(m.repeatAfter(), func() {
		if number == m.sweeps {
			m.sweep()
		}
	})
}

// sweepOn sends a batch, after which the mirror turns to its asks.
func (m *mirror) sweepOn(number int, left []*lease) {
	if number != m.sweeps || m.fault == dead || m.fault == hung {
		return
	}
	for i, l := range left {
		delay := m.work(cmp.Or(m.Copy, copyCost), 0)
		l.send(l.port, delay, feeds.Copy, m.have, m.have)
		if delay > 10*time.Millisecond {
			m.After(delay, func() { m.sweepOn(number, left[i+1:]) })
			return
		}
	}
}

// forgetLeases is what a restart does, along with the key of the cookies.
func (m *mirror) forgetLeases() {
	for _, l := range m.leases {
		l.until = 0
	}
	m.leases, m.runs = nil, m.runs+1
}

// keepRebinding has the client's NAT give it a new port about every minute. Datagrams for the old one are lost.
func (u *User) keepRebinding() {
	u.port, u.stranded = u.port+1, true
	u.After(u.Between(0, 2*time.Minute), u.keepRebinding)
}

// noteRound reports whether a round that has just come was out before a stranded client had its leases again.
func (u *User) noteRound(round uint64) (missed bool) {
	if u.stranded {
		u.stranded, u.missed = false, u.newest()+uint64(retaking/u.period())
	}
	return round <= u.missed
}
