package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// This file drives the client's [hearing.Machine]. Every answer waits in [Client.verdict] until that takes it.

// A question is one request of a hearing. It asks a server for its lineage, and for the pins of some heights.
type question struct {
	hearing uint64 // or 0 if a stream has asked it, and it has been answered
	at      time.Time
	began   time.Duration // by the listening clock
	present uint64        // the height at that time
	heights []uint64

	// The rest is only for a hearing's question, of which each server has its own copy.
	why                  purpose
	againAt              []time.Duration // what is left of [askAgainAt]
	unanswered, underWay bool
	putAt, failedAt      time.Duration // the last times, by the listening clock
	doubledAt            time.Duration // when a request last went out beside one that hangs
	standsUntil          time.Duration // calls that have begun by then do not wait for that one
}

// A source is what the hearings know of one server.
type source struct {
	url    string
	asked  []*question // those that may still cover something, oldest first
	open   *question   // the newest, while it is under way
	newest spec.Hash   // the committee that it has named last, or zero if it has failed
	agreed uint64      // the newest handover that it has shown, or else [lineage.given]
	// Answers wait while its pages of the lineage that came in time are checked, and for the page after a full one.
	inTimeUntil time.Duration
	checking    int
	paging      bool
}

func (src *source) hasFailed() bool { return src.open == nil && src.newest == (spec.Hash{}) }

// hearings is the state of a client's hearings.
type hearings struct {
	first  chan struct{} // is closed when the first is over
	margin float64       // the part of the span by which one is renewed early; it differs, so that a crowd spreads out

	mu      sync.Mutex
	machine *hearing.Machine
	sources []*source
	clock   chainClock
	askedAt time.Duration   // when a hearing last began, or made one of [askAgainAt]
	wanted  map[uint64]bool // the heights for the next
	changed chan struct{}   // is closed and replaced when a verdict may have
	blocks  map[uint64]*heardBlock
	sweptAt time.Time
	drawn   map[uint64]bool // the rounds that this client's stamps have named

	hasHearsay bool // a seal has come by datagram, which confirms nothing

	// The client is on time until then. Only the second goes back to a hearing in which K showed their pins.
	onTimeUntil, confirmedUntil time.Time
	feedsAt                     time.Duration // when the feeds opened for which those hold
}

func (c *Client) newHearings() *hearings {
	h := &hearings{first: make(chan struct{}), margin: 0.2 + 0.13*rand.Float64(), machine: hearing.New(c.role),
		clock: newChainClock(c.now), wanted: map[uint64]bool{}, changed: make(chan struct{}),
		blocks: map[uint64]*heardBlock{}, drawn: map[uint64]bool{}}
	for _, url := range c.servers {
		h.sources = append(h.sources, &source{url: url})
	}
	return h
}

// wake needs the lock.
func (h *hearings) wake() {
	close(h.changed)
	h.changed = make(chan struct{})
}

// span is for how long a question covers anything. A server holds a handover a block before it comes into force.
// The least keeps a toy chain's clients from doing nothing but ask, and the most has a server that failed asked again.
func (c *Client) span() time.Duration {
	return min(max(8*time.Second, time.Duration(c.chain.RoundsPerBlock())*c.chain.Period()), time.Minute)
}

func (c *Client) heightOf(round uint64) uint64 { return (max(1, round)-1)/c.chain.RoundsPerBlock() + 1 }

func (c *Client) lastRoundOf(height uint64) uint64 { return height * c.chain.RoundsPerBlock() }

// successorOf returns the first round after the committee that seals a height, which is that of the next height.
func (c *Client) successorOf(height uint64) (round uint64, known bool) {
	return c.chain.HandoverAfter(c.lastRoundOf(height) + 1)
}

func (c *Client) hasSuccessor(height uint64) bool {
	_, known := c.successorOf(height)
	return known && height > 0
}

// A subject is what waits for a hearing.
type subject struct {
	height uint64    // of the block that it rests on, or 0 if that is only the lineage
	last   spec.Hash // the hash of that block's last header
	strict bool      // it never does without K confirmations
}

// needsPin reports whether only a server that shows the block's pin confirms a subject. An honest server
// that is behind names a retired committee as its newest, so a name is not enough where no risk may be taken.
func (c *Client) needsPin(s subject) bool {
	return s.height > 0 && (s.strict || c.hasSuccessor(s.height))
}

// asksForPins is false for a lone server that has confirmed each block by giving its seal. It needs the lock.
func (c *Client) asksForPins() bool { return len(c.servers) > 1 || c.hearings.hasHearsay }

// covers reports whether a question gives its server a say on a subject, at some time.
func (c *Client) covers(q *question, s subject, at time.Time) bool {
	if q == nil || at.Sub(q.at) >= c.span() {
		return false
	}
	return !c.asksForPins() || slices.Contains(q.heights, s.height) || (s.height <= q.present && !c.needsPin(s))
}

// covering returns the oldest of a server's questions that covers a subject, or nil. It needs the lock.
func (c *Client) covering(src *source, s subject, at time.Time) *question {
	if i := slices.IndexFunc(src.asked, func(q *question) bool { return c.covers(q, s, at) }); i >= 0 {
		return src.asked[i]
	}
	return nil
}

// hearingFor returns the hearing by which every server has been asked about a subject, or else the next.
func (c *Client) hearingFor(s subject, at time.Time) (number uint64) {
	for _, src := range c.hearings.sources {
		q := c.covering(src, s, at)
		if q == nil {
			return c.hearings.machine.Next()
		}
		number = max(number, q.hearing)
	}
	return number
}

// isOnTime reports whether a subject's signers will surely be in office some time from now. Only a client that has
// streams can be on time, since they put the questions to every server. A round from the future proves the clock wrong.
func (c *Client) isOnTime(s subject, in time.Duration) bool {
	h := c.hearings
	openedAt, open := c.feed.openSince()
	if openedAt != h.feedsAt { // in the break, nothing has asked the servers that a hearing went on without
		h.feedsAt, h.onTimeUntil, h.confirmedUntil = openedAt, time.Time{}, time.Time{}
	}
	at, until := h.clock.byTheChain(len(c.servers)).Add(in), h.onTimeUntil
	if s.strict {
		until = h.confirmedUntil
	}
	if successor, known := c.successorOf(s.height); known && s.height > 0 && !at.Before(c.Due(successor-1)) {
		return false
	}
	return open && at.Before(until) && s.height <= c.heightOf(c.RoundAt(at.Add(c.span())))
}

// isLate reports whether a round would need a hearing, for which streams put the questions.
func (c *Client) isLate(round uint64) bool {
	c.hearings.mu.Lock()
	defer c.hearings.mu.Unlock()
	return c.checkNumber(round) != nil || !c.isOnTime(subject{height: c.heightOf(round), strict: c.strict}, 0)
}

// expect begins a hearing if subjects at some heights would have to wait for one soon, so that a client in steady use
// never does. Only calls and their streams do this, so an unused client sends nothing.
func (c *Client) expect(strict bool, soon time.Duration, heights ...uint64) {
	if c.chain == nil {
		return
	}
	h := c.hearings
	h.mu.Lock()
	defer h.mu.Unlock()
	soon = max(soon, time.Duration(h.margin*float64(c.span())))
	s, at := subject{height: heights[0], strict: strict || c.strict}, h.clock.now().Add(soon)
	needed := !c.isOnTime(s, soon) && c.hearingFor(s, at) == h.machine.Next()
	if needed || !isClosed(h.first) { // which shows who has retired
		for _, height := range heights {
			h.wanted[height] = true
		}
	}
	if needed {
		c.beginFor(s)
	}
}

// goOn follows the end of a hearing. The next begins at once, if reads of a retired committee's time will need it.
func (c *Client) goOn(ended uint64) {
	h := c.hearings
	h.mu.Lock()
	defer h.mu.Unlock()
	if ended == 1 {
		close(h.first)
	}
	maps.DeleteFunc(h.wanted, func(height uint64, _ bool) bool {
		return !c.hasSuccessor(height) || c.hearingFor(subject{height: height}, h.clock.now()) < h.machine.Next()
	})
	if len(h.wanted) > 0 {
		c.begin(func(*source) bool { return false }, false)
	}
}

// beginFor also asks the servers whose questions are half spent.
// If they ran out one by one, each would begin a new wait. It needs the lock.
func (c *Client) beginFor(s subject) {
	at := c.hearings.clock.now().Add(c.span() / 2)
	c.begin(func(src *source) bool { return c.covering(src, s, at) == nil }, s.strict)
}

// begin opens a hearing, unless one is under way. It asks the servers that are due, have failed, or have had no
// question about a wanted height. For the others their last answer stands. It returns what is closed when all
// have answered or run out of time, or else nil. It needs the lock.
func (c *Client) begin(isDue func(*source) bool, strict bool) (heardAll <-chan struct{}) {
	h := c.hearings
	now := hearing.Now{Listened: c.clock.now(), Wall: h.clock.now()}
	number, ok := h.machine.Begin(now, c.servers)
	if !ok {
		return nil
	}
	wanted := slices.Sorted(maps.Keys(h.wanted))
	wanted = wanted[:min(len(wanted), spec.MostPins-mostNear)]
	for _, height := range wanted {
		delete(h.wanted, height)
	}
	var requests sync.WaitGroup
	common, heard := c.newQuestion(number, wanted), make(chan struct{})
	h.askedAt = now.Listened
	for server, src := range h.sources {
		lacks := func(height uint64) bool {
			return c.covering(src, subject{height: height, strict: strict}, now.Wall) == nil
		}
		if isNew := slices.ContainsFunc(wanted, lacks); isNew || isDue(src) || src.hasFailed() {
			q := new(*common)
			q.why, q.againAt = c.purposeOfQuestion(server, number), askAgainAt
			q.unanswered, q.underWay, q.putAt = true, true, q.began
			if len(c.servers) == 1 || (strict && src.hasFailed() && !isNew) { // the second is a repetition already
				q.againAt = nil
			}
			src.open, src.inTimeUntil = q, now.Listened+hearing.Wait
			c.noteAsked(src, q)
			requests.Go(func() { c.putAside(src, q, false) })
		} else if src.open == nil {
			h.machine.Answer(number, src.url, src.newest)
		}
	}
	over := sync.OnceFunc(func() { c.goOn(number) })
	timer := c.clock.afterFunc(hearing.Wait, over)
	go func() {
		requests.Wait()
		timer.stop()
		close(heard)
		over()
	}()
	h.wake()
	return heard
}

// ErrUnconfirmed is reported of a server for which a call is waiting, because too few have confirmed its answer.
var ErrUnconfirmed = errors.New("it has not confirmed the answer")

// verdict returns once a verified subject may leave the client.
func (c *Client) verdict(ctx context.Context, s subject) error {
	var why error
	w := waiter{c.calledAt(ctx), c.clock.now()}
	for toldOf := uint64(0); ; {
		c.hearings.mu.Lock()
		v, changed := c.judge(s, w), c.hearings.changed
		needed, number := c.hearings.machine.Needed(), c.hearings.machine.Next()
		c.hearings.mu.Unlock()
		if err := c.lineage.conflict(); err != nil || v.Outcome == hearing.Take {
			return err
		} else if v.Outcome == hearing.Unconfirmed && number > toldOf {
			toldOf, why = number, fmt.Errorf("%w; %d of %d servers have, and it takes %d or a pinned one",
				ErrUnconfirmed, len(v.Confirming), len(c.servers), needed)
			why = c.reportAllBut(v.Confirming, why)
		}
		over, stop := c.clock.after(v.Left)
		select {
		case <-changed:
		case <-over:
		case <-c.lineage.stopped:
		case <-ctx.Done():
		}
		stop()
		if ctx.Err() != nil {
			return slices.DeleteFunc(failures{ctx.Err(), why}, func(err error) bool { return err == nil })
		}
	}
}

func (c *Client) reportAllBut(spared []string, why error) (all failures) {
	for _, server := range c.servers {
		if fault := (&ServerError{redacted(server), why}); !slices.Contains(spared, server) {
			c.report(fault)
			all = append(all, fault)
		}
	}
	return all
}

// judge begins what hearing a subject needs. Unless the subject is taken, the verdict says when to judge it again.
// It needs the lock.
func (c *Client) judge(s subject, w waiter) hearing.Verdict {
	h := c.hearings
	now := hearing.Now{Listened: c.clock.now(), Wall: h.clock.now()}
	claim := hearing.Claim{Hurried: !s.strict}
	if s.height > 0 {
		claim.Fact = sealed(s.height, s.last)
	}
	if !c.needsPin(s) {
		claim.Naming = []spec.Hash{c.newestCommittee()}
	}
	onTime := c.isOnTime(s, 0)
	if onTime {
		h.machine.OnTimeUntil(now.Wall.Add(c.span()))
	} else {
		h.machine.OnTimeUntil(time.Time{})
		claim.Hearing = c.hearingFor(s, now.Wall)
	}
	if claim.Hearing == h.machine.Next() {
		h.wanted[s.height] = true
		c.beginFor(s)
	}
	v := h.machine.Judge(claim, now)
	if v.Outcome == hearing.Take && !onTime {
		if left, done := c.awaitUnheard(s, w, v.Confirming); !done {
			v.Outcome, v.Left = hearing.Waiting, left
		}
	}
	switch {
	case v.Outcome == hearing.Ask: // more heights were wanted than the last request could hold
		v.Left = 0
	case v.Outcome == hearing.Take && !onTime && h.isPaging(now.Listened):
		v.Outcome, v.Left = hearing.Waiting, hedge
	case v.Outcome == hearing.Take && s.height > 0:
		until := c.Due(c.lastRoundOf(s.height)).Add(c.span()) // the pin names the committee of the next block
		h.onTimeUntil, claim.Naming, s.strict = later(h.onTimeUntil, until), nil, true
		if c.isOnTime(s, 0) || (!onTime && h.machine.Suffice(h.machine.Judge(claim, now).Confirming)) {
			h.confirmedUntil = later(h.confirmedUntil, until)
		}
	case v.Outcome == hearing.Unconfirmed && v.Left > 0: // [Client.putAside] asks again
		v.Outcome = hearing.Waiting
	case v.Outcome == hearing.Unconfirmed:
		v.Left = h.askedAt + hearing.Patience - now.Listened
		if v.Left <= 0 {
			h.wanted[max(1, s.height)], v.Left = true, hearing.Wait
			c.begin(func(src *source) bool { return !slices.Contains(v.Confirming, src.url) }, s.strict)
		}
	}
	return v
}

// isPaging reports whether a lineage that came in time has still to be taken.
func (h *hearings) isPaging(now time.Duration) bool {
	return slices.ContainsFunc(h.sources, func(src *source) bool {
		return src.checking > 0 || (src.paging && now < src.inTimeUntil)
	})
}

// hearAll asks every server now, and returns when all have answered or run out of time.
func (c *Client) hearAll(ctx context.Context) {
	for {
		c.hearings.mu.Lock()
		c.hearings.wanted[1] = true // in a long halt, no server has a block of the present
		heard := c.begin(func(*source) bool { return true }, false)
		c.hearings.mu.Unlock()
		if heard != nil {
			delay.Until(ctx, heard)
			return
		} else if !delay.Sleep(ctx, hedge) { // another hearing is under way
			return
		}
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
