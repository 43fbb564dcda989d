package model

// An era is a committee's number. The first is 0.
type era = uint8

// keys are what is fixed about a member.
type keys struct {
	first, last era // the committees in which it has a seat
	fate        fate
}

// A fate is what becomes of a member once a retired committee's keys leak.
type fate uint8

const (
	mayGoBack     fate = iota // it can still sleep there, or lose its lineage and be led back
	leavesForGood             // it has left that committee, and its keys never leak
	leaks                     // a thief gets its keys, once they have no seat any more
)

func (k keys) seatedIn(e era) bool { return k.first <= e && e <= k.last }

// eraOf returns the committee that decides a height.
func (c *committee) eraOf(h height) (e era) {
	for _, last := range c.handovers {
		e += bit(h > last)
	}
	return e
}

func (c *committee) sizeOf(e era) int {
	if c.keys == nil {
		return c.size
	}
	n := c.colluders
	for _, k := range c.keys {
		n += int(bit(k.seatedIn(e)))
	}
	return n
}

func (c *committee) faults(e era) int { return (c.sizeOf(e) - 1) / 3 }
func (c *committee) quorum(e era) int { return c.sizeOf(e) - c.faults(e) }

// gone reports whether a member will never act again as an honest one.
func (s *state) gone(m *member) bool { return m.fate != mayGoBack && m.last < s.leaked }

// liars counts the colluders and the thieves in a committee.
func (c *committee) liars(s *state, e era) int {
	if e >= s.leaked {
		return c.colluders
	}
	return c.colluders + c.count(s, func(m *member) bool { return m.fate == leaks && m.seatedIn(e) && s.gone(m) })
}

// mayEnter lets a member go to any committee that has come about, in any order, which covers a lost or an old
// lineage. Keys that wait for their seat enter earlier ones too, since their machine polls there for them.
func (c *committee) mayEnter(s *state, m *member, e era) bool {
	return e != m.in && e <= m.last && (e >= s.leaked || m.fate != leavesForGood)
}

// mayLeak waits until those who leave the oldest committee for good have done so.
func (c *committee) mayLeak(s *state) bool {
	lingers := func(m *member) bool { return m.fate == leavesForGood && m.in == s.leaked && m.last > s.leaked }
	return c.leaks && s.leaked < c.eraOf(s.newest) && c.count(s, lingers) == 0
}

// leak also ends the polls in retired committees. An answer counts for ten minutes, and we assume that the leak comes later than that.
func (c *committee) leak(s *state) {
	s.leaked++
	for i := range c.honest() {
		m := &s.members[i]
		if m.in < s.leaked && !c.endlessPolls {
			m.process.answers, m.process.doubtful = noAnswers, noAnswers
		}
		if s.gone(m) {
			*m = member{keys: m.keys, record: record{status: lost}, process: newProcess}
		}
	}
}

// countsAnswers reports whether the model follows a member's way to a confirmed record. Where no keys can
// have leaked, it lets every record be confirmed at once. One that was not is no worse than one that is lost later.
func (c *committee) countsAnswers(s *state, m *member) bool {
	return m.in < s.leaked || c.endlessPolls && m.in < c.eraOf(s.newest)
}

func (c *committee) mayConfirm(s *state, i int) bool {
	m := &s.members[i]
	liars := c.liars(s, m.in)
	if !m.seatedIn(m.in) && liars > c.colluders {
		liars-- // one of the leaked keys is that with which its machine polls, and no member answers itself
	}
	proved, doubtful := c.answersBelow(s, i, noAnswer)
	return !c.countsAnswers(s, m) || proved+doubtful+liars >= c.rules.answersToConfirm(c.sizeOf(m.in), c.faults(m.in))
}

// canForge reports whether a retired committee still has a quorum to sign a second certificate.
func (c *committee) canForge(s *state, e era) bool {
	return c.colluders+c.count(s, func(m *member) bool { return m.seatedIn(e) && m.fate != leavesForGood }) >= c.quorum(e)
}
