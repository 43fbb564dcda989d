package follow

import "slices"

// A handshake costs a mirror as much as thirty reads, and a whole crowd has the same trouble at once. So a client has
// three speeds. It hurries until it has two streams. It joins its other mirrors at leisure. And when a round is
// overdue, it searches: it dials every mirror that it lacks. A late beacon sets off no crowd, since that lacks none.
// Once a round has come, the wall clock has no part in that.

const (
	// helloLimit is how long a mirror lets a hello wait. An attempt that is older holds no other up.
	helloLimit Millis = 3000
	// An attempt has five round trips: TCP, TLS, the lineage and two seals. It gets slowDial until one has shown how
	// far away the mirror is. After that it gets less, since an attempt that hangs hides a mirror that has recovered.
	quickDial   Millis = 2500
	slowDial    Millis = 10_000
	mostStretch        = 10 // times helloLimit are added on the slowest link

	dialGap     Millis = 500  // between hurried handshakes, unless one has failed
	spread      Millis = 200  // many clients have the same trouble at once, so each picks a moment within this time
	failedPause Millis = 2000 // a mirror that failed is left alone for about this long

	hurried             = 4      // lost streams that are replaced at once, though another works
	replaceEvery Millis = 10_000 // after those, one is replaced in each such time

	joinAfter Millis = 10_000 // a crowd has about this long to get its first streams
	steady    Millis = 10_000 // a stream that has lasted so long makes up for its mirror's earlier losses
	// The pause before a mirror is joined again doubles with each loss, up to lostPause. But a mirror that cuts a new
	// further stream is full, and each attempt costs it a handshake. The pause is then longer, and grows eightfold.
	lostPause                     Millis = 16_000
	leastFullPause, mostFullPause Millis = 20_000, 300_000

	// A round is overdue this long after the earlier ones let the client expect it. A further stream has it by then.
	overdue Millis = 400
	// patience is how much longer than a period a client waits before it is alarmed, and spares no mirror. With a
	// period of 2 s, that leaves just enough of the promised 5 s for one handshake.
	patience Millis = 2600
	// mostUntried is how long a search leaves a mirror alone, though all refuse. Hurrying may take far longer to come
	// back to one that has recovered, if the list is long or the others refuse slowly.
	mostUntried Millis = 3500
)

// A pause says when a mirror may be dialled again, and for how long.
type pause struct {
	restedAt  Millis // not sooner, unless a search begins
	joinAt    Millis // and then at the latest
	length    Millis // about how long the last pause before joining was
	dialledAt Millis
	dialLimit Millis
	full      bool // it has cut its last stream, which was a new spare one
}

// wasFull reports whether the mirror has been full, and no stream from it has lasted or led since.
func (p pause) wasFull() bool { return p.length >= leastFullPause }

// expectFirst is for a client that has had no round. It has no reason to think that it is quicker than its crowd.
func (m *Machine) expectFirst() {
	m.dueAt, m.alarmAt = Never, m.now+m.config.Period+patience+m.below(spread/2)
	m.searchAt = m.alarmAt
}

// expectNext follows each new round. One that is late does not put the next off, or two mirrors could fall ever
// further behind, a little at a time. The small addition allows for a clock that runs fast.
func (m *Machine) expectNext() {
	m.dueAt = min(m.dueAt, m.now) + m.config.Period + m.config.Period/2000 + 1
	moment := m.below(spread / 2)
	m.searchAt, m.alarmAt = m.dueAt+m.overdueAfter()+moment, m.now+m.config.Period+patience+moment
}

// overdueAfter allows for the quickest of the streams' handshakes. If all were slow, then the link is long or a crowd
// is arriving. Either makes rounds late, and more handshakes would not help.
func (m *Machine) overdueAfter() Millis {
	after := patience
	for _, s := range m.streams {
		if !s.dialling {
			after = min(after, overdue+2*s.slack)
		}
	}
	return after
}

func (m *Machine) alarmed() bool { return m.now >= m.alarmAt }

// searchTurn returns when a search dials a mirror. It tries each at once, whatever has gone before, and then whenever
// that has rested. But a full mirror's clients must not push each other out at every late round, or all through a halt.
func (m *Machine) searchTurn(p pause) Millis {
	spared := p.full && p.length > leastFullPause // a single cut may have been a restart
	switch {
	case spared && p.dialledAt < m.alarmAt:
		return min(max(m.searchAt, p.dialledAt+lostPause), m.alarmAt)
	case spared:
		return p.dialledAt + lostPause
	case p.dialledAt < m.searchAt:
		return m.searchAt
	}
	return min(max(min(p.restedAt, p.dialledAt+helloLimit), m.misledAt()), p.dialledAt+mostUntried)
}

// misledAt returns from when the client's streams or attempts may be keeping it from a good mirror. While all mirrors
// refuse it, it only hurries. A crowd would otherwise meet them with a handshake for each, just as they return.
func (m *Machine) misledAt() Millis {
	at := Never
	for _, s := range m.streams {
		if s.works {
			return 0
		}
		at = min(at, s.began+failedPause)
	}
	return at
}

// putOffJoining is for a client that has no stream, as the rest of its crowd may not. The pinned mirror waits for
// nothing, or hostile ones could keep it out by making their attempts slowly.
func (m *Machine) putOffJoining() {
	for mirror := range m.pauses {
		if !m.isPinned(mirror) {
			m.pauses[mirror].joinAt = m.now + m.about(joinAfter)
		}
	}
}

// nextDial returns the mirror to dial next, and when, which is Never if no handshake is called for.
func (m *Machine) nextDial() (mirror int, at Millis) {
	if !m.wanted || len(m.streams) == m.config.Mirrors {
		return 0, Never
	}
	turn := m.nextTurn()
	at = Never
	for _, candidate := range m.queue {
		p := m.pauses[candidate]
		ready := max(m.now, min(max(p.restedAt, min(turn, p.joinAt)), m.searchTurn(p)))
		if ready < at && m.streamFrom(candidate) == nil {
			mirror, at = candidate, ready
		}
	}
	return mirror, at
}

// nextTurn returns when a client that lacks a first or a second stream may begin a handshake.
// With no stream that works, it has up to three attempts under way, and otherwise one.
func (m *Machine) nextTurn() Millis {
	turn, most := m.dialAt, kept+1
	if working := m.working(); working >= kept || (working == 0 && m.spoken() >= kept) {
		return Never
	} else if working > 0 {
		turn, most = max(m.dialAt, m.replaceAt), 1
	}
	for _, s := range slices.Backward(m.streams) { // the newest first
		if !s.works {
			most--
		}
		if most == 0 {
			return max(turn, s.began+helloLimit)
		}
	}
	return turn
}

func (m *Machine) dial(mirror int) {
	sendToBack(m.queue, mirror)
	// If every mirror is too slow, the client's own link may be, and it would otherwise never get a stream.
	limit := m.pauses[mirror].dialLimit + helloLimit*Millis(min(m.timeouts/m.config.Mirrors, mostStretch))
	s := &stream{mirror: mirror, began: m.now, deadline: m.now + limit, owedAt: Never, dialling: true, polls: m.polling}
	m.streams = append(m.streams, s)
	m.dialAt, m.pauses[mirror].dialledAt = m.now+dialGap, m.now
	m.actions = append(m.actions, Action{Kind: Dial, Mirror: mirror})
}

// redial ends a stream's request, which takes a new connection. The stream keeps its role meanwhile.
func (m *Machine) redial(s *stream) {
	s.dialling, s.began, s.deadline, s.owedAt = true, m.now, m.now+m.pauses[s.mirror].dialLimit, Never
	m.actions = append(m.actions, Action{Kind: Close, Mirror: s.mirror}, Action{Kind: Dial, Mirror: s.mirror})
}

// rest leaves a mirror alone for a while. The pause binds no other, or one liar could stop all dialling.
func (m *Machine) rest(mirror int) {
	m.pauses[mirror].restedAt = m.now + m.about(failedPause)
	sendToBack(m.queue, mirror)
}

func sendToBack(order []int, mirror int) {
	at := slices.Index(order, mirror)
	copy(order[at:], order[at+1:])
	order[len(order)-1] = mirror
}

// drop gives up a stream that failed. A full mirror gives a further or second stream's place to a newcomer. If the
// loser always dialled again at once, clients would take each other's places as fast as mirrors can sign.
func (m *Machine) drop(s *stream) {
	m.close(s, true)
	// A proxy that reloads cuts streams that work. A client with one mirror then loses no round by dialling again.
	if s.works {
		sendToBack(m.queue, s.mirror)
	} else {
		m.rest(s.mirror)
	}
	m.planRejoining(s)
	if s.works && m.working() == 0 {
		m.putOffJoining()
	}
	// A second loss must not put off the handshake that the first called for. That one is never begun in this
	// very instant, so that two losses which come together call for one handshake at a time.
	if soon := m.now + 1 + m.below(spread); m.dialAt <= m.now || soon < m.dialAt {
		m.dialAt = soon
	}
	if s.works && (s.role != Further || m.now-s.began >= steady) {
		m.paidAt -= readDialEvery // the reads have probably lost their connection too
	}
	if m.working() < kept && !m.isPinned(s.mirror) {
		m.replaceAt = min(max(m.replaceAt, m.now-hurried*replaceEvery), m.now) + replaceEvery
	}
}

// planRejoining sets when the mirror of a lost stream is dialled, if the client is in no hurry.
func (m *Machine) planRejoining(s *stream) {
	p, lasted := &m.pauses[s.mirror], s.works && m.now-s.began >= steady
	// See cast. A mirror that cuts even those second streams is overfull, and must be spared all the more.
	spare := s.role == Further || (s.role == Second && p.wasFull() && m.alarmed())
	// One that has been sooner than the first and the second is needed, and its mirror must be tried again in any case.
	p.full = !lasted && !s.led && s.cut && spare && (s.works || s.spokeAt != Never)
	switch {
	case p.full && p.length > lostPause:
		p.length = min(8*p.length, mostFullPause)
	case p.full: // or it has only been restarted
		p.length = leastFullPause
	case lasted && m.isPinned(s.mirror):
		p.length = spread
	case lasted:
		p.length = failedPause
	case s.led: // which ends a run of cuts
		p.length = min(max(2*p.length, failedPause), lostPause)
	default:
		p.length = max(p.length, min(max(2*p.length, failedPause), lostPause))
	}
	p.joinAt = m.now + m.about(p.length)
}
