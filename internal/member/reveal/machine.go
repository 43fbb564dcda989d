// Package reveal opens rounds: sealed epochs, the clock and others' shares go
// in, and openings come out, in order and without gaps. A member that is far
// behind skips the rounds that others have provably opened, and package fetch brings them.
//
// [Machine] holds all the rules for new rounds, and touches no disk, socket or clock: release.go
// says when a share may leave, quiet.go who gets it, and early.go how it gets a head start.
// [Service] runs one against real ones, for each committee in turn. It copies the rounds of
// committees in which the member has no seat (follow.go). It also answers peers from the store, and
// opens again the old rounds that every store has lost (lost.go).
package reveal

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/mask"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

const (
	// Pipeline is how many overdue rounds a member may release beyond its newest opened one.
	Pipeline = 64
	// LiarPenaltyRounds is for how many rounds a liar's shares come last, and its openings are ignored.
	LiarPenaltyRounds = 2000

	window             = 128 // rounds for which others' shares are kept
	roundsPerCheck     = 10  // overdue rounds opened with one check
	openingsPerMessage = 128

	askInterval = 400 * time.Millisecond // before asking for an overdue round, and between asks
	askAllAfter = time.Second            // without progress, before asking everybody
	settleAfter = time.Second            // of being caught up, but behind the schedule, after an empty start

	// A large committee asks everybody less often, or its questions and their answers would keep a slow round late.
	questionsPerSecond = 120

	prepareAhead = 3 * time.Second // at least, since preparing may queue behind a block
)

// A Machine is one member's state, for the rounds of one committee. It is not safe for concurrent use.
type Machine struct {
	committee *spec.Committee
	schedule  schedule.Schedule
	self      int
	others    []int // not only the peers: a new link carries shares before it counts as up
	net       wire.Network
	random    *rand.Rand

	// These come from the schedule, and are too slow to work out for each share.
	reserve   uint64
	paceAfter time.Duration

	next     uint64    // the oldest unopened round
	released uint64    // the newest round whose share has left
	sealed   uint64    // the newest sealed round, prepared or not
	epochs   []Epoch   // prepared, from next's on
	blocked  bool      // the epoch after those is sealed, but not in the store
	openedAt time.Time // when next last moved

	lastOpened *roundShares // of the round before next

	shares    map[uint64]*roundShares
	latest    []uint64 // by member: the newest round that it sent a share of
	liarUntil []uint64 // by member: the round until which it is a known liar

	singlyUntil uint64 // the round after a batch that failed its check

	peers       []peerState // by member
	active      bool        // it wants every share
	activeUntil uint64      // through this round
	toAnnounce  bool        // it is an opener of the round before next, and has yet to tell the others
	announced   uint64      // the newest round that an opener has told of
	reviewed    uint64      // the last round whose announcement was looked for
	shuffled    []int       // see [Machine.shuffle]
	shuffledFor uint64

	onLeaving      func(round uint64)             // is called before a share leaves, in either form
	onWrongShare   func(member int)               // optional
	onShareHeardOf func(member int, round uint64) // optional

	askedAt, askedAllAt time.Time
	noNewerRound        map[int]bool           // members that had no newer round to give
	toldEarly           bool                   // they said so before the round was overdue, which shows no halt
	offers              map[int]*wire.Openings // by member: what it gave of an epoch not yet prepared
	caughtUp            bool
	openedByShares      bool      // at some time, and not by an opening that it was given
	settled             bool      // it began with rounds of its own, or has since been caught up for long enough
	caughtUpSince       time.Time // until then
	caughtUpAt          uint64    // and what next was at that time

	presence presence

	maskKey  *mask.Key // nil unless it takes part in the head start
	unmasked uint64    // the newest round that early shares have opened

	unsent wire.RevealedShares
	opened []spec.Opening
	source int // who just gave openings, or -1
}

// NewMachine returns the machine of a member that holds rounds up to newest.
// random only picks whom to ask.
func NewMachine(committee *spec.Committee, self int, newest uint64, net wire.Network, random *rand.Rand) *Machine {
	var others []int
	for member := range committee.Size() {
		if member != self {
			others = append(others, member)
		}
	}
	plan := schedule.OfCommittee(committee)
	return &Machine{
		committee: committee, schedule: plan, self: self, others: others, net: net, random: random,
		reserve: plan.Reserve(), paceAfter: plan.PaceAfter(),
		next: newest + 1, released: newest, source: -1, settled: newest > 0, lastOpened: new(roundShares),
		shares: map[uint64]*roundShares{}, noNewerRound: map[int]bool{}, offers: map[int]*wire.Openings{},
		latest: make([]uint64, committee.Size()), liarUntil: make([]uint64, committee.Size()),
		peers: make([]peerState, committee.Size()), active: true, activeUntil: newest + 1, announced: newest,
		presence: presence{heardAt: make([]time.Time, committee.Size())}, onLeaving: func(uint64) {},
	}
}

// Wants returns the epoch to prepare next, if there is room for one.
func (m *Machine) Wants() (epoch uint64, ok bool) {
	epoch = m.committee.EpochOf(m.next) + uint64(len(m.epochs))
	return epoch, m.committee.FirstRound(epoch) < m.next+max(Pipeline, uint64(prepareAhead/m.committee.Period()))
}

// Add supplies the sealed epoch that Wants named. No share of any other
// epoch can leave, because the machine has none.
func (m *Machine) Add(e Epoch) {
	m.epochs, m.blocked = append(m.epochs, e), false
	for _, from := range slices.Sorted(maps.Keys(m.offers)) {
		offer := m.offers[from]
		delete(m.offers, from)
		m.receiveOpenings(from, offer)
	}
}

// Missing tells that the epoch which Wants named has first to be fetched, so that no earlier one waits for it.
func (m *Machine) Missing() { m.blocked = true }

// PaceFor has overdue rounds outlast the heights of a later committee, which is the one that now agrees on blocks.
func (m *Machine) PaceFor(plan schedule.Schedule) {
	m.reserve, m.paceAfter = plan.Reserve(), plan.PaceAfter()
}

// Next returns the oldest unopened round.
func (m *Machine) Next() uint64 { return m.next }

// Sealed tells the newest sealed round, which sets the pace of overdue rounds.
func (m *Machine) Sealed(round uint64) { m.sealed = round }

// CaughtUp reports whether the newest opened round was the newest there was, when this member
// last had news. It stays true while no round comes, whether the beacon has halted or this member is stuck.
func (m *Machine) CaughtUp() bool { return m.caughtUp && m.settled }

// HaltConfirmed reports whether other members have just shown that the oldest unopened round is not out.
// More than f others must lack it, or colluders could fool a member that reaches only them. The exception is
// a committee of four, in which a halt leaves only one other. And no honest member may be past it: overdue shares
// leave many at a time, so that is one who sends later shares and does not say that it lacks the round.
func (m *Machine) HaltConfirmed() bool {
	lacking, ahead, faults := 0, 0, spec.Faults(m.committee.Size())
	needed := min(faults+1, m.committee.Quorum()-2)
	if len(m.noNewerRound) < max(1, needed) {
		return false
	}
	for _, member := range m.net.Peers() {
		if m.noNewerRound[member] {
			lacking++
		} else if m.latest[member] > m.next {
			ahead++
		}
	}
	return lacking >= needed && ahead <= faults
}

// Corroborated reports whether an honest member has been heard, and is no further than this one.
// Until then, a member on an old disk cannot tell being on time from having a slow clock.
// One that has released its share of the oldest unopened round is no witness, since this member
// may have opened that round with those very shares before it restarted.
func (m *Machine) Corroborated() bool {
	level := 0
	for member, latest := range m.latest {
		if latest < m.next && (latest > 0 || m.noNewerRound[member]) {
			level++
		}
	}
	return level > spec.Faults(m.committee.Size()) || m.openedByShares || m.HaltConfirmed()
}

// settle keeps a member that began with no rounds from trusting its first impression. If most members
// have lost their stores, they open old rounds together until they hear from one that has kept more.
func (m *Machine) settle(now time.Time) {
	switch {
	case !m.caughtUp && m.next > m.caughtUpAt+1: // not for one round, since colluders can give each new one first
		m.caughtUpSince = time.Time{}
	case m.caughtUp && m.caughtUpSince.IsZero():
		m.caughtUpSince, m.caughtUpAt = now, m.next
	}
	m.settled = m.settled || m.upToDate(now) || (m.caughtUp && !within(now, m.caughtUpSince, settleAfter))
}

// upToDate reports whether every round that is due has been opened.
func (m *Machine) upToDate(now time.Time) bool { return m.next > m.committee.RoundAt(now) }

// round finds a round among the prepared epochs.
func (m *Machine) round(number uint64) (e Epoch, j int) {
	epoch := m.committee.EpochOf(number)
	if i := epoch - m.committee.EpochOf(m.next); i < uint64(len(m.epochs)) {
		return m.epochs[i], int(number - m.committee.FirstRound(epoch))
	}
	return nil, 0
}

// Receive takes a peer's message. Call Advance after one or more.
func (m *Machine) Receive(from int, message wire.Message) {
	m.presence.hear(from)
	switch message := message.(type) {
	case *wire.RevealedShares:
		m.receiveShares(from, message)
	case *wire.EarlyShare:
		m.receiveEarly(from, message)
	case *wire.Openings:
		m.receiveOpenings(from, message)
	case *wire.Newest:
		m.receiveNewest(from, message)
	case *wire.Opened:
		m.receiveOpened(from, message)
	case *wire.WantShares:
		m.receiveWantShares(from, message.First)
	case *wire.WantRounds:
		m.peers[from].quiet = false
		m.resend(message.First, from)
		if m.knowsNoMore(message.First) {
			m.net.Send(&wire.Openings{First: message.First}, from)
		}
	}
}

// knowsNoMore reports whether this member may tell another that no round from first on has
// been opened. One that is behind must not, or it would make the asker think itself caught up.
// But members that restart in a halt all stand at one round, and can only learn so from each other.
func (m *Machine) knowsNoMore(first uint64) bool {
	if m.caughtUp {
		return first >= m.next
	}
	return first == m.next && first > 1
}

// receiveNewest skips ahead to a pipeline before a round that proves itself. An honest member
// released a share of that round, so it had opened all that are skipped. The rounds between
// are not skipped: colluders may have opened this one privately while those still need our share.
func (m *Machine) receiveNewest(from int, message *wire.Newest) {
	round, err := m.committee.Chain().ParseRound(message.Round)
	if err != nil || round.Number <= m.next+Pipeline || m.liarUntil[from] > m.next {
		return
	}
	err = m.committee.Chain().CheckRound(round)
	if errors.Is(err, spec.ErrUnknownCommittee) {
		return // the lineage is being fetched
	}
	if err != nil {
		m.blame(from)
		return
	}
	m.SkipTo(round.Number - Pipeline)
	m.source = from
}

// SkipTo goes on from a later round. An honest member must have opened all those before it.
func (m *Machine) SkipTo(next uint64) {
	if next <= m.next {
		return
	}
	m.next, m.released = next, next-1
	m.epochs, m.opened, m.unsent = nil, nil, wire.RevealedShares{}
	m.caughtUp, m.blocked, m.toAnnounce = false, false, false
	maps.DeleteFunc(m.shares, func(r uint64, _ *roundShares) bool { return r < m.next })
	clear(m.noNewerRound)
	clear(m.offers)
}

func (m *Machine) receiveShares(from int, message *wire.RevealedShares) {
	for i := range min(len(message.Points)/curve.WideG1Size, Pipeline) {
		r := message.First + uint64(i)
		m.latest[from] = max(m.latest[from], r)
		if r == m.lastOpened.round && r > 0 {
			m.lastOpened.heard[from] = true
		}
		if r < m.next || r >= m.next+window {
			continue
		}
		p := m.sharesOf(r)
		p.heard[from] = true
		if p.state[from] != absent {
			continue
		}
		if s, err := curve.ParseWideG1(message.Points[i*curve.WideG1Size:][:curve.WideG1Size]); err == nil {
			p.add(pvss.Share{Member: from, S: s})
		}
	}
}

// receiveOpenings needs no trust in the sender: an opening proves itself.
func (m *Machine) receiveOpenings(from int, message *wire.Openings) {
	if len(message.Points) == 0 && message.First == m.next {
		// Members that lost their disks together may all be waiting at the same
		// round. Their word must not outweigh one member that offers more.
		m.noNewerRound[from] = true
		m.caughtUp = m.caughtUp || (len(m.noNewerRound) > spec.Faults(m.committee.Size()) && len(m.offers) == 0)
	}
	if m.liarUntil[from] > m.next {
		return
	}
	end := message.First + uint64(min(len(message.Points)/curve.G1Size, openingsPerMessage))
	for message.First <= m.next && m.next < end {
		e, j := m.round(m.next)
		if e == nil {
			m.offers[from] = message
			return
		}
		count := min(int(end-m.next), m.committee.RoundsPerEpoch-j)
		secrets, err := decompress(message.Points[(m.next-message.First)*curve.G1Size:][:count*curve.G1Size])
		if err != nil || !e.Opens(j, secrets...) {
			m.blame(from)
			return
		}
		for _, s := range secrets {
			m.open(s)
		}
		m.source = from
	}
}

func decompress(data []byte) (points []curve.G1, err error) {
	for compressed := range slices.Chunk(data, curve.G1Size) {
		point, err := curve.Decompress(compressed)
		if err != nil {
			return nil, err
		}
		points = append(points, point)
	}
	return points, nil
}

// Advance releases the shares that may leave at now, and opens what it can.
// It returns the rounds opened since the last call, which end just before
// [Machine.Next], and when to call again.
func (m *Machine) Advance(now time.Time) (opened []spec.Opening, wake time.Time) {
	if len(m.opened) > 0 {
		m.openedAt = now
	}
	m.presence.advance(now)
	more := m.openReady(now)
	switch {
	case m.upToDate(now):
		m.caughtUp = true
	case m.source >= 0:
		m.caughtUp = false
	}
	m.settle(now)
	opened, m.opened = m.opened, nil
	if len(opened) > 0 {
		m.toAnnounce = m.upToDate(now) && m.isOpener(m.lastOpened, m.self)
	}
	wake = m.announce(now, m.review(now))
	m.updateActive() // before asking, since an active member has less patience
	wake = earlier(wake, m.ask(now))
	m.updateActive()
	if e, _ := m.round(m.released + 1); e != nil && m.pipelineHasRoom(now) {
		wake = earlier(wake, m.releaseAt(m.released+1, now))
	}
	wake = m.releaseEarly(now, wake)
	if more { // but first these can be stored and served
		wake = now
	}
	return opened, wake
}

// openReady opens the rounds that have their shares. It stops after one batch of
// a backlog, and then reports that there may be more.
func (m *Machine) openReady(now time.Time) (more bool) {
	open := func(secrets ...curve.G1) {
		for _, s := range secrets {
			m.open(s)
		}
		m.openedAt, m.caughtUp, m.openedByShares = now, true, true
	}
	for {
		m.release(now)
		if m.halted(now) && m.presence.count(m.net.Peers(), now)+1 < m.committee.Quorum() {
			return false // its shares may add up to a quorum of members that were never up together
		}
		if secrets := m.interpolateBacklog(); secrets != nil {
			open(secrets...)
			return true
		}
		s, ok := m.unmask(now)
		if !ok {
			s, ok = m.interpolate(now)
		}
		if !ok {
			return false
		}
		open(s)
		if m.upToDate(now) {
			m.passOn()
		}
	}
}

// open records the verified secret of the oldest unopened round.
func (m *Machine) open(s curve.G1) {
	if m.released < m.next {
		// The value is out. Colluders may have helped this member alone, so
		// the others could still need its share.
		m.releaseNext()
	}
	m.lastOpened = m.sharesOf(m.next)
	m.lastOpened.opening = s.Bytes()
	m.opened = append(m.opened, m.lastOpened.opening)
	delete(m.shares, m.next)
	clear(m.noNewerRound)
	m.next++
	if m.committee.EpochOf(m.next) > m.committee.EpochOf(m.next-1) {
		m.epochs[0], m.epochs = nil, m.epochs[1:]
	}
}

// ask requests what is overdue, and returns when to look again.
func (m *Machine) ask(now time.Time) time.Time {
	want, source := &wire.WantRounds{First: m.next}, m.source
	m.source = -1
	overdue := m.committee.Due(m.next).Add(askInterval)
	if !m.active {
		overdue = m.committee.Due(m.next).Add(announcedBy)
	}
	if now.Before(overdue) && !m.overtaken() {
		m.toldEarly = len(m.noNewerRound) > 0
		return overdue
	}
	if m.toldEarly {
		m.toldEarly = false
		clear(m.noNewerRound)
	}
	m.callOnEverybody()
	if source >= 0 {
		m.net.Send(want, source)
	}
	if within(now, m.askedAt, askInterval) {
		return m.askedAt.Add(askInterval)
	}
	peers := m.net.Peers()
	m.random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	few := min(len(peers), 3)
	askAllEvery := max(askAllAfter, time.Duration(m.committee.Size())*time.Second/questionsPerSecond)
	tooSoon := within(now, m.askedAllAt, askAllEvery) || within(now, m.openedAt, askAllAfter)
	if tooSoon || within(now, overdue, askInterval) || m.isPreparing() {
		peers = peers[:few]
	} else if m.sealed < m.next && m.caughtUp && m.HaltConfirmed() {
		peers, m.askedAllAt = m.witnessesOfHalt(peers), now
		clear(m.noNewerRound)
	} else if m.lacksOnlyPresence(now) {
		m.askedAllAt = now // all are asked, so that their answers come together
	} else {
		// Questions that cannot help would slow a slow round more. In a halt, a
		// member that has sent its share is also asked whether it knows better.
		heard := func(member int) bool {
			return m.sharesOf(m.next).state[member] != absent && (m.noNewerRound[member] || !m.halted(now))
		}
		peers, m.askedAllAt = append(peers[:few], slices.DeleteFunc(peers[few:], heard)...), now
	}
	if m.caughtUp {
		for _, member := range peers {
			delete(m.noNewerRound, member) // the halt may be over, so its word counts only if it gives it again
		}
	}
	m.net.Send(want, peers...)
	m.askedAt = now
	return now.Add(askInterval)
}

// isPreparing reports whether the oldest unopened round waits only for this member's own work.
func (m *Machine) isPreparing() bool { return len(m.epochs) == 0 && m.next <= m.sealed && !m.blocked }

// witnessesOfHalt returns just enough of the members that have confirmed a halt to do so again. While the next round
// is not sealed, nobody has a share to give, and a question from all to all would only slow the agreement down.
func (m *Machine) witnessesOfHalt(peers []int) []int {
	peers = slices.DeleteFunc(peers, func(member int) bool { return !m.noNewerRound[member] })
	return peers[:min(len(peers), m.committee.Faults()+1)]
}

// lacksOnlyPresence reports whether a halt would end, if the members that are linked showed that they are running.
func (m *Machine) lacksOnlyPresence(now time.Time) bool {
	peers, q := m.net.Peers(), m.committee.Quorum()
	return m.halted(now) && len(m.sharesOf(m.next).shares) >= q && len(peers)+1 >= q && m.presence.count(peers, now)+1 < q
}

// halted reports whether the oldest unopened round is later than a slow one could be.
func (m *Machine) halted(now time.Time) bool {
	return now.After(m.committee.Due(m.next).Add(m.committee.Period() + askAllAfter))
}

// overtaken reports whether an honest member is past the oldest unopened
// round, which a member with a slow clock could not otherwise tell.
func (m *Machine) overtaken() bool {
	ahead := 0
	for _, r := range m.latest {
		if r > m.next {
			ahead++
		}
	}
	return ahead > spec.Faults(m.committee.Size())
}

// within reports whether now is less than d after then. A clock that was set
// back ends the wait, and does not lengthen it.
func within(now, then time.Time, d time.Duration) bool {
	return !now.Before(then) && now.Before(then.Add(d))
}
