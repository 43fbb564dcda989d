package sim

import (
	"bytes"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

// These are restated from docs/PROTOCOL.md, so that a slip in the product's constants shows.
const (
	eraseAfter  = 128
	unlinkAfter = 192
)

// keptBlockFaults lets only the colluders certify a block that carries out a request. They show
// the others its handover and then leave, so the old committee must certify the block again.
func (s *simulation) keptBlockFaults() {
	s.runFor(s.upTo(s.span()))
	s.awaitMoment()
	known := s.lineage.Newest()
	for range 4 { // a colluder's block may leave the request out
		s.awaitNotice()
		s.hideCertificates()
		if s.lineage.Newest() != known || s.awaitHandover() {
			break
		}
		s.mend()
		s.awaitHeight(s.certified + 1)
	}
	s.runFor(3 * time.Second)
	for _, m := range s.honest {
		if p := m.process; p.chain.Newest().Number > s.deciding.Number {
			s.note("holds a handover without its block", m)
		}
	}
	s.stopColluders()
	harms := s.pickHarms(func(h harm) bool { return h.record == kept })
	if s.chance(0.5) {
		s.strikeAndRestart(oneOf(s.random, harms...), s.crowd())
	}
}

// awaitNotice runs until every honest member's tip holds a notice, or for two blocks.
func (s *simulation) awaitNotice() bool {
	lacksOne := func(m *machine) bool {
		if m.process == nil {
			return false
		}
		history := m.process.services.Store()
		notice, _ := history.Notice(history.Head().Certified)
		return len(notice) == 0
	}
	return s.runUntil(2*s.span()+2*time.Second, func() bool { return !slices.ContainsFunc(s.honest, lacksOne) })
}

func (s *simulation) hideCertificates() {
	for _, m := range s.running() {
		m.deafTo = []deafness{{[]string{"Signatures", "History", "Candidate"}, where(s.machines, colludes)}, {[]string{"Signatures"}, s.machines}}
	}
}

// oldCommitteeFaults retires two seats of six, whose keys then leak. A member votes, loses its disk, and meets
// only those two and the colluder, all in the genesis committee. They are 2f + 1, and deny that any height was
// ever noted. Then the member comes back to the height at which it has voted.
func (s *simulation) oldCommitteeFaults() {
	members := someOf(s.random, 3, s.honest)
	victim, leaked := members[0], members[1:]
	if s.chance(0.5) {
		s.move("remove", spec.Motion{}, leaked)
	} else {
		s.renew(leaked[0])
		s.reclaim(leaked[1])
	}
	s.awaitRequests()
	s.runUntil(2*s.span(), func() bool { return s.noted > s.certified })
	for _, m := range s.machines {
		m.deafTo = []deafness{
			{[]string{"Precommit", "Quorum", "Signatures"}, s.machines},
			{[]string{"Proposal", "Prevote"}, []*machine{victim}},
		}
	}
	s.runUntil(2*s.span(), func() bool { return victim.keys[0].voted > s.certified })
	s.runFor(s.upTo(time.Second))
	s.harm(harm{name: "lost disk", data: lost, pending: lost, record: lost}, victim)
	// The others restart and lose their last decision and its intent, or they could show it what it has forgotten.
	for _, m := range where(s.planned(), func(m *machine) bool { return m != victim }) {
		s.crash(m, func(disk image) {
			disk.replace(heightsFolder+"commit", nil)
			forgetIntents(m, disk)
		})
		s.start(m)
	}
	s.split([]*machine{victim})
	for _, m := range leaked {
		s.startGhost(m, 1)
	}
	twin := s.twins()[0]
	twin.write(twin.blankDisk())
	twin.side, twin.ghost, twin.tactics = 1, true, &tactics{lies: true}
	s.start(twin)
	victim.deafTo, twin.deafTo = nil, nil
	s.start(victim)
	s.runFor(4 * time.Second)
	if s.chance(0.5) {
		s.strikeAndRestart(harm{name: "crash"}, []*machine{victim})
		s.runFor(4 * time.Second)
	}
	s.split(nil)
	s.runFor(15 * time.Second)
}

// startGhost starts a thief on a machine's first keys, with an empty disk.
func (s *simulation) startGhost(of *machine, side int) *machine {
	m := s.addMachine(of.seat, of.seed, &tactics{lies: true})
	m.ghost, m.side = true, side
	s.note("leaked keys", "of", of, "run on", m)
	s.start(m)
	return m
}

// stealOldKeys renews every seat, and waits until the genesis committee's links are closed. Thieves then
// get all of its keys, and go on with blocks of their own. If they hand over, they certify a lineage too.
func (s *simulation) stealOldKeys(handOver bool) (ghosts []*machine) {
	genesis := s.planned()
	for _, m := range genesis {
		if colludes(m) {
			s.reclaim(m)
		} else {
			s.renew(m)
		}
	}
	s.awaitRequests()
	s.checkOldKeys()
	for _, m := range genesis {
		ghosts = append(ghosts, s.startGhost(m, 0))
	}
	forged := spec.Motion{Chain: s.Hash(), Number: 1, LastRound: s.LastRound(), TimeoutMS: 2 * s.TimeoutMS}
	for _, m := range s.Committee(0).Members {
		forged.Approve(s.OperatorOf(*m))
	}
	if handOver {
		s.putRequest(ghosts[0], forged.JSON())
	}
	if s.runUntil(2*s.span(), func() bool { return ghosts[0].process.chain.Newest().Number > 0 }) {
		s.note("forged lineage")
	}
	for _, m := range ghosts {
		m.deafTo = []deafness{{[]string{"WantDealings"}, s.machines}} // more blocks would only cost time
	}
	return ghosts
}

// allOldKeysFaults shows the thieves' lineage to members that have kept either copy of theirs, and must ignore it.
func (s *simulation) allOldKeysFaults() {
	ghosts := s.stealOldKeys(true)
	for _, m := range someOf(s.random, 2, s.honest) {
		h := oneOf(s.random, harm{name: "lost store", data: lost}, harm{name: "lost pending", pending: lost})
		s.strikeAndRestart(h, []*machine{m})
		s.split(append(ghosts, m))
		for _, ghost := range ghosts {
			ghost.side = 1
		}
		s.runFor(s.span())
		s.split(nil)
		s.awaitRecovery()
	}
	s.stopColluders()
}

// sleeperFaults cuts a member off while all the others renew, and until they have closed their old links.
// It comes back to find more than f peers on the keys that it knows, and they are all thieves.
func (s *simulation) sleeperFaults() {
	members := someOf(s.random, len(s.honest), s.honest)
	away, others := members[:1], members[1:]
	s.split(away)
	for _, m := range others {
		s.renew(m)
	}
	unlinked := func() bool {
		return len(s.waiting()) == 0 && s.rounds[schedule.LastRound(s.deciding.Previous())+unlinkAfter+1] != ""
	}
	if !s.runUntil(recoverWithin, unlinked) {
		s.fail(halt, "the others did not renew and go on: %s", s.describe())
	}
	for _, m := range others[:s.faults()+1] {
		s.startGhost(m, 0)
	}
	s.mend()
	newest := s.lineage.Newest().Number
	if !s.runUntil(time.Minute, func() bool { return away[0].process.chain.Newest().Number == newest }) {
		s.fail(unrecovered, "%v has not learned the lineage", away[0])
	}
}

// opened reports whether some member serves the last round of a committee, which may be nil.
func (s *simulation) opened(c *spec.Committee) bool {
	if c == nil {
		return true
	}
	_, served := s.rounds[schedule.LastRound(c)]
	return served
}

// roundsOf returns the first and the last round that keys can open. They have none until they get a seat.
func (s *simulation) roundsOf(k *keySet) (first, last uint64) {
	for _, c := range s.lineage.Committees() {
		if _, seated := k.SeatIn(c); seated {
			if first == 0 {
				first = c.FirstRound(c.Since)
			}
			last = schedule.LastRound(c)
		}
	}
	return first, last
}

// checkErasure looks at a member that has just erased keys.
func (s *simulation) checkErasure(m *machine) {
	if m.process == nil {
		return // it is being stopped, and what it does now is undone
	}
	history := m.process.services.Store()
	for _, k := range where(m.keys, func(k *keySet) bool { return !k.erased && !m.hasKeys(k) }) {
		k.erased = true
		s.note("keys erased", m, k.folder)
		first, last := s.roundsOf(k)
		if held := history.Head().Round; first == 0 || held < last || held-last < eraseAfter {
			s.fail(earlyErasure, "%v erased keys for rounds %d to %d, when it held round %d", m, first, last, held)
		} else if holes := store.Intersect(history.Missing(store.Openings), []store.Span{{First: first, End: last + 1}}); len(holes) > 0 {
			s.fail(earlyErasure, "%v erased keys for rounds %d to %d, while it lacked %v", m, first, last, holes)
		}
	}
}

// checkOldKeys lets a long schedule go on until every retired committee's links should be closed. By then, all old keys must be gone.
func (s *simulation) checkOldKeys() {
	before := s.deciding.Previous()
	if !s.long || before == nil {
		return
	}
	last := schedule.LastRound(before)
	behind := func(m *machine) bool { return m.process.services.Store().Head().Round <= last+unlinkAfter }
	s.await(func() bool { return !slices.ContainsFunc(s.honest, behind) && !s.troubled() })
	s.runFor(2 * time.Second)
	for _, m := range s.running() {
		for _, k := range where(m.keys, m.hasKeys) {
			s.checkKept(m, k, last)
		}
	}
	for _, m := range s.honest {
		for _, l := range m.process.peers {
			current := func(seat *spec.Member) bool { return bytes.Equal(seat.LinkKey, l.other[:]) }
			if s.deciding.Previous() == before && !slices.ContainsFunc(s.deciding.Members, current) {
				s.fail(keptLink, "%v still takes a link from keys that retired by round %d", m, last)
			}
		}
	}
}

// checkKept excuses a leaver that was away until its links were closing. It has yet to get its last rounds by calls.
func (s *simulation) checkKept(m *machine, k *keySet, retiredBy uint64) {
	first, last := s.roundsOf(k)
	switch {
	case first == 0 || last > retiredBy:
	case !slices.Contains(s.honest, m) && s.mendedAt.After(s.Due(last+eraseAfter)):
		s.note("stranded leaver", m)
	default:
		s.fail(keptKeys, "%v still has its keys for rounds %d to %d: %s", m, first, last, s.describe())
	}
}
