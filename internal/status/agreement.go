package status

import (
	"fmt"
	"time"

	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

// The states of agreement.
const (
	Running = "running"
	Overdue = "overdue" // a block takes much longer than usual, though an attack could explain that
	Stopped = "stopped" // too few members vote, or no attack could explain the wait
)

// leastOverdue keeps a small committee, whose heights are all short, from alarms over one lost turn.
// It gives way to half of the worst height, or the alarm would come with no time left.
const leastOverdue = 30 * time.Second

// Agreement tells whether new blocks are being agreed. Rounds do not show it, since
// they were sealed minutes ago.
type Agreement struct {
	State string `json:"state"`
	// Height is that of the next block to be certified.
	Height uint64 `json:"height"`
	// LeftMS is how long rounds would go on if no block were agreed any more. In a halt it is zero.
	LeftMS int64 `json:"rounds_stop_in_ms"`

	Since  time.Time `json:"since,omitzero"`
	Why    string    `json:"why,omitempty"`
	Resume *Resume   `json:"resume,omitempty"`
}

// Resume is given when too few members have a signing record for agreement to go on.
type Resume struct {
	// Needed is how many of the Candidates must resume at the agreement's Height.
	Needed     int      `json:"needed"`
	Candidates []string `json:"candidates"`
}

// Alarming reports whether agreement is overdue or has stopped.
func (a Agreement) Alarming() bool { return a.State == Overdue || a.State == Stopped }

func (a Agreement) verdict() string {
	if a.State == Stopped {
		return "agreement has stopped"
	}
	return "agreement is overdue"
}

func (a Agreement) left() time.Duration { return millis(a.LeftMS).Round(time.Second) }

func (a Agreement) timeLeft() string {
	if a.LeftMS <= 0 {
		return "rounds have stopped"
	}
	return fmt.Sprintf("rounds stop in %v", a.left())
}

// Late reports whether the report's member lacks a round that is well past due.
func (r Report) Late() bool {
	return r.State == Halted || r.State == CatchingUp || millis(r.LagMS) > spec.LateAfter
}

// Raise puts an alarm in a report that has none.
func (r *Report) Raise(a Agreement) {
	if r.Agreement.Alarming() || !a.Alarming() {
		return
	}
	r.Agreement = a
	switch {
	case r.State == Halted:
	case a.State == Stopped:
		r.State = AgreementStopped
	default:
		r.State = AgreementOverdue
	}
}

// A BlockTimer judges agreement by the time that the next block takes. That needs
// nobody's word, so mirrors can use it too. It is not safe for concurrent use.
type BlockTimer struct {
	chain     *spec.Chain
	certified uint64
	movedAt   time.Time // when the members were last seen to have an excuse; zero if never

	schedule schedule.Schedule // the last that was judged by
	worst    time.Duration     // its worst height, which is slow to work out
}

// NewBlockTimer returns the timer of a server that has just started.
func NewBlockTimer(chain *spec.Chain, certified uint64, now time.Time) *BlockTimer {
	t := &BlockTimer{chain: chain, certified: certified}
	if now.Before(chain.Due(1)) {
		t.movedAt = time.Now() // members are still coming up
	}
	return t
}

// Judge takes the newest certified height and the newest round, and whether rounds have stopped coming.
// Call it every second.
func (t *BlockTimer) Judge(now time.Time, certified, round uint64, halted bool) Agreement {
	s := schedule.OfCommittee(t.chain.CommitteeOfHeight(certified + 1))
	start := s.Due(s.RoundsThrough(certified) + 1).Add(-s.Lookahead())
	// A height begins once the round that was due at its start is open. So after a halt
	// every height is late by the clock, and only the time since the last one tells.
	if certified != t.certified || round < s.RoundAt(start) {
		t.certified, t.movedAt = certified, time.Now()
	}
	waited := now.Sub(start)
	if !t.movedAt.IsZero() {
		waited = min(waited, time.Since(t.movedAt))
	}
	a := Agreement{State: Running, Height: certified + 1}
	if !halted { // sealed rounds are of no use if too few members are up to open them
		a.LeftMS = t.left(now, certified, round).Milliseconds()
	}
	if s != t.schedule {
		t.schedule, t.worst = s, s.WorstHeight()
	}
	switch worst := t.worst; {
	case waited > worst:
		a.State, a.Why = Stopped, "that is longer than faulty members could make a block take"
	case waited > max(worst/4, min(worst/2, leastOverdue)):
		a.State, a.Why = Overdue, "that is much longer than a block usually takes"
	default:
		return a
	}
	a.Since = Timestamp(now.Add(-waited))
	return a
}

// left returns how long the sealed rounds last. A block is sealed by the next.
func (t *BlockTimer) left(now time.Time, certified, round uint64) time.Duration {
	s := schedule.OfCommittee(t.chain.CommitteeOfHeight(certified + 1))
	sealed := s.RoundsThrough(max(certified, 1) - 1)
	if sealed <= round {
		return 0
	}
	if now.Sub(s.Due(round+1)) <= s.PaceAfter() {
		return max(0, s.Due(sealed).Sub(now))
	}
	// Overdue rounds come at once, but for the reserve.
	return max(s.Due(sealed).Sub(now), time.Duration(min(sealed-round, s.Reserve()))*s.Pace())
}

const lostBlockAdvice = `see "The block that was being voted on is lost" in the runbook. ` +
	"The operators must decide on its steps together, and none may take them alone."

// WaitsForLeave is the detail of a member that its guard against old disks keeps from voting. Only its own view has it.
const WaitsForLeave = "in case its disk is old, it waits for over a third of the members to vote, " +
	"or for its restore-from mirrors"

const leaveAdvice = "Each member that abstains may wait for a restore-from mirror. Its own status then names that, " +
	"and the step that ends the wait. Once over a third of the members vote, they free the rest."

// Advice says what operators should do about stopped agreement, step by step.
func (r Report) Advice() (steps []string) {
	a := r.Agreement
	if !a.Alarming() {
		return nil
	}
	absent := len(r.Absent())
	if absent > 0 {
		steps = append(steps, fmt.Sprintf("Bring back the %d members that are not heard from, with their disks as they are. "+
			"If that is nearly all of them, it is %s that is cut off.", absent, r.ViewOf))
	}
	if r.HeldUp != "" {
		steps = append(steps, r.ViewOf+" "+r.HeldUp)
	} else if a.Resume == nil && a.Height == 1 {
		steps = append(steps, "Start every mirror that a member names in restore-from. "+
			"A member that has never voted waits for all of its own, and its status says so.")
	}
	if a.Resume == nil && r.Lost != "" {
		return append(steps, fmt.Sprintf("No member that answers has %s, and agreement may need that. "+
			"Run \"tallyglass restore\" on one member, from a mirror. Wipe nothing.", r.Lost),
			fmt.Sprintf("If no server has the block at height %d, %s", a.Height, lostBlockAdvice))
	} else if a.Resume == nil && (r.HeldUp != "" || (a.Height > 1 && r.waitsForLeave())) {
		return append(steps, leaveAdvice)
	} else if a.Resume == nil {
		return append(steps, "Compare other members' views and logs. Stop, wipe and restore nothing meanwhile.",
			"If many members lost keys/pending during this vote, "+lostBlockAdvice)
	}
	if a.Height == 1 {
		return append(steps, "Nobody may resume at height 1, since that could make every round a second time. Run "+
			"\"tallyglass restore\" on one member. If no server has a block of this chain, hold a new ceremony.")
	}
	condition := "Operators agree"
	if absent > 0 {
		condition = "If that fails or is not enough, operators agree"
	}
	steps = append(steps,
		"If most members have lost their data too, first run \"tallyglass restore\" on one of them.",
		fmt.Sprintf("%s on exactly %d of the members that have no record. The others return by themselves afterwards.",
			condition, a.Resume.Needed),
	)
	if warning := r.ForkWarning(a.Resume.Needed); warning != "" {
		steps = append(steps, warning+" The command refuses, unless the operators decide to add --risk-fork.")
	}
	return append(steps, fmt.Sprintf("Each of those %d runs, beside its running member: "+
		"tallyglass resume --keys DIR --height %d --url ITS_API --url A_MIRROR "+
		"--last-round FROM_READERS --last-sealed FROM_READERS [--lineage FROM_READERS]", a.Resume.Needed, a.Height))
}

// waitsForLeave reports whether the guard against old disks is what seems to stop agreement. In another member's view
// that shows as a quorum with records and the newest block, of which too few vote to free the rest.
func (r Report) waitsForLeave() bool {
	waiting := r.Names(func(m Member) bool { return m.Detail == WaitsForLeave })
	abstaining := r.Names(func(m Member) bool { return m.State == Abstaining })
	voting := r.Names(func(m Member) bool { return m.Present() && m.Says != nil && m.Says.Votes })
	return len(waiting) > 0 || (len(voting)+len(abstaining) >= r.Quorum && len(voting) <= spec.Faults(len(r.Members)))
}

// ForkWarning says that so many more resumes would be enough for a fork, or is empty if they would not.
//
// Two quorums have 2q − n members in common. A fork takes that many that collude, were resumed or have an old disk,
// though nobody can count the last kind. Colluders can bring the advice to resume about, by saying that they have lost
// their records too. A member that is not heard from counts as resumed, since a split is just what a fork needs.
func (r Report) ForkWarning(more int) string {
	size := len(r.Members)
	resumed := more + len(r.Names(func(m Member) bool { return m.Present() && m.Says.Resumed }))
	absent, unheard := len(r.Absent()), ""
	if absent > 0 {
		unheard = fmt.Sprintf(" and %d not heard from that may have,", absent)
	}
	colluders := max(0, 2*r.Quorum-size-resumed-absent)
	if colluders > spec.Faults(size) {
		return ""
	}
	return fmt.Sprintf("WARNING: that is enough for a fork. With %d resumed at this height,%s %d colluders could give "+
		"its rounds two values, and one fewer for each member that came back with an old disk. They may only be "+
		"pretending to have lost their records. So first ask the operator of each member without a record how it "+
		"was lost. Waiting loses no round.", resumed, unheard, colluders)
}
