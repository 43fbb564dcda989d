package sim

import (
	"math/rand/v2"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/internal/member/upgrade"
	"tallyglass.example/tallyglass/internal/sys/version"
)

// Upgrades is added to a seed to give a schedule in which the members begin on an old release, and upgrade in turn.
const Upgrades = 64 << 32

const upgrading script = "upgrading" // colluders try to bring the switch too early, to bar it, and to undo it

// A release is what a machine runs, and how its operator has set that.
type release struct {
	upgrade.Choices
	old      bool   // it speaks only the first protocol
	oldSince uint64 // the newest certified height when it went back to that
}

// drops reports whether a kind of message is unknown to the release.
func (r release) drops(kind string) bool {
	return r.old && (strings.Contains(kind, "Piece") || strings.Contains(kind, "Part") || kind == "EarlyShare" ||
		kind == "WantSignatures" || kind == "SlipSignatures")
}

func (s *simulation) oldRelease() release {
	return release{upgrade.Choices{Limit: version.Whole}, true, s.certified}
}

func newUpgradesPlan(seed uint64, r *rand.Rand) plan {
	p := plan{seed: seed, script: upgrading, changing: seed%2 == 0}
	p.cast(r, oneOf(r, 4, 4, 5, 6, 7), oneOf(r, usualShapes...))
	return p
}

// install restarts a machine on a release, and waits until it is well.
func (s *simulation) install(m *machine, r release) {
	s.crash(m, nil)
	m.release = r
	s.note("installed", m, r)
	s.start(m)
	s.runFor(s.someTime())
	s.await(func() bool {
		return m.tactics != nil || !slices.Contains(s.honest, m) || m.process.services.Condition().Votes
	})
}

func (s *simulation) upgradeFaults() {
	s.backsUp = true
	colluders := where(s.originals(), func(m *machine) bool { return m.tactics != nil })
	without := func(machines []*machine) (r release) {
		for _, m := range machines {
			r.Without = append(r.Without, m.seat)
		}
		return r
	}
	installAll := func(machines []*machine, r release) {
		for _, m := range machines {
			s.install(m, r)
		}
	}
	s.awaitProtocol(version.Whole)

	// Colluders assent at once. One honest member has not upgraded, and is down for a while. Another then goes back.
	installAll(colluders, without(s.originals()))
	honest := someOf(s.random, len(s.honest), s.honest)
	installAll(honest[1:], release{})
	s.crash(honest[0], nil)
	s.runFor(s.upTo(3 * s.span()))
	s.start(honest[0])
	s.install(honest[1], s.oldRelease())
	s.install(honest[0], release{})
	s.awaitHeight(s.certified + 2)

	// Colluders now refuse or die, and the operators go on without them.
	installAll(colluders, s.oldRelease())
	if s.chance(0.3) {
		s.stopColluders()
	}
	installAll(honest, without(colluders))
	s.awaitProtocol(version.Pieces)
	s.startAll()

	// The switch outlasts the operators' settings, lost disks and handovers.
	installAll(honest, release{})
	for range 2 {
		s.awaitMoment()
		victims := someOf(s.random, s.faults(), s.running())
		s.strike(oneOf(s.random, harm{name: "lost pending", pending: lost}, lostDisk, oldDisk), victims[:min(s.spare(), len(victims))])
		for _, m := range victims {
			s.crash(m, func(disk image) { disk.replace(pendingFolder+"protocol", oneOf(s.random, nil, s.oldDisk(m))) })
		}
		s.mend()
		s.awaitReturn(victims)
		s.awaitProtocol(version.Pieces)
	}
	if s.chance(0.5) {
		s.awaitRequests()
		installAll(s.running(), release{Choices: upgrade.Choices{Limit: version.Whole}})
		s.awaitProtocol(version.Whole)
	}
}

func (s *simulation) awaitProtocol(protocol version.Protocol) {
	s.await(func() bool {
		first := s.honest[0].process.services.Condition().Switch
		differs := func(m *machine) bool { return m.process.services.Condition().Switch != first }
		return first.Protocol == protocol && !slices.ContainsFunc(s.honest, differs)
	})
	s.note("all know of a switch", protocol)
}

// checkSwitch judges a switch of which an honest member tells.
func (s *simulation) checkSwitch(p *process, told version.Switch) {
	if s.script != upgrading || told.Protocol != version.Pieces {
		return
	}
	for _, m := range s.honest {
		// Assents may have been given already at the height that was open when it went back.
		if m.release.old && told.From > m.release.oldSince+2 {
			s.fail(leftBehind, "%v tells of %+v, though %v has run the old release since height %d", p, told, m, m.release.oldSince)
		}
	}
}
