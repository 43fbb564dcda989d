package follow

import "slices"

// Two mirrors that hold rounds back look just like a late beacon, and only a third can tell the two apart. So a
// client whose round is overdue searches: it tries the other mirrors in turn. It knows when a round is due from
// when the earlier ones came, so once it is running, a wall clock that jumps neither starts a search nor prevents one.

const (
	// patience is how much longer than a period a client waits between two rounds. With a period of 2 s, it leaves
	// just enough of the promised 5 s for one handshake. The whole crowd dials if the beacon itself is any later.
	patience Millis = 2600
	// A round is on time if it is less than this overdue. After about lateRounds that are not, further ones no longer
	// put the search off, or two mirrors could fall ever further behind, a little at a time.
	onTime     Millis = 1000
	lateRounds Millis = 5

	rotateEvery Millis = 600_000 // in health, another mirror is tried about this often,
	haltedEvery Millis = 40_000  // and this often after a search has found nothing, as when the beacon has halted
)

// beginWaiting allows the wanted round a period, since nothing is known yet of when rounds come.
func (m *Machine) beginWaiting() {
	m.dueAt = Never
	m.trust()
	m.putOffSearch()
}

// noteRound learns from a new round when the next is due.
func (m *Machine) noteRound(late bool) {
	// A client's first mirrors may have been behind from the start, which only the wall clock can show. That clock
	// is believed until a round agrees with it, or no mirror does.
	if m.dueAt == Never && late && !m.searchedAll() {
		return
	}
	if m.now-onTime < m.dueAt {
		m.trust()
	}
	// The small addition allows for a clock that runs fast.
	m.dueAt = min(m.dueAt, m.now) + m.config.Period + m.config.Period/2000 + 1
	m.putOffSearch()
}

// trust ends any search. The moment is random, since a beacon that stays late must not set a whole crowd off at once.
func (m *Machine) trust() {
	if m.searching || m.rotateAt == 0 {
		m.rotateAt = m.now + m.about(rotateEvery)
	}
	m.searching, m.searched, m.trustUntil = false, 0, m.now+m.about(lateRounds*m.config.Period)
}

func (m *Machine) putOffSearch() {
	m.searchAt = min(m.now, m.trustUntil) + m.config.Period + patience + m.below(spread/2)
}

// nextSearch returns when a search makes its next attempt. It makes two at once, since there is no time to find out
// that the third mirror is faulty too. With a long list it makes more, and is then done about as soon. A client with
// no working stream does not search, or an outage of its own network would use the search up.
func (m *Machine) nextSearch() Millis {
	if m.working() == 0 || m.searchedAll() || len(m.streams) >= kept+max(2, m.config.Mirrors/6) {
		return Never
	}
	return m.searchAt
}

// isStuck reports whether to end a request that has brought only heartbeats. Its mirror may be well, as when a balancer
// has passed it to one machine that is behind, and a search passes over the mirrors that have a stream. So such a
// request from before the search is made anew, and later ones are short until they bring rounds.
//
// The last stream that works is never given up for this, since no new handshake may succeed.
func (m *Machine) isStuck(s *stream) bool {
	covers := func(other *stream) bool { return other != s && other.works && !other.dialling }
	return m.searching && s.unproven && s.left > fewEvents && slices.ContainsFunc(m.streams, covers)
}

// redial ends a stream's request, which takes a new connection. The stream keeps its place meanwhile,
// or in a halt the mirror with the quickest heartbeat would take that.
func (m *Machine) redial(s *stream) {
	s.dialling, s.began, s.deadline, s.owedAt = true, m.now, m.now+dialLimit, Never
	m.actions = append(m.actions, Action{Kind: Close, Mirror: s.mirror}, Action{Kind: Dial, Mirror: s.mirror})
}

// searchedAll reports whether a search is used up. A short list is gone through more than once, since that costs no
// more than it does with eight mirrors, and a mirror that was faulty a moment ago may be well now.
func (m *Machine) searchedAll() bool { return m.searched >= max(6, m.config.Mirrors-kept) }

// noteAttempt follows the start of each handshake, and reports whether that is part of a search.
func (m *Machine) noteAttempt() bool {
	if m.working() == 0 || m.now < m.searchAt {
		if m.working() >= kept && m.rotateAt <= m.now {
			m.rotateAt, m.rescuer = m.now+m.about(rotateEvery), nil
		}
		return false
	}
	m.searching = true
	m.searched++
	if m.searchedAll() {
		m.rotateAt = m.now + m.about(haltedEvery)
	}
	return true
}
