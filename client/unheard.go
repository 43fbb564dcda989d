package client

import (
	"context"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/hearing"
)

// An answer covers later calls, but a failure or a silence does not: its server may be back, and able to refute
// a forgery. This file says when a subject may go on without the servers that have not been heard on it.

// lastWord is the time for an answer, if a question is put again as the wait for it ends.
const lastWord = 200 * time.Millisecond

type calledAtKey struct{}

// withCall notes when a call has begun, unless it is part of another.
func (c *Client) withCall(ctx context.Context) context.Context {
	return context.WithValue(ctx, calledAtKey{}, c.calledAt(ctx))
}

func (c *Client) calledAt(ctx context.Context) time.Duration {
	if at, ok := ctx.Value(calledAtKey{}).(time.Duration); ok {
		return at
	}
	return c.clock.now()
}

// A waiter says when a subject's call began, and since when the subject has waited, by the listening clock.
type waiter struct{ calledAt, since time.Duration }

// deadline returns when the last request for a question has had its time. No call spends the whole limit twice.
func (q *question) deadline(limit, calledAt time.Duration) time.Duration {
	if over := q.began + limit; min(q.putAt, calledAt) < over+lastWord {
		return min(q.putAt+limit, max(over, q.putAt)+lastWord)
	}
	return q.putAt + limit
}

// isStale reports whether an unanswered question was given up well before a call that lacks K.
func (q *question) isStale(calledAt time.Duration) bool {
	givenUpAt := q.deadline(hearing.Patience, calledAt)
	if !q.underWay {
		givenUpAt = min(givenUpAt, q.failedAt)
	}
	return givenUpAt+hedge < calledAt
}

// awaitUnheard is for a subject that the machine would take. It asks again where that is needed,
// and says when to judge again, unless every server has been heard or had its time. It needs the lock.
func (c *Client) awaitUnheard(s subject, w waiter, confirming []string) (left time.Duration, done bool) {
	h := c.hearings
	if openedAt, open := c.feed.openSince(); open && s.height+1 >= c.heightOf(c.feed.newest().Number) {
		w = waiter{min(w.calledAt, openedAt), min(w.since, openedAt)} // feeds dial lost servers again, and ask them
	}
	var waits []time.Duration
	at, confirmed := h.clock.now(), h.machine.Suffice(confirming)
	for _, src := range h.sources {
		asked := slices.DeleteFunc(slices.Clone(src.asked), func(q *question) bool { return !c.covers(q, s, at) })
		if len(c.servers) == 1 || slices.Contains(confirming, src.url) ||
			slices.ContainsFunc(asked, func(q *question) bool { return !q.unanswered }) {
			continue
		}
		if wait, excused := c.excuse(src, asked, w, confirmed); !excused {
			waits = append(waits, wait)
		}
	}
	if len(waits) > 0 {
		return slices.Min(waits), false
	}
	return 0, true
}

// excuse reports whether a server that has answered none of some questions has had its time. It needs the lock.
func (c *Client) excuse(src *source, asked []*question, w waiter, confirmed bool) (time.Duration, bool) {
	now, limit := c.clock.now(), hearing.Wait
	if !confirmed { // a thief may be all that the client hears, so after a break the whole wait begins anew
		limit = hearing.Patience
		isStale := func(q *question) bool { return q.isStale(w.calledAt) }
		src.asked = slices.DeleteFunc(src.asked, func(q *question) bool { return slices.Contains(asked, q) && isStale(q) })
		asked = slices.DeleteFunc(asked, isStale)
	}
	hasHadItsTime := func(q *question) bool {
		if q.underWay {
			return now >= q.deadline(limit, w.calledAt)
		}
		stands := hedge // or a busy reader would do nothing but dial a dead server
		if !confirmed {
			stands = min(hedge, q.failedAt-q.putAt)
		}
		return q.failedAt >= min(q.began, w.since)+limit && q.failedAt+stands >= w.since
	}
	if len(asked) == 0 {
		return 0, false
	}
	for _, q := range slices.Backward(asked) {
		if hasHadItsTime(q) && confirmed && q.hasHung() {
			return c.excuseSilence(src, q, w)
		} else if hasHadItsTime(q) {
			return 0, true
		}
	}
	q := asked[0]
	if left := q.began + limit - now; left > 0 {
		return left, false
	}
	c.putAgain(src, q)
	return q.deadline(limit, w.calledAt) - now, false
}

// hasHung is for a question that has had its time.
func (q *question) hasHung() bool { return q.underWay || q.failedAt > q.putAt+hearing.Wait }

// excuseSilence doubles a request that has had its time, since it may be lost though its server is back. A call waits
// for that unless the server has been asked without a break, or a busy reader would do little but wait.
// It needs the lock.
func (c *Client) excuseSilence(src *source, q *question, w waiter) (time.Duration, bool) {
	now, over := c.clock.now(), max(q.deadline(hearing.Wait, w.calledAt), q.doubledAt+hearing.Wait)
	if over < w.since {
		q.doubledAt, q.standsUntil, over = now, over+hedge, now+hearing.Wait
		if now <= q.standsUntil {
			q.standsUntil = over
		}
		src.inTimeUntil = max(src.inTimeUntil, over)
		go c.putAside(src, q, true)
	}
	return over - now, now >= over || w.calledAt <= q.standsUntil
}
