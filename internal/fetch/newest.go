package fetch

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/upstream"
)

// CopyLineage stores the handovers that a server has and the store lacks.
func (f *Fetcher) CopyLineage(ctx context.Context, s *upstream.Server) error {
	return s.Lineage(ctx, f.Chain, f.admit(ctx, s))
}

func (f *Fetcher) admit(ctx context.Context, s *upstream.Server) func(*spec.Lineage) error {
	charge := f.Hearings.rereads.open(s.URL, f.Chain)
	return func(l *spec.Lineage) error {
		if err := f.Hearings.Admit(ctx, s.URL, l.Handovers); err != nil {
			return err
		}
		return charge(l.Handovers)
	}
}

// Following is [upstream.Following], and stores the lineage that it fetches.
func Following[T any](ctx context.Context, f *Fetcher, s *upstream.Server, fetch func() (T, error)) (T, error) {
	return upstream.Following(ctx, s, f.Chain, f.admit(ctx, s), fetch)
}

// Seal returns a server's seal of a height, unchecked. It waits so long for the seal to exist.
func (f *Fetcher) Seal(ctx context.Context, s *upstream.Server, height uint64, wait time.Duration) (*spec.Seal, error) {
	seals, err := Following(ctx, f, s, func() ([]*spec.Seal, error) { return s.Seals(ctx, f.Chain, height, 1, wait) })
	if err != nil {
		return nil, err
	}
	return seals[0], nil
}

// CheckSeal has the seal of a height confirmed, checks it, and returns what stores it, as [history.Checker.Check] does.
func (f *Fetcher) CheckSeal(ctx context.Context, height uint64, seal *spec.Seal) (put func() error, err error) {
	want := history.Want{Part: history.Seals, First: height, End: height + 1}
	a := &history.Answer{Want: want, First: height, Records: seal.Bytes()}
	if err := f.hear(ctx, a); err != nil {
		return nil, err
	}
	return f.checker.Check(a)
}

// CopyNewest stores a server's newest rounds, if those are beyond the store's head, and has
// [Fetcher.Run] fetch the block that its newest seal names. That takes the same few requests
// however much lies between, which becomes a hole. A server that overstates what it holds
// wastes only this call.
//
// A seal alone must not move the head. Colluders can make one while no honest member has
// certified the block after it, and a member whose head is at a block that it lacks cannot
// help to certify that block. An opening shows that honest members hold the block.
func (f *Fetcher) CopyNewest(ctx context.Context, s *upstream.Server) error {
	if err := f.CopyLineage(ctx, s); err != nil {
		return err
	}
	round, err := s.Newest(ctx, f.Chain, history.Openings)
	if err == nil && round > f.Store.Head().Round {
		err = f.copyLastRounds(ctx, s, round)
	}
	if errors.Is(err, history.ErrUnproved) { // the newest block will lead down to that round's seal
		return cmp.Or(f.expectNewestBlock(ctx, s), err)
	}
	if err != nil {
		return err
	}
	return f.expectNewestBlock(ctx, s)
}

func (f *Fetcher) expectNewestBlock(ctx context.Context, s *upstream.Server) error {
	height, err := s.Newest(ctx, f.Chain, history.Seals)
	if err != nil || height < max(1, f.KnownHeight()) {
		return err
	}
	_, _, err = f.checkedSeal(ctx, s, height)
	if err == nil {
		f.Expect(height + 1)
	}
	return err
}

// copyLastRounds stores a round with the seal of its block. The rounds before it in that
// block come too, so that a small lag leaves no hole.
func (f *Fetcher) copyLastRounds(ctx context.Context, s *upstream.Server, last uint64) error {
	c := f.Chain
	height := history.Seals.At(c, last)
	seal, putSeal, err := f.checkedSeal(ctx, s, height)
	if err != nil {
		return err
	}
	first := max(c.RoundsThrough(height-1), last-min(last, costly[history.Openings])) + 1
	first, records, err := s.Records(ctx, c, history.Want{Part: history.Openings, First: first, End: last + 1}, 0)
	if err != nil {
		return err
	}
	openings := history.ParseOpenings(records)
	sealed := func(epoch uint64) (spec.Epoch, error) { return seal.Epochs[epoch-c.FirstEpoch(height)], nil }
	if err := history.CheckOpenings(c, first, openings, sealed); err != nil {
		return err
	}
	if err := putSeal(); err != nil {
		return err
	}
	return history.Stored(f.Store.PutOpenings(first, openings...))
}

// checkedSeal returns the store's seal of a height, or else a server's, with what stores it.
func (f *Fetcher) checkedSeal(
	ctx context.Context, s *upstream.Server, height uint64,
) (seal *spec.Seal, put func() error, err error) {
	if seal, err := f.Store.Seal(height); err == nil {
		return seal, func() error { return nil }, nil
	}
	seal, err = f.Seal(ctx, s, height, 0)
	if err != nil {
		return nil, nil, err
	}
	put, err = f.CheckSeal(ctx, height, seal)
	return seal, put, err
}

// KnownHeight returns the newest height that is known to be certified.
func (f *Fetcher) KnownHeight() (height uint64) {
	f.locked(func() { height = max(f.Store.Head().Certified, f.machine.proved) })
	return height
}

// Follow is [Fetcher.Run], and also copies each server's newest state once.
// With [Guests] it copies it again while their leave to vote waits for that server.
func (f *Fetcher) Follow(ctx context.Context) error {
	return f.follow(ctx, func(*upstream.Server, error) {})
}

// follow tells observe how each try to copy a server's newest state has ended.
func (f *Fetcher) follow(ctx context.Context, observe func(*upstream.Server, error)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.Run(ctx) })
	copyFrom := func(ctx context.Context, s *upstream.Server) (again bool, err error) {
		return false, f.CopyNewest(ctx, s)
	}
	if f.Guests != nil {
		_ = f.Guests.load() // keepGuests reports a failure
		group.Go(func() error { f.keepGuests(ctx); return nil })
		copyFrom = f.visit
	}
	for _, s := range f.Servers {
		group.Go(func() error {
			for backoff := (delay.Backoff{Min: upstream.MinPause, Max: outageWait}); ; {
				again, err := copyFrom(ctx, s)
				if errors.As(err, new(history.StoreError)) {
					return err
				} else if err != nil && ctx.Err() == nil && !errors.Is(err, history.ErrUnproved) {
					f.Failed(s, err)
				}
				observe(s, err)
				pause := backoff.Next()
				if again {
					pause = min(pause, maxPause)
				}
				if (err == nil && !again) || !delay.Sleep(ctx, pause) {
					return nil
				}
			}
		})
	}
	return group.Wait()
}
