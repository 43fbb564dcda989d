package sim

import (
	"math/rand/v2"
	"slices"

	"tallyglass.example/tallyglass/internal/spec"
)

// Thieves is added to a seed to give a schedule in which hearings alone keep a member from a forged history.
const Thieves = 32 << 32

const forgedPast script = "forged past"

func newThievesPlan(seed uint64, r *rand.Rand) plan {
	p := plan{seed: seed, script: forgedPast, changing: true, long: true}
	p.cast(r, oneOf(r, 4, 4, 5), longShape)
	return p
}

// isListed reports whether a thief has the address of a listed name, and so a say in hearings.
// The threat model allows f such machines. All thieves can make links, and give handovers in calls.
func (s *simulation) isListed(ghost *machine) bool {
	ghosts := where(s.machines, func(m *machine) bool { return m.ghost })
	return slices.Index(ghosts, ghost) < spec.Faults(s.Size())
}

// forgedPastFaults takes both copies of its lineage from a member. It reaches only the thieves at first, and then everybody.
func (s *simulation) forgedPastFaults() {
	ghosts := s.stealOldKeys(s.seed%2 == 0)
	m := oneOf(s.random, s.honest...)
	s.split([]*machine{m})
	for _, ghost := range ghosts {
		ghost.side = 1
	}
	s.strikeAndRestart(harm{name: "lost store and pending", data: lost, pending: lost}, []*machine{m})
	s.runFor(2 * s.span())
	for _, ghost := range ghosts {
		ghost.side = 0
	}
	s.split(nil)
	s.awaitRecovery()
	s.stopColluders()
}
