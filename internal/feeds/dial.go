package feeds

// A handshake costs a mirror as much as thirty reads, and a whole crowd has the same trouble at once. A client needs
// only one before its next round, and must not spend seven more while others wait for their first. So it has three
// speeds. With no feed it hurries, one dial at a time. It joins its other mirrors at leisure. And when it is starved,
// it searches: it dials every mirror that it lacks. A late beacon sets off no crowd, since that lacks none.

const (
	kept = 2 // ranks whose streams a full mirror keeps longest

	// A dial has up to seven round trips: TCP, TLS, a hearing and two seals. It gets slowDial until one has shown how
	// far away the mirror is. After that it gets less, since a dial that hangs hides a mirror that has recovered.
	quickDial   Millis = 2500
	slowDial    Millis = 12_000
	mostStretch        = 12 // times quickDial are added on the slowest link

	turn        Millis = 600 // a hurried dial waits about this long for each under way, unless the last is refused
	mostHurried int    = 3   // under way at once
	crowdTurns  Millis = 3   // are waited for a mirror that was down, since its whole crowd is coming back
	// A crowd has leisure to get its first feeds, and then spreads its other handshakes over joining.
	leisure, joining Millis = 5000, 8500

	// The pause before a lost mirror is joined again doubles with each loss in a row. A hurried client waits an eighth.
	leastPause, mostPause Millis = 2000, 16_000
	// A mirror that ends a stream of a later rank before that is steady is full, or lies. Each try then costs it a
	// handshake, so its pause grows eightfold.
	steady, mostFullPause Millis = 10_000, 300_000

	// A client with no feed at all puts its search off by patience, since its crowd has probably lost all mirrors too.
	// With a period of 2 s, that leaves a second of the promised five.
	patience Millis = 1500
	// A full mirror's clients must not push each other out at every late round. So one that was tried within mostPause
	// is searched only when the promise is about to be broken.
	fullPatience Millis = 2100
	searchEvery  Millis = 3500

	// After an outage, mirrors are joined in turn. The next waits up to so many times as long as the last dial had to, so
	// a crowd goes as fast as its mirrors can sign. Until it has joined them all, a few can starve it. So it begins
	// after a respite that is shorter than leisure, and ends no later than slow dials could make a start end.
	yielding, respite Millis = 12, 3500
	rejoining                = leisure + steady - respite
)

// JoinTime is how long after its first feed a client has dialled all its mirrors, if handshakes take no time.
const JoinTime = leisure + joining

// dialling is the state of these rules.
type dialling struct {
	turnAt   Millis // no hurried dial begins sooner
	last     *feed  // the one that was dialled last
	timeouts int    // dials that took too long while no feed worked, since one was quick

	// An outage is the loss of all streams after a round. Leases have their own way back: see [Machine.leaseGivesWayAt].
	rejoins    bool   // there has been one
	awaited    uint64 // the round that will end it, or 0
	rejoinAt   Millis // the next mirror's turn
	withdrawAt Millis // no hellos are taken back sooner
}

// A redial says when a mirror may be dialled, and for how long.
type redial struct {
	dialledAt Millis
	downAt    Millis // when it last refused a dial, or cut a stream that owed an overdue round
	dialLimit Millis
	quickest  Millis // of its dials; what another takes beyond that, it has spent waiting
	full      bool   // as it seemed at its last loss
	pause     Millis // about how long that called for
	hurryAt   Millis // when the pause ends for a client in a hurry,
	pausedAt  Millis // and for another
	joinAt    Millis // until then the mirror is left to the crowd's first handshakes
	spared    bool   // it had no stream at the last round, and has not been dialled since
}

// putOffJoining is for a client that has no feed, as the rest of its crowd may not. Its mirrors are then not to blame
// for their losses. The pinned one waits for nothing, or hostile ones could keep it out by making handshakes slowly.
func (m *Machine) putOffJoining() {
	if m.count((*feed).hasSpoken) > 0 {
		return
	}
	m.rejoins = m.dueAt != Never && m.count(func(f *feed) bool { return f.relied }) == 0
	m.awaited = m.newest + 1
	for _, f := range m.ranked {
		f.spared = f.spared && m.rejoins
		if !f.full {
			f.pausedAt = f.hurryAt
		}
		f.joinAt = Never
		if m.isPinned(f) {
			f.joinAt = -Never
		}
	}
}

func (m *Machine) isPinned(f *feed) bool { return m.config.Pinned && f.mirror == 0 }

// dialAllDue begins the dials whose time has come, and returns the time of the next.
func (m *Machine) dialAllDue() Millis {
	for {
		next, at := m.nextDial()
		if at > m.now {
			return at
		}
		m.dial(next)
	}
}

// nextDial returns the mirror that the client would join, search or hurry to soonest, and when.
func (m *Machine) nextDial() (next *feed, at Millis) {
	failsAt, spoken, streams, busy := Never, false, 0, Millis(0)
	for _, f := range m.ranked {
		if f.works() {
			spoken, failsAt = true, m.starvedAt
		} else if f.hasSpoken() { // a new stream has a round trip in which to give the round, however late its head was
			spoken, failsAt = true, min(failsAt, max(m.starvedAt, f.stream.beganAt()+spread+2*f.slack))
		}
		if f.stream != nil {
			streams++
		}
		if f.stream != nil && f.stream.isDialling() { // mirrors that are slow to sign are joined more slowly
			busy = steady
		}
	}
	rest := leisure
	if m.rejoins {
		rest = respite
	}
	next, at = m.ranked[0], Never
	rank := m.count(func(f *feed) bool { return f.hasSpoken() && f.holdsRank() }) // of a new stream at a full mirror
	for _, f := range m.ranked {
		if spoken && f.joinAt == Never {
			f.joinAt = m.now + rest + m.below(joining)
		}
		if f.stream == nil {
			ready := max(f.pausedAt, f.joinAt+busy)
			if m.rejoins {
				ready = max(ready, min(m.rejoinAt, f.joinAt+rejoining))
			}
			ready = min(ready, m.searchTime(f, failsAt, rank))
			if !spoken && streams < mostHurried {
				ready = min(ready, max(f.hurryAt, m.turnAt))
			} else if spoken && f.full && rank < kept { // it would now have a place
				ready = min(ready, max(f.hurryAt, m.last.dialledAt+turn+quickDial*Millis(rank)))
			}
			ready = max(ready, m.now, m.leaseGivesWayAt(f))
			if ready < at || (ready == at && f.pause < next.pause) {
				next, at = f, ready
			}
		}
	}
	return next, at
}

// searchTime returns when a mirror is dialled if no round comes, given when the client's feeds will have failed to give
// it. One that has been down since the round was due was no good mirror then, and the promise runs from its return.
func (m *Machine) searchTime(f *feed, failsAt Millis, rank int) Millis {
	if f.spared && !f.full && f.pause <= mostPause { // it had no part in the loss of the others, so it needs no patience
		return m.starvedAt
	}
	at, triedAt := min(failsAt, m.starvedAt+patience), max(f.dialledAt, f.downAt)
	if rank >= kept && f.pause > mostPause { // a single cut may have been a restart
		at = min(max(at, f.dialledAt+mostPause), at+fullPatience)
	}
	if triedAt >= at {
		return triedAt + searchEvery
	} else if triedAt >= m.dueAt && failsAt > at {
		return min(triedAt+searchEvery, failsAt)
	}
	return at
}

func (m *Machine) dial(f *feed) {
	// If every mirror is too slow, the client's own link may be, and it would otherwise never get a stream.
	limit := f.dialLimit + quickDial*Millis(min(m.timeouts/m.config.Mirrors, mostStretch))
	f.stream = &stream{deadline: m.now + limit, askedAt: Never, spokeAt: Never, polls: m.polling}
	turns := Millis(min(m.count(func(other *feed) bool { return other.stream != nil }), mostHurried))
	if f.downAt >= m.dueAt {
		turns *= crowdTurns
	}
	f.dialledAt, m.last, m.turnAt = m.now, f, m.now+m.about(turn*turns)
	f.spared, m.rejoinAt = false, m.now+joining
	m.do(Action{Kind: Dial, Mirror: f.mirror})
}

// endOutage waits for a feed and a round. The client's other hellos would then only keep its crowd from their first, so
// it takes them back. It does that rarely, or a liar could keep all others out by cutting its stream after each round.
func (m *Machine) endOutage() {
	if !m.rejoins || m.awaited == 0 || m.newest < m.awaited || m.count((*feed).works) == 0 {
		return
	}
	withdraws := m.now >= m.withdrawAt
	if withdraws {
		m.withdrawAt = m.now + mostPause
	}
	m.awaited = 0
	for _, f := range m.ranked {
		if withdraws && f.stream != nil && f.stream.isDialling() && f.joinAt > m.now {
			f.stream, f.spared = nil, true
			m.do(Action{Kind: Close, Mirror: f.mirror, Surplus: true})
		}
	}
}

func (m *Machine) noteHandshake(f *feed) {
	took := m.now - f.dialledAt
	if took < quickDial {
		m.timeouts = 0
	}
	f.slack, f.dialLimit = min(took/2, mostSlack), min(quickDial+2*took, slowDial)
	f.quickest = min(f.quickest, took)
	if !m.rejoins {
		return
	}
	wait := min(1+yielding*(took-f.quickest), joining)
	if m.count((*feed).hasSpoken) == 0 { // the second feed comes no later than at a start
		m.rejoinAt = m.now + respite + m.below(wait)
	} else {
		m.rejoinAt = m.now + m.about(wait)
	}
}

// drop gives up a stream that has failed, and plans the next dial. A pause binds no other mirror, or one liar could
// stop all dialling.
func (m *Machine) drop(f *feed) {
	s := f.stream
	lasted := s.works && m.now-f.dialledAt >= steady
	f.full = !lasted && (s.works || s.spokeAt != Never) && s.rank >= kept
	f.joinAt = -Never
	m.close(f, true)
	switch {
	case lasted:
		f.pause = leastPause
	case f.full:
		f.pause = min(max(8*f.pause, mostPause), mostFullPause)
	default:
		f.pause = max(f.pause, leastPause, min(2*f.pause, mostPause))
	}
	f.pausedAt, f.hurryAt = m.now+m.about(f.pause), m.now+m.about(min(f.pause, mostPause)/8)
	if s.works { // a proxy that reloads cuts streams, and a client with one mirror then loses no round
		f.hurryAt = m.now + m.about(spread)
	}
	if f.pause == leastPause && (m.isPinned(f) || m.count((*feed).hasSpoken) < kept) {
		f.pausedAt = f.hurryAt
	}
	if s.isDialling() && f == m.last {
		m.turnAt, m.rejoinAt = m.now, m.now
	}
	m.putOffJoining()
}
