package client

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Every request waits in its server's line until a connection is free. A handshake costs both sides as much as thirty
// reads, and [http.Transport] makes one for each request that finds no idle connection, which keeps slow servers slow.
// So the line decides when to open another.

const (
	mostConnections = 4 // for reads at one server
	// A long line at a server that answers promptly is the client's own burst, and no sign that the server is busy.
	// It gets a connection for so many waiting reads, up to a limit.
	readsPerConnection, mostInBurst = 16, 48
	// A server that closes the reads' connections is dialled this often, after a few times.
	redialEvery, freeRedials = time.Second, 2
)

// A kind of request decides its place in the line, and how soon it is worth a handshake.
type kind int

const (
	read kind = iota
	// A joint read is one of those that go to every server, as all do in a halt. See [jointEvery].
	joint
	// A feeding request is a stream, or what that needs first. It lets the reads that are waiting use its connection.
	feeding
	// A questioning request is a hearing's. It never waits behind another, since its server has little time to be heard.
	questioning
)

// A purpose says why requests are made. It travels in their context.
type purpose struct {
	kind   kind
	round  uint64          // without which a joint read has no answer
	oneOff bool            // the server is not likely to be asked again soon
	onDate func(time.Time) // is told the server's time
}

type purposeKey struct{}

func (p purpose) attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, purposeKey{}, p)
}

func purposeOf(ctx context.Context) purpose {
	p, _ := ctx.Value(purposeKey{}).(purpose)
	return p
}

// A turn is one request's place in a line.
type turn struct {
	purpose
	path      string
	unwanted  <-chan struct{}
	since     time.Duration
	excusedAt time.Duration // until then it was waiting for a stream, and its server was not silent

	over chan struct{} // is closed when the rest is set
	conn *connection
	err  error
}

// A line holds the connections to one server, and the requests that wait for them. Servers that differ only by their
// paths at one gateway have a line each, or the requests that hang at one would take the connections to the rest.
type line struct {
	client *Client
	server int
	calls  calls
	// servesFiles says that it has refused something as a plain web server does, so it holds an export.
	servesFiles atomic.Bool
	hurried     chan struct{} // is heard while a socket is being opened

	mu              sync.Mutex
	conns           []*connection
	reads, pressing list.List // of turns; the second has those that are no reads
	lookUps         int       // of draws, that have a connection
	dialling        int
	hangUp          func() // on those handshakes
	looksAgain      bool   // a timer is set for that
	growth          growth // of the reads

	prompt                bool          // whether the last answer was, and no burst has been dialled for since
	handshake             time.Duration // how long the last took
	distance              time.Duration // the least of any connection
	dialledAt, answeredAt time.Duration // when one last ended, and when an answer last began
	redialAt              time.Duration
	lookingUpAt           time.Duration // until then a dial was waiting for name servers, and not for the server
}

// A growth tells a line that keeps growing from a burst that is being worked off. It remembers lengths for one or two
// spans of [idleLimit], or an old burst would excuse any line that is shorter.
type growth struct {
	at           time.Duration // when the line last grew beyond all of these lengths, and well beyond its level
	spanAt       time.Duration // when the present span began
	most, before int           // the greatest length in that span, and in the one before
	level        int           // and in the first span, or in the last one that was no longer than the one before
}

func (g *growth) noteArrival(length int, now time.Duration) {
	if length == 0 {
		*g = growth{at: g.at, spanAt: now}
	} else if now-g.spanAt >= idleLimit {
		if g.before <= 0 || g.most <= g.before {
			g.level = g.most
		}
		g.spanAt, g.most, g.before = now, 0, g.most
	}
	// By chance alone, the length of a steady line varies by about its square root.
	if length > max(g.most, g.before, g.level+2*int(math.Sqrt(float64(length)))) {
		g.at = now
	}
	g.most = max(g.most, length)
}

// noteEnded keeps a read that was ended unanswered from making the line seem to shrink.
func (g *growth) noteEnded() { g.most, g.before, g.level = g.most-1, g.before-1, g.level-1 }

// errQueued ends a request that was never sent, while its server was answering others. Unlike a silent
// server, that one might well have had the answer.
var errQueued = fmt.Errorf("%w (this client had too many requests for it)", ErrUnavailable)

// await returns a turn that has a connection, until [line.giveBack].
func (l *line) await(ctx context.Context, path string) (*turn, error) {
	t := &turn{purpose: purposeOf(ctx), path: path, unwanted: ctx.Done(), since: l.client.clock.now(),
		over: make(chan struct{})}
	queue := &l.reads
	if t.kind >= feeding {
		queue = &l.pressing
	}
	var place *list.Element
	l.change(func() {
		if queue == &l.reads {
			l.growth.noteArrival(l.reads.Len(), t.since)
		}
		place = queue.PushBack(t)
	})
	select {
	case <-t.over:
	case <-ctx.Done():
		l.change(func() {
			if !isClosed(t.over) {
				end(queue, place, ctx.Err())
			}
		})
	}
	return t, t.err
}

func end(queue *list.List, place *list.Element, err error) {
	t := queue.Remove(place).(*turn)
	t.err = err
	close(t.over)
}

func endAll(queue *list.List, err error) {
	for queue.Len() > 0 {
		end(queue, queue.Front(), err)
	}
}

func (l *line) giveBack(t *turn) { l.change(func() { l.count(t, -1) }) }

// count adds a turn to the users of its connection, or takes it from them.
func (l *line) count(t *turn, more int) {
	if isLookUp(t.path) {
		l.lookUps += more
	} else if isStream(t.path) {
		t.conn.streams, l.redialAt = t.conn.streams+more, 0
	}
	t.conn.use(more, !l.isBrief(t))
}

// isBrief reports whether a turn is no reason to keep a connection for long.
func (l *line) isBrief(t *turn) bool {
	return t.oneOff || (t.kind == joint && l.forReads() < len(l.conns))
}

// forReads counts the connections that take requests, and that no stream fills.
func (l *line) forReads() (count int) {
	for _, conn := range l.conns {
		if conn.streams < conn.room && !conn.isDraining() {
			count++
		}
	}
	return count
}

// change makes a change, and then moves the line on as far as it can.
func (l *line) change(apply func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	apply()
	l.conns = slices.DeleteFunc(l.conns, (*connection).isClosed)
	now := l.client.clock.now()
	l.serve(&l.pressing, now, func(t *turn) bool { return l.goesFirst(t, now) })
	l.serve(&l.reads, now, func(t *turn) bool { return !isLookUp(t.path) || l.lookUps < mostLookUps })
	l.serve(&l.pressing, now, func(*turn) bool { return true })
	if l.dialling == 0 {
		l.beginDials(l.dialsDue(now))
	}
	if !l.looksAgain && l.reads.Len()+l.pressing.Len() > 0 {
		l.looksAgain = true
		l.client.clock.afterFunc(hedge, func() { l.change(func() { l.looksAgain = false }) })
	}
}

// serve gives the free connections to those in a queue that may have them. It ends the turns that have waited too long.
func (l *line) serve(queue *list.List, now time.Duration, may func(*turn) bool) {
	for next := queue.Front(); next != nil; {
		place, t := next, next.Value.(*turn)
		next = next.Next()
		switch free := slices.IndexFunc(l.conns, (*connection).isFree); {
		case now-max(t.since, t.excusedAt, l.answeredAt, l.lookingUpAt) >= timeout:
			end(queue, place, context.DeadlineExceeded)
		case l.growth.at-t.since >= idleLimit: // a burst may take its time, but a line that keeps growing needs a bound
			end(queue, place, errQueued)
			l.growth.noteEnded()
		case free < 0:
			return
		case may(t):
			t.conn = l.conns[free]
			l.count(t, 1)
			end(queue, place, nil)
		}
	}
}

// goesFirst reports whether a turn takes a free connection before the reads. A dial puts off a stream's next dial,
// but not its turn, or the reads would take the very connection that was made for it.
func (l *line) goesFirst(t *turn, now time.Duration) bool {
	return l.isImpatient(t, now) || (t.kind == feeding && now-t.since >= hedge+l.handshake)
}

// isImpatient reports whether a turn has waited so long that it is worth a handshake. That takes longer with each
// connection that its server has, so a slow server gets few more, however many reads pile up.
func (l *line) isImpatient(t *turn, now time.Duration) bool {
	open, waited := l.forReads(), now-max(t.since, l.dialledAt)
	switch {
	case t.kind == questioning:
		return true
	case t.kind == feeding:
		return open == 0 || waited >= hedge+l.handshake
	case t.kind == joint && now-t.since < feedWait && l.client.feed.willLend(l.server, t.round):
		t.excusedAt = now
		return false
	case open == 0:
		return now >= l.redialAt-freeRedials*redialEvery
	}
	return open < mostConnections && waited >= time.Duration(open*open)*hedge+l.handshake
}

// dialsDue returns how many handshakes to begin, when none is under way.
func (l *line) dialsDue(now time.Duration) int {
	hasImpatient := func(queue *list.List) bool {
		place := queue.Front()
		for place != nil && !l.isImpatient(place.Value.(*turn), now) {
			place = place.Next()
		}
		return place != nil
	}
	open := l.forReads()
	switch forBurst := min(l.reads.Len()/readsPerConnection, mostInBurst) - open; {
	case slices.ContainsFunc(l.conns, (*connection).isFree):
	case hasImpatient(&l.pressing):
		return 1
	case l.prompt && open > 0 && forBurst > 0 && now-l.reads.Front().Value.(*turn).since >= hedge:
		l.prompt = false
		return forBurst
	case l.servesFiles.Load() && l.answeredAt >= l.dialledAt: // such a server may close after every answer
		return max(0, min(l.reads.Len(), mostConnections-open))
	case open < mostConnections && hasImpatient(&l.reads):
		l.redialAt = max(l.redialAt, now) + redialEvery
		return 1
	}
	return 0
}

func (l *line) beginDials(count int) {
	if count == 0 {
		return
	}
	ctx, hangUp := context.WithCancel(context.Background())
	l.dialling, l.hangUp = count, hangUp
	for range count {
		go l.dial(ctx)
	}
}

// withdraw hangs up on its handshakes, unless some request still waits for them.
func (l *line) withdraw() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.endPressing(context.Canceled, func(t *turn) bool { return isClosed(t.unwanted) })
	if l.dialling > 0 && l.reads.Len()+l.pressing.Len() == 0 {
		l.hangUp()
	}
}

// dial goes on when the requests have ended, since the server may have paid for the handshake already.
func (l *line) dial(ctx context.Context) {
	began := l.client.clock.now()
	conn, err := l.connect(ctx)
	l.change(func() {
		l.dialling--
		if err != nil && ctx.Err() != nil { // the server has not failed those who have come since
			return
		}
		if err != nil && l.forReads() == 0 && !wasShed(err, l.client.clock.now()-began) {
			l.redialAt = 0 // a refusal costs nothing, and the next read should have it at once
			endAll(&l.reads, err)
		}
		l.dialledAt = l.client.clock.now()
		if err != nil { // a stream keeps its turn for a connection that reads have borrowed
			l.endPressing(err, func(t *turn) bool { return t.kind != feeding || l.forReads() == 0 })
			return
		}
		// The least counts, since an overloaded server drops packets, which are sent again a second later.
		conn.distance = min(conn.distance, cmp.Or(l.distance, conn.distance))
		l.distance = conn.distance
		l.conns, l.handshake = append(l.conns, conn), l.dialledAt-max(began, l.lookingUpAt)
		// With a handshake for each hearing, a distant server would never be heard in time.
		conn.use(0, l.handshake > hedge/2)
	})
}

func (l *line) endPressing(err error, ends func(*turn) bool) {
	for next := l.pressing.Front(); next != nil; {
		place := next
		next = next.Next()
		if ends(place.Value.(*turn)) {
			end(&l.pressing, place, err)
		}
	}
}

// wasShed reports whether a server kept a handshake waiting and then hung up, as a mirror does when a crowd arrives.
// Unlike one that refuses, it is only busy, so its reads keep their turns for another dial.
func wasShed(err error, took time.Duration) bool {
	failed, ok := errors.AsType[*net.OpError](err)
	return took >= redialEvery && ((ok && failed.Op == "read") || errors.Is(err, io.EOF))
}

// noteAnswer follows the head of an answer.
func (l *line) noteAnswer(prompt bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.answeredAt, l.prompt = l.client.clock.now(), prompt
}

// hasAnswered reports whether the server has begun to answer any request since some time.
func (l *line) hasAnswered(since time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.answeredAt > since
}

// hasSpare reports whether a stream could begin without a handshake.
func (l *line) hasSpare() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.client.http != nil { // which has probably kept the connection
		return l.prompt && l.client.clock.now()-l.answeredAt < briefLimit
	}
	return slices.ContainsFunc(l.conns, func(c *connection) bool { return c.isFree() && !c.isClosed() })
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
