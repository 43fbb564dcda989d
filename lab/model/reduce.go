package model

import "slices"

// forget drops what the rules will not read again, so that fewer states differ.
func (c *committee) forget(s *state) {
	for i := range c.honest() {
		m := &s.members[i]
		if s.voucher {
			m.signed, m.process.token = false, noToken
		}
		for h := height(1); h <= s.newest && c.eraOf(h) < s.leaked; h++ {
			m.votes[h] = 0
		}
		if !m.polls() && m.process.token == noToken {
			*m = c.rules.restart(*m) // it could restart anyway, and remembering less only lets it do more
		}
		if !m.polls() {
			m.process.newPoll()
		} else {
			c.forgetAnswers(s, i)
		}
	}
}

// forgetAnswers keeps only the answers that could let member i return lower than it already may.
func (c *committee) forgetAnswers(s *state, i int) {
	m, lowest := &s.members[i], height(1)
	if c.endlessPolls {
		return // more liars could make any answer count
	}
	for lowest <= c.heights && !c.mayReturn(s, i, lowest, c.liars(s, m.in)) {
		lowest++
	}
	useful := func(answer height) bool { return answer < lowest-1 && (m.record.status != held || m.awaitsProof()) }
	for j := range c.honest() {
		if doubtful := m.process.doubtful[j]; doubtful != noAnswer && (!useful(doubtful) || m.process.answers[j] <= doubtful) {
			m.process.answers[j], m.process.doubtful[j] = min(m.process.answers[j], highAnswer), noAnswer
		}
		switch answer, counted := m.process.answers[j], c.countsAnswers(s, m); {
		case j == i || useful(answer):
		case counted && answer == noAnswer:
		case lowest <= c.heights:
			m.process.answers[j] = lowest - 1
		case counted:
			m.process.answers[j] = highAnswer
		default:
			m.process.answers[j] = noAnswer
		}
	}
	if !c.countsAnswers(s, m) && !c.leaks && lowest <= c.heights {
		m.process.fresh = 0 // the answers now say as much
	}
}

// canonical renames the first n members so that states which differ only in names mostly become equal.
// The rules treat all members alike, so a renamed state has the same future. A tie that
// is broken badly makes the search visit a state twice, and never makes it miss one.
func (s *state) canonical(n int) state {
	var own, ranks [maxHonest]uint64
	for i := range n {
		own[i] = s.members[i].rank()
	}
	for i := range n {
		var polls uint64 // sums do not depend on names
		for j := range n {
			polls += mix(mix(own[j]) + s.members[i].process.heard(j)<<1)
			polls += mix(mix(own[j]) + s.members[j].process.heard(i)<<1 + 1)
		}
		ranks[i] = mix(own[i]+polls)<<3 | uint64(i)
	}
	slices.Sort(ranks[:n])
	renamed := *s
	for i := range n {
		old := &s.members[ranks[i]&7]
		renamed.members[i] = *old
		for j := range n {
			renamed.members[i].process.answers[j] = old.process.answers[ranks[j]&7]
			renamed.members[i].process.doubtful[j] = old.process.doubtful[ranks[j]&7]
		}
	}
	return renamed
}

// heard packs what a process has been told by one member.
func (p *process) heard(j int) uint64 { return uint64(p.answers[j])<<8 | uint64(p.doubtful[j]) }

// rank packs all of a member that names no other member.
func (m *member) rank() (packed uint64) {
	r, p := m.record, m.process
	for _, field := range [...]uint8{
		uint8(r.status), r.noted, r.from, bit(r.voted), p.noted, uint8(p.token), bit(m.signed), bit(m.resumed),
		bit(r.provisional), m.in, m.first, m.last, uint8(m.fate), uint8(r.doubt), bit(m.restored), p.fresh,
	} {
		packed = packed<<3 | uint64(field)
	}
	for _, count := range m.votes {
		packed = packed<<2 | uint64(count)
	}
	return packed
}

func mix(x uint64) uint64 {
	x *= 0x9e3779b97f4a7c15
	return (x ^ x>>29) * 0xbf58476d1ce4e5b9 >> 3
}
