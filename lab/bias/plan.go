// Package bias has f colluding members try to force one bit of every round,
// against unchanged members and against four that are weakened on purpose.
//
//	plan.go      what is fixed beforehand: the bit, the length and the tactics
//	attacker.go  what pooled keys can make and foresee; study.go, of a decided epoch
//	maker.go     the coalition while blocks are made; proposer.go, while one is decided
//	opener.go    the coalition when rounds fall due
//	masks.go     and just before, when the early shares come
//	order.go     how it learns the order of makers, and how that is rigged
//	run.go       real processes, and the tally of verified values; part.go, those of the coalition
//	controls.go  the weakened beacons
//	judge.go     the verdict, from the tally and the coalition's log; pool.go, on several networks as one
package bias

import (
	"tallyglass.example/tallyglass/internal/spec"
)

// These were fixed before the main run: see journal/bias-side-by-side.md.
const (
	// Rounds is the length of the main run, from round 1.
	Rounds = 100_000
	// band is how far from one half the frequency may be after that many rounds.
	band = 0.005
	// controlsPass is what the attacker must exceed against each weakened beacon: see [Result.gain].
	controlsPass = 0.55

	tries = 16 // ways to dissent from a round
	spare = 8  // honest dealings to choose among, beyond those that a set needs
)

// setsWeighed is how many dealer sets the coalition weighs for an epoch of so many rounds.
// The more rounds share one choice, the less the best of a few sets gains for each.
func setsWeighed(rounds int) int { return max(16, 4*rounds) }

// mostForgers is how many dealers cancel the others, and so how many rounds of such an epoch they aim at.
func mostForgers(rounds int) int { return min(rounds, max(3, rounds/3)) }

// wanted reports whether the chosen bit, the highest of the first byte, is 1.
func wanted(value spec.Hash) bool { return value[0]&0x80 != 0 }

// A tactic is one of the coalition's strategies.
type tactic string

// In agreement. Besides, the coalition vouches and votes for an honest block only if
// it expects that to go well, and proposes the most promising of the vouched blocks.
const (
	// choose makes a block of the dealings and the dealer sets that promise the most ones.
	choose tactic = "choose"
	// abort draws sets at random, and makes no block if they promise too few.
	abort tactic = "abort"
	// hide draws sets at random, has them vouched for, and keeps the voucher until honest
	// makers have made blocks too. Then it backs the most promising, and the others lose.
	hide tactic = "hide"
	// cancel deals sharings that subtract all the others, and offers honest
	// makers negated honest dealings. If that ever works, it does so always.
	cancel tactic = "cancel"
)

// When a round falls due. The dissenters are those whose absence from the sum
// would turn a zero into a one. The others send true shares.
const (
	// withhold waits until it knows the value. Dissenters send nothing.
	withhold tactic = "withhold"
	// corrupt waits likewise. Dissenters send wrong shares.
	corrupt tactic = "corrupt"
	// rush is corrupt ahead of all honest plain shares, and so on a guess.
	rush tactic = "rush"
)

// The lengths are coprime, so that every pair of tactics meets.
var (
	heightTactics = []tactic{choose, choose, abort, choose, cancel, choose, hide}
	epochTactics  = []tactic{withhold, corrupt, withhold, rush, corrupt}
)

func heightTactic(height uint64) tactic { return heightTactics[(height-1)%uint64(len(heightTactics))] }
func epochTactic(epoch uint64) tactic   { return epochTactics[epoch%uint64(len(epochTactics))] }

// waitsForMasks reports whether a rush goes by the round's early shares, and not by the colluders' keys alone.
func waitsForMasks(round uint64) bool { return round%2 == 0 }

// Colluders returns the f members of the coalition. The order is shuffled, so any will do.
func Colluders(n int) (members []int) {
	for m := range spec.Faults(n) {
		members = append(members, m)
	}
	return members
}
