package model

// rules is all that an honest member decides. A test weakens one by embedding version2 and replacing a method.
type rules interface {
	note(m member, h height) member
	drawToken(m member, h, newest height) member
	expireToken(m member) member
	maySign(m member, h height) bool
	mayVote(m member, h height, voucher bool) bool
	vote(m member, h height) member
	restart(m member) member
	setAside(m member) member
	answer(m member) height
	answersNeeded(n, f int) int
	answersDoubted(n, f int) int
	rebuild(m member, h height) member
	prove(m member, h height) member
	mayResume(h, newest height) bool
	resume(m member, h height) member

	enter(m member, e era) member
	hears(asker, other member) bool
	answersToConfirm(n, f int) int
	rebuildLater(m member, confirmed bool) member
}

// version2 is the rules that the product follows.
type version2 struct{}

// note is the first step of vouching: the member has checked and saved a block of height h.
// It writes that in its record, if it has one, and always in memory.
func (version2) note(m member, h height) member {
	m.process.noted = max(m.process.noted, h)
	if m.record.status != lost {
		m.record.noted = max(m.record.noted, h)
	}
	return m
}

// drawToken follows the note, and sends the maker a random token for height h.
// Lower heights than the newest have a voucher already, so their tokens are left out.
func (version2) drawToken(m member, h, newest height) member {
	if h == newest && m.process.token == noToken {
		m.process.token = sent
	}
	return m
}

// expireToken says that a token is good for one height only.
func (version2) expireToken(m member) member {
	m.process.token = noToken
	return m
}

// maySign is the second step of vouching: a member signs only a roll that lists its present token.
func (version2) maySign(m member, h height) bool {
	return m.process.noted == h && m.process.token == inRoll
}

// mayVote needs a record that covers the height, and a voucher for the height.
func (version2) mayVote(m member, h height, voucher bool) bool {
	return m.record.status == held && h >= m.record.from && voucher
}

// vote writes the vote in the record before it is sent. The record keeps one height's lock, so it never goes back.
func (version2) vote(m member, h height) member {
	m.record.from, m.record.voted = h, true
	return m
}

// restart forgets the token and all else in memory. The new process polls with a new nonce.
func (version2) restart(m member) member {
	m.process = newProcess
	return m
}

// setAside gives up the record of a running member. If the process has trusted that
// record it may have voted, so only answers to a new nonce can count.
func (version2) setAside(m member) member {
	if m.record.status == held {
		m.process.newPoll()
	}
	m.record = record{status: lost}
	return m
}

// answer is what a member tells a poll. Only a record that has passed the check at the start speaks.
func (version2) answer(m member) height {
	if m.record.status != held {
		return noAnswer
	}
	return m.record.noted
}

// answersNeeded is how many others must have answered a height below the one where a member returns.
func (version2) answersNeeded(_, f int) int { return 2*f + 1 }

// answersDoubted is how many answers from unproved records are left out of that count.
func (version2) answersDoubted(n, f int) int { return n - 3*f - 1 }

// prove is rebuild for a member that has a record. It may have noted or voted at any lower height without knowing.
func (version2) prove(m member, h height) member {
	if m.record.from < h {
		m.record.from, m.record.voted = h, false
	}
	m.record.noted = max(m.record.noted, h-1)
	return m
}

// rebuild writes the record with which a member returns at height h. The record does
// not claim to have noted h, so that it can help the next member to return there.
func (version2) rebuild(m member, h height) member {
	m.record = record{from: h, noted: max(h-1, m.process.noted)}
	return m
}

// mayResume is the operator's duty: to name the height that nobody has certified.
func (version2) mayResume(h, newest height) bool { return h == newest }

// resume lets a member without a record vote from height h on, with no poll.
func (version2) resume(m member, h height) member {
	m.record = record{from: h, noted: h}
	return m
}

// enter starts another committee's agreement, as after a restart. A provisional record or proof does not outlast its own.
func (r version2) enter(m member, e era) member {
	if m.record.provisional {
		m.record = record{status: lost}
	}
	if m.record.doubt == provedHere {
		m.record.doubt = unproved
	}
	m.in = e
	return r.restart(m)
}

// hears says that an answer names its committee, and counts in no other.
func (version2) hears(asker, other member) bool { return other.in == asker.in }

// answersToConfirm is how many others must have answered from a record, with any height, for a rebuilt one to hold in every committee.
func (version2) answersToConfirm(n, f int) int { return n - f - 1 }

// rebuildLater is for keys that wait for a seat, whose machine has polled with its present keys.
func (version2) rebuildLater(m member, confirmed bool) member {
	if confirmed {
		m.record = newRecord
	}
	return m
}
