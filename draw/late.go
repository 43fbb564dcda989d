package draw

import (
	"time"

	"tallyglass.example/tallyglass/beacon"
)

// IsLate reports whether a verified stamp's plan reached the chain only after its closing time, as a lotto's does.
// The stamp then does not show that the ID is older. It is false for no stamp.
func IsLate(chain *beacon.Chain, stamp *beacon.Stamp) bool {
	return stamp != nil && ClosedBefore(chain, stamp, 0, 0)
}

// ClosedBefore reports whether a stamp proves that its draw had closed so long ago. A block is begun no sooner than one
// lookahead before its first round, and even a slow clock measures the time that has passed. The lookahead
// is the caller's earlier one, since a motion may have changed the chain's meanwhile.
func ClosedBefore(chain *beacon.Chain, stamp *beacon.Stamp, lookahead, ago time.Duration) bool {
	first := stamp.Through - chain.RoundsPerBlock() + 1
	begun := chain.Due(first).Add(-max(lookahead, chain.Lookahead()))
	return begun.Add(-ago).After(chain.Due(chain.EarliestRound(stamp.ID)))
}
