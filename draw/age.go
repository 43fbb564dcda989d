package draw

import (
	"time"

	"tallyglass.example/tallyglass/beacon"
)

// An Age says what the chain shows of how old an ID is.
type Age struct {
	// Announced is when the chain held the ID, if it has an announcement from before its closing time.
	Announced time.Time
	// Late reports that it has none, and that its plan came only after that time. A player must then vouch for it.
	Late bool
}

// AgeOf takes the verified stamps of a draw and of its announcement. Either may be nil.
func AgeOf(chain *beacon.Chain, stamp, announcement *beacon.Stamp) Age {
	announced := announcedAt(chain, stamp, announcement)
	return Age{announced, announced.IsZero() && stamp != nil && ClosedBefore(chain, stamp, 0, 0)}
}

// Age is [AgeOf] for a receipt.
func (r *Receipt) Age() Age { return AgeOf(r.Chain, r.Stamp, r.Announcement) }

// Values has the field that is set, if one is, as the command and the relay write it.
func (a Age) Values() map[string]any {
	if a.Late {
		return map[string]any{"late": true}
	} else if !a.Announced.IsZero() {
		return map[string]any{"announced": a.Announced.Format(beacon.TimeLayout)}
	}
	return map[string]any{}
}

// ClosedBefore reports whether a stamp proves that its draw had closed so long ago. A block is begun no sooner than one
// lookahead before its first round, and even a slow clock measures the time that has passed. The lookahead
// is the caller's earlier one, since a motion may have changed the chain's meanwhile.
func ClosedBefore(chain *beacon.Chain, stamp *beacon.Stamp, lookahead, ago time.Duration) bool {
	first := stamp.Through - chain.RoundsPerBlock() + 1
	begun := chain.Due(first).Add(-max(lookahead, chain.Lookahead()))
	return begun.Add(-ago).After(chain.Due(chain.EarliestRound(stamp.ID)))
}
