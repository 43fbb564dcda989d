package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// This file keeps retired keys from forging a relay's past. A mirror links each old seal by hashes to the one after it.
// A relay lacks those, so it asks whether a majority holds the same. Failing that, it reads the seals between.

// stretch is how many heights share one anchor, and how many seals are read at a time.
const stretch = 256

// An anchor is the hash of a block's first header, which is known to be the true one. It fixes all blocks before.
type anchor struct {
	height uint64
	header spec.Hash
}

// anchors outlast the tiles that they came from. Five years have about 10,000.
type anchors struct {
	mu      sync.Mutex
	highest map[uint64]anchor // of each stretch
}

func (all *anchors) add(a anchor) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.highest == nil {
		all.highest = map[uint64]anchor{}
	}
	if a.height > all.highest[a.height/stretch].height {
		all.highest[a.height/stretch] = a
	}
}

// nearest returns the lowest anchor that is not below a height, or other if that is lower. Either may be zero.
func (all *anchors) nearest(height uint64, other anchor) anchor {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, a := range all.highest {
		if a.height >= height && (other.height == 0 || a.height < other.height) {
			other = a
		}
	}
	return other
}

func (p *past) anchorOf(first spec.Header) anchor {
	return anchor{p.Chain.HeightOf(first.Epoch), first.Hash()}
}

// anchorAt notes and returns the anchor of a block whose seal is held. It is zero if that is not.
func (p *past) anchorAt(height uint64) (a anchor) {
	if seal, err := p.store.Seal(height); err == nil {
		a = p.anchorOf(seal.Epochs[0].Header)
		p.anchors.add(a)
	}
	return a
}

// anchorAbove returns the nearest anchor at or above a height, or zero.
func (p *past) anchorAbove(height uint64) anchor {
	var held anchor
	above := []store.Span{{First: height, End: history.Endless}}
	if seals := store.Intersect(above, p.store.Held(store.Seals)); len(seals) > 0 {
		held = p.anchorAt(seals[0].First)
	}
	return p.anchors.nearest(height, held)
}

// confirm returns nil once the first header of an old block is known to be the true one.
// A hearing is cheaper than linking, and so has a lead.
func (p *past) confirm(ctx context.Context, first spec.Epoch) error {
	var hearingErr error
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heard := make(chan struct{})
	go func() {
		defer close(heard)
		hearingErr = p.hear(ctx, first)
		if hearingErr == nil || history.IsLie(hearingErr) {
			cancel()
		}
	}()
	delay.SleepUnless(heard, 2*hearing.Wait)
	err := p.link(ctx, p.anchorOf(first.Header))
	if err == nil || errors.Is(err, errOtherBlock) {
		return err
	}
	<-heard
	return hearingErr
}

// hear needs a majority or the pin where retired keys could have forged a header, even while the relay is on time.
func (p *past) hear(ctx context.Context, first spec.Epoch) error {
	retired := func() bool { return first.Header.Committee != p.Chain.Newest().ID() }
	if !retired() {
		if err := p.fetcher.Hearings.Confirm(ctx, first, true); err != nil {
			return err
		}
	}
	if retired() { // which that hearing may have shown
		if held, err := p.fetcher.Hearings.Hear(ctx, &first); !held {
			return cmp.Or(err, fetch.ErrUnconfirmed)
		}
		p.anchors.add(p.anchorOf(first.Header))
	}
	return nil
}

var errOtherBlock = fmt.Errorf("%w seal: it does not lead to the block that is confirmed", spec.ErrInvalid)

// link follows the hashes from the nearest anchor down to a claimed one. It leaves anchors on its way, so a
// walk that runs out of time goes on from there when it is next needed.
func (p *past) link(ctx context.Context, claimed anchor) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	at := step{p.anchorAbove(claimed.height), int(p.quick.Load())}
	if at.height == 0 {
		return errors.New("no later block is confirmed yet")
	}
	for at.height > claimed.height {
		from := at
		want := history.Want{Part: history.Seals, First: max(claimed.height+stretch, at.height) - stretch, End: at.height}
		var err error
		at, err = share(ctx, &p.fetches, fmt.Sprint(want), func() (step, error) { return p.descend(ctx, from, want) })
		if err != nil {
			return err
		}
	}
	if at.anchor != claimed {
		return errOtherBlock
	}
	return nil
}

// A step is how far a walk has come, and which holder it will ask first.
type step struct {
	anchor
	holder int
}

// descend reads some of the seals just below an anchor. Their hashes prove them, so it checks no signature.
func (p *past) descend(ctx context.Context, from step, want history.Want) (to step, err error) {
	to.holder, err = p.fetch(ctx, want, from.holder, func(_ context.Context, a *history.Answer) error {
		records, err := a.Split(p.Chain)
		if err != nil {
			return err
		}
		seals, err := history.ParseSeals(p.Chain, records)
		if err != nil {
			return err
		}
		to.anchor = from.anchor
		for _, seal := range slices.Backward(seals) {
			if p.anchorOf(seal.NextHeader) != to.anchor {
				return fmt.Errorf("%w seal: it does not lead to the block at height %d", spec.ErrInvalid, to.height)
			} else if err := p.Chain.CheckLinks(seal); err != nil {
				return err
			}
			to.anchor = p.anchorOf(seal.Epochs[0].Header)
			p.anchors.add(to.anchor)
		}
		return nil
	})
	return to, err
}
