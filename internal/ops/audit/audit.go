// Package audit verifies a chain's history, or a range of it, trusting nothing
// but the genesis. Unlike a mirror, it repeats the members' own checks of every
// commitment, every encrypted share, and every renewal and motion. It repeats
// those of every claim too, except for its signature, which nobody keeps.
package audit

import (
	"context"
	"fmt"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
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
	var before *spec.Seal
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
		if err := a.checkClaims(ctx, height, before, seals); err != nil {
			return err
		}
		for _, e := range epochs {
			if a.Signers != nil {
				a.Signers.Add(c, e.Header, e.Certificate)
			}
		}
		first, before = last+1, seals[len(seals)-1]
		if a.Progress != nil {
			a.Progress(last)
		}
	}
	if remote, ok := a.Source.(Remote); ok && before != nil {
		return remote.Confirm(ctx, before)
	}
	return nil
}

// checkClaims checks the claims of the sealed blocks from a height on. The seal before is nil at the audit's start.
func (a Audit) checkClaims(ctx context.Context, height uint64, before *spec.Seal, seals []*spec.Seal) (err error) {
	if a.Depth == Proofs {
		return nil
	}
	var records []*registry.Record
	for i, seal := range seals {
		if len(records) == 0 {
			records, err = a.Source.Claims(ctx, height, uint64(len(seals)-i))
		}
		if err == nil {
			err = a.checkRecord(height, records[0], before, seal.Epochs)
		}
		if err != nil {
			return fmt.Errorf("the claims of height %d: %w", height, err)
		}
		height, records, before = height+1, records[1:], seal
	}
	return nil
}

func (a Audit) checkRecord(height uint64, r *registry.Record, before *spec.Seal, block []spec.Epoch) error {
	for _, e := range block {
		if err := r.Check(e.Header); err != nil {
			return err
		}
	}
	// A quorum that broke this chain of hashes could have stamps prove that a registered draw is void.
	if (height == 1 && r.Before != spec.Hash{}) || (before != nil && r.Before != before.Epochs[0].Header.Claims) {
		return fmt.Errorf("%w record of claims: it does not follow from the block before", spec.ErrInvalid)
	}
	return r.CheckIDs(a.Chain, height)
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
