package feeds

// A handshake costs a mirror as much as thirty reads, and a whole crowd has the same trouble at once. A client needs
// only one before its next round, and must not spend seven more while others wait for their first. So it has three
// speeds. It hurries, one dial at a time, until it has two feeds. It joins its other mirrors at leisure. And when it is
// starved, it searches: it dials every mirror that it lacks. A late beacon sets off no crowd, since that lacks none.

const (
	kept = 2 // feeds that a client hurries to have; it then has at most one more stream than that

	// A dial has up to five round trips: TCP, TLS, the lineage and two seals. It gets slowDial until one has shown how
	// far away the mirror is. After that it gets less, since a dial that hangs hides a mirror that has recovered.
	quickDial   Millis = 2500
	slowDial    Millis = 10_000
	mostStretch        = 12 // times quickDial are added on the slowest link

	turn    Millis = 1000   // about this long passes between hurried dials, unless one is refused
	leisure Millis = 10_000 // a crowd has about this long to get its first feeds

	// The pause before a lost mirror is joined again doubles with each loss in a row. A hurried client waits an eighth.
	leastPause, mostPause Millis = 2000, 16_000
	// But a mirror that soon ends each stream is full or lies, and each try costs a handshake. Its pause grows
	// eightfold.
	mostFullPause Millis = 300_000

	// A client with no feed at all puts its search off by patience, since its crowd has probably lost all mirrors too.
	// With a period of 2 s, that leaves a second of the promised five.
	patience    Millis = 1500
	searchEvery Millis = 3500
)

// dialling is the state of these rules.
type dialling struct {
	turnAt   Millis // no hurried dial begins sooner
	last     *feed  // the one that was dialled last
	timeouts int    // dials that took too long while no feed worked, since one was quick
}

// A redial says when a mirror may be dialled, and for how long.
type redial struct {
	dialledAt Millis
	dialLimit Millis
	pause     Millis // about how long the last was
	hurryAt   Millis // when that ends for a client in a hurry,
	pausedAt  Millis // and for another
	joinAt    Millis // until then it is left to the crowd's first handshakes
}

// putOffJoining is for a client that has no feed, as the rest of its crowd may not. The pinned mirror waits for
// nothing, or hostile ones could keep it out by making their handshakes slowly.
func (m *Machine) putOffJoining() {
	for _, f := range m.ranked {
		if !m.isPinned(f) {
			f.joinAt = m.now + m.about(leisure)
		}
	}
}

func (m *Machine) isPinned(f *feed) bool { return m.config.Pinned && f.mirror == 0 }

// dialAllDue begins the dials whose time has come, and returns the time of the next.
func (m *Machine) dialAllDue() Millis {
	for {
		working := m.count((*feed).works)
		hurries := m.count((*feed).hasSpoken) < kept && m.count(func(f *feed) bool { return f.stream != nil }) <= kept
		next, at := m.ranked[0], Never
		for _, f := range m.ranked {
			if f.stream != nil {
				continue
			}
			ready := max(m.now, m.dialTime(f, working, hurries), m.leaseGivesWayAt(f))
			if ready < at || (ready == at && f.pause < next.pause) {
				next, at = f, ready
			}
		}
		if at > m.now {
			return at
		}
		m.dial(next)
	}
}

// dialTime returns the soonest of the times at which the client would join a mirror, search it, or hurry to it.
func (m *Machine) dialTime(f *feed, working int, hurries bool) Millis {
	search := m.starvedAt
	if working == 0 {
		search += patience
	}
	if f.dialledAt >= search {
		search = f.dialledAt + searchEvery
	}
	at := min(max(f.pausedAt, f.joinAt), search)
	// A second feed is not worth hurrying for ever to a mirror that keeps failing.
	if hurries && (working == 0 || f.pause < mostPause) {
		at = min(at, max(f.hurryAt, m.turnAt))
	}
	return at
}

func (m *Machine) dial(f *feed) {
	// If every mirror is too slow, the client's own link may be, and it would otherwise never get a stream.
	limit := f.dialLimit + quickDial*Millis(min(m.timeouts/m.config.Mirrors, mostStretch))
	f.stream = &stream{deadline: m.now + limit, askedAt: Never, spokeAt: Never, polls: m.polling}
	f.dialledAt, m.last, m.turnAt = m.now, f, m.now+m.about(turn)
	m.do(Action{Kind: Dial, Mirror: f.mirror})
}

func (m *Machine) noteHandshake(f *feed) {
	took := m.now - f.dialledAt
	if took < quickDial {
		m.timeouts = 0
	}
	f.slack, f.dialLimit = min(took/2, mostSlack), min(quickDial+2*took, slowDial)
}

// drop gives up a stream that has failed, and plans the next dial. A pause binds no other mirror, or one liar could
// stop all dialling.
func (m *Machine) drop(f *feed) {
	s, spoke := f.stream, f.hasSpoken()
	m.close(f, true)
	switch {
	case s.works && m.now-f.dialledAt >= leisure:
		f.pause = leastPause
		m.paidAt -= readDialEvery // the reads have probably lost their connection too
	case spoke && f.rank >= kept:
		f.pause = min(max(8*f.pause, mostPause), mostFullPause)
	default:
		f.pause = min(max(2*f.pause, leastPause), mostPause)
	}
	f.pausedAt, f.hurryAt = m.now+m.about(f.pause), m.now+m.about(min(f.pause, mostPause)/8)
	if s.works { // a proxy that reloads cuts streams, and a client with one mirror then loses no round
		f.hurryAt = m.now + m.about(spread)
	} else {
		m.restedAt[f.mirror] = m.now + m.about(rest)
	}
	if s.works && m.isPinned(f) && f.pause == leastPause {
		f.pausedAt = f.hurryAt
	}
	if s.isDialling() && f == m.last {
		m.turnAt = m.now
	}
	if m.count((*feed).works) == 0 {
		m.putOffJoining()
	}
}
