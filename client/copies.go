package client

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
)

// A feed brings only a round's number and opening. This file builds the round from such a copy and
// its seal, and keeps the newest rounds at hand.

// A gate has places for the copies that are being checked. False copies keep theirs for so long that a feed causes
// one failed pairing a period. With two places, a mirror that has just been mended need not wait.
type gate chan struct{}

// An origin says where a copy has come from.
type origin struct {
	server string
	leased bool // it was in a datagram
}

// takeCopy verifies a mirror's copy, and leaves its round in the feed. A round has one opening, so the first
// copy that verifies wins, and later ones are only compared. If the seal is missing, that mirror must give it.
func (c *Client) takeCopy(ctx context.Context, from origin, pairing gate, given spec.Copy) error {
	if c.feed.hasCopy(given) {
		return nil
	} else if c.checkNumber(given.Number) != nil {
		return fmt.Errorf("%w copy: no round has its number", beacon.ErrInvalid)
	}
	select {
	case pairing <- struct{}{}:
	case <-ctx.Done():
		return unavailable(context.Cause(ctx))
	}
	r, err := c.open(ctx, from, given)
	if err != nil && ctx.Err() == nil {
		time.AfterFunc(time.Duration(cap(pairing))*c.chain.Period(), func() { <-pairing })
		return err
	}
	<-pairing
	if err != nil {
		return err
	} else if r.Number > c.RoundAt(c.now())+1 {
		c.feed.clockWasSlow.Store(true)
	}
	c.feed.noteCopy(r, given)
	return nil
}

func (c *Client) open(ctx context.Context, from origin, given spec.Copy) (*beacon.Round, error) {
	seal, err := c.sealForCopy(ctx, from, given.Number)
	if err != nil {
		return nil, err
	}
	r, err := seal.Open(given.Number, given.Opening)
	if err != nil && seal.server != from.server {
		// The seal may be the false one, if retired keys have made it. This server's then ends the client in a conflict.
		go c.fetchSeal(purpose{oneOff: true}.attach(context.Background()), from.server, c.heightOf(given.Number))
	}
	return r, err
}

// fetchCopies reads rounds from one mirror, beside its feed. That finds a stream that is stuck, or mends a lease.
func (c *Client) fetchCopies(mirror int, from uint64, count int) {
	for round := from; round < from+uint64(count); round++ {
		if round == from || c.feed.streamed(round) == nil {
			go c.fetchCopy(mirror, round)
		}
	}
}

func (c *Client) fetchCopy(mirror int, round uint64) {
	ctx := purpose{oneOff: true}.attach(context.Background())
	body, err := c.fetch(ctx, c.servers[mirror], fmt.Sprint("/v1/rounds/", round), maxRound)
	var doc claim
	if err != nil || json.Unmarshal(body, &doc) != nil || len(doc.Proof.Opening) != len(spec.Opening{}) {
		return
	}
	given := spec.Copy{Number: round, Opening: spec.Opening(doc.Proof.Opening)}
	if c.takeCopy(ctx, origin{server: c.servers[mirror]}, c.feed.mirrors[mirror].pairing, given) == nil {
		c.feed.mu.Lock()
		defer c.feed.mu.Unlock()
		c.feed.noteFetched(mirror)
	}
}

func (f *feed) hasCopy(given spec.Copy) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.copies[given.Number%keptRounds] == given
}

func (f *feed) noteCopy(r *beacon.Round, given spec.Copy) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.copies[r.Number%keptRounds], f.copiedAt = given, f.clock.now()
	if r.Number >= f.next { // a later round that a lease has brought must not keep this one from its waiters
		f.recent[r.Number%keptRounds] = *r
	}
	f.keep(r)
}

// note remembers a verified round that a read has brought.
func (f *feed) note(r *beacon.Round) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.Number > f.recent[r.Number%keptRounds].Number {
		f.keep(r)
	}
}

func (f *feed) keep(r *beacon.Round) {
	if slot := &f.recent[r.Number%keptRounds]; r.Number > slot.Number {
		*slot = *r
	}
	if f.awaited[r.Number] > 0 {
		f.neededAt = f.clock.now()
	}
	if r.Number > f.head {
		f.head, f.last = r.Number, *r
	}
	if r.Number == f.head || f.copies[r.Number%keptRounds].Number == r.Number {
		f.wake()
	}
}

func (f *feed) wake() {
	close(f.arrived)
	f.arrived = make(chan struct{})
}

// nextCopy returns a channel that is closed when a feed is next the first to give a round, or sooner.
func (f *feed) nextCopy() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.arrived
}

// held returns a round if it is at hand, and otherwise nil.
func (f *feed) held(round uint64) *beacon.Round {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.atHand(round)
}

func (f *feed) atHand(round uint64) *beacon.Round {
	if r := f.recent[round%keptRounds]; r.Number == round {
		return &r
	}
	return nil
}

// streamed returns a round if a feed has given it and it is at hand, and otherwise nil.
func (f *feed) streamed(round uint64) *beacon.Round {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.copies[round%keptRounds].Number != round {
		return nil
	}
	return f.atHand(round)
}

// newest returns the newest round seen, whose number is 0 if there is none.
func (f *feed) newest() beacon.Round {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.last
}
