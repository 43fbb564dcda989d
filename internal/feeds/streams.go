package feeds

const (
	mostEvents = 30 // in one request
	fewEvents  = 3  // in one that may be stuck from its start, or whose rank may soon be better

	muteLimit Millis = 1000 // from a connection's first request to its head
	mostSlack Millis = 2000
	// An endless stream may lack the rounds of so long. That outlasts its mirror's restart.
	mostBehind Millis = 90_000
)

// A stream is a connection to a mirror, and the requests for events that follow one another on it.
type stream struct {
	deadline Millis // it is given up then, or makes its next request if it has none
	askedAt  Millis // or Never, while it is being dialled
	spokeAt  Millis // when the head of its last answer came, or Never
	have     uint64 // the last round that it gave, or the one before the first that it was asked for
	left     int    // events until its request ends, or until it is reviewed
	rank     int    // that it named
	gave     bool   // that request has brought a round
	level    bool   // at its last event, it lacked no round that the client had
	works    bool   // it has had an event
	polls    bool   // it asks for one event at a time, which gets through a proxy that buffers
	doubted  bool   // see doubt
	endless  bool   // its request has no end, so another would cost a handshake
	flows    bool   // an event has come long after a head, so nothing buffers it
}

func (s *stream) isDialling() bool { return s.askedAt == Never }

// beganAt returns when its answer began, or else its request.
func (s *stream) beganAt() Millis {
	if s.spokeAt == Never {
		return s.askedAt
	}
	return s.spokeAt
}

// isMute reports whether the head of the first answer is awaited, which a proxy that buffers would hold back.
func (s *stream) isMute() bool { return !s.isDialling() && !s.works && !s.polls && s.spokeAt == Never }

// hasSpoken reports whether a feed works, or will have to say more before that can be told.
func (f *feed) hasSpoken() bool {
	return f.works() || (f.stream != nil && !f.stream.isDialling() && !f.stream.isMute())
}

// silenceLimit allows for the round trips that fetch seals between two requests.
func (m *Machine) silenceLimit(f *feed) Millis { return m.silence() + 2*f.slack }

func (m *Machine) hearStream(f *feed, event Event) {
	switch s := f.stream; event.Kind {
	case Connected:
		m.noteHandshake(f)
		m.ask(f)
	case Spoke:
		s.spokeAt, s.deadline, s.endless = m.now, m.now+m.silenceLimit(f), event.Endless
		if s.endless && m.dueAt != Never { // without a round to go by, it is reviewed when its request would have ended
			s.left = m.manyEvents()
		}
	case Round:
		s.have, s.gave, s.doubted = event.Round, true, false
		// A late round is followed at once by the next, which may come from rank 0 before this one does.
		s.level = s.have >= m.newest || (s.have+1 == m.newest && m.now-m.newestAt < grace)
		if event.Round > m.newest {
			m.noteLead(f)
		}
		m.advance(event.Round)
		m.noteEvent(f)
	case Repeat:
		// A request can be stuck though its mirror is well, as when a balancer has passed it to a machine that is
		// behind. The next connection's requests are short, so a mirror that holds rounds back costs only one
		// handshake. An endless stream is kept, or a mirror's restart would cost it a handshake for its whole crowd.
		lacks := s.have+1 < m.newest || (s.have < m.newest && m.now-m.newestAt > 2*grace+f.slack)
		if s.endless {
			lacks = s.have+uint64(mostBehind/m.config.Period)+1 < m.newest
		}
		if lacks && (s.endless || s.left > fewEvents) {
			m.drop(f)
			return
		}
		s.level = s.have == m.newest
		m.doubt(f)
		m.noteEvent(f)
	case Failed:
		if s.isDialling() || m.now >= m.starvedAt {
			f.downAt = m.now
		}
		m.drop(f)
	}
}

func (m *Machine) noteEvent(f *feed) {
	s, soonest := f.stream, min(m.config.Period/2, 5000) // no honest repeat comes sooner after a request
	// A head that came long before its event was not buffered. The one that was missed had only been slow.
	s.flows = s.flows || m.now-s.spokeAt >= soonest
	if s.polls && s.flows {
		s.polls, m.polling = false, false
	}
	s.works, s.deadline = true, m.now+m.silenceLimit(f)
	s.left--
	if s.left == 0 && s.endless {
		m.review(f)
	} else if s.left == 0 && s.gave {
		m.ask(f)
	} else if s.left == 0 { // a flood of repeats must not keep the client asking
		s.deadline = s.askedAt + soonest
	}
}

// review replaces an endless stream that should gain or lose rank 0. No other change of rank is worth a handshake.
// The handshake may fail, so the last sound feed is kept. Where places are short all are, as a new one comes last.
//
// A new request would also give a balancer the chance to choose another machine. So a stream that may be stuck, with
// no other to show that, has its mirror read instead.
func (m *Machine) review(f *feed) {
	s := f.stream
	s.left = m.manyEvents()
	switch {
	case !s.level:
	case s.doubted || m.dueAt == Never:
		m.fetchNext(f)
	case (s.rank == 0) != (m.rank(f) == 0) && !m.isAlone(f) && !m.isCramped():
		m.close(f, false)
		m.dial(f)
	}
}

// isAlone reports whether every other feed is lost or behind.
func (m *Machine) isAlone(f *feed) bool {
	return m.count(func(other *feed) bool { return other != f && other.works() && other.holdsRank() }) == 0
}

// manyEvents differs each time, so that a crowd does not ask again all at once.
func (m *Machine) manyEvents() int { return mostEvents - int(m.below(mostEvents/2)) }

// ask sends a stream's next request.
func (m *Machine) ask(f *feed) {
	s := f.stream
	s.askedAt, s.spokeAt, s.deadline, s.have, s.gave = m.now, Never, m.now+m.silenceLimit(f), m.newest, false
	s.rank = m.rank(f)
	switch {
	case s.polls:
		s.left = 1
	case s.level && (s.rank < kept || !m.isCramped()):
		s.left = m.manyEvents()
	default:
		s.left = fewEvents
	}
	if s.isMute() {
		s.deadline = m.now + muteLimit + f.slack
	}
	m.do(Action{Kind: Ask, Mirror: f.mirror, From: s.have + 1, Count: s.left, Rank: s.rank})
}

// doubt follows a repeat. If no other feed can show that a request is stuck, only a read from its mirror can. That may
// cost a whole crowd a handshake each, so it is made once, and only by the two best feeds. They wait until the promise
// is broken, unless one is all that the client has left.
func (m *Machine) doubt(f *feed) {
	s := f.stream
	if s.doubted || (s.left == 1 && !s.endless) || m.now < m.dueAt {
		return
	}
	better := m.count(func(other *feed) bool { return other.place < f.place && other.works() })
	if m.isAlone(f) || (better < kept && m.now-m.newestAt > 3*m.config.Period) {
		m.fetchNext(f)
	}
}

func (m *Machine) fetchNext(f *feed) {
	f.stream.doubted = true
	m.do(Action{Kind: Fetch, Mirror: f.mirror, From: m.newest + 1, Count: 1})
}

// takeFetched gives up a stream that was rightly doubted, unless the round is only just out and it has that at once
// too.
func (m *Machine) takeFetched(f *feed, round uint64) {
	m.advance(round)
	if s := f.stream; s != nil && s.doubted && s.have < round {
		s.deadline = min(s.deadline, m.now+grace/2+f.slack)
	}
}

// renewalTime returns when a search opens a stream anew, since it is behind or has shown nothing, and may be stuck.
func (m *Machine) renewalTime(f *feed) Millis {
	switch {
	case f.stream.level || m.dueAt == Never || f.dialledAt >= m.dueAt:
		return Never
	case f.stream.isDialling(): // this cuts short only a mirror's first dial
		return max(m.starvedAt, f.dialledAt+quickDial+4*f.slack)
	}
	return m.starvedAt + 2*f.slack
}

// dropSilent acts on the streams whose deadlines have come.
func (m *Machine) dropSilent() {
	for _, f := range m.ranked {
		switch s := f.stream; {
		case s == nil:
		case m.now >= m.renewalTime(f):
			m.dialAllDue() // before it seems that the client has lost all feeds
			m.close(f, false)
			m.dial(f)
		case m.now < s.deadline:
		case s.isDialling():
			if m.count((*feed).works) == 0 {
				m.timeouts++
			}
			m.drop(f)
			if m.count((*feed).hasSpoken) == 0 { // it keeps its turn, so a driver can still use a slow handshake
				m.dial(f)
			}
		case s.left == 0:
			m.ask(f)
		default:
			// The seals with which an endless stream begins can push its head through a proxy's buffer.
			m.polling = m.polling || s.spokeAt == Never || (s.endless && !s.flows)
			m.drop(f)
		}
	}
}

func (m *Machine) close(f *feed, failed bool) {
	f.stream = nil
	m.do(Action{Kind: Close, Mirror: f.mirror, Failed: failed})
}
