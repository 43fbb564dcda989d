// Package sim runs whole members, wired as the product wires them, on a fake
// clock and a fake network. A seed picks the committee, the colluders, the rates
// of faults and the faults themselves. One such run is a schedule.
//
//	plan.go       what a seed decides before the start
//	network.go    messages, which are delivered one at a time
//	machine.go    processes and their disks
//	colluders.go  what Byzantine members do
//	faults.go     the scripts that choose faults
//	requests.go   how operators change the keys, the members and the timing
//	handovers.go  the scripts that attack a handover, and what must hold of old keys
//	draws.go      how organisers register draws, how colluders attack that, and what must hold of it
//	postmarks.go  how slips are brought, and what must hold of their signatures
//	olddisks.go   the scripts that attack with old signing records, and with silence towards lost ones
//	guard.go      the script in which members have the guard against old disks
//	guests.go     the script in which they have mirrors too
//	intents.go    the scripts in which a member must find out whether it has voted
//	resumes.go    the scripts in which operators replace a block, and change no value or handover
//	upgrades.go   the script in which the members change their protocol
//	slowdisks.go  the schedules in which syncs take seconds
//	harm.go       what a fault does to a disk
//	recovery.go   what operators do afterwards, and what must then follow
//	check.go      what must hold at every moment
//	early.go      what must hold of early shares
//
// lab/README.md tells how to run it, and what it leaves out.
package sim

import (
	"fmt"
	"hash"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// A Result is the outcome of one schedule.
type Result struct {
	Seed     uint64
	Failures []Failure
	// Counts tells how often each fault struck, and each rare event came about.
	Counts map[string]int
	// Trace is a hash of the time, the ends and the kind of every delivery. Two
	// runs of a seed that agree on it took the same course.
	Trace uint64
	Story string // the faults and the members' logs
}

// A Failure is a broken promise.
type Failure struct{ Kind, Detail string }

// The kinds of failure.
const (
	fork        = "fork"
	doubleVote  = "double-vote"
	unsaved     = "unsaved" // a message left before the record of it was on the disk
	earlyShare  = "early-share"
	lostRound   = "lost-round"
	halt        = "halt"        // though never more than f were faulty
	stuck       = "stuck"       // a halt after more were, which the guide does not end
	unrecovered = "unrecovered" // the chain goes on, but a member is not well again
	slowReturn  = "slow-return"
	badAdvice   = "bad-advice" // status asks for more resumes than are needed, and each is a risk
	exit        = "exit"
	unreadable  = "unreadable" // a file that could not be read is replaced, or taken for absent

	forgottenVote = "forgotten-vote" // a member votes at a height where it voted under a record that it has lost
	blocked       = "blocked"        // an honest request does not come into force
	earlyErasure  = "early-erasure"
	keptKeys      = "kept-keys" // they should have been erased
	keptLink      = "kept-link" // to keys that retired long ago

	unguarded = "unguarded" // a member that was restored with a quorum would vote at a sealed height

	leftBehind = "left-behind" // the protocol changes, though an honest member cannot speak the new one

	badClaim   = "bad-claim"   // one that is forged or too early is vouched for
	wrongStamp = "wrong-stamp" // a look-up does not give the first claim for its ID
	earlyDraw  = "early-draw"  // its round could have been known before its claim was fixed, or before closing
	lostClaim  = "lost-claim"
	censored   = "censored" // an honest member's claim does not get into a block

	lateSlip      = "late-slip"   // one is signed whose round may be known
	doubleSlip    = "double-slip" // a key's round or numbers are signed twice
	wrongPostmark = "wrong-postmark"
	noPostmark    = "no-postmark"
)

// A simulation is the state of one schedule. Its script runs on one goroutine,
// which holds mu except while it lets the members run.
type simulation struct {
	plan
	random  *rand.Rand // the script's
	dir     string
	began   time.Time
	verbose bool

	mu       sync.Mutex
	machines []*machine
	lineage  *spec.Chain // as far as any member knows it
	// deciding is the committee of the first height that no honest member holds.
	deciding     *spec.Committee
	honest       []*machine // in that committee
	colluders    int        // likewise
	guarded      bool       // members that start from now on have the guard against old disks
	slow         []*machine
	disksAreFast atomic.Bool // even theirs
	guests       []*guest
	operators
	organisers
	offices
	network
	ledger
	losses

	result Result
	trace  hash.Hash64
	story  strings.Builder
	over   bool
}

// Run runs the schedule of a seed, with its files in dir, which must be empty. If
// verbose, the story includes every message. Schedules cannot run side by side in
// one process, because they replace its source of secrets.
func Run(t *testing.T, seed uint64, dir string, verbose bool) (result Result) {
	p := newPlan(seed)
	cryptotest.SetGlobalRandom(t, seed)
	synctest.Test(t, func(*testing.T) {
		s := &simulation{
			plan: p, random: rand.New(rand.NewPCG(seed, 1)), dir: dir, lineage: p.AtGenesis(),
			began: time.Now(), verbose: verbose, network: newNetwork(), ledger: newLedger(), organisers: newOrganisers(seed),
			result: Result{Seed: seed, Counts: map[string]int{}}, trace: fnv.New64a(), offices: newOffices(seed),
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.setUp()
		s.runScript()
		s.over = true
		for _, m := range s.machines {
			s.stop(m)
		}
		for _, g := range s.guests {
			s.stopGuest(g)
		}
		s.unlocked(func() { time.Sleep(time.Minute) }) // until the engines' last timers have fired
		result = s.result
		result.Counts["heights"], result.Counts["rounds"] = int(s.certified), len(s.rounds)
		result.Counts["handovers"] = int(s.lineage.Newest().Number)
		result.Trace, result.Story = s.trace.Sum64(), s.story.String()
	})
	return result
}

func (s *simulation) setUp() {
	s.tell("%v", s.plan)
	s.weather, s.seats = s.calm, map[string]*machine{}
	for member, m := range s.Committee(0).Members {
		added := s.addMachine(m.Name, s.SeedOf(s.Keys[member]), s.tactics[member])
		added.operator, s.seats[m.Name] = s.OperatorOf(*m), added
		if s.script == upgrading {
			added.release = s.oldRelease()
		}
	}
	for _, m := range s.originals() {
		s.addTwin(m)
	}
	if s.script == hosting {
		s.addGuests()
	}
	s.followLineage()
}

// followLineage brings up to date who the members are.
func (s *simulation) followLineage() {
	c := s.lineage.CommitteeOfHeight(s.certified + 1)
	if c == s.deciding {
		return
	}
	s.deciding, s.colluders = c, s.colludersIn(c)
	s.honest = where(s.machines, func(m *machine) bool { return m.tactics == nil && m.keysIn(c) != nil })
	s.tell("committee %d decides from height %d: %d members, of whom %v are honest", c.Number, s.certified+1, c.Size(), s.honest)
}

// colludersIn counts the seats of a committee whose keys a colluder or a thief holds.
func (s *simulation) colludersIn(c *spec.Committee) int {
	return len(where(s.machines, func(m *machine) bool { return m.tactics != nil && m.original == nil && m.keysIn(c) != nil }))
}

// Size, Quorum and faults are those of the committee that is deciding.
func (s *simulation) Size() int   { return s.deciding.Size() }
func (s *simulation) Quorum() int { return s.deciding.Quorum() }
func (s *simulation) faults() int { return s.deciding.Faults() }

// ended is what the script panics with, to leave a schedule early.
type ended struct{}

func (s *simulation) runScript() {
	defer func() {
		if r := recover(); r != nil && r != (ended{}) {
			panic(r)
		}
	}()
	s.startAll()
	if s.slowDisks {
		s.slowDown()
	}
	switch s.script {
	case needsSlow:
		s.needsSlowFaults()
	case covered:
		s.coveredFaults()
	case wild:
		s.wildFaults()
	case midHeight:
		s.midHeightFaults()
	case twoQuorums:
		s.twoQuorumFaults()
	case lockAlone:
		s.lockAloneFaults()
	case keptBlock:
		s.keptBlockFaults()
	case oldCommittee:
		s.oldCommitteeFaults()
	case allOldKeys:
		s.allOldKeysFaults()
	case oldDisks:
		s.oldDiskFaults()
	case oldVoter:
		s.oldVoterFaults()
	case shunned:
		s.shunnedFaults()
	case hiddenIntent:
		s.hiddenIntentFaults()
	case neverVoted:
		s.neverVotedFaults()
	case midVoteCopies:
		s.midVoteCopyFaults()
	case brokenLinks:
		s.brokenLinksFaults()
	case readErrors:
		s.readErrorFaults()
	case hiddenBlock:
		s.hiddenBlockFaults()
	case shownProof:
		s.shownProofFaults()
	case twoDecisions:
		s.twoDecisionFaults()
	case lostBlock:
		s.lostBlockFaults()
	case forgedPast:
		s.forgedPastFaults()
	case upgrading:
		s.upgradeFaults()
	case guarding:
		s.guardFaults()
	case hosting:
		s.guestFaults()
	case sleeper:
		s.sleeperFaults()
	}
	s.disksAreFast.Store(true)
	s.endFaults()
	s.awaitRecovery()
	s.oweClaim()
	s.awaitRequests()
	s.checkOldKeys()
	s.checkDraws()
	s.checkStores()
	s.owePostmark()
}

// runUntil lets the members run until done reports true, or the limit has passed.
func (s *simulation) runUntil(limit time.Duration, done func() bool) bool {
	end := time.Now().Add(limit)
	for {
		s.bringReaders()
		s.unlocked(synctest.Wait)
		s.inspect()
		s.organise()
		s.bringSlips()
		if s.over {
			panic(ended{})
		}
		if done() {
			return true
		}
		left := time.Until(end)
		if left <= 0 {
			return false
		}
		if !s.deliverNext() {
			s.sleep(left)
		}
	}
}

// bringReaders gives readers to all members, to none or to every second one, by the seed. The others turn quiet.
func (s *simulation) bringReaders() {
	for _, m := range s.machines {
		if m.process != nil && []bool{true, false, m.member%2 == 0}[s.seed%3] {
			m.process.services.NoteReader()
		}
	}
}

func (s *simulation) runFor(d time.Duration) { s.runUntil(d, func() bool { return false }) }

func (s *simulation) unlocked(do func()) {
	s.mu.Unlock()
	defer s.mu.Lock()
	do()
}

// tell adds a line to the story.
func (s *simulation) tell(format string, args ...any) {
	fmt.Fprintf(&s.story, "%8.3f %s\n", time.Since(s.began).Seconds(), fmt.Sprintf(format, args...))
}

// note tells of a fault or a rare event, and counts it.
func (s *simulation) note(event string, about ...any) {
	s.result.Counts[event]++
	s.tell("%s %s", event, strings.TrimSpace(fmt.Sprintln(about...)))
}

// complain records a failure after which the schedule can go on, if it is the first of its kind.
func (s *simulation) complain(kind, format string, args ...any) {
	if s.over || slices.ContainsFunc(s.result.Failures, func(f Failure) bool { return f.Kind == kind }) {
		return
	}
	f := Failure{kind, fmt.Sprintf(format, args...)}
	s.result.Failures = append(s.result.Failures, f)
	s.tell("FAILED, %s: %s", f.Kind, f.Detail)
}

// fail records a failure, and ends the schedule at the script's next step.
func (s *simulation) fail(kind, format string, args ...any) {
	s.complain(kind, format, args...)
	s.over = true
}

func (s *simulation) chance(p float64) bool { return s.random.Float64() < p }

func (s *simulation) upTo(d time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(d) + 1))
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func where[T any](all []T, match func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(x T) bool { return !match(x) })
}

// someOf returns count of the choices, or all if there are no more.
func someOf[T any](r *rand.Rand, count int, choices []T) (chosen []T) {
	for _, i := range r.Perm(len(choices))[:min(count, len(choices))] {
		chosen = append(chosen, choices[i])
	}
	return chosen
}

// must stops at a failure of the simulation's own files.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

// subRandom returns a source for choices that must not disturb the script's.
func (s *simulation) subRandom() *rand.Rand { return rand.New(rand.NewPCG(s.random.Uint64(), 0)) }
