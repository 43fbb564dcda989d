package history

import (
	"errors"
	"fmt"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// A retired quorum's keys may have been stolen, and can then certify other blocks of their own time. So their
// certificates do not suffice. A store takes their seals from the newest down, each only when it holds the block after
// it, whose first header hashes the seal. That links every block to one of the committee in office.

// ErrUnlinked reports a seal or block that only a committee with a successor has certified, and that no
// held block hashes. It may be true, and be taken later.
var ErrUnlinked = errors.New("no later block is held that proves it")

// successorWait is how long the sources have to show a later block, before one of a retired committee may become the
// newest in a store. A chain that has halted at its handover has no later block, and cannot go on without this one.
const successorWait = 5 * time.Second

// FirstSelfProvingSeal returns the height from which seals are certified by the newest committee.
func FirstSelfProvingSeal(c *spec.Chain) uint64 { return c.HandoverHeight() }

// A doubt is the wait for a block of one committee.
type doubt struct {
	awaited uint64 // the committee's number
	since   time.Time
}

// trustCertificate fails with [ErrUnlinked] unless a certificate at some height
// is proof enough, with no later block that hashes it. The caller holds k.joining.
func (k *Checker) trustCertificate(height uint64) error {
	signers, now := k.Chain.CommitteeOfHeight(height), time.Now()
	successor := k.Chain.Committee(signers.Number + 1)
	if successor == nil {
		return nil
	}
	if height >= k.Store.Head().Certified {
		if k.isAboutToTakeOffice(successor) {
			return nil
		}
		if newest := k.Chain.Newest().Number; k.doubt.awaited != newest {
			k.doubt = doubt{newest, now}
		}
		if now.Sub(k.doubt.since) >= successorWait {
			return nil
		}
	}
	return fmt.Errorf("the block at height %d is of a retired committee: %w", height, ErrUnlinked)
}

// isAboutToTakeOffice reports whether the clock lies between a committee's handover and its first round.
// A clock that is earlier than any handover can be made is wrong, and shows nothing.
// Nor does any clock once that committee has certified a block, since it may have stood still with its machine.
func (k *Checker) isAboutToTakeOffice(next *spec.Committee) bool {
	c, now := k.Chain, time.Now()
	if c.HasSeenCertify(next) {
		return false
	}
	if k.Now != nil {
		now = k.Now()
	}
	lookahead := time.Duration(c.Committee(next.Number-1).LookaheadMS) * time.Millisecond
	left := c.Due(c.FirstRound(next.Since)).Sub(now)
	return left > 0 && left <= lookahead+3*time.Duration(c.RoundsThrough(1))*c.Period()
}
