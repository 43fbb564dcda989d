// Package secrecy says until when a user may count on a round's value being unknown to everybody.
package secrecy

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tallyglass.example/tallyglass/beacon"
)

// SlowClock is by how much the user's clock may be slow.
const SlowClock = 2 * time.Second

// ErrTooLate reports a round whose value somebody may know.
var ErrTooLate = errors.New("too late")

// Until returns the time by the user's clock from which somebody may know a round's value.
// Colluders can learn it one period before it is due, whether or not the beacon then publishes it.
func Until(chain *beacon.Chain, round uint64) time.Time {
	return chain.Due(round).Add(-chain.Period() - SlowClock)
}

// FirstAfter returns the first round that is still secret at a time.
func FirstAfter(chain *beacon.Chain, t time.Time) uint64 {
	return chain.RoundAt(t.Add(chain.Period()+SlowClock)) + 1
}

// CheckClock refuses a round that may be known at a time.
func CheckClock(chain *beacon.Chain, round uint64, t time.Time) error {
	if until := Until(chain, round); !t.Before(until) {
		return fmt.Errorf("%w: round %d is due at %s, and counts as secret only until %v before that", ErrTooLate,
			round, chain.Due(round).Format(beacon.TimeLayout), chain.Due(round).Sub(until))
	}
	return nil
}

// A Beacon is the part of a client that [Check] needs.
type Beacon interface {
	Chain() *beacon.Chain
	Latest(context.Context) (*beacon.Round, error)
}

// Check refuses a round that may have been known when it was called. The clock decides, since in a halt
// colluders may know rounds that no server has. The latest round can only show that the clock is slow.
func Check(ctx context.Context, b Beacon, round uint64) error {
	called := time.Now()
	if err := CheckClock(b.Chain(), round, called); err != nil {
		return err
	}
	latest, err := latestOf(ctx, b)
	if err != nil {
		return err
	}
	// The wait for the answer is not taken off in full, or a server could hide a slow clock by answering late.
	proven := latest.Due.Add(-min(time.Since(called), SlowClock))
	if err := CheckClock(b.Chain(), round, proven); err != nil {
		return fmt.Errorf("%w; round %d is out already, so check this machine's clock", err, latest.Number)
	}
	lag, err := lagOf(ctx, b)
	if err != nil {
		return err
	}
	return checkSlowClock(b.Chain(), round, called, lag)
}

// Next returns the first round that stays secret for a time. It reads the clock only after the servers have answered.
func Next(ctx context.Context, b Beacon, notice time.Duration) (uint64, error) {
	latest, err := latestOf(ctx, b)
	if err != nil {
		return 0, err
	}
	early := time.Until(latest.Due)
	lag, err := lagOf(ctx, b)
	if err != nil {
		return 0, err
	}
	now := time.Now()
	round := FirstAfter(b.Chain(), now.Add(notice))
	return round, checkSlowClock(b.Chain(), round, now, max(early, lag))
}

func latestOf(ctx context.Context, b Beacon) (*beacon.Round, error) {
	latest, err := b.Latest(ctx)
	if err != nil {
		return nil, fmt.Errorf("cannot check this machine's clock against the beacon: %w", err)
	}
	return latest, nil
}

// lagOf asks all of a client's servers. A user's own kind of beacon has only its latest round to give.
func lagOf(ctx context.Context, b Beacon) (lag time.Duration, _ error) {
	if c, ok := b.(interface {
		ClockLag(context.Context) time.Duration
	}); ok {
		lag = c.ClockLag(ctx)
	}
	return lag, ctx.Err()
}

func checkSlowClock(chain *beacon.Chain, round uint64, t time.Time, lag time.Duration) error {
	if err := CheckClock(chain, round, t.Add(lag)); err != nil {
		return fmt.Errorf("%w; this machine's clock is at least %v slow", err, lag.Round(time.Millisecond))
	}
	return nil
}
