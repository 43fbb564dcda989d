package client

import (
	"context"
	"iter"
	"time"

	"tallyglass.example/tallyglass/beacon"
)

// lead is how long before its due time a round is first asked for. A clock
// that is slow by less than this delays nothing.
const lead = 20 * time.Second

// Wait returns a round as soon as it exists. It outlasts halts of the beacon
// and failures of every server, until ctx ends.
func (c *Client) Wait(ctx context.Context, round uint64) (*beacon.Round, error) {
	if err := c.checkNumber(round); err != nil {
		return nil, err
	}
	q := c.roundQuery(round)
	q.due = c.Due(round)
	// Short naps, because timers stand still while a laptop sleeps.
	for early := q.due.Sub(c.now()); early > lead; early = q.due.Sub(c.now()) {
		if err := sleep(ctx, min(early-lead, lead)); err != nil {
			return nil, q.failure(failures{err}, nil, nil)
		}
	}
	return ask(ctx, c, q)
}

// Watch yields every round in order, with no gap or repeat, starting at from.
// If from is 0, it starts at the round that is due by the clock. Like
// [Client.Wait], it outlasts every failure: when ctx ends, it yields one error
// and stops. After a halt the overdue rounds come late; [beacon.Round.Due] tells.
func (c *Client) Watch(ctx context.Context, from uint64) iter.Seq2[*beacon.Round, error] {
	return func(yield func(*beacon.Round, error) bool) {
		next := from
		if next == 0 {
			next = max(1, c.RoundAt(c.now()))
		}
		for ; ; next++ {
			r, err := c.Wait(ctx, next)
			if !yield(r, err) || err != nil {
				return
			}
		}
	}
}
