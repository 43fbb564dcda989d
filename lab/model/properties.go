package model

import "iter"

// A property must hold in every state.
type property struct {
	failure string
	holds   func(*committee, *state) bool
}

var (
	oneVote   = property{"a member that was neither resumed nor restored has voted at one height under two records", votesOnce}
	noFork    = property{"two blocks can be certified at one height", neverForks}
	allReturn = property{"no height is under way and at most f are faulty, but a member cannot return", canAllReturn}
	noHalt    = property{"at most f are faulty, but the height cannot be decided", canDecide}
)

func votesOnce(c *committee, s *state) bool {
	for i := range c.honest() {
		for _, records := range s.members[i].votes {
			if records > 1 && !s.members[i].resumed && !s.members[i].restored {
				return false
			}
		}
	}
	return true
}

// neverForks assumes that every decision is certified. Members sign a certificate for any
// decision that they see, with or without a record, so nothing else stands in the way.
func neverForks(c *committee, s *state) bool {
	for h := height(1); h <= s.newest; h++ {
		if e := c.eraOf(h); e < s.leaked {
			if c.canForge(s, e) {
				return false
			}
		} else if c.decisions(s, h) > 1 {
			return false
		}
	}
	return true
}

// canAllReturn lets each member without a record poll, and then asks that all could vote at the newest height.
// No height is under way afterwards either, so the search checks the next wave of losses too.
func canAllReturn(c *committee, s *state) bool {
	s = c.afterHandovers(s)
	helpers, ok := c.helpfulColluders(s)
	if !ok || s.underWay {
		return true
	}
	after := c.afterPolls(s, helpers)
	for i := range c.deciding(s) {
		if !c.rules.mayVote(after.members[i], s.newest, true) {
			return false
		}
	}
	return true
}

// canDecide asks that, whether or not the height is under way, a quorum could vouch and then vote.
func canDecide(c *committee, s *state) bool {
	s = c.afterHandovers(s)
	helpers, ok := c.helpfulColluders(s)
	if !ok {
		return true
	}
	after := c.afterPolls(s, helpers)
	for i := range c.deciding(s) {
		after.members[i] = c.rules.drawToken(c.rules.note(after.members[i], s.newest), s.newest, s.newest)
	}
	c.writeRoll(&after)
	signers := helpers
	for i := range c.deciding(s) {
		signers += int(bit(c.rules.maySign(after.members[i], s.newest)))
	}
	voters, quorum := helpers, c.quorum(c.eraOf(s.newest))
	for i := range c.deciding(s) {
		voters += int(bit(c.rules.mayVote(after.members[i], s.newest, signers >= quorum)))
	}
	return voters >= quorum
}

// deciding yields the members that have a seat at the newest height.
func (c *committee) deciding(s *state) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range c.honest() {
			if s.members[i].seatedIn(c.eraOf(s.newest)) && !yield(i) {
				return
			}
		}
	}
}

// afterHandovers is the state after they have all learned the lineage.
func (c *committee) afterHandovers(s *state) *state {
	if c.handovers == nil {
		return s
	}
	after, e := *s, c.eraOf(s.newest)
	for i := range c.deciding(s) {
		if after.members[i].in != e {
			after.members[i] = c.rules.enter(after.members[i], e)
		}
	}
	return &after
}

// helpfulColluders is how many colluders must behave if at most f members are to be faulty. A member
// without a record is faulty, and the other colluders stay silent. It fails if too many lack records.
func (c *committee) helpfulColluders(s *state) (helpers int, ok bool) {
	lacking, f := 0, c.faults(c.eraOf(s.newest))
	for i := range c.deciding(s) {
		lacking += int(bit(s.members[i].record.status != held))
	}
	return max(0, lacking+c.colluders-f), lacking <= f
}

// afterPolls is the state after all have restarted, and so must prove their records, and
// those who lack records have then polled together. The helpers start unproved like the rest.
func (c *committee) afterPolls(s *state, helpers int) state {
	after := *s
	for i := range c.deciding(s) {
		m := &after.members[i]
		if m.record.status != held {
			*m = c.rules.setAside(*m)
		} else {
			c.doubt(m)
		}
		m.process.newPoll()
	}
	c.answerPolls(&after)
	for i := range c.deciding(s) {
		if m := &after.members[i]; m.record.doubt == unproved && c.rulesOut(&after, i, s.newest, 0, helpers) {
			*m = c.rules.prove(*m, s.newest)
			m.record.doubt = sound
		}
	}
	c.answerPolls(&after)
	for i := range c.deciding(s) {
		if after.members[i].record.status == lost && c.mayReturn(&after, i, s.newest, helpers) {
			after.members[i] = c.rules.rebuild(after.members[i], s.newest)
		}
	}
	return after
}
