package main

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/feeds"
	"tallyglass.example/tallyglass/lab/storm"
)

const (
	hedge       = 250 * time.Millisecond
	pollTimeout = 5 * time.Second
	idleLimit   = time.Minute
)

// A poller is a model of the Go client of version 2, as it watches rounds. It has that client's waves of
// requests, widening, retries, turns for handshakes, idle connections, checks of the spare and first
// comparison of lineages, with the same times. It learns no pace, and it fetches no seals.
type poller struct {
	*storm.User
	order   []int // the primary, the spare, and the rest
	peers   []peer
	running bool // it has had a round or a timeout

	calmAt, widenAt, checkAt time.Duration
}

// A peer is what a poller has with one mirror.
type peer struct {
	idle       []*storm.Conn
	waiting    []*call
	handshakes int
	aloneUntil time.Duration // until then, its handshake keeps patient calls from beginning another
}

// A query is the search for one round.
type query struct {
	round          uint64
	order          []int
	asked, allowed int
	failed         []int
	settled        bool
}

// A call is one request.
type call struct {
	query           *query
	mirror          int
	hold            time.Duration
	urgent, patient bool // it waits for no handshake; it waits for those with other mirrors too
	oneOff          bool
	done            func(feeds.EventKind)

	conn *storm.Conn
	over bool
}

func startPoller(u *storm.User) {
	p := &poller{User: u, order: u.Mirrors()}
	p.peers = make([]peer, len(p.order))
	p.checkAt = p.Now() + p.Between(time.Second, 10*time.Second)
	for place, mirror := range p.order {
		p.call(&call{query: &query{}, mirror: mirror, oneOff: place > 1, done: func(feeds.EventKind) {}})
	}
	p.ask()
}

func (p *poller) ask() {
	q := &query{round: p.Next(), order: slices.Clone(p.order), allowed: len(p.order)}
	early := max(0, -p.Overdue(q.round))
	if p.running {
		q.allowed = 2
		p.After(early+p.Between(2*hedge, 900*time.Millisecond), func() { p.widen(q) })
		p.checkSpare()
	}
	patience := hedge
	if early > 0 && len(p.peers[q.order[1]].idle) > 0 {
		patience = 100 * time.Millisecond
	}
	p.launch(q, 1)
	p.After(early+patience, func() { p.launch(q, 1) })
	p.After(early+2*hedge, func() { p.launch(q, 2) })
	p.After(early+3*hedge, func() { p.launch(q, len(q.order)) })
}

func (p *poller) checkSpare() {
	if spare := p.order[1]; p.Now() >= p.checkAt {
		p.checkAt = p.Now() + p.Between(20*time.Second, 40*time.Second)
		p.call(&call{query: &query{}, mirror: spare, patient: true, done: func(kind feeds.EventKind) {
			if kind != feeds.Round {
				p.demote(spare)
			}
		}})
	}
}

func (p *poller) widen(q *query) {
	if q.settled || q.asked == len(q.order) {
		return
	}
	if p.Now() >= p.widenAt {
		p.widenAt = p.Now() + p.Between(time.Second, 3*time.Second)
		p.demote(q.order[q.asked])
		q.allowed++
		p.launch(q, 1)
	}
	p.After(p.widenAt-p.Now(), func() { p.widen(q) })
}

func (p *poller) demote(mirror int) {
	at := slices.Index(p.order, mirror)
	if at == 1 {
		p.checkAt = p.Now() + p.Between(time.Second, 10*time.Second)
	}
	if at > 0 {
		p.order = append(slices.Delete(p.order, at, at+1), mirror)
	}
}

func (p *poller) launch(q *query, count int) {
	for ; !q.settled && count > 0 && q.asked < min(q.allowed, len(q.order)); count-- {
		q.asked++
		p.try(q, q.asked-1, 50*time.Millisecond)
	}
}

// try asks the mirror in one place, again and again until the query is settled.
func (p *poller) try(q *query, place int, backoff time.Duration) {
	if q.settled {
		return
	}
	mirror, began := q.order[place], p.Now()
	c := &call{query: q, mirror: mirror, hold: max(0, -p.Overdue(q.round)) + 3*time.Second,
		urgent: place == 0, patient: place > 0 && p.running}
	c.done = func(kind feeds.EventKind) {
		if q.settled {
			return
		} else if kind == feeds.Round {
			p.settle(q, mirror)
			return
		}
		if !slices.Contains(q.failed, mirror) {
			q.failed = append(q.failed, mirror)
			if kind == feeds.Failed {
				q.allowed++
			}
			p.launch(q, 1)
		}
		pause := p.Between(backoff/2, backoff) - (p.Now() - began)
		if kind == feeds.Repeat && place > 1 {
			pause = p.Between(0, 6*time.Second*time.Duration(len(q.order)-2))
		}
		p.After(pause, func() { p.try(q, place, min(2*backoff, 800*time.Millisecond)) })
	}
	p.call(c)
}

func (p *poller) settle(q *query, winner int) {
	q.settled, p.running = true, true
	p.Deliver(q.round)
	at := slices.Index(p.order, winner)
	p.order = slices.Insert(slices.Delete(p.order, at, at+1), 0, winner)
	for _, mirror := range q.failed {
		p.demote(mirror)
	}
	left := min(storm.Period, max(0, -p.Overdue(p.Next())))
	p.After(p.Between(left/4, left*5/8), p.ask)
}

func (p *poller) call(c *call) {
	peer := &p.peers[c.mirror]
	if last := len(peer.idle) - 1; last >= 0 {
		conn := peer.idle[last]
		peer.idle = peer.idle[:last]
		p.send(c, conn)
		return
	}
	peer.waiting = append(peer.waiting, c)
	p.After(c.hold+pollTimeout, func() {
		if c.conn == nil {
			p.timeOut(c)
		}
	})
	p.dialInTurn(c)
}

func (p *poller) dialInTurn(c *call) {
	if c.over || c.conn != nil || c.query.settled {
		return
	}
	own := &p.peers[c.mirror]
	busy := p.Now() < p.calmAt || slices.ContainsFunc(p.peers, func(other peer) bool {
		return other.handshakes > 0 && p.Now() < other.aloneUntil
	})
	if (own.handshakes > 0 && !c.urgent) || (c.patient && busy) {
		p.After(100*time.Millisecond, func() { p.dialInTurn(c) })
		return
	}
	own.handshakes++
	own.aloneUntil = p.Now() + p.Between(time.Second, 3*time.Second)
	if p.Hung(c.mirror) {
		own.aloneUntil = p.Now() + hedge
	}
	var conn *storm.Conn
	ended := false
	end := func(event feeds.Event) {
		if ended {
			return
		}
		ended = true
		own.handshakes--
		if event.Kind == feeds.Connected {
			p.calmAt = p.Now() + hedge
			p.reuse(c.mirror, conn)
			return
		}
		conn.Close()
		if c.conn == nil {
			p.finish(c, feeds.Failed)
		}
	}
	// A handshake goes on when its call has ended.
	conn = p.Dial(c.mirror, end)
	p.After(2*pollTimeout, func() { end(feeds.Event{Kind: feeds.Failed}) })
}

// reuse gives a free connection to the call that has waited longest, or keeps it for a minute.
func (p *poller) reuse(mirror int, free *storm.Conn) {
	own := &p.peers[mirror]
	own.waiting = slices.DeleteFunc(own.waiting, func(c *call) bool { return c.over || c.conn != nil || c.query.settled })
	if len(own.waiting) > 0 {
		p.send(own.waiting[0], free)
		return
	}
	own.idle = append(own.idle, free)
	free.Hear = func(feeds.Event) {
		own.idle = slices.DeleteFunc(own.idle, func(other *storm.Conn) bool { return other == free })
		free.Close()
	}
	sent := free.Sent()
	p.After(idleLimit, func() {
		if free.Sent() == sent && slices.Contains(own.idle, free) {
			free.Hear(feeds.Event{})
		}
	})
}

func (p *poller) send(c *call, conn *storm.Conn) {
	c.conn = conn
	conn.Hear = func(event feeds.Event) {
		if event.Kind == feeds.Spoke {
			return
		} else if event.Kind == feeds.Failed || c.oneOff {
			conn.Close()
		} else {
			p.reuse(c.mirror, conn)
		}
		p.finish(c, event.Kind)
	}
	conn.Ask(c.query.round, 1, 0, c.hold+time.Millisecond)
	p.After(c.hold+pollTimeout, func() { p.timeOut(c) })
}

func (p *poller) timeOut(c *call) {
	if !c.over && c.conn != nil {
		c.conn.Close()
	}
	p.running = p.running || !c.over
	p.finish(c, feeds.Failed)
}

func (p *poller) finish(c *call, kind feeds.EventKind) {
	if !c.over {
		c.over = true
		c.done(kind)
	}
}
