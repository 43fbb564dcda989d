// Package audit verifies a chain's history, or a range of it, trusting nothing
// but the genesis. Unlike a mirror, it repeats the members' own checks of every
// commitment, every encrypted share, and every renewal and motion.
package audit

import (
	"context"
	"fmt"

	"tallyglass.example/tallyglass/internal/mirror/upstream"
	"tallyglass.example/tallyglass/internal/spec"
)

// A Depth is how much of each epoch is checked. Each includes those before it.
type Depth int

const (
	Proofs      Depth = iota // seals, certificates and openings
	Transcripts              // the dealers' commitments
	Shares                   // the encrypted shares
)

// A Source is history that is not yet believed. Seals and Openings return from
// one to count items.
type Source interface {
	Newest(ctx context.Context) (uint64, error)
	Seals(ctx context.Context, from, count uint64) ([]*spec.Seal, error)
	Openings(ctx context.Context, from, count uint64) ([]spec.Opening, error)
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
}

// sealsPerStep are asked for at once. A source may give fewer.
const sealsPerStep = 256

// Run returns nil if everything is valid. An error that wraps [spec.ErrInvalid]
// or [spec.ErrMalformed] names what is not; any other means that the source
// did not give what was needed.
func (a Audit) Run(ctx context.Context) error {
	c := a.Chain
	step := uint64(sealsPerStep)
	if a.Depth > Proofs { // far slower, so take less between reports
		step = max(1, 64/uint64(c.EpochsPerBlock))
	}
	var pin *spec.Header
	for first := a.First; first <= a.Last; {
		height := c.HeightOf(c.EpochOf(first))
		seals, err := a.Source.Seals(ctx, height, min(step, c.HeightOf(c.EpochOf(a.Last))-height+1))
		if err != nil {
			return fmt.Errorf("the seal of height %d: %w", height, err)
		}
		if err := upstream.CheckSeals(ctx, c, height, pin, seals); err != nil {
			return err
		}
		var epochs []spec.Epoch
		for _, seal := range seals {
			epochs, pin = append(epochs, seal.Epochs...), &seal.NextHeader
		}
		last := min(a.Last, c.FirstRound(pin.Epoch)-1)
		epochs = epochs[c.EpochOf(first)-c.FirstEpoch(height) : c.EpochOf(last)-c.FirstEpoch(height)+1]
		if err := a.checkRounds(ctx, first, last, epochs); err != nil {
			return err
		}
		if err := upstream.Each(ctx, len(epochs), func(i int) error { return a.checkEpoch(ctx, epochs[i]) }); err != nil {
			return err
		}
		first = last + 1
		if a.Progress != nil {
			a.Progress(last)
		}
	}
	return nil
}

func (a Audit) checkRounds(ctx context.Context, first, last uint64, epochs []spec.Epoch) error {
	sealed := func(epoch uint64) (spec.Epoch, error) { return epochs[epoch-epochs[0].Header.Epoch], nil }
	for first <= last {
		openings, err := a.Source.Openings(ctx, first, last-first+1)
		if err != nil {
			return fmt.Errorf("round %d: %w", first, err)
		}
		// A batch does not say which opening is wrong, so halve it until one is left.
		failure := upstream.CheckOpenings(ctx, a.Chain, first, openings, sealed)
		for failure != nil && len(openings) > 1 {
			half := len(openings) / 2
			if upstream.CheckOpenings(ctx, a.Chain, first, openings[:half], sealed) != nil {
				openings = openings[:half]
			} else {
				first, openings = first+uint64(half), openings[half:]
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		} else if failure != nil {
			return fmt.Errorf("%w round %d: its opening does not open V", spec.ErrInvalid, first)
		}
		first += uint64(len(openings))
	}
	return nil
}

func (a Audit) checkEpoch(ctx context.Context, e spec.Epoch) error {
	// A mirror takes the word of the pinning quorum for this, but clients check it.
	err := a.Chain.CheckCertificate(e.Header, e.Certificate)
	if err == nil && e.Header.NextCommittee != e.Header.Committee { // and all readers take the quorum's word for these
		changes := a.Chain.CommitteeAt(e.Header.Epoch + 1).Changes()
		_, err = a.Chain.CommitteeAt(e.Header.Epoch).Next(a.Chain.HeightOf(e.Header.Epoch), changes)
	}
	if err == nil && a.Depth == Transcripts {
		var commitments []byte
		commitments, err = a.Source.Commitments(ctx, e.Header.Epoch)
		if err == nil {
			err = a.Chain.CheckCommitments(e.Header, commitments)
		}
	} else if err == nil && a.Depth == Shares {
		var shares *spec.EncryptedShares
		shares, err = a.Source.Shares(ctx, e.Header.Epoch)
		if err == nil {
			err = a.Chain.CheckShares(e.Header, shares)
		}
	}
	if err != nil {
		return fmt.Errorf("epoch %d: %w", e.Header.Epoch, err)
	}
	return nil
}
