package client

import (
	"context"
	"math"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// A retired quorum's keys can forge rounds for a client that has missed their handover. So no answer leaves
// unless every server has had its chance to show one. Either of two things gives a server that chance:
//
//   - It was asked for its lineage within the notice that a handover gives. A server holds a handover before it serves
//     the first round of the old committee's last block. So if it shows none, the committee has a block still to serve.
//   - It has given a round at most one epoch before the answer's. That round's header names the next epoch's committee.
//     This counts only while the client follows the server without a break. In one, that committee may have retired.
//
// By the second, a client that follows a server's stream need not ask it more than once a day.

const (
	// The notice is a block. The least keeps a toy chain's clients from doing nothing but compare,
	// and the most has a server that failed asked again soon.
	leastNotice, mostNotice = 8 * time.Second, time.Minute
	// compareEvery is how often a server is asked though its rounds agree.
	compareEvery = 24 * time.Hour
	// pageWait is how long a slow server may hold answers up, for each page of the lineage. It is what the bound
	// of a second for a new client's read leaves. What the server says later still counts.
	pageWait       = 3 * hedge
	compareTimeout = 2 * timeout
	// noRound stands for an answer that no round of a server can cover, such as a stamp.
	noRound = math.MaxUint64
)

// A witness is what the client knows of one server's lineage.
type witness struct {
	askedAt moment        // when the newest comparison began that answers no longer wait for
	asking  chan struct{} // is closed at that point of the comparison that is under way, if there is one
	gave    uint64        // the newest round that it has streamed or called its latest
	heardAt moment        // until when it has been followed since a comparison, with no break as long as the notice
	agreed  uint64        // the newest handover that it has shown in a comparison, or else [lineage.given]
}

func (c *Client) notice() time.Duration {
	return min(max(leastNotice, time.Duration(c.chain.RoundsPerBlock())*c.chain.Period()), mostNotice)
}

// covers reports whether a server need not be asked, before an answer about a round leaves at some time.
func (c *Client) covers(w *witness, round uint64, at moment) bool {
	lasts := c.notice()
	if w.gave > 0 && c.chain.EpochOf(max(1, round)) <= c.chain.EpochOf(w.gave)+1 && w.heardAt.within(lasts, at) {
		lasts = compareEvery
	}
	return w.askedAt.within(lasts, at)
}

// A moment is a time by the machine's clocks and by the one from [WithClock]. The caller's may be set
// back or stand still, so it can make a comparison older, but never younger.
type moment struct{ machine, caller time.Time }

// within reports whether a moment is set, and is less than some time before another.
func (m moment) within(d time.Duration, later moment) bool {
	return m != moment{} && max(age(m.machine, later.machine), age(m.caller, later.caller)) < d
}

// momentIn returns the moment that is some time from now.
func (c *Client) momentIn(d time.Duration) moment { return moment{time.Now().Add(d), c.now().Add(d)} }

// age returns how long ago something was. It reads both of the machine's
// clocks, since one stands still while the machine sleeps, and the other can be set back.
func age(then, now time.Time) time.Duration { return max(now.Sub(then), now.Round(0).Sub(then)) }

// witness returns a server's record. The caller holds the lock.
func (l *lineage) witness(server string) *witness {
	if l.witnesses[server] == nil {
		l.witnesses[server] = &witness{agreed: l.given}
	}
	return l.witnesses[server]
}

// noteFollowed takes a round that a server has streamed or called its latest, or 0 if its stream lacks the client's
// next. Other reads will not do, since they may be of the past. Screening is check enough: a liar excuses only itself.
func (c *Client) noteFollowed(server string, round uint64) {
	now := c.momentIn(0)
	c.lineage.mu.Lock()
	defer c.lineage.mu.Unlock()
	w := c.lineage.witness(server)
	w.gave = max(w.gave, round)
	if w.heardAt.within(c.notice(), now) || w.askedAt.within(c.notice(), now) {
		w.heardAt = now
	}
}

// compareIfDue is [Client.compareAhead] for the newest round.
func (c *Client) compareIfDue(staying bool) { c.compareAhead(c.feed.newest().Number, staying) }

// compareAhead asks the servers that will soon cease to cover a round, so that a client in steady use never waits for
// them. Only a call does this, so an unused client sends nothing. staying says that it is about to open streams.
func (c *Client) compareAhead(round uint64, staying bool) {
	if c.chain == nil {
		return
	}
	c.lineage.mu.Lock()
	defer c.lineage.mu.Unlock()
	c.compareUncovered(round, c.momentIn(time.Duration(c.lineage.margin*float64(c.notice()))), staying)
}

// compareBefore begins what comparisons a round needs shortly before it is due, unless stop is called sooner.
func (c *Client) compareBefore(round uint64) (stop func() bool) {
	lead := between(c.notice()/10, c.notice()/6) // which is within every client's margin
	return time.AfterFunc(c.Due(round).Sub(c.now())-lead, func() {
		c.compareAhead(round, false)
		c.compareBlock(c.blockOf(round), c.notice()/2)
	}).Stop
}

// compareUncovered sees to it that every server is being asked which does not cover a round at some time. It
// returns what to wait for, or nil if all cover it. The caller holds the lineage's lock.
func (c *Client) compareUncovered(round uint64, at moment, staying bool) (pending <-chan struct{}) {
	var due []string
	for _, server := range c.servers {
		if w := c.lineage.witness(server); c.covers(w, round, at) {
			continue
		} else if w.asking != nil {
			pending = w.asking
		} else {
			due = append(due, server)
		}
	}
	if len(due) > 0 {
		pending, _ = c.compare(due, staying)
	}
	return pending
}

// compare asks servers for their lineages in the background. One channel is closed when the prompt
// ones have been heard, and the other when all have answered or failed. The caller holds the lineage's lock.
func (c *Client) compare(servers []string, staying bool) (heardPrompt, heardAll <-chan struct{}) {
	l, now, prompt, all := c.lineage, c.momentIn(0), make(chan struct{}), make(chan struct{})
	kept, known := map[string]purpose{}, len(c.chain.Committees())
	if !l.begun {
		l.begun, prompt = true, l.first
		known = int(l.given) + 1 // Dial may have taken more from one server, and the others must repeat that
		why := purpose{needed: fromTheStart()}
		if staying { // from then on, its streams ask, and need the connections
			why.settled = l.first
		}
		first, _ := c.feed.pick(nil, false)
		second, _ := c.feed.pick([]int{first}, false)
		kept[c.servers[first]], kept[c.servers[second]] = why, why // the client will use these connections again
	}
	var asking sync.WaitGroup
	for _, server := range servers {
		why, ok := kept[server]
		why.oneOff = !ok
		l.witness(server).asking = prompt
		asking.Go(func() {
			ctx, cancel := context.WithCancel(why.attach(context.Background()))
			defer cancel()
			defer c.clock.afterFunc(compareTimeout, cancel).stop()
			_, _ = c.compareWith(ctx, server) // a conflict stops the client, and nothing else can be helped
		})
	}
	go func() {
		asking.Wait()
		close(all)
	}()
	go func() {
		c.awaitPromptServers(all, known)
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, server := range servers {
			w := l.witness(server)
			w.askedAt = now // even if a later comparison has begun, since calls of Committees may overlap without end
			if w.asking == prompt {
				w.asking = nil
			}
		}
		close(prompt)
	}()
	return prompt, all
}

// compareWith asks a server for all that has followed the handover on which it last agreed. The client's newest may
// be a forger's. Asked for that one, an honest server would have to be asked again, and would have only half its time.
func (c *Client) compareWith(ctx context.Context, server string) (reading, error) {
	l := c.lineage
	l.mu.Lock()
	w := l.witness(server)
	from := w.agreed
	l.mu.Unlock()
	read, err := c.learnFrom(ctx, server, c.chain, from, false)
	newest := uint64(len(c.chain.Committees()) - 1)
	l.mu.Lock()
	defer l.mu.Unlock()
	w.agreed = max(w.agreed, min(read.through, newest))
	return read, err
}

// needsComparison reports whether half the notice has passed since a server was asked.
func (c *Client) needsComparison(server string) bool {
	c.lineage.mu.Lock()
	defer c.lineage.mu.Unlock()
	return !c.covers(c.lineage.witness(server), noRound, c.momentIn(c.notice()/2))
}

// compareOnStream is compareWith on a stream's connection, which spares a crowd the handshakes of a comparison.
// It stands for one only if the server has shown its whole lineage.
func (c *Client) compareOnStream(ctx context.Context, server string) error {
	began := c.momentIn(0)
	read, err := c.compareWith(ctx, server)
	c.lineage.mu.Lock()
	defer c.lineage.mu.Unlock()
	if w := c.lineage.witness(server); err == nil && read.whole && began.machine.After(w.askedAt.machine) {
		w.askedAt = began
	}
	return err
}

// awaitPromptServers returns once every server that is prompt has had its lineage checked. Only pages that have been
// proved since so many committees were known make that time longer, so a server that holds no key cannot draw it out.
func (c *Client) awaitPromptServers(heardAll <-chan struct{}, known int) {
	const fullPage = spec.MaxLineageSize / 4 // the JSON of a page is at least this long, unless it is the last
	pages := func() int {
		all := len(c.chain.Committees())
		return len(c.chain.Lineage()) * (all - known) / max(1, all-1) / fullPage
	}
	for waited := 0; waited == 0 || waited <= pages(); waited++ {
		over, stop := c.clock.after(pageWait)
		select {
		case <-heardAll:
			stop()
			return
		case <-over:
		}
		// The pages that came in time are checked first, however long a forger's makes that take.
		c.lineage.verifying <- struct{}{}
		<-c.lineage.verifying
	}
}

// verdict is [Client.verdictOn] for a round that the client has seen.
func (c *Client) verdict(ctx context.Context) error { return c.verdictOn(ctx, c.feed.newest().Number) }

// verdictOn says whether a verified answer about a round may be returned, once every server covers it.
// Every answer passes through it.
func (c *Client) verdictOn(ctx context.Context, round uint64) error {
	for {
		c.lineage.mu.Lock()
		pending := c.compareUncovered(round, c.momentIn(0), false)
		c.lineage.mu.Unlock()
		if pending == nil {
			return c.lineage.conflict()
		}
		select {
		case <-pending: // and look again, since it may have begun before the machine slept
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
