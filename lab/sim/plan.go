package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A plan is what a seed decides before the start.
type plan struct {
	*chaintest.Network
	seed   uint64
	script script
	// long means that enough rounds pass for members to skip ahead, and to prune pending/.
	long    bool
	calm    weather    // the network when nothing is wrong with it
	tactics []*tactics // by member of the genesis; nil for an honest one
	// changing means that operators change the committee while the faults strike.
	changing bool
	// keepsOldRecords means that an old record may stay in place though nobody can prove it old.
	keepsOldRecords bool
	slowDisks       bool // until the faults end
}

// A script is a way of choosing faults. See faults.go.
type script string

const (
	covered    script = "covered"     // never more than f members are faulty, so no operator may be needed
	wild       script = "wild"        // anything, to any number
	midHeight  script = "mid-height"  // members forget things while they stand at different steps of one height
	twoQuorums script = "two quorums" // f colluders try for a fork
	lockAlone  script = "lock alone"  // the same, where nothing but the locks in signing records is in their way

	// These need handovers. See handovers.go.
	keptBlock    script = "kept block"    // colluders show a handover, and keep its block to themselves
	oldCommittee script = "old committee" // a member that has lost its disk is led back to a retired committee
	allOldKeys   script = "all old keys"  // thieves get every key of a committee that retired long ago
	sleeper      script = "sleeper"       // a member is away until none of the keys that it knows has a seat
)

// Blocks are tiny, because nearly all of a schedule's cost is the mathematics of
// blocks and rounds. They last several seconds, so that a backlog can be cleared.
var (
	usualShapes = []spec.Params{
		{PeriodMS: 6000, RoundsPerEpoch: 1, EpochsPerBlock: 1, LookaheadMS: 12_000},
		{PeriodMS: 10_000, RoundsPerEpoch: 1, EpochsPerBlock: 1, LookaheadMS: 20_000},
		{PeriodMS: 8000, RoundsPerEpoch: 1, EpochsPerBlock: 1, LookaheadMS: 24_000},
		{PeriodMS: 4000, RoundsPerEpoch: 2, EpochsPerBlock: 1, LookaheadMS: 20_000},
	}
	rareShapes = []spec.Params{
		{PeriodMS: 4000, RoundsPerEpoch: 1, EpochsPerBlock: 2, LookaheadMS: 16_000},
		{PeriodMS: 6000, RoundsPerEpoch: 1, EpochsPerBlock: 1, LookaheadMS: 18_000, Form: spec.FormRaw},
	}
	longShape = spec.Params{PeriodMS: 500, RoundsPerEpoch: 2, EpochsPerBlock: 8, LookaheadMS: 24_000}
)

// Changing is added to a seed to give a schedule with handovers.
const Changing = 1 << 32

func newPlan(seed uint64) plan {
	r := rand.New(rand.NewPCG(seed, 0))
	switch {
	case seed >= SlowDisks:
		return newSlowDisksPlan(seed, r)
	case seed >= Guests:
		return newGuestsPlan(seed, r)
	case seed >= Guarded:
		return newGuardedPlan(seed, r)
	case seed >= Upgrades:
		return newUpgradesPlan(seed, r)
	case seed >= Thieves:
		return newThievesPlan(seed, r)
	case seed >= ReadErrors:
		return newReadErrorsPlan(seed, r)
	case seed >= Resumes:
		return newResumesPlan(seed, r)
	case seed >= Copies:
		return newCopiesPlan(seed, r)
	case seed >= BrokenLinks:
		return newBrokenLinksPlan(seed, r)
	case seed >= Intents:
		return newIntentsPlan(seed, r)
	case seed >= Shunning:
		return newShunningPlan(seed, r)
	case seed >= OldDisks:
		return newOldDisksPlan(seed, r)
	case seed >= Changing:
		return newChangingPlan(seed, r)
	}
	p := plan{seed: seed, script: oneOf(r, covered, wild, midHeight, twoQuorums)}
	n, shape := oneOf(r, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 5, 5, 6, 7, 7), oneOf(r, usualShapes...)
	switch luck := r.IntN(100); {
	case luck < 1:
		n, shape, p.long, p.script = 4, longShape, true, wild
	case luck < 3:
		n = 9
	case luck < 10:
		shape = oneOf(r, rareShapes...)
	}
	if seed%25 == 24 && !p.long {
		p.script = lockAlone
	}
	p.cast(r, n, shape)
	return p
}

func newChangingPlan(seed uint64, r *rand.Rand) plan {
	p := plan{seed: seed, changing: true, script: oneOf(r, covered, covered, wild, wild, midHeight, twoQuorums)}
	n, shape := oneOf(r, 4, 4, 4, 4, 4, 4, 4, 5, 5, 6, 6, 7), oneOf(r, usualShapes...)
	if r.IntN(10) == 0 {
		shape = oneOf(r, rareShapes...)
	}
	// Keys are erased only in long schedules.
	switch (seed - Changing) % 50 {
	case 5, 25, 45:
		p.script = keptBlock
	case 6, 26:
		n, p.script = 6, oldCommittee // like 120, six is 3f + 3, so that 2f + 1 answers are fewer than q
	case 15:
		n, shape, p.long, p.script = 4, longShape, true, allOldKeys
	case 40:
		n, shape, p.long, p.script = 5, longShape, true, sleeper
	case 20:
		n, shape, p.long, p.script = oneOf(r, 4, 4, 5), longShape, true, wild
	case 30:
		n, shape, p.long, p.script = 4, longShape, true, covered
	}
	p.cast(r, n, shape)
	for _, t := range p.tactics {
		if t != nil {
			t.censors = r.IntN(2) == 0
		}
	}
	return p
}

// cast picks the network and the colluders.
func (p *plan) cast(r *rand.Rand, n int, shape spec.Params) {
	p.Network = chainOf(n, shape)
	p.calm = weather{trip: oneOf[time.Duration](r, 5, 30, 100) * time.Millisecond, loss: oneOf(r, 0, 0, 0.01)}
	colluders := r.IntN(spec.Faults(n) + 1)
	forking := slices.Contains([]script{twoQuorums, lockAlone, keptBlock, oldCommittee, oldDisks, shunned, hiddenIntent}, p.script)
	forking = forking || slices.Contains([]script{hiddenBlock, shownProof, lostBlock, twoDecisions}, p.script)
	if forking {
		colluders = spec.Faults(n)
	}
	if p.script == sleeper || p.script == neverVoted || p.script == brokenLinks || p.script == guarding {
		colluders = 0
	}
	p.tactics = make([]*tactics, n)
	for _, member := range r.Perm(n)[:colluders] {
		p.tactics[member] = newTactics(r)
		p.tactics[member].twins = forking || r.IntN(4) > 0
	}
}

type chainKey struct {
	members int
	spec.Params
}

var chains = map[chainKey]*chaintest.Network{}

// fakeEpoch is when the fake clock starts.
var fakeEpoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// chainOf returns a chain whose first height begins a second after the simulation.
func chainOf(n int, shape spec.Params) *chaintest.Network {
	shape.StartMS = fakeEpoch.UnixMilli() + 1000 + shape.LookaheadMS - shape.PeriodMS
	key := chainKey{n, shape}
	if chains[key] == nil {
		chains[key] = chaintest.New(1, n, shape)
	}
	return chains[key]
}

func (p plan) span() time.Duration { return schedule.Of(p.Chain).Span() }

func (p plan) String() string {
	text := fmt.Sprintf("seed %d: %d members, %s, %+v, %v", p.seed%Changing, p.Size(), p.script, p.Params, p.calm)
	for member, t := range p.tactics {
		if t != nil {
			text += fmt.Sprintf("; %d colludes: %+v", member, *t)
		}
	}
	return text
}
