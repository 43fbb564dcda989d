package load

import (
	"crypto/tls"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"tallyglass.example/tallyglass/lab/load/eventloop"
)

// A follower is one of the crowd that makes the requests that version 2's clients made. It asks its primary
// server for each round in the middle of the period before, and first for the seal of each new block. It keeps
// a connection to a spare server warm, and asks that one too when a round is later than usual.
type follower struct {
	*worker
	tls   *tls.Config
	timer *eventloop.Timer
	links []*link // the primary, the spare, and then the rest

	next     uint64
	sealed   uint64          // the newest height whose seal it has
	lags     []time.Duration // of the last few rounds that it waited for
	since    time.Time       // when it got the round before
	expected time.Time       // the due time, or when it asked if that was later
	wave     int             // how many times it has asked more servers for this round; 0 between rounds
	failures int             // how many times every server has failed it, for this round
	warmAt   time.Time
}

// These were those clients' settings.
const (
	keptLags    = 8
	hedgeMargin = 50 * time.Millisecond
	loserTime   = time.Second // for a request to finish, after another server has answered
)

func between(low, high time.Duration) time.Duration { return low + rand.N(high-low+1) }

func (w *worker) newFollower(i int, next uint64) *follower {
	f := &follower{worker: w, tls: newTLS(len(w.servers)), next: next}
	f.timer = w.loop.NewTimer(f.wake)
	for k := range w.servers {
		l := &link{follower: f, server: w.servers[(i+k)%len(w.servers)]}
		l.timer = w.loop.NewTimer(l.fail)
		f.links = append(f.links, l)
	}
	rest := f.links[1:]
	rand.Shuffle(len(rest), func(a, b int) { rest[a], rest[b] = rest[b], rest[a] })
	return f
}

// wake asks the primary, then the spare, then two more, then all, and in the end begins again.
func (f *follower) wake() {
	f.wave++
	switch f.wave {
	case 1:
		f.begin()
	case 2:
		f.askMore(1)
		f.timer.Set(f.expected.Add(2 * hedge))
	case 3:
		f.askMore(2)
		f.timer.Set(f.expected.Add(3 * hedge))
	case 4:
		f.askMore(len(f.links))
		f.timer.Set(f.giveUpAt(f.next))
	default:
		f.wave = 1
		f.begin()
	}
}

func (f *follower) begin() {
	now, due := time.Now(), f.chain.Due(f.next)
	for _, l := range f.links {
		l.tried = false
	}
	f.expected = later(due, now)
	f.links[0].ask()
	patience := hedge
	if len(f.links) > 1 {
		spare := f.links[1]
		if spare.conn.open() && len(f.lags) >= keptLags/2 && now.Before(due) {
			lags := slices.Sorted(slices.Values(f.lags))
			patience = min(hedge, lags[len(lags)-2]+hedgeMargin)
		}
		f.warm(spare, now)
	}
	f.timer.Set(f.expected.Add(patience))
}

// warm asks the spare for the newest round that the follower holds, if it is time to.
func (f *follower) warm(spare *link, now time.Time) {
	if !spare.conn.open() && f.warmAt.Sub(now) > 10*time.Second {
		f.warmAt = now.Add(between(time.Second, 10*time.Second))
	}
	if f.next == 1 || spare.busy || now.Before(f.warmAt) {
		return
	}
	// The first time is spread out, so that the crowd is like one that has been there for long.
	soonest := 20 * time.Second
	if f.warmAt.IsZero() {
		soonest = 0
	}
	f.warmAt = now.Add(between(soonest, 40*time.Second))
	f.countInWindow(warmed)
	spare.request(document{kind: numbered, number: f.next - 1})
	spare.timer.Set(now.Add(Grace))
}

func (f *follower) askMore(count int) {
	for _, l := range f.links {
		if !l.tried && count > 0 {
			count--
			f.countInWindow(hedged)
			l.ask()
		}
	}
}

// replace brings in the next server when one has failed, or pauses if none is left.
func (f *follower) replace() {
	f.askMore(1)
	if !slices.ContainsFunc(f.links, func(l *link) bool { return l.racing }) {
		pause := 50 * time.Millisecond << min(f.failures, 4)
		f.failures++
		f.wave = 0
		f.timer.Set(time.Now().Add(between(pause/2, pause)))
	}
}

func (f *follower) receive(winner *link, answer *response) {
	now, period := answer.read, f.chain.Period()
	f.deliver(f.next, answer)
	f.moveTo(0, winner)
	winner.racing = false
	for _, l := range f.links {
		if l.racing {
			l.racing = false
			l.timer.Set(now.Add(loserTime))
		}
	}
	if len(f.links) > 2 && !f.links[2].busy { // it may have been the spare
		f.links[2].conn.close()
	}
	waited := now.Sub(f.since) >= period/8
	if waited {
		f.lags = append(f.lags[max(0, len(f.lags)-keptLags+1):], now.Sub(f.chain.Due(f.next)))
	}
	f.next++
	f.since, f.wave, f.failures = now, 0, 0
	if f.next > f.last {
		f.timer.Stop()
		f.finish()
	} else if left := min(f.chain.Due(f.next).Sub(now), period); waited && left > 0 {
		f.timer.Set(now.Add(between(left/4, left*5/8)))
	} else {
		f.timer.Set(now)
	}
}

func (f *follower) moveTo(place int, l *link) {
	i := slices.Index(f.links, l)
	if (i == 0) != (place == 0) {
		f.tally.Counts[moved]++
	}
	f.links = slices.Insert(slices.Delete(f.links, i, i+1), place, l)
}

// A link is a follower's dealings with one server.
type link struct {
	follower *follower
	server   *server
	conn     *conn
	timer    *eventloop.Timer // for a request that is not in the race
	wanted   document
	busy     bool // it has been asked for that, and has not answered
	tried    bool // it has been asked for the follower's next round
	racing   bool // and may yet be the first to give it
}

// ask enters the link in the race for the follower's next round.
func (l *link) ask() {
	f := l.follower
	l.tried, l.racing = true, true
	l.timer.Stop()
	if height := f.chain.HeightOf(f.chain.EpochOf(f.next)); f.sealed < height {
		f.countInWindow(sealsAsked)
		l.request(document{kind: seal, number: height})
	} else {
		l.request(document{kind: numbered, number: f.next})
	}
}

func (l *link) request(d document) {
	f := l.follower
	if l.busy {
		l.conn.close()
	}
	if !l.conn.open() {
		l.conn = f.dial(l.server, f.tls, l)
	}
	l.wanted, l.busy = d, true
	if d.kind == seal {
		l.conn.send("/v1/epochs/", int64(f.chain.FirstEpoch(d.number)), "/seal?wait=30s")
	} else {
		l.conn.send("/v1/rounds/", int64(d.number), "?wait=30s")
	}
}

func (l *link) answered(_ *conn, answer *response) {
	f := l.follower
	l.busy = false
	l.timer.Stop()
	if answer.status != http.StatusOK {
		f.checkRefusal(answer)
		l.fail()
		return
	}
	f.check(l.wanted, l.server, answer)
	switch {
	case l.racing && l.wanted.kind == seal:
		f.sealed = l.wanted.number
		l.ask()
	case l.racing:
		f.receive(l, answer)
	case slices.Index(f.links, l) > 1: // the load has too few files to keep more connections
		l.conn.close()
	}
}

// broken asks again at once if a connection that had worked was reset.
func (l *link) broken(c *conn) {
	if l.busy && (c.used || c.dropped) {
		l.request(l.wanted)
	} else if l.busy {
		l.fail()
	}
}

func (l *link) fail() {
	f, raced := l.follower, l.racing
	l.conn.close()
	l.timer.Stop()
	l.busy, l.racing = false, false
	f.moveTo(len(f.links)-1, l)
	if raced {
		f.replace()
	}
}
