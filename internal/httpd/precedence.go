package httpd

import (
	"math/rand/v2"
	"time"
)

// First copies come before requests, and requests before the copies of later ranks. Whatever comes later gives its
// core away now and then, to any thread that waits for it. So the order also holds towards the machine's other
// processes, such as a proxy that has the first copies to pass on, and it costs nothing on cores that are the
// server's own. journal/first-copies-first.md has the figures.

const (
	// headStart is the longest that requests pause for a rank, well short of the time after which a client asks
	// another server. If they shared the cores with the writes, the item would be late and their queue no shorter.
	headStart = 150 * time.Millisecond

	// A later rank gives way until it is overdueRank behind its time. At lateRank it gets a head start too, since a
	// client gives up a stream that is 750 ms late, and its next handshake would add to the load that made it so.
	overdueRank, lateRank = 300 * time.Millisecond, 450 * time.Millisecond

	// giveWayEvery is how many answers or copies come between two offers of the core.
	giveWayEvery = 4
	// rushSteps is for how many steps of a rank requests give way to an item that is due, unless it comes sooner.
	rushSteps = 3
)

// Expect says in how long the next item is due.
func (b *Broadcaster) Expect(in time.Duration) { b.dueAt.Store(int64(clock() + in)) }

// inRush reports whether first copies are on their way: to this server, or from it to readers, who get
// a step to take them.
func (b *Broadcaster) inRush(now time.Duration) bool {
	due := time.Duration(b.dueAt.Load())
	return (due <= now && now < due+rushSteps*b.RankStep) || now < time.Duration(b.firstsTakenAt.Load())
}

// giveWayToFirsts follows each request. Chance picks the turns, so that the workers share no counter.
func (b *Broadcaster) giveWayToFirsts() {
	if rand.N(giveWayEvery) == 0 && b.inRush(clock()) {
		b.giveWay()
	}
}

// giveWayToRequests comes before each copy of a wave that was to begin at a time.
// Rank 1 gives way to nothing, since it makes up for a bad server.
func (b *Broadcaster) giveWayToRequests(v *wave, i int, begin time.Duration) {
	if v.rank > 1 && i%giveWayEvery == 0 && clock() < begin+overdueRank {
		b.giveWay()
	}
}

// awaitWrites returns once no rank has a head start.
func (b *Broadcaster) awaitWrites() {
	b.writing.RLock()
	defer b.writing.RUnlock()
}
