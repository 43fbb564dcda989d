package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
)

// Each of these is added to a seed to give a schedule of another family.
const (
	// OldDisks leaves old records in place even if nobody can prove them old, as many as the committee allows for.
	OldDisks = 2 << 32
	// Shunning has colluders vote, and answer no poll.
	Shunning = 3 << 32
	// SlowDealing is Shunning, where the dealings of the member that needs those answers always come too late.
	SlowDealing = 4 << 32
)

const (
	oldDisks script = "old disks" // colluders try for a fork, with members whose disks are old or empty
	oldVoter script = "old voter" // a member goes back to an old disk while the others still hold its vote
	shunned  script = "shunned"   // colluders try to keep a member from replacing its record
)

// newOldDisksPlan leaves out committees of 3f + 1, which allow for no old disk. Like 120, six and nine are 3f + 3.
func newOldDisksPlan(seed uint64, r *rand.Rand) plan {
	p := plan{seed: seed, script: oneOf(r, oldDisks, oldDisks, oldDisks, twoQuorums, wild), keepsOldRecords: true}
	if seed%8 == 7 {
		p.script = oldVoter
	}
	p.cast(r, oneOf(r, 5, 5, 6, 6, 6, 6, 6, 9), oneOf(r, usualShapes...))
	for _, t := range p.tactics {
		if t != nil && r.IntN(2) == 0 {
			*t = tactics{twins: true, lies: true}
		}
	}
	return p
}

// newShunningPlan takes committees of 3f + 1, in which a poll needs a colluder's answer as soon as one record is lost.
func newShunningPlan(seed uint64, r *rand.Rand) plan {
	p := plan{seed: seed, script: shunned}
	p.cast(r, oneOf(r, 4, 7), oneOf(r, usualShapes...))
	for _, t := range p.tactics {
		if t != nil {
			*t = tactics{withholds: []string{"PollReply"}}
		}
	}
	return p
}

// keepOldRecord reports whether the committee allows for one more member whose record is old, and counts it if so.
func (s *simulation) keepOldRecord(m *machine) bool {
	if !s.keepsOldRecords || !s.restored[m.member] && len(s.restored) >= spec.OldDisks(s.Size()) {
		return false
	}
	s.note("old record kept", m)
	s.restored[m.member] = true
	return true
}

// restore crashes a member, and puts a copy of its whole disk back.
func (s *simulation) restore(m *machine, backup image) {
	s.crash(m, func(disk image) { disk.replace("", backup) })
	k := m.keys[0]
	r, _ := signstate.Parse(backup[k.record()])
	k.forgot = k.voted
	s.copiedAt.add(r.Last.Height, m.member)
}

// oldDiskFaults is moveQuorum, where some of the moved members go back to
// their disks as they were at the split, and most of the others lose theirs.
func (s *simulation) oldDiskFaults() {
	s.awaitHeight(2)
	members := someOf(s.random, len(s.honest), s.honest)
	cutOff, rest := members[:s.faults()], members[s.faults():]
	moved := rest[:s.Quorum()-2*s.faults()]
	count := 1 + s.random.IntN(spec.OldDisks(s.Size()))
	restored, others := moved[:count], moved[count:]
	if s.chance(0.3) {
		s.awaitMoment()
	} else {
		s.runFor(time.Second)
	}
	s.split(cutOff)
	copies := map[*machine]image{}
	for _, m := range slices.Concat(restored, s.twins()) {
		copies[m] = s.machines[m.member].read()
	}
	from, ahead := s.certified, oneOf[uint64](s.random, 0, 1, 1, 2, 3)
	s.runUntil(time.Duration(ahead+1)*s.span(), func() bool { return s.certified >= from+ahead })
	if s.chance(0.5) {
		s.awaitMoment()
	}
	s.lostRecords = true
	for _, m := range restored {
		s.keepOldRecord(m)
		s.restore(m, copies[m])
	}
	for _, m := range others {
		s.harm(oneOf(s.random, lostDisk, lostDisk, lostDisk, harm{name: "lost store and pending", data: lost, pending: lost}), m)
	}
	s.split(slices.Concat(cutOff, moved))
	for _, twin := range s.twins() {
		s.stop(twin)
		twin.write(copies[twin])
		twin.side = 1
		s.start(twin)
	}
	for _, m := range restored {
		s.start(m)
	}
	for _, m := range slices.Concat(others, others) { // one at a time, so that they poll before a block can be made
		s.start(m)
		s.runFor(3 * time.Second)
		s.crash(m, nil)
	}
	s.startAll()
	s.runFor(3 * s.span())
}

// oldVoterFaults holds a height at its first precommits, and brings one member back from before its votes. That
// member then hears no proposal and no vote, so it would prevote for nothing if it went by its record.
// Half of the copies are from after its intent, so that only the votes which others hold can show them to be old.
// Other scripts do this too, but so seldom that a thousand schedules may miss an old record that is not given up.
func (s *simulation) oldVoterFaults() {
	s.backsUp = true
	s.awaitHeight(2)
	for _, m := range s.machines {
		m.deafTo = []deafness{{[]string{"Precommit", "Quorum"}, s.machines}}
	}
	victim := oneOf(s.random, s.honest...)
	if s.seed%16 == 7 {
		s.runUntil(2*s.span(), func() bool { return s.hasBegun(victim) })
		victim.backups = []image{victim.read()}
	}
	s.runUntil(2*s.span(), func() bool { return victim.keys[0].voted > s.certified })
	s.runFor(time.Second)
	victim.deafTo = append(victim.deafTo, deafness{[]string{"Proposal", "Prevote"}, s.machines})
	s.strikeAndRestart(oldDisk, []*machine{victim})
	s.runFor(2 * s.span())
}

// shunnedFor is how many blocks a shunned member may take to replace its record.
// Each block holds the dealings of over two thirds of the members.
const shunnedFor = 12

// shunnedFaults empties one member's disk, and leaves the colluders running until it has a record again.
func (s *simulation) shunnedFaults() {
	s.awaitHeight(2)
	victim := oneOf(s.random, s.honest...)
	if s.seed >= SlowDealing {
		for _, m := range s.machines {
			m.deafTo = []deafness{{[]string{"Dealings"}, []*machine{victim}}}
		}
	}
	s.strikeAndRestart(lostDisk, []*machine{victim})
	from := s.certified
	hasRecord := func() bool { return victim.process.services.Condition().HasRecord }
	s.runUntil(recoverWithin, func() bool { return hasRecord() || s.certified > from+shunnedFor })
	if !hasRecord() {
		s.fail(slowReturn, "%v has no record after %d blocks", victim, s.certified-from)
	}
}
