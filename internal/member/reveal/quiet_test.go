package reveal

import (
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

// ten has f = 3, q = 7 and two openers a round. Only member 0 has readers, and the others have turned quiet.
func ten(t *testing.T) *sim {
	s := newSim(t, worlds()[2], 1)
	s.members[0].hasReaders = true
	s.betweenRounds(2)
	return s
}

// betweenRounds runs until all work on a round is over.
func (s *sim) betweenRounds(round uint64) { s.runUntil(s.Due(round).Add(s.Period() * 9 / 10)) }

func (s *sim) openers(round uint64) []int { return Openers(schedule.Of(s.Chain), round) }

// quietIn returns a member that has no readers, and is no opener of these rounds.
func (s *sim) quietIn(rounds ...uint64) *member {
	for _, m := range s.members[1:] {
		if !slices.ContainsFunc(rounds, func(r uint64) bool { return slices.Contains(s.openers(r), m.id) }) {
			return m
		}
	}
	panic("every member is an opener")
}

// wantLag fails unless the member opened a round so soon after it was due.
func (m *member) wantLag(round uint64, most time.Duration) {
	m.t.Helper()
	if uint64(len(m.openedAt)) < round {
		m.t.Fatalf("member %d has not opened round %d", m.id, round)
	}
	if lag := m.openedAt[round-1].Sub(m.Due(round)); lag > most {
		m.t.Fatalf("member %d opened round %d after %v, and had %v", m.id, round, lag, most)
	}
}

func TestOnlyMembersWithReadersAndOpenersGetShares(t *testing.T) {
	s := ten(t)
	s.betweenRounds(4) // the openers of round 2 wanted its shares, and stop them only now
	for round := uint64(5); round < 5+2*troubleRounds; round++ {
		s.drop = func(_, to int, m wire.Message) bool {
			_, isOpening := m.(*wire.Opened)
			_, isShare := m.(*wire.RevealedShares)
			if !isOpening && !(isShare && (to == 0 || slices.Contains(s.openers(round), to))) {
				t.Fatalf("in round %d, member %d got a %T", round, to, m)
			}
			return false
		}
		s.betweenRounds(round)
		s.members[0].wantLag(round, s.maxDelay)
		for _, m := range s.members {
			m.wantLag(round, announceAfter+2*s.maxDelay)
		}
		if lag := s.quietIn(round).openedAt[round-1].Sub(s.Due(round)); lag < announceAfter {
			t.Fatalf("a quiet member worked on round %d after %v, while readers were being served", round, lag)
		}
	}
}

// It is served in two trips, or a third after the first members have opened the round and the others are too few.
func TestAReaderAtAQuietMemberWaitsLittle(t *testing.T) {
	for _, arrival := range []time.Duration{-time.Second, -time.Millisecond, 0, 5 * time.Millisecond, announceAfter / 2} {
		s := ten(t)
		m := s.quietIn(3, 4)
		s.runUntil(s.Due(3).Add(arrival))
		m.machine.NoteReader()
		m.step()
		s.betweenRounds(4)
		m.wantLag(3, max(0, arrival)+2*s.maxDelay)
		m.wantLag(4, s.maxDelay)
	}
}

func TestAMemberTurnsQuietAgainWhenItsReadersHaveGone(t *testing.T) {
	s := ten(t)
	s.members[0].hasReaders = false
	last := 2 + uint64(readerTime/s.Period())
	if s.betweenRounds(last); !s.members[0].machine.Active() {
		t.Error("it turned quiet while a request could still be held")
	}
	if s.betweenRounds(last + 4); s.members[0].machine.Active() {
		t.Error("it stays active")
	}
}

func TestALostRequestForSharesIsRepeated(t *testing.T) {
	s := ten(t)
	m := s.quietIn(3, 4)
	s.drop = func(from, _ int, _ wire.Message) bool { return from == m.id }
	m.hasReaders = true
	m.step()
	s.drop = nil
	s.betweenRounds(4)
	m.wantLag(4, s.maxDelay)
}

func TestOpenersThatHoldBackCostOneLateRoundAtQuietMembersOnly(t *testing.T) {
	s := ten(t)
	s.drop = func(from, _ int, _ wire.Message) bool { return slices.Contains(s.openers(3), from) }
	s.betweenRounds(3)
	s.members[0].wantLag(3, s.maxDelay)
	s.quietIn(3).wantLag(3, announcedBy+2*s.maxDelay)
	s.betweenRounds(4)
	s.quietIn(3).wantLag(4, s.maxDelay)
	s.drop = nil
	if s.betweenRounds(5 + troubleRounds); s.quietIn(3).machine.Active() {
		t.Error("it has not turned quiet again")
	}
}

func TestMembersThatAreDownAreNotOpeners(t *testing.T) {
	s := ten(t)
	down := slices.DeleteFunc(s.openers(4), func(member int) bool { return member == 0 })
	for _, member := range down {
		s.members[member].stop()
	}
	s.betweenRounds(4)
	for _, m := range s.members {
		if m.machine != nil {
			m.wantLag(4, announceAfter+2*s.maxDelay)
		}
	}
}

// bareQuorum stops f members that are neither member 0 nor the one to keep.
func (s *sim) bareQuorum(keep *member) {
	others := slices.DeleteFunc(slices.Clone(s.members[1:]), func(m *member) bool { return m == keep })
	for _, m := range others[:spec.Faults(s.Size())] {
		m.stop()
	}
}

func TestAQuietMemberWhoseClockJumpsBackDelaysOneRound(t *testing.T) {
	s := ten(t)
	slow := s.members[9]
	s.bareQuorum(slow)
	slow.skew = -s.Period() * 9 / 10
	s.betweenRounds(3)
	s.members[0].wantLag(3, announcedBy+3*s.maxDelay)
	for round := uint64(4); round < 3*troubleRounds; round++ {
		s.betweenRounds(round)
		s.members[0].wantLag(round, 2*s.maxDelay)
	}
}

// Its clock is too little slow for an announcement to show that. Its turn as an opener does.
func TestASlightlySlowClockIsFoundBeforeItsShareIsNeeded(t *testing.T) {
	s := ten(t)
	slow := s.members[9]
	slow.skew = -announceAfter / 2
	s.betweenRounds(30)
	s.bareQuorum(slow)
	s.betweenRounds(31)
	s.members[0].wantLag(31, 2*s.maxDelay)
}

func TestALostShareCostsABareQuorumOneTrip(t *testing.T) {
	s := ten(t)
	s.bareQuorum(s.members[9])
	s.drop = func(from, to int, m wire.Message) bool {
		_, isShare := m.(*wire.RevealedShares)
		return isShare && from == 9 && to == 0
	}
	for round := uint64(3); round < 10; round++ {
		s.betweenRounds(round)
		s.members[0].wantLag(round, 2*s.maxDelay)
	}
}

func TestAnOpenerCanNeitherHideAFailureNorInventOne(t *testing.T) {
	const first, last = 3, 12
	for name, heard := range map[string][]byte{"all were heard": {0xff, 3}, "none was": {0, 0}} {
		s := ten(t)
		observer, mute, sound, liar := s.members[1], s.members[2], s.members[3], s.members[4]
		liar.colludes = true
		s.tamper = func(_ int, m wire.Message) wire.Message {
			if o, ok := m.(*wire.Opened); ok && o.Heard != nil {
				return &wire.Opened{Round: o.Round, Opening: o.Opening, Heard: heard}
			}
			return m
		}
		s.drop = func(from, _ int, _ wire.Message) bool { return from == mute.id }
		lied := false
		for round := uint64(first); round <= last; round++ {
			s.betweenRounds(round)
			lied = lied || slices.Contains(s.openers(round), liar.id)
			seen := func(m *member) uint64 { return max(observer.heardOf[m.id], observer.machine.latest[m.id]) }
			if seen(mute) > first || seen(sound)+1 < round {
				t.Fatalf("%s: at round %d, the last shares seem to be of rounds %d and %d", name, round, seen(mute), seen(sound))
			}
		}
		if !lied {
			t.Fatal("the liar was never an opener")
		}
	}
}

// TestColludersAmongQuietMembers gives f colluders a sound network. They claim to have readers or say that they
// have none, keep openings and shares from some or all, and lie about who was heard. Readers turn up at random.
func TestColludersAmongQuietMembers(t *testing.T) {
	const rounds = 2*troubleRounds + 4
	for seed := range *schedules / 20 {
		s := newSim(t, worlds()[1+seed%2], seed)
		s.maxDelay = time.Millisecond + s.upTo(100*time.Millisecond)
		s.lastArrival = map[[2]int]time.Time{}
		withholding, lying := min(1, 2*s.random.Float64()), s.random.Float64()
		s.tamper = func(_ int, m wire.Message) wire.Message {
			o, isOpening := m.(*wire.Opened)
			_, isWant := m.(*wire.WantShares)
			switch {
			case s.random.Float64() < withholding:
				return nil
			case isWant:
				return &wire.WantShares{First: s.random.Uint64N(2)}
			case isOpening && s.random.Float64() < lying:
				heard := []byte{byte(s.random.Uint32()), byte(s.random.Uint32())}[:(s.Size()+7)/8]
				return &wire.Opened{Round: o.Round, Opening: o.Opening, Heard: heard}
			}
			return m
		}
		readerAt := map[*member]time.Time{}
		for k, id := range s.random.Perm(s.Size()) {
			m := s.members[id]
			m.colludes = k < spec.Faults(s.Size())
			if s.random.IntN(3) == 0 {
				wait := s.upTo(rounds * s.Period())
				readerAt[m] = s.now.Add(wait)
				s.after(wait, func() { m.hasReaders = true; m.step() })
			}
		}
		s.betweenRounds(rounds)
		for _, m := range s.members {
			for round := uint64(1); round <= rounds && !m.colludes; round++ {
				most := announcedBy + 2*s.maxDelay
				if at, ok := readerAt[m]; ok {
					most = min(most, s.maxDelay+max(0, at.Add(s.maxDelay).Sub(s.Due(round))))
				}
				m.wantLag(round, most+time.Millisecond)
			}
		}
	}
}

func TestQuietMembersAreToldAtOnceWhenAMirrorsActiveOnesFallSilent(t *testing.T) {
	s := newSim(t, worlds()[2], 1)
	const round = 6
	rest := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return slices.Contains(s.openers(round), m.id) })
	for _, m := range rest[:chosenUpstreams] {
		m.hasReaders = true
	}
	s.betweenRounds(round - 1)
	for _, m := range rest[:chosenUpstreams] {
		m.pause()
	}
	s.betweenRounds(round)
	for _, m := range rest[chosenUpstreams:] {
		m.wantLag(round, min(missedAfter+2*s.maxDelay, announceAfter-1))
	}
}
