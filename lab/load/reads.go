package load

import (
	"math/bits"
	"math/rand/v2"
	"net/http"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/load/eventloop"
)

type kind uint8

const (
	latest kind = iota
	numbered
	transcript
	notYet
	seal // only the crowd asks for these
)

type read struct {
	kind       kind
	round      uint64
	at, queued time.Time
}

const (
	// Old reads go to at most this many rounds, spread over all of history,
	// because each new one costs the checker a pairing.
	oldRounds = 16384
	// hedge is how long a reader gives a silent server before it asks another.
	hedge = 250 * time.Millisecond
	// promptTries follow each other at once. Further ones are a hedge apart, or readers would spin while all servers are down.
	promptTries = 8
	// maxStragglers keeps a process within its open files.
	maxStragglers = 6000
)

// A schedule draws reads as a Poisson process that is busier after each due time.
// The sum of several is such a process too, so each worker can have its own.
type schedule struct {
	chain  *spec.Chain
	rate   float64
	burst  float64
	mix    Mix
	random *rand.Rand
	zipf   *rand.Zipf
	stride uint64 // between old rounds
}

func newSchedule(chain *spec.Chain, c Config, workers int, seed uint64) *schedule {
	random := rand.New(rand.NewPCG(seed, 1))
	return &schedule{chain: chain, rate: float64(c.Rate) / float64(workers), burst: c.Burst, mix: c.Mix,
		random: random, zipf: rand.NewZipf(random, 1.1, 1, oldRounds-1)}
}

func (s *schedule) after(t time.Time) time.Time {
	rate := s.rate / (0.9 + 0.1*s.burst)
	if t.Sub(s.chain.Due(s.chain.RoundAt(t))) < s.chain.Period()/10 {
		rate *= s.burst
	}
	return t.Add(time.Duration(s.random.ExpFloat64() / rate * float64(time.Second)))
}

// draw picks a read for a server that is known to have reached a round.
func (s *schedule) draw(at time.Time, newest uint64) (kind, uint64) {
	m := s.mix
	recent := func() uint64 { return newest - min(newest-1, s.random.Uint64N(1+s.random.Uint64N(32))) }
	switch pick := s.random.IntN(m.Latest + m.Recent + m.Old + m.Transcript + m.NotYet); {
	case pick < m.NotYet:
		return notYet, s.chain.RoundAt(at.Add(2*Grace)) + 1 + s.random.Uint64N(100)
	case newest == 0 || pick < m.NotYet+m.Latest:
		return latest, 0
	case pick < m.NotYet+m.Latest+m.Recent:
		return numbered, recent()
	case pick < m.NotYet+m.Latest+m.Recent+m.Transcript:
		return transcript, recent()
	}
	// Reversing the bits scatters the busiest ranks over history.
	place := uint64(bits.Reverse16(uint16(s.zipf.Uint64()))) * oldRounds >> 16
	if s.stride == 0 {
		s.stride = max(1, newest/oldRounds)
	}
	return numbered, 1 + place*s.stride%newest
}

// A pacer hands each read to one server's pool after another, at its time.
type pacer struct {
	*worker
	schedule *schedule
	pools    []*pool
	turn     int
	next     time.Time
	timer    *eventloop.Timer
}

// addReads gives the worker an equal share of the rate, and so many connections.
func (w *worker) addReads(workers, connections int) *pacer {
	p := &pacer{worker: w, schedule: newSchedule(w.chain, w.Config, workers, rand.Uint64())}
	for home := range w.servers {
		p.pools = append(p.pools, &pool{home: home, limit: 1024 + int(Grace.Seconds()*p.schedule.rate*w.Share(home))})
	}
	for i := range max(connections, len(p.pools)) {
		p.pools[w.serverAt(i)].addReader(w)
	}
	w.unfinished++
	p.next, p.timer = p.schedule.after(w.Start.Add(-w.Warmup)), w.loop.NewTimer(p.pace)
	p.timer.Set(p.next)
	if w.Warmup > 0 {
		w.at(w.Start, func() { w.tally = newTally() }) // wrong answers stay, since the checker has those
	}
	return p
}

func (p *pacer) pace() {
	now := time.Now()
	for ; !p.next.After(now) && p.next.Before(p.end); p.next = p.schedule.after(p.next) {
		p.turn++
		home := p.serverAt(p.turn)
		next := read{at: p.next, queued: time.Now()}
		next.kind, next.round = p.schedule.draw(next.at, p.servers[home].newest.Load())
		p.tally.Late.Add(next.queued.Sub(next.at))
		p.noteBehind(p.chain.RoundAt(next.at), next.queued.Sub(next.at))
		p.unfinished++
		if !p.pools[home].offer(next) {
			p.abandon(next)
		}
	}
	if p.next.Before(p.end) {
		p.timer.Set(p.next)
	} else {
		p.finish()
	}
}

// failRest counts the reads that have had all their time, once the loop has ended.
func (p *pacer) failRest() {
	for ; p.next.Before(p.end); p.next = p.schedule.after(p.next) {
		p.abandon(read{at: p.next})
	}
	for _, pool := range p.pools {
		for pool.waiting.length > 0 {
			p.abandon(pool.waiting.pop())
		}
		for _, r := range pool.readers {
			if r.tries > 0 {
				p.count(r.read, failed, Forever)
			}
		}
	}
}

// abandon fails a read that never had a connection, so that no server could answer or refuse it.
func (w *worker) abandon(r read) {
	w.tally.Counts[unsent]++
	w.count(r, failed, Forever)
}

func (w *worker) count(r read, result outcome, took time.Duration) {
	w.tally.Counts[result]++
	w.tally.round(w.chain.RoundAt(r.at)).Reads.Add(took)
	w.finish()
}

// A pool carries one server's reads. Its connections take turns, so that none is warmer than the others.
type pool struct {
	home    int
	readers []*reader
	free    queue[*reader]
	waiting queue[read]
	limit   int // on those that wait
}

func (p *pool) addReader(w *worker) {
	r := &reader{worker: w, pool: p, at: p.home, id: w.identityOf(w.Waiters + w.Streams + int(w.readers.Add(1)) - 1)}
	r.timer = w.loop.NewTimer(r.expired)
	// A server closes a connection that never asks, so it is made only just ahead of the reads.
	w.at(w.Start.Add(-w.Warmup-time.Second+rand.N(time.Second/2)), r.connect)
	p.readers = append(p.readers, r)
	p.free.push(r)
}

func (p *pool) offer(next read) bool {
	switch {
	case p.free.length > 0:
		p.free.pop().begin(next, next.queued)
	case p.waiting.length < p.limit:
		p.waiting.push(next)
	default:
		return false
	}
	return true
}

// A reader carries its pool's reads one at a time, to another server while its own is down.
type reader struct {
	*worker
	pool  *pool
	id    *identity
	timer *eventloop.Timer
	conn  *conn
	at    int       // the server that it uses
	left  time.Time // when it left its own

	read   read
	sent   time.Time // when this try began
	tries  int       // 0 while it is free
	hedged bool      // whether this try leaves a silent server, as the Go client does
	paused bool      // it is about to try again
	known  uint64    // the newest round that the server had served when this try began
}

func (r *reader) connect() {
	if !r.conn.open() {
		r.conn = r.dial(r.servers[r.at], r.id, r)
	}
}

func (r *reader) moveBy(steps int) {
	r.conn.close()
	r.at = (r.at + steps) % len(r.servers)
}

func (r *reader) begin(next read, now time.Time) {
	r.tally.Queued.Add(now.Sub(next.queued))
	if r.at != r.pool.home && now.Sub(r.left) > Grace {
		r.conn.close()
		r.at = r.pool.home
	}
	r.read, r.tries = next, 1
	r.try(now)
}

// try gives each server in turn a hedge to answer. If none does, each gets the whole grace.
func (r *reader) try(now time.Time) {
	r.connect()
	r.sent = now
	r.hedged, r.known = len(r.servers) > 1 && r.tries <= len(r.servers), r.conn.server.newest.Load()
	if r.hedged {
		r.timer.Set(now.Add(hedge))
	} else {
		r.timer.Set(now.Add(Grace))
	}
	if r.read.kind != notYet && r.read.round > r.known {
		r.tally.Counts[ahead]++
	}
	switch r.read.kind {
	case latest:
		r.conn.send("/v1/rounds/", -1, "latest")
	case transcript:
		r.conn.send("/v1/rounds/", int64(r.read.round), "/transcript")
	default:
		r.conn.send("/v1/rounds/", int64(r.read.round), "")
	}
}

func (r *reader) answered(c *conn, answer *response) {
	unread := answer.read.Sub(answer.arrived)
	r.tally.UnreadAnswers.Add(unread)
	r.noteBehind(r.chain.RoundAt(r.read.at), unread)
	if r.pool.waiting.length > 0 {
		r.tally.Held += answer.read.Sub(r.sent)
		r.tally.HeldUnread += unread
	}
	r.settle(r.hear(r.read, r.known, c.server, answer), answer.read)
}

func (r *reader) broken(c *conn) {
	if r.tries > 0 && c.dropped {
		r.try(time.Now())
	} else if r.tries > 0 {
		r.settle(failed, time.Now())
	}
}

func (r *reader) expired() {
	now := time.Now()
	switch {
	case r.paused:
		r.paused = false
		r.try(now)
		return
	case !r.hedged || !r.conn.dialled:
		r.conn.close()
	case !r.conn.begun && r.leaveBehind():
		r.conn = nil
	default: // a server that has begun is not silent
		r.hedged = false
		r.timer.Set(now.Add(Grace - hedge))
		return
	}
	r.settle(failed, now)
}

// settle ends a try, and begins the next try or the next read.
func (r *reader) settle(result outcome, now time.Time) {
	if result != answered && r.tries < 3*len(r.servers)-2 {
		r.tally.Counts[retried]++
		if r.tries == 1 { // to any other, so that a dead server's readers spread evenly
			r.moveBy(1 + rand.IntN(len(r.servers)-1))
		} else { // in order, so that none is left out
			r.moveBy(1)
		}
		r.left = now
		r.tries++
		r.paused = r.tries > promptTries
		if r.paused {
			r.timer.Set(r.sent.Add(hedge))
		} else {
			r.try(now)
		}
		return
	}
	took := Forever
	if result == answered {
		took = now.Sub(r.read.at)
	}
	r.count(r.read, result, took)
	r.tries = 0
	r.timer.Stop()
	if r.pool.waiting.length > 0 {
		r.begin(r.pool.waiting.pop(), now)
	} else {
		r.pool.free.push(r)
	}
}

// hear checks the answer to a read, which was sent when its server had served a known round.
func (w *worker) hear(r read, known uint64, from *server, answer *response) outcome {
	if answer.status != http.StatusOK {
		w.checkRefusal(answer)
		if r.kind == notYet && answer.status == http.StatusNotFound {
			return answered
		}
		if r.kind == latest && answer.status == http.StatusServiceUnavailable && r.at.After(w.HaltFrom) && r.at.Before(w.HaltTo) {
			w.tally.Counts[noLatest]++
			return answered
		}
		return refused
	}
	d := document{kind: numbered, number: r.round}
	switch r.kind {
	case transcript:
		d.kind = transcript
	case latest:
		d.number = numberIn(answer.body)
		if d.number < known {
			w.tally.Counts[stale]++
		}
	}
	if from.mayLie && w.isLie(d, answer.body) {
		w.tally.Counts[lies]++
		return refused
	}
	w.check(d, from, answer)
	return answered
}

// A straggler is a try that was left at a silent server. Its answer is checked like any other. If that is the first,
// the reader takes it and goes on with its connection, as the Go client does.
type straggler struct {
	*worker
	reader *reader
	at     int
	read   read
	known  uint64
	timer  *eventloop.Timer
}

// leaveBehind takes the connection from a reader, if there is room for one more.
func (r *reader) leaveBehind() bool {
	if r.stragglers.Add(1) > maxStragglers {
		r.stragglers.Add(-1)
		return false
	}
	s := &straggler{r.worker, r, r.at, r.read, r.known, r.loop.NewTimer(r.conn.Broken)}
	s.timer.Set(time.Now().Add(Grace))
	r.conn.owner = s
	r.unfinished++
	return true
}

func (s *straggler) answered(c *conn, answer *response) {
	r := s.reader
	if s.hear(s.read, s.known, c.server, answer) != answered || r.tries == 0 || r.read != s.read {
		c.Broken()
		return
	}
	if !r.conn.open() || !r.conn.dialled || !r.leaveBehind() {
		r.conn.close()
	}
	s.broken(c)
	r.conn, r.at, r.paused, c.owner = c, s.at, false, r
	r.settle(answered, answer.read)
}

func (s *straggler) broken(*conn) {
	s.timer.Stop()
	s.stragglers.Add(-1)
	s.finish()
}

// A queue is a ring that grows.
type queue[T any] struct {
	items         []T
	first, length int
}

func (q *queue[T]) push(item T) {
	if q.length == len(q.items) {
		larger := make([]T, max(16, 2*q.length))
		copy(larger[copy(larger, q.items[q.first:]):], q.items[:q.first])
		q.items, q.first = larger, 0
	}
	q.items[(q.first+q.length)%len(q.items)] = item
	q.length++
}

func (q *queue[T]) pop() T {
	item := q.items[q.first]
	q.first = (q.first + 1) % len(q.items)
	q.length--
	return item
}
