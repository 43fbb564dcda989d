package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
)

// Resumes is added to a seed to give a schedule in which operators safely replace a block near a change.
const Resumes = 8 << 32

const (
	hiddenBlock  script = "hidden block"  // it is certified where the members that are then resumed cannot see
	shownProof   script = "shown proof"   // colluders certify it, and show only its handover
	lostBlock    script = "lost block"    // it is decided and then lost, and colluders keep showing the decision
	twoDecisions script = "two decisions" // it is given up, and colluders then give it to some with its decision
)

func newResumesPlan(seed uint64, r *rand.Rand) plan {
	p := plan{seed: seed, changing: true, script: oneOf(r, hiddenBlock, hiddenBlock, shownProof, lostBlock)}
	if seed%5 == 4 {
		p.script = twoDecisions
	}
	p.cast(r, oneOf(r, 4, 4, 5, 6, 7), oneOf(r, slices.Concat(usualShapes, rareShapes[:1])...))
	for _, t := range p.tactics {
		if t != nil {
			*t = tactics{twins: true, lies: r.IntN(2) == 0}
		}
	}
	return p
}

// aim runs until just before the block that is to be replaced. That is a plain one, a notice or a handover.
func (s *simulation) aim() {
	s.awaitHeight(2)
	s.runFor(time.Second)
	kind := s.random.IntN(3)
	if kind > 0 || s.script == shownProof {
		s.requestAnything()
	}
	if kind == 2 || s.script == shownProof {
		s.awaitNotice()
	}
	s.runUntil(s.span(), func() bool { return s.noted == s.certified })
	s.replaced = s.certified + 1
	s.note("a block will be replaced", "at height", s.replaced)
}

// withhold runs until the height is decided, and certified by all but some members, who hear of no certificate.
func (s *simulation) withhold(from []*machine, kinds ...string) {
	others := where(s.machines, func(m *machine) bool { return !slices.Contains(from, m) })
	for _, m := range from {
		m.deafTo = []deafness{{[]string{"Signatures"}, s.machines}, {kinds, others}}
	}
	s.runUntil(3*s.span(), func() bool { return len(s.signers[s.replaced]) >= s.Quorum()-s.colluders })
	s.runFor(4 * time.Second)
}

// loseBlock restarts members without the block that they have decided, and perhaps without more.
func (s *simulation) loseBlock(victims []*machine, records fate) {
	for _, m := range victims {
		s.crash(m, func(disk image) {
			maps.DeleteFunc(disk, func(path string, _ []byte) bool { return strings.Contains(path, "/block-") })
			if isHonest(m) && (records == lost || s.chance(0.5)) {
				disk.replace(heightsFolder, nil)
			}
			if k := m.keysIn(s.lineage.CommitteeOfHeight(s.replaced)); k != nil && isHonest(m) {
				s.apply(records, disk, k.record(), nil)
			}
		})
	}
	for _, m := range victims {
		s.start(m)
	}
}

// replace has the operators resume their members, or give the block up, one at a time and with crashes between.
func (s *simulation) replace(members []*machine, giveUp bool) {
	s.runFor(s.upTo(s.span()))
	if len(s.requests) == 0 {
		s.requestAnything() // so that a notice may take the place of a plain block
	}
	holdsIt := func(m *machine) bool { return m.process.services.Condition().Certified >= s.replaced }
	for _, m := range members {
		if holdsIt(m) {
			continue
		}
		s.resumed.add(s.replaced, m.member)
		if giveUp {
			s.note("give up", m)
			must(heightdir.Dir(m.path(heightsFolder)).AskToGiveUp(s.replaced))
		} else if s.mayResume(m, s.replaced) {
			s.note("resume", m)
			must(signstate.Resume(s.recordAt(m, s.replaced), s.replaced))
		}
		s.runFor(s.upTo(3 * time.Second))
		if s.chance(0.2) {
			s.strikeAndRestart(harm{name: "crash"}, someOf(s.random, 1, members))
		}
	}
	if !s.runUntil(haltAfter, func() bool { return slices.ContainsFunc(members, holdsIt) }) {
		s.fail(stuck, "the operators could not replace block %d: %s", s.replaced, s.describe())
	}
}

// hiddenBlockFaults lets the colluders and some honest members certify a block, and cuts those off. The others lose
// it, and certify another with the colluders' twins. Those who hold the old one come back before that is sealed, or after.
func (s *simulation) hiddenBlockFaults() {
	s.aim()
	members := someOf(s.random, len(s.honest), s.honest)
	holders := members[:s.random.IntN(s.faults()+1)]
	rest, colluders := members[len(holders):], where(s.originals(), colludes)
	startTwins := s.prepareTwins()
	s.withhold(rest, "History", "Lineage")
	s.split(where(s.originals(), func(m *machine) bool { return !slices.Contains(rest, m) }))
	records := oneOf(s.random, kept, lost)
	s.loseBlock(rest, records)
	startTwins()
	for _, m := range rest {
		m.deafTo = []deafness{{[]string{"Request"}, s.machines}} // so that a plain block may take the place of a notice
	}
	s.replace(rest, records == kept || s.chance(0.3))
	sealed := func(m *machine) bool { return m.process.services.Condition().Certified > s.replaced }
	if s.chance(0.6) {
		s.runUntil(2*s.span(), func() bool { return slices.ContainsFunc(rest, sealed) })
	}
	s.runFor(2 * time.Second)
	for _, m := range slices.Concat(s.twins(), colluders) {
		s.stop(m)
	}
	s.chooseTip(rest[0], s.certified > s.replaced) // after a handover, the old block's holders may be a quorum
}

// prepareTwins returns what starts the colluders' twins as they are now, ready to help with another block.
func (s *simulation) prepareTwins() (start func()) {
	copies := map[*machine]image{}
	for _, twin := range s.twins() {
		copies[twin] = twin.original.read()
	}
	return func() {
		for _, twin := range where(s.twins(), func(m *machine) bool { return copies[m] != nil }) {
			copies[twin].replace(heightsFolder, nil)
			twin.write(copies[twin])
			must(heightdir.Dir(twin.path(heightsFolder)).MarkGivenUp(s.replaced))
			s.start(twin)
		}
	}
}

// twoDecisionFaults has all honest members give a block up. The colluders lead f of them back to it, help the
// rest to decide another, sign neither, and leave. No operator may be needed after that.
func (s *simulation) twoDecisionFaults() {
	s.aim()
	members := someOf(s.random, len(s.honest), s.honest)
	rest, startTwins := members[s.faults():], s.prepareTwins()
	s.withhold(s.machines)
	s.split(where(s.originals(), func(m *machine) bool { return !slices.Contains(rest, m) }))
	s.loseBlock(members, kept)
	startTwins()
	for _, m := range members {
		s.resumed.add(s.replaced, m.member)
		must(heightdir.Dir(m.path(heightsFolder)).AskToGiveUp(s.replaced))
	}
	s.runFor(4 * s.span())
	s.stopColluders()
	for _, m := range s.running() {
		m.side, m.joinedAt, m.deafTo = 0, time.Now(), nil
	}
	if !s.runUntil(haltAfter, func() bool { return s.certified >= s.replaced }) {
		s.fail(stuck, "the members settle on no block at height %d: %s", s.replaced, s.describe())
	}
}

// chooseTip brings all together. If neither block is sealed, the operators have all take the tip of one member.
// Those with another give up their stores, and keep their records.
func (s *simulation) chooseTip(chosen *machine, isSealed bool) {
	tipOf := func(m *machine) spec.Hash {
		tip, _ := m.process.services.Store().Tip()
		if len(tip) == 0 {
			return spec.Hash{}
		}
		return tip[len(tip)-1].Header.Hash()
	}
	for _, m := range s.originals() {
		if !isSealed && (m.process == nil || tipOf(m) != tipOf(chosen)) {
			s.note("takes the chosen tip", m)
			s.crash(m, func(disk image) {
				disk.replace(dataFolder, nil)
				disk.replace(pendingFolder+"blocks/", nil)
			})
		}
	}
	s.mend()
}

// shownProofFaults has the colluders keep a block that hands over, and show that handover.
func (s *simulation) shownProofFaults() {
	s.aim()
	members := s.honest
	s.withhold(s.running(), "History", "Block")
	s.stopColluders()
	s.loseBlock(members, oneOf(s.random, kept, lost))
	for _, m := range s.running() {
		m.deafTo = nil
	}
	s.replace(members, true)
	s.awaitHeight(s.replaced + 1)
}

// lostBlockFaults takes a decided block from everybody. The colluders keep its value and its votes.
func (s *simulation) lostBlockFaults() {
	s.aim()
	members := s.honest
	s.withhold(s.originals())
	s.loseBlock(s.originals(), oneOf(s.random, kept, lost))
	s.mend()
	s.replace(members, true)
}

// checkValue is checkRound for the rounds that a replaced block had sealed. Until a server has the new
// block, their proofs may hold other certificates.
func (s *simulation) checkValue(p *process, round *spec.Round) {
	if !s.values.agree(round.Number, round.Proof.Opening) {
		s.fail(fork, "%v serves another value for round %d", p, round.Number)
	}
}
