// Package monitor watches the other members, and makes this member's status reports.
// It only observes. Nothing in the protocol depends on it, but that package upgrade reads its heartbeats.
package monitor

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/reveal"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/store"
)

const (
	tick = time.Second
	// A longer gap between ticks means that this process was paused. A shorter
	// pauseGap cannot make a round look as late as a halt does.
	pauseGap = 2500 * time.Millisecond
)

// Config is what a Monitor observes.
type Config struct {
	Chain     *spec.Chain
	Roster    *roster.Roster
	Net       wire.Network // of peers, whose numbers the monitor takes throughout
	Head      func() store.Head
	Condition func() wire.Condition
	LinkedAt  func(peer int) time.Time // when its present link came up, or zero
	Refused   func(peer int) error
	Evidence  func(name string) []string
	Requests  func() []status.Request
	Protocol  func(self string) *status.Protocol
	Renewing  func() bool      // reports whether a valid renewal of this member waits for a block
	Lost      func() string    // names the records that no member seems to have
	HeldUp    func() string    // says what this member's first vote waits for from its mirrors, if anything
	KeepsKeys func() bool      // reports whether spent keys are kept, since their handover is in doubt
	Now       func() time.Time // the wall clock; intervals are by the monotonic one
	Log       *slog.Logger
}

// A Monitor makes a member's reports.
type Monitor struct {
	Config
	started     time.Time     // by the wall clock
	maxShareGap time.Duration // longer than any gap between a sound member's shares
	self        *peer
	peers       sync.Map      // of *peer, by number
	height      atomic.Uint64 // the last of heights

	mu           sync.Mutex // for the rest; taken before a peer's
	tickedAt     time.Time
	round        uint64
	storedAt     time.Time
	lag          time.Duration
	toListen     int  // ticks until what was not heard during a pause stops being an excuse
	pauseAllowed bool // a pause has been allowed for since the last round

	heights       []uint64 // the newest certified one at each of the last ticks, oldest first
	timer         *status.BlockTimer
	alarmingTicks int // ticks in a row at which agreement looked stopped or overdue
	// alarmingSince is the last tick before those, by the wall clock.
	alarmingSince time.Time

	told        wire.Condition
	heartbeatAt time.Time
	logged      logged
}

// New returns a monitor that has heard from nobody.
func New(cfg Config) *Monitor {
	certified := cfg.Condition().Certified
	mon := &Monitor{
		Config: cfg, started: cfg.Now(), maxShareGap: status.HaltAfter(cfg.Chain),
		round: cfg.Head().Round, storedAt: time.Now(), tickedAt: time.Now(),
		toListen: status.ListenTicks, pauseAllowed: true, alarmingSince: cfg.Now(),
		heights: slices.Repeat([]uint64{certified}, status.ListenTicks),
		timer:   status.NewBlockTimer(cfg.Chain, certified, cfg.Now()),
	}
	mon.height.Store(certified)
	mon.self = newPeer(mon.started)
	for _, seat := range mon.seats(mon.round) {
		for member := range seat.Members {
			mon.peer(seat.Peer(member)) // so that its silence counts from now
		}
	}
	return mon
}

func (mon *Monitor) peer(number int) *peer {
	p, known := mon.peers.Load(number)
	if !known {
		p, _ = mon.peers.LoadOrStore(number, newPeer(mon.Now()))
	}
	return p.(*peer)
}

// Report makes a report. None is kept, since one that was a second old could call a
// member ok that has been wiped since.
func (mon *Monitor) Report() *status.Report {
	linked := mon.Net.Peers()
	mon.mu.Lock()
	defer mon.mu.Unlock()
	mon.notePause()
	r, _ := mon.report(linked)
	return r
}

// JSON makes a report, as it is served.
func (mon *Monitor) JSON() []byte { return mon.Report().JSON() }

// Run keeps watch, and sends heartbeats, until ctx ends.
func (mon *Monitor) Run(ctx context.Context) {
	timer := time.NewTimer(tick) // unlike a ticker, it never fires twice in a row after a pause
	defer timer.Stop()
	for {
		head := mon.Head()
		mon.noteRound(head.Round)
		select {
		case <-ctx.Done():
			return
		case <-head.Changed:
		case <-timer.C:
			mon.tick(mon.Net.Peers())
			timer.Reset(offpeak.UntilTick(mon.Chain.Params, time.Now(), tick))
		}
	}
}

func (mon *Monitor) noteRound(round uint64) {
	mon.mu.Lock()
	defer mon.mu.Unlock()
	if round != mon.round {
		mon.round, mon.storedAt, mon.lag, mon.pauseAllowed = round, time.Now(), mon.Now().Sub(mon.Chain.Due(round)), false
	}
}

// notePause allows for one pause between two rounds. Were every pause allowed
// for, a member that is paused again and again would never see a halt.
func (mon *Monitor) notePause() {
	if time.Since(mon.tickedAt) > pauseGap && !mon.pauseAllowed {
		mon.toListen, mon.pauseAllowed = status.ListenTicks+1, true // the tick that is waiting does not count
	}
}

func (mon *Monitor) tick(linked []int) {
	mon.mu.Lock()
	defer mon.mu.Unlock()
	mon.notePause()
	mon.tickedAt = time.Now()
	mon.toListen = max(0, mon.toListen-1)
	mon.countMissedShares()
	mon.sendHeartbeats(linked)
	r, suspected := mon.report(linked)
	if r.ViewOf == status.NoSeat {
		mon.toListen = status.ListenTicks // it can hear nobody until it has a seat
	}
	mon.heights = append(mon.heights[1:], r.Agreement.Height-1)
	mon.height.Store(r.Agreement.Height - 1)
	if suspected.Alarming() {
		mon.alarmingTicks++
	} else {
		mon.alarmingTicks, mon.alarmingSince = 0, mon.Now()
	}
	mon.log(r)
}

func (mon *Monitor) overdue() time.Duration { return mon.Now().Sub(mon.Chain.Due(mon.round + 1)) }

// report also returns how agreement looks just now. The report has that only once it has lasted.
func (mon *Monitor) report(linked []int) (r *status.Report, suspected status.Agreement) {
	now, c, overdue := mon.Now(), mon.Chain, mon.overdue()
	sealed := c.RoundsThrough(mon.Head().Sealed)
	r = &status.Report{
		Chain: c.Hash(),
		Time:  status.Timestamp(now), Started: status.Timestamp(mon.started),
		State: mon.state(overdue), Round: mon.round, LagMS: max(0, mon.lag, overdue).Milliseconds(),
		SealedRound: sealed, SealedAheadMS: c.Due(sealed).Sub(now).Milliseconds(),
		Requests: mon.Requests(), Lost: mon.Lost(), KeepsOldKeys: mon.KeepsKeys(), HeldUp: mon.HeldUp(),
	}
	mon.self.describeSelf(mon.Condition(), mon.height.Load())
	seats := mon.seats(mon.round)
	r.Standing = mon.Standing()
	// The standing is read last, so it is nil with no seats only if keys have come between the two.
	if len(seats) == 0 || mon.stranded(r.Standing, linked) {
		r.Standing = cmp.Or(r.Standing, &status.Standing{Kind: status.AwaitingSeat})
		mon.describeUnseated(r)
		return r, r.Agreement
	}
	mon.describeCommittees(r, seats, linked)
	newest := seats[len(seats)-1]
	r.Protocol = mon.Protocol(newest.Name())
	r.OperatorKeyReplaced = OperatorKeyReplaced(newest.Committee, newest.Self)
	if r.State == status.Halted {
		// A round that was itself overdue may be followed at once.
		since := c.Due(mon.round).Add(max(c.Period(), mon.lag))
		weakest := slices.MinFunc(r.Committees, func(a, b status.Committee) int { return a.Margin - b.Margin })
		r.Halt = &status.Halt{Since: status.Timestamp(since), Why: explain(r, weakest), Missing: weakest.Missing}
	}
	suspected = mon.timer.Judge(now, mon.newestHeight(r), mon.round, r.State == status.Halted)
	if r.Standing == nil { // a leaver does not see who votes
		suspected = countVotes(r, suspected, now.After(c.Due(1)))
	}
	handover := c.HandoverHeight()
	if handover >= suspected.Height {
		suspected.Resume = nil // that height is certified, and must not be decided again
	}
	if suspected.Since.IsZero() || suspected.Since.After(mon.alarmingSince) {
		suspected.Since = status.Timestamp(mon.alarmingSince)
	}
	r.Agreement = status.Agreement{State: status.Running, Height: suspected.Height, LeftMS: suspected.LeftMS}
	if suspected.Height > mon.height.Load()+1 {
		mon.alarmingTicks, mon.alarmingSince = 0, now // a block has been agreed, whatever the members say
	}
	if mon.alarmingTicks >= status.ListenTicks {
		r.Raise(suspected)
	}
	if r.Agreement.Alarming() && handover >= r.Agreement.Height {
		r.Lost = cmp.Or(r.Lost, fmt.Sprintf("the block at height %d, which a handover proves to be certified", handover))
	}
	return r, suspected
}

// newestHeight returns the newest certified height that this member holds, or that an
// honest one says it does. So a member that is itself behind raises no alarm.
func (mon *Monitor) newestHeight(r *status.Report) uint64 {
	heights := make([]uint64, len(r.Members))
	for i, m := range r.Members {
		if m.Says != nil {
			heights[i] = m.Says.Certified
		}
	}
	own := mon.self.said().Certified
	slices.Sort(heights)
	return max(own, heights[r.Quorum-1])
}

func (mon *Monitor) state(overdue time.Duration) string {
	switch late := overdue > spec.LateAfter; {
	case late && time.Since(mon.storedAt) > mon.maxShareGap && !mon.behind() && mon.toListen == 0:
		return status.Halted
	case late:
		return status.CatchingUp
	case mon.round == 0 && overdue < 0:
		return status.Waiting
	}
	return status.OnTime
}

// behind reports whether an honest member is far ahead of this one.
func (mon *Monitor) behind() bool {
	ahead := 0
	for _, p := range mon.peers.Range {
		if round, at := p.(*peer).lastShare(); round > mon.round+reveal.Pipeline && time.Since(at) < mon.maxShareGap {
			ahead++
		}
	}
	return ahead > mon.Chain.Newest().Faults()
}

// countVotes adds what members say of themselves to the timer's verdict, and so
// tells within seconds what the timer would take minutes over.
func countVotes(r *status.Report, a status.Agreement, begun bool) status.Agreement {
	voters := len(r.Names(func(m status.Member) bool { return m.Present() && m.Says.Votes }))
	if voters >= r.Quorum || (!begun && !a.Alarming()) {
		return a
	}
	a.State = status.Stopped
	a.Why = fmt.Sprintf("%d members must vote, and %s sees %d that do", r.Quorum, r.ViewOf, voters)
	needed, candidates := resumesFor(r, a.Height, func(c *status.Claims) bool { return c.HasRecord || c.Votes })
	if needed <= 0 {
		// A member that votes from memory answers no poll, and those that have just restarted may need its answer.
		needed, candidates = resumesFor(r, a.Height, func(c *status.Claims) bool { return c.HasRecord })
	}
	if needed > 0 && needed <= len(candidates) {
		a.Why += fmt.Sprintf("; %d have lost their signing records, and cannot return by themselves", len(candidates))
		a.Resume = &status.Resume{Needed: needed, Candidates: candidates}
	}
	return a
}

// resumesFor returns how many members must resume at a height for a quorum to be fit, and those that could.
func resumesFor(r *status.Report, height uint64, fit func(*status.Claims) bool) (needed int, candidates []string) {
	needed = r.Quorum - len(r.Names(func(m status.Member) bool { return m.Present() && fit(m.Says) }))
	return needed, r.Names(func(m status.Member) bool {
		return m.Present() && !fit(m.Says) && m.Says.Certified+1 == height
	})
}

func explain(r *status.Report, c status.Committee) string {
	switch next := r.Round + 1; {
	case r.Margin < 0:
		return fmt.Sprintf("%d members are needed, and %s sees only %d take part", c.Quorum, r.ViewOf, c.Quorum+c.Margin)
	case r.SealedRound < next:
		return fmt.Sprintf("round %d is not sealed yet, though enough members take part", next)
	case len(r.Unseen) > 0 && r.Unseen[0] < r.Committees[0].Number:
		return fmt.Sprintf("round %d is for committee %d to open, which %s cannot see", next, r.Unseen[0], r.ViewOf)
	default:
		return fmt.Sprintf("round %d is sealed and enough members take part, so suspect %s's clock or disk, or wrong shares",
			next, r.ViewOf)
	}
}

func (mon *Monitor) describeMember(seat *roster.Seat, member int, linked bool) status.Member {
	name, number := seat.Members[member].Name, seat.Peer(member)
	// A link that has ended since the peers were listed would otherwise pass for a new one.
	link := mon.LinkedAt(number)
	linked = linked && (member == seat.Self || !link.IsZero())
	m := status.Member{
		Name: name, State: status.OK, Reachable: linked, Evidence: mon.Evidence(name),
		KeysSince: mon.Chain.Due(mon.Chain.FirstRound(seat.KeysSince(member))),
	}
	agreed := mon.self.said().Protocol
	p := mon.peerIn(seat, member)
	p.mu.Lock()
	defer p.mu.Unlock()
	if member == seat.Self || (linked && p.saidOnLink(link)) {
		m.Says = new(status.Claims(p.condition))
	}
	// A member that was level gets a few ticks to tell of a new block.
	p.upToDate = p.upToDate && p.condition.Certified >= mon.heights[0]
	votes := seat.Number == mon.Chain.Newest().Number // the others only have rounds left to open
	misfit, why := status.Misfit(p.condition.Stance, agreed)
	var ago time.Duration
	switch {
	case !linked:
		m.State = status.Unreachable
		if refused := mon.Refused(number); refused != nil {
			m.State, m.Detail = status.Incompatible, refused.Error()
		}
	case m.Says == nil:
		m.State = status.Starting
	case p.unanswered > maxAsks || p.ticksOld > wordTicks:
		m.State, m.Detail, ago = status.Silent, status.NotAnswering, min(time.Since(p.heardAt), mon.maxShareGap+askAfter)
	case misfit != "" && votes:
		m.State, m.Detail = misfit, why
	case !m.Says.Ready:
		m.State, m.Detail = status.Behind, "it is fetching the newest blocks"
		if member == seat.Self && m.Says.Certified == 0 && mon.HeldUp() != "" {
			m.Detail = status.WaitsForLeave
		}
	case p.ticksWithoutShare > shareTicks && time.Since(p.shareAt) > mon.maxShareGap:
		m.State, m.Detail, ago = status.Silent, "it sends no current share", min(time.Since(p.shareAt), mon.maxShareGap+tick)
	case time.Since(p.liedAt) < mon.Chain.Period()*reveal.LiarPenaltyRounds:
		m.State = status.Lying
	case !p.upToDate:
		m.State, m.Detail = status.Behind, fmt.Sprintf("it holds height %d, which is not the newest", m.Says.Certified)
	case !m.Says.HasRecord && votes:
		m.State = status.NoRecord
	case !m.Says.Votes && votes:
		m.State = status.Abstaining
		if member == seat.Self && mon.HeldUp() != "" {
			m.Detail = status.WaitsForLeave
		}
	case m.Says.MissingRounds > 0:
		m.State = status.Fetching
	}
	if m.State == status.OK {
		p.failedAt = time.Time{}
	} else if p.failedAt.IsZero() {
		p.failedAt = mon.Now().Add(-ago)
	}
	m.Since, m.LastShare, m.ClockOffsetMS, m.Version = status.Timestamp(p.failedAt), p.share, p.offsetMS, p.version
	return m
}
