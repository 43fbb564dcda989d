// Package audit verifies a chain's history, or a range of it, trusting nothing
// but the genesis. Unlike a mirror, it repeats the members' own checks of every
// commitment, every encrypted share, and every renewal and motion. It repeats
// those of every claim too, except for its signature, which nobody keeps.
package audit

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// A Depth is how much of each epoch is checked. Each includes those before it.
type Depth int

const (
	Proofs      Depth = iota // seals, certificates and openings
	Transcripts              // the dealers' commitments, and the claims
	Shares                   // the encrypted shares
)

// A Source is history that is not yet believed. Seals, Openings and Claims return from
// one to count items.
type Source interface {
	Newest(ctx context.Context) (uint64, error)
	Seals(ctx context.Context, from, count uint64) ([]*spec.Seal, error)
	Openings(ctx context.Context, from, count uint64) ([]spec.Opening, error)
	Claims(ctx context.Context, from, count uint64) ([]*registry.Record, error)
	Commitments(ctx context.Context, epoch uint64) ([]byte, error)
	Shares(ctx context.Context, epoch uint64) (*spec.EncryptedShares, error)
}

// An Audit covers the rounds from First through Last.
type Audit struct {
	Chain       *spec.Chain
	Source      Source
	First, Last uint64
	Depth       Depth
	// Progress, if set, is told the round through which all is verified.
	Progress func(round uint64)
	// Signers, if set, counts those of the rounds' epochs.
	Signers *Signers
	// Bookmark, if set, lets the audit go on where an earlier run stopped. Its owner removes it after a verdict.
	Bookmark *Bookmark
}

// A batch is large enough that its fixed costs are a few percent.
// At 120 members it takes a core half a second for proofs, and otherwise six.
const (
	RoundsPerBatch      = 8192 // of proofs alone
	transcriptsPerBatch = 256  // epochs
	sharesPerBatch      = 64   // epochs
)

// Run returns nil if everything is valid. An error that wraps [spec.ErrInvalid]
// or [spec.ErrMalformed] names what is not; any other means that the source
// did not give what was needed.
func (a Audit) Run(ctx context.Context) error {
	a.Signers = cmp.Or(a.Signers, new(Signers))
	at, err := a.resume(ctx)
	if err != nil {
		return err
	}
	verify := func(ctx context.Context, first, last uint64) (*batch, error) {
		b, err := a.read(ctx, first, last)
		if err != nil {
			return nil, err
		}
		return b, a.check(b)
	}
	saves := rate.Sometimes{Interval: time.Second}
	err = a.eachBatch(ctx, at.Through+1, a.Last, verify, func(b *batch) error {
		if err := a.checkJoint(at.Seal, b); err != nil {
			return err
		}
		for _, e := range b.epochs {
			a.Signers.Add(a.Chain, e.Header, e.Certificate)
		}
		at.pass(b)
		if a.Bookmark != nil && b.last < a.Last { // and so it ends a block
			saves.Do(func() { a.Bookmark.save(at, a.Signers) })
		}
		if a.Progress != nil {
			a.Progress(b.last)
		}
		return nil
	})
	if remote, ok := a.Source.(Remote); ok && err == nil && at.Seal != nil {
		return remote.Confirm(ctx, at.Seal)
	}
	return err
}

// eachBatch cuts some rounds at the ends of blocks, for [InOrder].
func (a Audit) eachBatch(
	ctx context.Context, first, last uint64,
	work func(context.Context, uint64, uint64) (*batch, error), take func(*batch) error,
) error {
	if first > last {
		return nil
	}
	c := a.Chain
	epochs := [...]int{Proofs: RoundsPerBatch / c.RoundsPerEpoch, Transcripts: transcriptsPerBatch, Shares: sharesPerBatch}
	before, most := c.HeightOf(c.EpochOf(first))-1, uint64(epochs[a.Depth]/c.EpochsPerBlock)
	blocks := c.HeightOf(c.EpochOf(last)) - before
	size := BatchSize(blocks, most)
	return InOrder(ctx, int((blocks-1)/size+1), func(ctx context.Context, i int) (*batch, error) {
		before := before + uint64(i)*size
		return work(ctx, max(first, c.RoundsThrough(before)+1), min(last, c.RoundsThrough(before+size)))
	}, take)
}

// checkJoint ties a batch to the seal before it, which is nil at the audit's start.
func (a Audit) checkJoint(before *spec.Seal, b *batch) error {
	if before == nil {
		return nil
	}
	err := history.CheckLinks(a.Chain, b.height, &before.NextHeader, b.seals[:1])
	if err != nil || a.Depth == Proofs {
		return err
	}
	return a.checkRecord(b.height, b.records[0], before, b.seals[0].Epochs)
}
