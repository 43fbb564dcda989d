package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// Guarded is added to a seed to give a schedule in which members have the guard against old disks.
// Their only mirror never answers, so they have nobody's word but each other's.
const Guarded = 128 << 32

const guarding script = "guarding" // members restart and must vote, and then a quorum is restored and must not

// newGuardedPlan has no colluders, since the guard is against accidents. Every fourth has handovers, and no restore.
func newGuardedPlan(seed uint64, r *rand.Rand) plan {
	p := plan{seed: seed, script: guarding, changing: seed%4 == 0}
	p.cast(r, oneOf(r, 4, 4, 4, 5, 6, 7), oneOf(r, usualShapes...))
	return p
}

// mirrors returns what a member lists at its next start. No such port exists, so a call fails without a socket.
func (s *simulation) mirrors() []*upstream.Server {
	if !s.guarded {
		return s.listGuests()
	}
	return []*upstream.Server{chaintest.Must(upstream.New("http://127.0.0.1:65536"))}
}

// guardFaults lets the chain begin without the guard, since nothing but a mirror can give the first member leave.
func (s *simulation) guardFaults() {
	s.awaitHeight(2)
	s.guarded = true
	// As many restart together as leave f + 1 up, until all have. The first of them go by peers that have no guard.
	for wave := range slices.Chunk(someOf(s.random, s.Size(), s.honest), 1+s.random.IntN(s.Quorum()-1)) {
		s.runFor(s.upTo(s.span()))
		s.restartTogether(wave)
	}
	for range 2 {
		s.awaitMoment()
		if s.changing {
			s.restartTogether(someOf(s.random, s.spare(), s.running()))
		} else {
			s.restartTogether(someOf(s.random, oneOf(s.random, s.faults()+1, s.Quorum()-1), s.honest))
		}
	}
	if !s.changing {
		s.restoreQuorum()
	}
}

func (s *simulation) restartTogether(victims []*machine) {
	s.strikeAndRestart(harm{name: "crash"}, victims)
	s.mend()
	s.awaitRecovery()
}

// restoreQuorum cuts up to f members off, and copies the others' disks. Once those have sealed every height that the
// first know of, enough of them for a quorum go back to the copies, and join the first.
func (s *simulation) restoreQuorum() {
	s.awaitMoment()
	members := someOf(s.random, s.Size(), s.honest)
	stale := members[:oneOf(s.random, 0, s.faults(), s.faults())]
	rest := members[len(stale):]
	restored := rest[:oneOf(s.random, s.Quorum()-len(stale), len(rest))]
	s.split(stale)
	old, newest := map[*machine]image{}, map[*machine]image{}
	for _, m := range restored {
		old[m] = m.read()
	}
	s.awaitHeight(max(s.noted, s.certified) + 2 + s.random.Uint64N(2))
	s.runFor(s.someTime())
	s.note("quorum restored", restored)
	for _, m := range restored {
		newest[m] = m.read()
		s.crash(m, func(disk image) { disk.replace("", old[m]) })
	}
	s.split(slices.Concat(stale, restored))
	s.startAll()
	votes := func(m *machine) bool { return m.process.services.Condition().Votes }
	if s.runUntil(3*s.span()+30*time.Second, func() bool { return slices.ContainsFunc(restored, votes) }) {
		s.complain(unguarded, "one of %v votes on its old disk, beside the stale %v", restored, stale)
		s.runFor(3 * s.span())
	}
	// No mirror has the blocks, so the operators find the right disks. They drop the guard if too few have stayed up.
	for _, m := range restored {
		s.crash(m, func(disk image) { disk.replace("", newest[m]) })
	}
	s.guarded = len(members)-len(restored) > s.faults()
}
