package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/spec"
)

// A pin is the certified header that follows a block. It names the block's last header, which fixes the values, and
// its certificates, which fix the bytes. This file holds the pins that servers show against what is verified.

// A heardBlock is what has been shown of one height.
type heardBlock struct {
	last      spec.Hash         // as the first proof had it, or zero
	pinned    []spec.Hash       // the different hashes of its certificates that have been proved
	seals     []*sealText       // one for each of those, if the client has had it
	unchecked map[string][]byte // by server; most agree with the seal, and so need no check once that has come
	usedAt    time.Time
}

func sealed(height uint64, last spec.Hash) hearing.Fact {
	return hearing.Fact{Topic: hearing.Topic{Kind: hearing.Sealed, Number: height}, Value: last}
}

// block needs the lock.
func (c *Client) block(height uint64) *heardBlock {
	h, now := c.hearings, c.hearings.clock.now()
	if now.Sub(h.sweptAt) > c.span() {
		// The present's pins may have come before a long pause, and are what would catch a thief after it.
		present := c.heightOf(c.feed.newest().Number)
		maps.DeleteFunc(h.blocks, func(at uint64, b *heardBlock) bool {
			return now.Sub(b.usedAt) > 4*c.span() && (at < present || at > present+mostNear)
		})
		h.machine.Forget(func(topic hearing.Topic) bool { return h.blocks[topic.Number] == nil })
		h.sweptAt = now
	}
	if h.blocks[height] == nil {
		h.blocks[height] = &heardBlock{unchecked: map[string][]byte{}}
	}
	h.blocks[height].usedAt = now
	return h.blocks[height]
}

// notePin takes a server's word. It needs the lock.
func (c *Client) notePin(server string, height uint64, pin []byte) {
	if len(pin) > spec.HeaderSize && len(pin) <= 2*spec.HeaderSize {
		c.block(height).unchecked[server] = pin
		c.checkPins(height)
	}
}

// prove takes a verified pin, and stops the client if it is of a second block at its height. It needs the lock.
func (c *Client) prove(server string, height uint64, pin spec.Header) {
	b := c.block(height)
	if b.last == (spec.Hash{}) {
		b.last = pin.Previous
	} else if b.last != pin.Previous {
		c.lineage.stop(fmt.Errorf("%w: a committee's keys have sealed two versions of rounds %d to %d",
			ErrConflict, c.lastRoundOf(height-1)+1, c.lastRoundOf(height)))
	}
	if !slices.Contains(b.pinned, pin.Certificates) {
		b.pinned = append(b.pinned, pin.Certificates)
	}
	c.hearings.machine.Prove(server, sealed(height, pin.Previous))
}

// checkPins holds the servers' pins to a block that has been proved. It needs the lock.
func (c *Client) checkPins(height uint64) {
	b := c.block(height)
	if b.last == (spec.Hash{}) {
		return
	}
	for server, encoded := range b.unchecked {
		pin, err := spec.ParseHeader(encoded[:spec.HeaderSize])
		agrees := err == nil && pin.Previous == b.last && slices.Contains(b.pinned, pin.Certificates)
		if agrees || c.chain.VerifyPin(height, encoded) == nil {
			c.prove(server, height, pin)
			continue
		}
		for _, other := range c.hearings.blocks { // so that a liar costs one check for each answer
			delete(other.unchecked, server)
		}
	}
	clear(b.unchecked)
}

// noteProved takes the pin of a seal or stamp that a server has given, and that has been verified.
func (c *Client) noteProved(server string, height uint64, pin spec.Header, seal *sealText) {
	c.hearings.mu.Lock()
	defer c.hearings.mu.Unlock()
	c.hearings.hasHearsay = c.hearings.hasHearsay || server == nobody
	c.prove(server, height, pin)
	c.checkPins(height)
	b := c.block(height)
	isSame := func(known *sealText) bool { return known.pin.Certificates == pin.Certificates }
	if seal != nil && !slices.ContainsFunc(b.seals, isSame) {
		b.seals = append(b.seals, seal)
	}
	c.hearings.wake()
}

// findSeal returns a verified seal of a height that passes a test. It fetches one only if the client has had none.
func (c *Client) findSeal(ctx context.Context, height uint64, fits func(*sealText) bool) (*sealText, error) {
	if held := c.heldSeal(c.lastRoundOf(height)); held != nil && fits(held.sealText) {
		c.noteProved(held.server, height, held.pin, held.sealText)
		return held.sealText, nil
	}
	c.hearings.mu.Lock()
	seals := slices.Clone(c.block(height).seals)
	c.hearings.mu.Unlock()
	if at := slices.IndexFunc(seals, fits); at >= 0 {
		return seals[at], nil
	}
	seal, err := c.askForSeal(ctx, c.lastRoundOf(height), nil, fits)
	if all, ok := errors.AsType[failures](err); ok {
		return nil, all.withoutNotYet() // since a round that rests on it exists
	} else if err != nil {
		return nil, err
	}
	return seal.sealText, nil
}

// verdictOnRound says whether a verified round may be returned, and gives it the certificate that the chain has kept.
func (c *Client) verdictOnRound(ctx context.Context, r *beacon.Round) error {
	return c.settle(ctx, r, c.isStrict(ctx, r.Number))
}

// Confirm returns a round of this client's once it is fit to decide a draw: over half of the servers, or a pinned one,
// must hold its block. The round that a stamp names is given only so, but a ticket's may be a later one.
func (c *Client) Confirm(ctx context.Context, r *beacon.Round) (*beacon.Round, error) {
	confirmed := *r
	if err := c.settle(ctx, &confirmed, true); err != nil {
		return nil, fmt.Errorf("cannot confirm round %d: %w", r.Number, err)
	}
	return &confirmed, nil
}

func (c *Client) settle(ctx context.Context, r *beacon.Round, strict bool) error {
	height, epoch, given := c.heightOf(r.Number), c.chain.EpochOf(r.Number), r.Certificate()
	seal, err := c.findSeal(ctx, height, func(s *sealText) bool { return bytes.Equal(s.certificateOf(epoch), given) })
	if err != nil {
		return err
	}
	if err := c.verdict(ctx, subject{height, seal.pin.Previous, strict}); err != nil {
		return err
	}
	kept, err := c.keptSeal(ctx, height, seal, strict)
	if err != nil || kept.pin.Certificates == seal.pin.Certificates {
		return err
	}
	settled, err := c.chain.VerifyRoundBytes(append(bytes.TrimSuffix(r.Bytes(), given), kept.certificateOf(epoch)...))
	if err == nil {
		*r = *settled
	}
	return err
}

// isDisputed reports whether the chain may have kept other certificates of a seal's headers. Retired keys can pin such,
// and so can a resume, which replaces a seal that the client may hold already. So that is no conflict.
func (c *Client) isDisputed(height uint64, seal *sealText) bool {
	refutes := func(next *sealText) bool { return next.before != seal.pin.Certificates }
	if next := c.heldSeal(c.lastRoundOf(height + 1)); next != nil && refutes(next.sealText) {
		return true
	}
	c.hearings.mu.Lock()
	defer c.hearings.mu.Unlock()
	if next := c.hearings.blocks[height+1]; next != nil && slices.ContainsFunc(next.seals, refutes) {
		return true
	}
	return len(c.block(height).pinned) > 1 && c.hasSuccessor(height)
}

// keptSeal returns a seal unless it is disputed. The next block's first header then says which the chain has kept,
// once that is confirmed.
func (c *Client) keptSeal(ctx context.Context, height uint64, seal *sealText, strict bool) (*sealText, error) {
	if !c.isDisputed(height, seal) {
		return seal, nil
	}
	c.expect(strict, 0, height+1)
	next, err := c.findSeal(ctx, height+1, func(*sealText) bool { return true })
	if err != nil {
		return nil, fmt.Errorf("its block has two seals, and the next must say which counts: %w", err)
	}
	if err := c.verdict(ctx, subject{height + 1, next.pin.Previous, strict}); err != nil {
		return nil, err
	}
	return c.findSeal(ctx, height, func(s *sealText) bool { return s.pin.Certificates == next.before })
}

// pinOf returns the second header of a verified stamp, which begins with its block's last.
func pinOf(s *beacon.Stamp) spec.Header {
	pin, _ := spec.ParseHeader(s.Bytes()[spec.HeaderSize:][:spec.HeaderSize])
	return pin
}

// verdictOnStamp says whether a verified stamp may be returned. The round that it names will need as much.
func (c *Client) verdictOnStamp(ctx context.Context, s *beacon.Stamp) error {
	if err := c.verdict(ctx, subject{c.heightOf(s.Through), pinOf(s).Previous, true}); err != nil {
		return err
	}
	c.hearings.mu.Lock()
	defer c.hearings.mu.Unlock()
	if s.Round > 0 {
		c.hearings.drawn[s.Round] = true
	}
	return nil
}

type watchingKey struct{}

// isStrict reports whether a round must wait for K, as one that may decide a draw does. A watch must not stall.
func (c *Client) isStrict(ctx context.Context, round uint64) bool {
	c.hearings.mu.Lock()
	defer c.hearings.mu.Unlock()
	return c.strict || (c.hearings.drawn[round] && ctx.Value(watchingKey{}) == nil)
}
