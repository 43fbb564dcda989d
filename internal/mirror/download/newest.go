package download

import (
	"context"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/internal/mirror/upstream"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

// CopyNewest stores a server's newest round, if that is beyond the store's head, and has
// [Copier.Fill] fetch the block that its newest seal names. That takes the same few requests
// however much lies between, which becomes a hole. A server that overstates what it holds
// wastes only this call.
//
// A seal alone must not move the head. Colluders can make one while no honest member has
// certified the block after it, and a member whose head is at a block that it lacks cannot
// help to certify that block. An opening shows that honest members hold the block.
func (c *Copier) CopyNewest(ctx context.Context, s *upstream.Server) error {
	if err := c.CopyLineage(ctx, s); err != nil {
		return err
	}
	holdings, err := s.Holdings(ctx, c.Chain)
	if err != nil {
		return err
	}
	if rounds := holdings[store.Openings]; len(rounds) > 0 && rounds[len(rounds)-1].End > c.Store.Head().Round+1 {
		if err := c.copyLastRounds(ctx, s, rounds[len(rounds)-1]); err != nil {
			return err
		}
	}
	if seals := holdings[store.Seals]; len(seals) > 0 && seals[len(seals)-1].End > max(1, c.knownHeight()) {
		height := seals[len(seals)-1].End - 1
		if _, err := c.checkedSeal(ctx, s, height); err != nil {
			return err
		}
		c.expectTip(height + 1)
	}
	return nil
}

// copyLastRounds stores those rounds of a span that lie in its last block, with that block's
// seal. More than the last round come, so that a small lag leaves no hole.
func (c *Copier) copyLastRounds(ctx context.Context, s *upstream.Server, rounds store.Span) error {
	height := c.Chain.HeightOf(c.Chain.EpochOf(rounds.End - 1))
	seal, err := c.checkedSeal(ctx, s, height)
	if err != nil {
		return err
	}
	most, _ := pieceSize(c.Chain, store.Openings)
	rounds.First = max(rounds.First, c.Chain.RoundsThrough(height-1)+1, rounds.End-min(most, rounds.End))
	p, err := c.fetch(ctx, s, store.Openings, rounds)
	if err != nil {
		return err
	}
	sealed := func(epoch uint64) (spec.Epoch, error) { return seal.Epochs[epoch-c.Chain.FirstEpoch(height)], nil }
	if err := upstream.CheckOpenings(ctx, c.Chain, p.first, p.openings, sealed); err != nil {
		return err
	}
	if err := c.Store.PutSeals(seal); err != nil {
		return Stored(err)
	}
	return c.put([]piece{p})
}

// checkedSeal returns the store's seal of a height, or else a server's. It stores nothing.
func (c *Copier) checkedSeal(ctx context.Context, s *upstream.Server, height uint64) (*spec.Seal, error) {
	if seal, err := c.Store.Seal(height); err == nil {
		return seal, nil
	}
	p, err := c.fetch(ctx, s, store.Seals, store.Span{First: height, End: height + 1})
	if err != nil {
		return nil, err
	}
	return p.seals[0], c.check(ctx, []piece{p})
}

// knownHeight returns the newest height that is known to be certified.
func (c *Copier) knownHeight() uint64 { return max(c.Store.Head().Certified, c.expected.Load()) }

// PutSeals checks the seals from a height on, and returns once the store holds
// them. [Copier.Fill] must be running.
//
// A seal names the block after it, and the chain can go on only with that block.
// So the last seal waits to be stored together with that block, unless its rounds
// are about to be needed. If every member then loses everything, a mirror still
// holds a state from which they can go on.
func (c *Copier) PutSeals(ctx context.Context, from uint64, seals []*spec.Seal) error {
	if err := c.checkSeals(from, c.pinned(from), seals); err != nil {
		return err
	}
	last := len(seals) - 1
	if err := c.Store.PutSeals(seals[:last]...); err != nil {
		return Stored(err)
	}
	height := from + uint64(last)
	c.expectTip(height + 1)
	for {
		head := c.Store.Head()
		if head.Sealed >= height || head.Round+sealLead > c.Chain.RoundsThrough(height-1) {
			return Stored(c.Store.PutSeals(seals[last]))
		}
		select {
		case <-head.Changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// sealLead is how many rounds before its first a seal is stored at the latest.
const sealLead = 2

func (c *Copier) expectTip(height uint64) {
	for known := c.expected.Load(); known < height && !c.expected.CompareAndSwap(known, height); {
		known = c.expected.Load()
	}
	select {
	case c.wakeTip <- struct{}{}:
	default:
	}
}

// A tipTask keeps the block after the newest seal, and its shares. No reader
// needs them yet, but that seal names the block, so members cannot go on without it.
type tipTask struct {
	*Copier
	server int // to ask first
}

// lacksNewest reports whether the store lacks the newest block that is known to be certified.
func (c *Copier) lacksNewest() bool {
	return c.knownHeight() > c.Store.Head().Certified || c.lacksTip()
}

// lacksTip reports whether the store lacks the block at its own head, or some of its shares, or its claims.
func (c *Copier) lacksTip() bool {
	tip, _ := c.Store.Tip()
	if len(tip) == 0 {
		return true
	}
	if _, err := c.Store.Claims(c.Chain.HeightOf(tip[0].Header.Epoch)); err != nil {
		return true
	}
	epochs := []store.Span{{First: tip[0].Header.Epoch, End: tip[0].Header.Epoch + uint64(len(tip))}}
	return len(store.Intersect(epochs, c.Store.Missing(store.Commitments))) > 0 ||
		len(store.Intersect(epochs, c.Store.Missing(store.Shares))) > 0
}

// pending returns every height whose block would be a gain, since the newest may be withheld.
func (t *tipTask) pending() []store.Span {
	heights := store.Span{First: max(1, t.Store.Head().Certified), End: max(1, t.knownHeight()) + 1}
	if !t.lacksTip() {
		heights.First++
	}
	if heights.Empty() {
		return nil
	}
	return []store.Span{heights}
}

func (t *tipTask) woken() <-chan struct{} { return t.wakeTip }

type block struct {
	epochs []spec.Epoch
	seals  []*spec.Seal // that of the block before, unless there is none or the store holds it
	shares []*spec.EncryptedShares
	claims *registry.Record
}

func (t *tipTask) step(ctx context.Context, heights []store.Span) error {
	sealed := t.Store.Held(store.Seals)
	tip, winner, err := first(ctx, t.Copier, t.server, func(ctx context.Context, s *upstream.Server) (block, error) {
		return t.fetchTip(ctx, s, heights[0].First, sealed)
	}, t.checkTip)
	if err != nil {
		return err
	}
	t.server = winner
	if err := t.Store.PutShares(tip.shares...); err != nil {
		return Stored(err)
	}
	if err := t.Store.PutClaims(t.Chain.HeightOf(tip.epochs[0].Header.Epoch), tip.claims); err != nil {
		return Stored(err)
	}
	return Stored(t.Store.PutTip(tip.epochs, tip.seals...))
}

// fetchTip returns a server's tip, if that is of a height or later. sealed are
// the seals that need not be fetched.
func (c *Copier) fetchTip(ctx context.Context, s *upstream.Server, height uint64, sealed []store.Span) (block, error) {
	var claims *registry.Record
	epochs, err := following(ctx, c, s, func() (epochs []spec.Epoch, err error) {
		epochs, claims, err = s.Tip(ctx, c.Chain)
		return epochs, err
	})
	if err != nil {
		return block{}, err
	} else if epochs[0].Header.Epoch < c.Chain.FirstEpoch(height) {
		return block{}, errLacks
	}
	var seals []*spec.Seal
	before := c.Chain.HeightOf(epochs[0].Header.Epoch) - 1
	if before > 0 && !slices.ContainsFunc(sealed, func(s store.Span) bool { return s.Has(before) }) {
		seals, err = c.Seals(ctx, s, store.Span{First: before, End: before + 1}, 0)
		if err != nil {
			return block{}, err
		}
	}
	shares := make([]*spec.EncryptedShares, len(epochs))
	err = each(ctx, requestsAtOnce, len(epochs), func(ctx context.Context, i int) (err error) {
		shares[i], err = s.Shares(ctx, c.Chain, epochs[i].Header.Epoch)
		return err
	})
	return block{epochs, seals, shares, claims}, err
}

func (c *Copier) checkTip(tip block) error {
	if err := c.Chain.CheckBlock(tip.epochs); err != nil {
		return err
	}
	first := tip.epochs[0].Header
	height := c.Chain.HeightOf(first.Epoch)
	pin := c.pinned(height)
	if tip.seals != nil {
		if err := c.checkSeals(height-1, c.pinned(height-1), tip.seals); err != nil {
			return err
		}
		pin = &tip.seals[0].NextHeader
	}
	if pin != nil && *pin != first {
		return fmt.Errorf("%w tip: it is not the block that the newest seal names", spec.ErrInvalid)
	}
	for i, e := range tip.epochs {
		if err := checkShares(e.Header, tip.shares[i]); err != nil {
			return err
		}
	}
	return tip.claims.Check(first)
}
