// Package schedule derives the timing of agreement from a chain's settings, and
// from the worst that faulty members can do to it.
//
// A height starts when its cue, a round one lookahead before its first, is
// opened. The cue's opening also shuffles the members into the order in which
// they make blocks and propose. Nobody can steer that order, so a long run of
// faulty members at its front is as unlikely as a long run of heads.
// journal/vouched-headers.md gives the argument in full.
package schedule

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
)

const (
	// MaxBlockSize bounds the dealer sets of a block, and so every message. Hints add up to a third.
	MaxBlockSize = spec.MaxSetsSize

	// hopsPerTimeout is how many one-way trips members wait for a proposal.
	hopsPerTimeout = 10
	// mostBlocksAhead bounds the lookahead of a period so short that no block keeps up. No lookahead
	// would cover such a chain, and all its blocks must be made before the first round.
	mostBlocksAhead = 10
	// shortestEpoch is the least time that a default epoch covers, if the members allow so many rounds. An epoch
	// costs nearly the same however few rounds it has, and a chain that cannot outrun its period never catches up.
	shortestEpoch = 250 * time.Millisecond
	// lateAfter is how many rounds after its cue a height counts as late.
	lateAfter = 3
	// term is the default time in which a renewal is valid.
	term = 90 * 24 * time.Hour
)

// A Schedule is the timing of one chain.
type Schedule struct {
	spec.Params
	Members int
}

// Of returns a chain's schedule.
func Of(c *spec.Chain) Schedule { return Schedule{c.Params, c.Size()} }

// Derive fills in those of p's RoundsPerEpoch, Form, EpochsPerBlock, TimeoutMS,
// LookaheadMS and BlocksPerTerm that are zero, for n members. See also [Schedule.Shortfall].
func Derive(p spec.Params, n int) (Schedule, error) {
	s := Schedule{p, n}
	if s.RoundsPerEpoch == 0 {
		s.RoundsPerEpoch = usualEpoch(n, fewestRounds(p, n))
	}
	if s.Form == "" {
		s.Form = spec.FormMixed
	}
	if s.TimeoutMS == 0 {
		// A hop is 200 ms up to 160 members. More members have more votes to check in each.
		s.TimeoutMS = hopsPerTimeout * int64(min(max(200, 160+n/4), 400))
	}
	// Stand-ins, so that what was given is checked before it is computed with.
	s.EpochsPerBlock, s.LookaheadMS = orOne(p.EpochsPerBlock), orOne(p.LookaheadMS)
	s.BlocksPerTerm = orOne(p.BlocksPerTerm)
	if err := s.Check(n); err != nil {
		return s, err
	}
	most := min(spec.MaxEpochsPerBlock, max(1, MaxBlockSize/s.setSize()))
	if s.EpochsPerBlock > most {
		return s, fmt.Errorf("a block holds at most %d epochs of %d members, not %d", most, n, s.EpochsPerBlock)
	}
	s.LookaheadMS = 1 // a block's length must not depend on it
	// Beyond a minute, a larger block takes longer to make in step with what it covers.
	for p.EpochsPerBlock == 0 && s.EpochsPerBlock < most && !s.keepsUp() && s.Span() < max(time.Minute, 4*s.Period()) {
		s.EpochsPerBlock++
	}
	s.LookaheadMS = orOne(p.LookaheadMS)
	if p.LookaheadMS == 0 {
		lookahead := min(s.NeededLookahead(), (spec.LookaheadLimit-1)*s.Span())
		if p.EpochsPerBlock == 0 && !s.keepsUp() {
			lookahead = min(lookahead, mostBlocksAhead*s.Span())
		}
		s.LookaheadMS = lookahead.Milliseconds()
	}
	if p.BlocksPerTerm == 0 {
		s.BlocksPerTerm = uint64(max(1, term/s.Span()))
	}
	return s, cmp.Or(s.Check(n), s.CheckLookahead(s.LookaheadMS))
}

// fewestRounds is what [shortestEpoch] asks of a default epoch. Whoever sets a block's epochs gets the usual ones.
func fewestRounds(p spec.Params, n int) int {
	if p.EpochsPerBlock != 0 {
		return 1
	}
	return min(int(shortestEpoch.Milliseconds()/max(1, p.PeriodMS)), spec.Quorum(n)-spec.Faults(n))
}

// usualEpoch is the default rounds of an epoch. A longer one costs less for each round, but adds to the lookahead,
// so beyond 120 members it grows only as fast as a maker's work needs. It must also fit in a block.
func usualEpoch(n, fewest int) int {
	p := spec.Params{RoundsPerEpoch: max(1, fewest, min(n/4, 10+n/6)), Form: spec.FormMixed}
	for p.SetSize(n) > MaxBlockSize {
		p.RoundsPerEpoch--
	}
	return p.RoundsPerEpoch
}

func orOne[T int | int64 | uint64](x T) T {
	if x == 0 {
		return 1
	}
	return x
}

func (s Schedule) setSize() int { return s.SetSize(s.Members) }

// Span is the time that one block's rounds cover.
func (s Schedule) Span() time.Duration {
	return time.Duration(s.EpochsPerBlock*s.RoundsPerEpoch) * s.Period()
}

// lookaheadRounds is always more than a block. A later cue would be sealed only
// by the block that waits for it.
func (s Schedule) lookaheadRounds() int64 {
	return max((s.LookaheadMS+s.PeriodMS-1)/s.PeriodMS, int64(s.EpochsPerBlock*s.RoundsPerEpoch)+1)
}

// Lookahead is the time from the start of a height until its first round is due.
func (s Schedule) Lookahead() time.Duration { return time.Duration(s.lookaheadRounds()) * s.Period() }

// Cue returns the round whose opening starts a height. It is below 1 for a
// chain's first heights, which start by the clock.
func (s Schedule) Cue(height uint64) int64 {
	return int64(s.FirstRound(s.FirstEpoch(height))) - s.lookaheadRounds()
}

// Start returns when a height's cue is due.
func (s Schedule) Start(height uint64) time.Time {
	return s.Due(s.FirstRound(s.FirstEpoch(height))).Add(-s.Lookahead())
}

// Late reports whether a height that starts now has no time for spreading its work out.
func (s Schedule) Late(height, opened uint64, now time.Time) bool {
	byRounds := opened > 0 && int64(opened) >= s.Cue(height)+lateAfter
	return byRounds || now.Sub(s.Start(height)) >= lateAfter*s.Period()
}

// Urgent reports whether a height has used up half of the time between its start and the
// first round that it seals, so that its work may delay rounds. But while overdue rounds
// beyond the reserve wait to be opened, clearing that backlog comes first.
func (s Schedule) Urgent(height, opened uint64, now time.Time) bool {
	sealed := s.RoundsThrough(max(height, 2) - 2)
	backlog := opened+1 < s.RoundAt(now) && opened+s.Reserve() < sealed
	return s.Due(sealed+1).Sub(now) < (s.Lookahead()-s.Span())/2 && !backlog
}

// An Order lists the members by their places at one height.
type Order []int

// Order shuffles the members by a seed: the cue's opening or, if the cue is
// before round 1, the chain's hash and the height.
func (s Schedule) Order(seed []byte) Order {
	order, keys := make(Order, s.Members), make([][32]byte, s.Members)
	for member := range order {
		order[member] = member
		keys[member] = curve.Hash("order", seed, binary.BigEndian.AppendUint16(nil, uint16(member)))
	}
	slices.SortFunc(order, func(a, b int) int { return bytes.Compare(keys[a][:], keys[b][:]) })
	return order
}

// Proposer returns who has a turn. Proposers begin in the middle of the order,
// so that a faulty member wastes time as a maker or as a proposer, and not as both.
func (o Order) Proposer(turn uint32) int { return o[(len(o)/2+int(turn))%len(o)] }

// WaveOf returns the wave in which a place begins to make a block: place 0 in
// wave 0, places 1 to 3 in wave 1, places 4 to 15 in wave 2, and so on.
func WaveOf(place int) int { return (bits.Len(uint(place)) + 1) / 2 }

// Hop is the time allowed for one trip between members, and the work on it.
func (s Schedule) Hop() time.Duration {
	return time.Duration(s.TimeoutMS) * time.Millisecond / hopsPerTimeout
}

// Wave is the time that an honest maker needs: to gather a block, to send it, and eight trips.
func (s Schedule) Wave() time.Duration {
	return s.gathering() + s.sending() + 8*s.Hop()
}

// Spread is the time from a height's start over which the first maker sends its block, unless it is
// late, so that members who share a machine do not all check it at once.
func (s Schedule) Spread() time.Duration {
	if s.ForDraws() {
		return 0
	}
	return s.leisure()
}

// leisure is the time that a maker may spend on waiting.
func (s Schedule) leisure() time.Duration {
	return min(time.Duration(s.Members)*150*time.Millisecond, 9*s.Period(), s.Span()/3)
}

// OfferWait is how long after asking a maker waits for the members' offers of claims, if some do not
// come. It is a trip each way, unless blocks are so short that silent members could slow the chain by it.
func (s Schedule) OfferWait() time.Duration { return min(2*s.Hop(), s.leisure()/2) }

// FirstWave is wave 0 of a height that is not late. It also allows for the spread, and for a period
// in which the work waits out a due time, or the votes are held back until a round has just been opened.
func (s Schedule) FirstWave() time.Duration {
	return s.Wave() + max(0, s.Spread()-s.sending()) + s.Period()
}

// WaveStart returns how long after a height's start a wave begins. From wave 2 on, each
// lasts 30 hops longer than the one before, since the network may be slower than planned.
func (s Schedule) WaveStart(wave int, late bool) time.Duration {
	if wave == 0 {
		return 0
	}
	first := s.FirstWave()
	if late {
		first = s.Wave()
	}
	return first + time.Duration(wave-1)*s.Wave() + time.Duration((wave-1)*(wave-2)/2*30)*s.Hop()
}

// Timeouts are how long a member waits in each step of a turn.
type Timeouts struct{ Propose, Prevote, Precommit time.Duration }

// Timeouts returns the waits of a height's first turn, and what each later turn
// adds, so that a network slower than planned still decides in the end.
func (s Schedule) Timeouts() (first, growth Timeouts) {
	hop := s.Hop()
	first = Timeouts{hopsPerTimeout * hop, 6*hop + s.ticketing(), 3 * hop}
	return first, Timeouts{hop / 4, hop / 20, hop / 20}
}

// WorstTurn is the longest that a turn can take: every timeout, and a trip for each kind of vote.
func (s Schedule) WorstTurn(turn int) time.Duration {
	first, growth := s.Timeouts()
	sum := func(t Timeouts) time.Duration { return t.Propose + t.Prevote + t.Precommit }
	return sum(first) + time.Duration(turn)*sum(growth) + 2*s.Hop()
}

// Witnessing is the longest that a ballot waits for witnesses: two trips, and a hop for the writes. It makes no turn
// slower than the slowest, since a member does not lock later than that allows, and leases a turn while the one
// before ends.
func (s Schedule) Witnessing() time.Duration { return 3 * s.Hop() }

// Prelude is the longest time from when one honest member holds a value until all may vote. One that cannot
// vote shows the value after five hops. That takes a trip, and the intents and their answers take two more.
// The rest is for saving those.
func (s Schedule) Prelude() time.Duration { return 10 * s.Hop() }
