package client

import (
	"context"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/feeds"
	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/spec"
)

// This file puts the questions of hearings to servers: on a stream's connection, or on one of their own.

const (
	// mostNear is how many heights of the present a question asks for, beside those that are wanted.
	mostNear = 16
	// questionTimeout is how long a server's answer is waited for. Answers do not wait so long, but it still counts.
	questionTimeout = 2 * timeout
)

// newQuestion adds the heights that will come while the question covers them. So no seal of theirs is taken unheard,
// even by a machine that is frozen meanwhile, and wakes with its clocks where they were. It needs the lock.
func (c *Client) newQuestion(number uint64, wanted []uint64) *question {
	now, round := c.hearings.clock.now(), c.present()
	q := &question{hearing: number, at: now, began: c.clock.now(), present: c.heightOf(round)}
	if c.asksForPins() {
		last := min(c.heightOf(round+uint64(c.span()/c.chain.Period())+1), q.present+mostNear-3)
		q.heights = slices.Concat(wanted, heightsFrom(c.heightOf(max(2, round)-2), last)) // the latest round may be behind
		slices.Sort(q.heights)
		q.heights = slices.DeleteFunc(slices.Compact(q.heights), func(height uint64) bool { return height == 0 })
	}
	return q
}

// present returns the round that is due, or the newest if that is later. Servers cannot move it forward,
// or liars could have the client ask about blocks that no honest server has. It needs the lock.
func (c *Client) present() uint64 {
	clock := &c.hearings.clock
	return max(min(c.RoundAt(clock.now()), c.RoundAt(clock.byTheChain(len(c.servers)))), c.feed.newest().Number)
}

func heightsFrom(first, last uint64) (heights []uint64) {
	for height := first; height <= last; height++ {
		heights = append(heights, height)
	}
	return heights
}

// noteAsked needs the lock.
func (c *Client) noteAsked(src *source, q *question) {
	src.asked = append(slices.DeleteFunc(src.asked, func(old *question) bool { return q.at.Sub(old.at) >= c.span() }), q)
}

// purposeOfQuestion keeps the connection of a hearing's question, if reads or new streams will need it.
func (c *Client) purposeOfQuestion(server int, number uint64) purpose {
	needed := server == c.standings.inOrder()[0] || (number == 1 && c.staying.Load())
	return purpose{kind: questioning, oneOff: !needed}
}

// askAgainAt are the ages of a question at which a server that has failed gets it again.
// Its answers can then be in time for both of the hearing's waits.
var askAgainAt = []time.Duration{hearing.Wait - hedge, hearing.Patience / 2, hearing.Patience - hedge}

// putAside puts a hearing's question, and tells the machine how that has ended.
// A server that has failed is asked again even if no call is waiting, since the hearing will cover later calls too.
// A double goes beside a request that hangs, and counts only if it is answered.
func (c *Client) putAside(src *source, q *question, isDouble bool) {
	c.lineTo(src.url).hurry()
	ctx, cancel := context.WithCancel(q.why.attach(context.Background()))
	defer cancel()
	defer c.clock.afterFunc(questionTimeout, cancel).stop()
	named, _, err := c.put(ctx, src, q) // a conflict stops the client, and nothing else can be helped
	if err == nil {
		defer c.feed.tell(feeds.Event{Kind: feeds.Spare, Mirror: slices.Index(c.servers, src.url)})
	}
	h := c.hearings
	h.mu.Lock()
	defer h.mu.Unlock()
	h.wake()
	if named == (spec.Hash{}) && (isDouble || !q.unanswered) {
		return
	}
	number := q.hearing
	if src.open == q {
		src.open, src.newest, number = nil, named, h.machine.Next()-1
	}
	h.machine.Answer(number, src.url, named)
	q.underWay, q.unanswered = false, named == (spec.Hash{})
	if q.unanswered {
		c.noteFailed(src, q)
	}
}

// noteFailed needs the lock.
func (c *Client) noteFailed(src *source, q *question) {
	q.failedAt = c.clock.now()
	for len(q.againAt) > 0 && q.began+q.againAt[0] <= q.failedAt {
		q.againAt = q.againAt[1:]
	}
	if left := len(q.againAt); left > 0 {
		c.clock.afterFunc(q.began+q.againAt[0]-q.failedAt, func() {
			c.hearings.mu.Lock()
			defer c.hearings.mu.Unlock()
			if len(q.againAt) == left && c.lineage.conflict() == nil {
				c.hearings.askedAt = c.clock.now()
				c.putAgain(src, q)
			}
		})
	}
}

// putAgain takes the place of a question's next repetition. The committee that the answer names counts for the newest
// hearing, unless that has a question of its own under way. It needs the lock.
func (c *Client) putAgain(src *source, q *question) {
	if q.underWay || !q.unanswered {
		return
	}
	if src.open == nil {
		src.open = q
	}
	q.underWay, q.putAt, q.againAt = true, c.clock.now(), q.againAt[min(1, len(q.againAt)):]
	src.inTimeUntil = max(src.inTimeUntil, q.putAt+hearing.Wait)
	go c.putAside(src, q, false)
}

// put returns the committee that a server names as its newest, or zero, and whether it has shown its whole lineage.
//
// It asks for all that has followed the handover on which the server last agreed. The client's newest may be
// a forger's. Asked for that one, an honest server would have to be asked again, and would have only half its time.
func (c *Client) put(ctx context.Context, src *source, q *question) (named spec.Hash, whole bool, err error) {
	h, why := c.hearings, purposeOf(ctx)
	why.onDate = func(date time.Time) {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.clock.noteDate(src.url, date)
	}
	h.mu.Lock()
	from := max(src.agreed, c.lineage.given)
	h.mu.Unlock()
	read, err := c.learnFrom(why.attach(ctx), src.url, c.chain, asking{from: from, heights: q.heights,
		onPage: func() func(first, last uint64) { return c.notePage(src) }})
	known := c.chain.Committees()
	h.mu.Lock()
	defer h.mu.Unlock()
	src.agreed, src.paging = max(src.agreed, min(read.through, uint64(len(known)-1))), false
	for i, pin := range read.pins[:min(len(read.pins), len(q.heights))] {
		c.notePin(src.url, q.heights[i], pin)
	}
	whole = err == nil && read.total != spec.UnknownTotal
	// One that holds none of the blocks is behind, whatever it believes.
	holds := len(read.pins) == 0 || slices.ContainsFunc(read.pins, func(pin spec.Hex) bool { return len(pin) > 0 })
	if whole && holds && read.total < uint64(len(known)) {
		named = spec.Hash(known[read.total].Hash)
	}
	return named, whole, err
}

// notePage holds answers up until a page of a server's lineage is checked, if that has come in time. A full page earns
// the time for another. It is measured by the client's own copies, and only once, so no server can draw that out.
func (c *Client) notePage(src *source) (checked func(first, last uint64)) {
	h := c.hearings
	h.mu.Lock()
	defer h.mu.Unlock()
	if c.clock.now() >= src.inTimeUntil {
		return func(uint64, uint64) {}
	}
	src.checking++
	agreed := src.agreed
	return func(first, last uint64) {
		full := c.fillsAPage(max(first, agreed), last)
		h.mu.Lock()
		defer h.mu.Unlock()
		src.checking--
		if full {
			src.inTimeUntil, src.paging, src.agreed = c.clock.now()+hearing.Wait, true, max(src.agreed, last)
		}
	}
}

// fillsAPage reports whether some of the client's handovers are about as long as every page but the last.
func (c *Client) fillsAPage(first, last uint64) bool {
	return c.chain.LineageSize(first, last) >= spec.MaxLineageSize/10
}

func (c *Client) newestCommittee() spec.Hash { return spec.Hash(c.chain.NewestCommittee()) }

// testify puts a question on the stream's own connection, which must be free, unless its last one covers so many rounds
// and the present. That spares a crowd the handshakes of hearings. It counts only if the whole lineage is shown.
func (s *stream) testify(count int) error {
	h, src := s.hearings, s.hearings.sources[s.mirror]
	first, last := s.heightOf(s.next), s.heightOf(s.next+uint64(count))
	h.mu.Lock()
	q := s.newQuestion(0, heightsFrom(first, min(last+1, first+mostNear)))
	ends := q.present
	if s.idle {
		ends = s.heightOf(s.present() + uint64(count) + 1)
	}
	covered := s.covers(s.question, subject{height: last, strict: s.strict}, q.at) &&
		s.covers(s.question, subject{height: ends}, q.at)
	h.mu.Unlock()
	if covered {
		return nil
	}
	named, whole, err := s.put(s.ctx, src, q)
	h.mu.Lock()
	defer h.mu.Unlock()
	s.question, s.counts = q, whole
	if whole {
		s.noteAsked(src, q)
	}
	if src.open == nil {
		src.newest = named
		h.machine.Answer(h.machine.Next()-1, src.url, named)
	}
	h.wake()
	return err
}

// noteFollowed keeps a stream's question young while its server is followed without a break.
func (s *stream) noteFollowed() {
	s.hearings.mu.Lock()
	defer s.hearings.mu.Unlock()
	if now := s.hearings.clock.now(); s.counts && s.covers(s.question, subject{}, now) {
		s.question.at = now
	}
}
