package model

import "iter"

// A committee is one case to check. It may hand over to others.
type committee struct {
	rules     rules
	size      int    // n
	colluders int    // at most f, unless a test wants to see what more can do
	heights   height // the last is voted on, and not left
	resumes   int    // how many different members may be resumed
	oldDisks  int    // how many may come back with an old record that nobody can prove old

	// eager leaves out what can only help the honest, so that larger committees fit. Members vote as soon
	// as they may, and note only the newest height. Rollbacks that are found out are left out too, as they are lost records.
	eager bool

	// With handovers, keys lists the honest members of all committees in place of size. Each committee has as many colluders.
	keys      []keys
	handovers []height // the heights whose blocks name a new committee
	leaks     bool     // of retired keys
	// calm spares those who will leave or leak from all faults until the first leak, so that larger committees fit.
	calm bool
	// endlessPolls lets a poll count answers from before a leak together with those from after it.
	endlessPolls bool
}

func (c *committee) honest() int { return max(len(c.keys), c.size-c.colluders) }

type action uint8

const (
	note action = iota
	vote
	rebuild
	resume
	restart
	wipe
	setAside
	rollBack
	restore
	writeRoll
	certify
	enter
	confirm
	leak
)

// A step is one thing that can happen.
type step struct {
	action action
	member int
	height height
	era    era
}

func (c *committee) start() state {
	s := state{newest: 1}
	for i := range c.honest() {
		s.members[i] = member{record: newRecord, process: newProcess}
		if c.keys != nil {
			s.members[i].keys = c.keys[i]
		}
	}
	return s
}

// steps yields all that can happen next. No step is ever forced, which covers pauses, partitions and lost messages.
// A member may act at any height up to the newest, in any order, which covers those that lag or lose their stores.
func (c *committee) steps(s *state) iter.Seq[step] {
	return func(yield func(step) bool) {
		more := true
		offer := func(st step) {
			if more && c.possible(s, st) {
				more = yield(st)
			}
		}
		for i := range c.honest() {
			if s.gone(&s.members[i]) {
				continue
			}
			for h := height(1); h <= s.newest; h++ {
				for _, a := range [...]action{note, vote, rebuild, resume} {
					offer(step{action: a, member: i, height: h})
				}
			}
			for _, a := range [...]action{restart, wipe, setAside, rollBack, restore, confirm} {
				offer(step{action: a, member: i})
			}
			for e := range c.eraOf(s.newest) + 1 {
				offer(step{action: enter, member: i, era: e})
			}
		}
		offer(step{action: leak})
		offer(step{action: writeRoll, height: s.newest})
		offer(step{action: certify, height: s.newest})
	}
}

func (c *committee) possible(s *state, st step) bool {
	m, h := &s.members[st.member], st.height
	switch st.action {
	case note, vote, rebuild, resume:
		if c.eraOf(h) != m.in || st.action != rebuild && !m.seatedIn(m.in) {
			return false
		}
	case restart, wipe, setAside, rollBack, restore, enter:
		if c.calm && s.leaked == 0 && m.fate != mayGoBack && st.era <= m.in {
			return false
		}
	}
	switch st.action {
	case enter:
		return c.mayEnter(s, m, st.era)
	case confirm:
		return (m.record.provisional || m.record.doubt == provedHere) && c.mayConfirm(s, st.member)
	case leak:
		return c.mayLeak(s)
	case note:
		return h == s.newest || !c.eager
	case vote:
		return c.rules.mayVote(*m, h, h < s.newest || s.voucher)
	case rebuild:
		return c.mayReturn(s, st.member, h, c.liars(s, m.in))
	case resume:
		allowed := m.resumed || c.count(s, func(m *member) bool { return m.resumed }) < c.resumes
		return allowed && m.record.status == lost && c.rules.mayResume(h, s.newest)
	case restart: // otherwise it only loses answers, which the member is free to ignore
		return m.process.noted > 0
	case wipe, setAside:
		return m.record.status != lost
	case rollBack: // only a vote can prove one
		return m.votes != [maxHeights + 1]uint8{} && !c.eager
	case restore:
		return m.restored || c.count(s, func(m *member) bool { return m.restored }) < c.oldDisks
	case writeRoll: // a shorter roll could never become a voucher
		tokens := c.count(s, func(m *member) bool { return m.process.token != noToken })
		return !s.voucher && tokens+c.colluders >= c.quorum(c.eraOf(h))
	case certify:
		return h < c.heights && c.decisions(s, h) > 0
	}
	return true
}

// mayReturn reports whether member i can rebuild or prove its record at height h.
// Every colluder that answers says that it has proved its record, and has noted nothing.
func (c *committee) mayReturn(s *state, i int, h height, colluders int) bool {
	m := &s.members[i]
	return m.awaitsProof() && (m.process.isFresh(h) || c.rulesOut(s, i, h, colluders, 0))
}

func (p *process) isFresh(h height) bool { return p.fresh != 0 && p.fresh <= h }

// rulesOut counts the answers below h that member i has, with its own and with so many more of each kind.
func (c *committee) rulesOut(s *state, i int, h height, proved, doubtful int) bool {
	m := &s.members[i]
	n, f := c.sizeOf(m.in), c.faults(m.in)
	sure, unsure := c.answersBelow(s, i, h)
	doubtful += unsure + int(bit(m.record.status == held && m.record.noted < h))
	return proved+sure+max(0, doubtful-c.rules.answersDoubted(n, f)) >= c.rules.answersNeeded(n, f)
}

// answersBelow leaves out leaked keys, which count as colluders.
func (c *committee) answersBelow(s *state, i int, h height) (proved, doubtful int) {
	p := &s.members[i].process
	for j := range c.honest() {
		switch other := &s.members[j]; {
		case j == i || other.fate == leaks && s.gone(other):
		case p.answers[j] < h:
			proved++
		case p.doubtful[j] < h:
			doubtful++
		}
	}
	return proved, doubtful
}

// doubt marks a record that was restored or resumed. Where no committee leaves
// an answer out, a proof could only keep its member from voting, so it is spared.
func (c *committee) doubt(m *member) {
	for e := range c.eraOf(c.heights) + 1 {
		if c.rules.answersDoubted(c.sizeOf(e), c.faults(e)) > 0 {
			m.record.doubt = unproved
		}
	}
}

// decisions is how many blocks the votes at h can decide, if each is cast where it does most harm.
// Colluders vote for both blocks, and so does a member that has voted under two records.
func (c *committee) decisions(s *state, h height) int {
	voters, votes := c.colluders, 2*c.colluders
	for i := range c.honest() {
		voters += int(min(s.members[i].votes[h], 1))
		votes += int(s.members[i].votes[h])
	}
	switch quorum := c.quorum(c.eraOf(h)); {
	case votes >= 2*quorum:
		return 2
	case voters >= quorum:
		return 1
	}
	return 0
}

// take performs a step that is possible, and what follows from it at once.
func (c *committee) take(s *state, st step) {
	m, h := &s.members[st.member], st.height
	switch st.action {
	case note:
		*m = c.rules.drawToken(c.rules.note(*m, h), h, s.newest)
		s.underWay = s.underWay || m.process.noted == s.newest
	case vote:
		c.vote(s, m, h)
	case rebuild:
		c.rebuild(s, st.member, h)
	case enter:
		*m = c.rules.enter(*m, st.era)
	case confirm:
		m.record.provisional = false
		if m.record.doubt == provedHere {
			m.record.doubt = sound
		}
	case leak:
		c.leak(s)
	case resume:
		*m = c.rules.resume(c.rules.restart(*m), h)
		m.resumed = true
		c.doubt(m)
		s.underWay = s.underWay || h == s.newest
	case restart:
		*m = c.rules.restart(*m)
	case wipe:
		m.record = record{status: lost}
		*m = c.rules.restart(*m)
	case setAside:
		*m = c.rules.setAside(*m)
	case rollBack: // the oldest copy does most harm
		m.record = record{status: rolledBack, from: 1}
		*m = c.rules.restart(*m)
	case restore:
		m.record, m.restored = newRecord, true
		*m = c.rules.restart(*m)
		c.doubt(m)
	case writeRoll:
		c.writeRoll(s)
	case certify:
		c.certify(s)
	}
	c.sign(s)
	c.answerPolls(s)
	if c.eager {
		c.voteEverywhere(s)
	}
}

func (c *committee) rebuild(s *state, i int, h height) {
	m := &s.members[i]
	confirmed := c.mayConfirm(s, i) || m.process.isFresh(h)
	switch {
	case !m.seatedIn(m.in):
		*m = c.rules.rebuildLater(*m, confirmed)
	case m.record.status == lost:
		*m = c.rules.rebuild(*m, h)
		m.record.provisional = !confirmed
	case confirmed:
		*m = c.rules.prove(*m, h)
		m.record.doubt = sound
	default:
		*m = c.rules.prove(*m, h)
		m.record.doubt = provedHere
	}
}

func (c *committee) vote(s *state, m *member, h height) {
	if (!m.record.voted || m.record.from != h) && m.in >= s.leaked {
		m.votes[h] = min(m.votes[h]+1, 2)
	}
	*m = c.rules.vote(*m, h)
	s.underWay = s.underWay || h == s.newest
}

// voteEverywhere goes upwards, so that no vote rules out another.
func (c *committee) voteEverywhere(s *state) {
	for i := range c.honest() {
		for h := height(1); h <= s.newest; h++ {
			if c.possible(s, step{action: vote, member: i, height: h}) {
				c.vote(s, &s.members[i], h)
			}
		}
	}
}

// writeRoll lists every token that the maker has, since a longer roll can only gain signatures.
func (c *committee) writeRoll(s *state) {
	for i := range c.honest() {
		m := &s.members[i]
		m.signed = false
		if m.process.token != noToken {
			m.process.token = inRoll
		}
	}
}

// certify lets the block hold a dealing of every process that runs, however late it started.
func (c *committee) certify(s *state) {
	for i := range c.honest() {
		m := &s.members[i]
		if m.polls() && m.process.fresh == 0 && m.seatedIn(m.in) && m.in == c.eraOf(s.newest) && !s.gone(m) {
			m.process.fresh = s.newest + 1
		}
	}
	s.newest++
	s.voucher, s.underWay = false, false
	for i := range c.honest() {
		s.members[i].signed = false
		s.members[i] = c.rules.expireToken(s.members[i])
	}
}

// sign gives the maker every signature that it could have.
func (c *committee) sign(s *state) {
	signatures := c.colluders
	for i := range c.honest() {
		m := &s.members[i]
		m.signed = m.signed || c.rules.maySign(*m, s.newest)
		signatures += int(bit(m.signed))
	}
	s.voucher = s.voucher || signatures >= c.quorum(c.eraOf(s.newest))
}

// answerPolls gives each member that is polling every answer that it could have.
func (c *committee) answerPolls(s *state) {
	for j := range c.honest() {
		other := &s.members[j]
		answer := c.rules.answer(*other)
		if answer == noAnswer || !other.seatedIn(other.in) {
			continue
		}
		for i := range c.honest() {
			if m := &s.members[i]; i != j && m.polls() && !s.gone(m) && c.rules.hears(*m, *other) {
				heard := &m.process.answers[j]
				if other.record.doubt == unproved {
					heard = &m.process.doubtful[j]
				}
				*heard = min(*heard, answer)
			}
		}
	}
}

func (c *committee) count(s *state, match func(*member) bool) (n int) {
	for i := range c.honest() {
		if match(&s.members[i]) {
			n++
		}
	}
	return n
}
