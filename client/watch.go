package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// Wait returns a round as soon as it exists. It outlasts halts of the beacon
// and failures of every server, until ctx ends or there is an [ErrConflict].
func (c *Client) Wait(ctx context.Context, round uint64) (*beacon.Round, error) {
	if err := c.checkNumber(round); err != nil {
		return nil, err
	}
	ctx = c.withCall(ctx)
	// The clock only picks what to try first. If it is wrong, the other way still gives the round.
	read := c.isBetterRead(round)
	c.feed.noteWait(round)
	if !read || round >= c.oldestCurrent() {
		c.staying.Store(true)
	}
	if !read {
		c.expect(false, 0, 0)
	}
	backoff := delay.Backoff{Min: hedge, Max: 2 * time.Second}
	var readFailure failures
	for ; ctx.Err() == nil && c.lineage.conflict() == nil; read = true {
		if read {
			r, err := c.getOrHear(ctx, round)
			if err == nil {
				return r, nil
			}
			readFailure, _ = errors.AsType[failures](err)
		}
		if r := c.hear(ctx, round); r != nil && ctx.Err() == nil {
			err := c.verdictOnRound(ctx, r)
			if err == nil {
				return r, nil
			}
			readFailure, _ = errors.AsType[failures](err)
		}
		if read { // the round exists, but servers will not give it
			longest := backoff.Next()
			delay.Sleep(ctx, between(longest/2, longest)) // so that a crowd does not come back all at once
		}
	}
	why := append(failures{cmp.Or(c.lineage.conflict(), ctx.Err())}, c.feed.failures()...)
	if len(why) == 1 || errors.Is(readFailure, ErrUnconfirmed) {
		why = append(why, slices.DeleteFunc(readFailure, func(err error) bool { return err == ctx.Err() })...)
	}
	return nil, fmt.Errorf("cannot get round %d: %w", round, why.unconfirmed())
}

// isBetterRead reports whether a round should be out, and is not among the next that the streams will give.
func (c *Client) isBetterRead(round uint64) bool {
	return c.now().After(c.Due(round).Add(deliveryTime)) && !c.feed.covers(round)
}

// hear waits for the streams to give a round. It returns nil if the round must be read after all,
// as when it falls due while they are replaying the past for another caller.
func (c *Client) hear(ctx context.Context, round uint64) *beacon.Round {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		height, lead := c.heightOf(round), between(hearing.Patience, hearing.Patience+c.span()/15)
		for {
			left := c.Due(round).Sub(c.now())
			pause := min(left-lead, time.Minute) // the clock may jump meanwhile
			if pause <= 0 {
				pause = hedge
				// This goes on through a halt, so that its end waits for no hearing. But on leases
				// each would cost a handshake with every mirror, so a single one is held when the halt is over.
				if !c.feed.restsOnLeases() || !c.feed.seemsHalted(round) {
					c.expect(c.isStrict(ctx, round), hearing.Patience+hedge, height)
				}
			}
			if untilLate := left + deliveryTime + time.Millisecond; untilLate > 0 {
				pause = min(pause, untilLate)
			}
			if !delay.Sleep(ctx, pause) || (c.isBetterRead(round) && !c.feed.awaits(round)) || c.mayBeArchived(round) {
				return
			}
		}
	}()
	return c.feed.await(ctx, round)
}

// getOrHear is [Client.Get], but once that is slow, the streams may give the round as well.
func (c *Client) getOrHear(ctx context.Context, round uint64) (*beacon.Round, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heard := make(chan *beacon.Round, 1)
	go func() {
		if !delay.Sleep(ctx, 2*hedge) {
			return
		} else if r := c.feed.await(ctx, round); r != nil && c.verdictOnRound(ctx, r) == nil {
			heard <- r
			cancel()
		}
	}()
	r, err := c.get(ctx, round, nil)
	if err != nil && len(heard) > 0 {
		return <-heard, nil
	}
	return r, err
}

// between returns a random duration from least to most.
func between(least, most time.Duration) time.Duration { return least + rand.N(most-least+1) }

// Watch yields every round in order, with no gap or repeat, starting at from.
// If from is 0, it starts at the round that is due by the clock. Like
// [Client.Wait], it outlasts every failure: when ctx ends, it yields one error
// and stops. A slow loop delays nobody else. After a halt the overdue rounds
// come late; [beacon.Round.Due] tells.
func (c *Client) Watch(ctx context.Context, from uint64) iter.Seq2[*beacon.Round, error] {
	return func(yield func(*beacon.Round, error) bool) {
		ctx, next := context.WithValue(c.withCall(ctx), watchingKey{}, true), from
		if next == 0 {
			next = max(1, c.RoundAt(c.now()))
		}
		for batchAt := next; ; {
			c.expectFrom(next)
			r, err := c.Wait(ctx, next)
			if !yield(r, err) || err != nil {
				return
			}
			next++
			present := max(c.RoundAt(c.now()), c.feed.newest().Number)
			if next < batchAt || present < next+nearRounds || c.feed.makesBatchNeedless(next) {
				continue
			}
			// A short batch means that the servers are behind too, or busy. Ranges
			// cost them more than single rounds, so do not ask again at once.
			batchAt = next + batch
			for _, shared := range c.batch(ctx, next) {
				r := new(*shared)
				// The loop may be slow, and a conflict may have shown since.
				if ctx.Err() != nil || c.verdictOnRound(ctx, r) != nil {
					break
				}
				next++
				if !yield(r, nil) {
					return
				}
			}
		}
	}
}

// expectFrom has one hearing serve many blocks of a watch that is behind, and has it begin before
// they are needed. A silent server would otherwise hold up each block.
func (c *Client) expectFrom(round uint64) {
	present := c.heightOf(max(c.RoundAt(c.now()), c.feed.newest().Number))
	for _, ahead := range []uint64{0, 2 * batch} {
		if first := c.heightOf(round + ahead); c.checkNumber(round) == nil && first < present {
			c.expect(false, 0, heightsFrom(first, min(present, first+2*batch))...)
		}
	}
}

const (
	// batch is how many rounds a watch that is far behind asks for at a time.
	batch = 64
	// batchTimeout lets every server be asked, before the watch goes on a round at a time.
	batchTimeout = hedge + earlyWait
)

// batch returns what it can quickly get of the rounds that start at from. The newest have no tile yet.
func (c *Client) batch(ctx context.Context, from uint64) []*beacon.Round {
	if rounds := c.fromTile(ctx, from, true); len(rounds) > 0 {
		return rounds
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer c.clock.afterFunc(batchTimeout, cancel).stop()
	rounds, _ := ask(ctx, c, query[[]*beacon.Round]{
		path: fmt.Sprintf("/v1/rounds?from=%d&count=%d", from, batch), limit: batch * maxRound, round: from,
		tiled: true, tolerable: isLack, // no caller hears of it
		check: func(ctx context.Context, server string, body []byte) (rounds []*beacon.Round, err error) {
			var documents []json.RawMessage
			if json.Unmarshal(body, &documents) != nil || len(documents) == 0 || len(documents) > batch {
				return nil, fmt.Errorf("%w range of rounds", beacon.ErrMalformed)
			}
			for i, document := range documents {
				if err := c.screenRound(ctx, server, from+uint64(i), document); err != nil {
					return nil, err
				}
			}
			for _, document := range documents {
				r, err := c.verifyRound(document)
				if err := cmp.Or(err, ctx.Err()); err != nil {
					return nil, err
				}
				rounds = append(rounds, r)
			}
			return rounds, nil
		}})
	return rounds
}
