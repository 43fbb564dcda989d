package reveal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/background"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// This file reads an epoch from the store and decrypts this member's shares, before its rounds are due.

// A preparation is the work on one epoch. It yields nil if the epoch has to be fetched first, and later the epoch.
type preparation struct {
	number uint64
	result chan Epoch
	cancel context.CancelFunc
	ready  Epoch // if it is waiting for the machine of a later committee
}

var errNoSeat = errors.New("this member holds no keys of that epoch's committee")

// startPreparing abandons the last preparation, which a skip ahead may have left waiting.
func (s *Service) startPreparing(ctx context.Context, g *errgroup.Group, last preparation, number uint64) preparation {
	if last.cancel != nil {
		last.cancel()
	}
	ctx, cancel := context.WithCancel(ctx)
	p := preparation{number: number, result: make(chan Epoch, 2), cancel: cancel}
	g.Go(func() error { return s.prepare(ctx, p) })
	return p
}

// prepare waits until the store holds an epoch's seal and shares.
func (s *Service) prepare(ctx context.Context, p preparation) error {
	for told := false; ; {
		head := s.Store.Head()
		if head.Sealed >= s.Chain.HeightOf(p.number) {
			if !told && !s.awaitTurn(ctx, p.number) {
				return nil
			}
			e, err := s.loadInTime(p.number)
			if err == nil {
				p.result <- e
				return nil
			}
			if !lacking(err) {
				return fmt.Errorf("preparing epoch %d: %w", p.number, err)
			}
			if !told {
				p.result <- nil
				told = true
			}
		}
		if !delay.Until(ctx, head.Changed) {
			return nil
		}
	}
}

// awaitTurn has members prepare an epoch one after another, since all want it at the same moment, and
// some may share a machine. It uses at most a quarter of the time that is left. It is false if ctx ends.
func (s *Service) awaitTurn(ctx context.Context, epoch uint64) bool {
	seat := s.Roster.SeatIn(s.Chain.CommitteeAt(epoch))
	if seat == nil {
		return true
	}
	spread := min(s.timeToPrepare(epoch)/4, time.Duration(s.Chain.RoundsPerEpoch)*s.Chain.Period())
	wait := spread * time.Duration(seat.Self) / time.Duration(seat.Size())
	// In steps, so that a clock that jumps ahead is noticed.
	for step := s.Chain.Period(); wait > 0 && s.timeToPrepare(epoch) > 2*spread; wait -= step {
		if !delay.Sleep(ctx, min(wait, step)) {
			return false
		}
	}
	return true
}

// timeToPrepare lasts until a period before an epoch is due.
func (s *Service) timeToPrepare(epoch uint64) time.Duration {
	return s.Chain.Due(s.Chain.FirstRound(epoch) - 1).Sub(s.Now())
}

// lacking reports whether a read failed only because the member lacks the record, or what it needs to use it.
func lacking(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrMissing) ||
		errors.Is(err, errNoSeat) || errors.Is(err, spec.ErrUnknownCommittee)
}

// loadInTime works in the background for as long as there is time.
func (s *Service) loadInTime(number uint64) (Epoch, error) {
	return s.load(number, s.Next()-1, s.timeToPrepare(number))
}

// load prepares an epoch's rounds after opened. It reads first, so that a hole costs no thread.
// If the background has not finished within wait, it starts again at the usual priority. On
// a busy machine, background work can stand behind the check of a block for many seconds.
func (s *Service) load(number, opened uint64, wait time.Duration) (Epoch, error) {
	sealed, err := s.Store.Epoch(number)
	if err != nil {
		return nil, err
	}
	committee, err := s.Chain.CommitteeOf(sealed.Header)
	if err != nil {
		return nil, err
	}
	seat := s.Roster.SeatIn(committee)
	if seat == nil {
		return nil, errNoSeat
	}
	shares, err := s.Store.Shares(number)
	if err != nil {
		return nil, err
	}
	set := dealing.Set{Commitments: shares.Commitments, Shares: shares.Encrypted}
	prepare := func() (Epoch, error) { return Prepare(committee, sealed, set, seat.Self, seat.Keys.Decryption, opened) }
	if wait <= 0 {
		return prepare()
	}
	var e Epoch
	done := make(chan error, 1)
	go func() {
		time.Sleep(offpeak.Delay(s.Chain.Params, s.Now())) // an epoch is wanted just as a round has opened
		done <- background.Each(1, func(int) (err error) {
			e, err = prepare()
			return err
		})
	}()
	select {
	case err := <-done:
		return e, err
	case <-time.After(wait):
		return prepare()
	}
}
