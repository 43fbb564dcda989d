package storm

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/feeds"
)

const (
	allCores  = 16
	fullReads = 300_000 // in a second
	// capacity is how many reads the mirrors can serve in a second, if they do nothing else.
	capacity = allCores * int(time.Second/requestCost)

	hedge     = 250 * time.Millisecond // after this, a read is also sent to another mirror
	readLimit = 5 * time.Second
	mostConns = 3                      // for reads, from one client to one mirror
	queueFor  = 200 * time.Millisecond // before a read opens a further connection
)

// A reader is a follower whose reads need connections, and wait for the mirrors' cores. It is a rough model of
// the shipped drivers: a connection carries one read at a time, and a slow read is also sent to another mirror.
type reader struct {
	*follower
	pools  []pool        // by mirror
	paidAt time.Duration // its handshakes so far are paid for then
}

type pool struct {
	free     []*Conn
	open     int
	dialling bool
	waiting  []*read
}

type read struct {
	began time.Duration
	tried []int
	done  bool
}

// overload has the crowd read at the full load, and for a minute at three times the mirrors' capacity.
func overload(w *world) {
	w.readRate = 3 * capacity * max(1, w.Groups)
	w.After(time.Minute, func() {
		w.readRate = fullReads
		w.result.Served = float64(w.served) * float64(w.crowd()) / float64(w.Clients) / float64(60*capacity)
	})
	w.served = 0
}

func (r *reader) keepReading() {
	q := &read{began: r.now}
	r.send(q)
	r.After(hedge, func() {
		if !q.done {
			r.send(q)
			r.After(readLimit-hedge, func() { r.giveUp(q) })
		}
	})
	r.After(r.Between(0, 2*time.Second*fullCrowd/time.Duration(r.readRate)), r.keepReading)
}

func (r *reader) giveUp(q *read) {
	if !q.done && r.now >= warmUp {
		r.result.FailedReads++
		r.result.ReadsSettled = r.now - warmUp
	}
	q.done = true
}

func (r *reader) send(q *read) {
	if q.done {
		return
	}
	if mirror, ok := r.pick(q.tried); ok {
		q.tried = append(q.tried, mirror)
		r.pools[mirror].waiting = append(r.pools[mirror].waiting, q)
		r.dispatch(mirror)
	}
}

// dispatch gives free connections to the reads that have waited longest, and opens another if that is allowed.
func (r *reader) dispatch(mirror int) {
	p := &r.pools[mirror]
	for len(p.waiting) > 0 && (p.waiting[0].done || len(p.free) > 0) {
		if q := p.waiting[0]; !q.done {
			r.carry(q, mirror, p.free[len(p.free)-1])
			p.free = p.free[:len(p.free)-1]
		}
		p.waiting = p.waiting[1:]
	}
	if len(p.waiting) == 0 || p.dialling || p.open == mostConns || (p.open > 0 && r.now-p.waiting[0].began < queueFor) {
		return
	}
	if r.paidAt <= r.now+dialEvery {
		r.paidAt = max(r.paidAt, r.now) + dialEvery
		r.connect(mirror)
	}
}

func (r *reader) connect(mirror int) {
	p := &r.pools[mirror]
	p.dialling, p.open = true, p.open+1
	var c *Conn
	connected := false
	hear := func(event feeds.Event) {
		p.dialling = p.dialling && connected
		refused := !connected
		connected = true
		if event.Kind == feeds.Connected {
			p.free = append(p.free, c)
			r.dispatch(mirror)
			return
		}
		c.Close()
		p.open, p.free = p.open-1, slices.DeleteFunc(p.free, func(other *Conn) bool { return other == c })
		if refused && p.open == 0 {
			r.demote(mirror)
			r.paidAt -= dialEvery // it cost no handshake
			waiting := p.waiting
			p.waiting = nil
			for _, q := range waiting {
				r.send(q)
			}
		}
	}
	c = r.Dial(mirror, hear)
	r.After(3*time.Second, func() {
		if !connected {
			hear(feeds.Event{Kind: feeds.Failed})
		}
	})
}

func (r *reader) carry(q *read, mirror int, c *Conn) {
	r.After(r.trip, func() {
		if c.gone {
			r.After(r.trip, func() { r.send(q) })
			return
		}
		c.since = r.now
		r.served++
		r.After(c.mirror.share(requestCost)+r.trip, func() {
			for _, loser := range q.tried[:slices.Index(q.tried, mirror)] {
				if !q.done {
					r.demote(loser)
				}
			}
			q.done = true
			if !c.abandoned {
				r.pools[mirror].free = append(r.pools[mirror].free, c)
				r.dispatch(mirror)
			}
		})
	})
}

// share queues work for all of a mirror's cores, and returns how long it is until that is done. Reads wait here,
// behind each other and behind the time that handshakes and writes have taken.
func (m *mirror) share(cost time.Duration) time.Duration {
	if m.now >= warmUp && m.now < warmUp+m.scenario.meteredFor() {
		m.spent += cost
	}
	m.readsUntil = max(m.readsUntil, m.now) + m.onAllCores(cost)
	return m.readsUntil - m.now
}

func (m *mirror) onAllCores(cost time.Duration) time.Duration {
	return time.Duration(float64(m.scaled(cost)) * freeCores / allCores)
}
