package sim

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// moments are the messages at which a fault may strike. A height is over in a fraction
// of a second, so faults at random times would seldom meet one.
var moments = []string{
	"WantDealings", "Candidate", "Checked", "Roll", "Vouch", "Value", "Proposal", "Prevote", "Precommit", "Precommit",
	"Signatures", "Signatures", "RevealedShares",
}

// awaitMoment runs until about when an honest member sends a kind of message.
// In a schedule with handovers, that is often at a height whose block holds a request.
func (s *simulation) awaitMoment() {
	if s.changing && s.maybeRequest() && s.chance(0.3) {
		s.awaitHandover()
		s.runFor(s.upTo(oneOf(s.random, 0, s.weather.trip, time.Second)))
		return
	}
	kind := oneOf(s.random, moments...)
	before := s.sent[kind]
	s.runUntil(s.span(), func() bool { return s.sent[kind] > before })
	s.runFor(s.upTo(oneOf(s.random, 0, s.weather.trip)))
}

// someTime returns a time as short as a trip, or as long as several blocks.
func (s *simulation) someTime() time.Duration {
	return s.upTo(oneOf(s.random, s.calm.trip, time.Second, 3*time.Second, s.span(), 2*s.span()))
}

// returnWithin is how soon a member must vote again, unless a height was under way when it came back.
const returnWithin = 10 * time.Second

// coveredFaults strikes wave after wave, and never more than f members with the colluders.
// A wave is over when its members should be back by the promises, whatever they say themselves.
func (s *simulation) coveredFaults() {
	harms := s.pickHarms(anyHarm)
	for range 2 + s.random.IntN(3) {
		s.awaitMoment()
		victims := someOf(s.random, s.spare(), s.running())
		s.placeTwins(s.random.IntN(2), 2)
		switch s.random.IntN(8) {
		case 0:
			s.pause(victims)
		case 1:
			s.split(victims)
		default:
			s.strike(oneOf(s.random, harms...), victims)
		}
		s.runFor(s.someTime())
		s.mend()
		s.awaitReturn(victims)
	}
}

// spare is how many honest members may fail, in every committee that has rounds to open or is yet to come.
func (s *simulation) spare() int {
	spare := s.faults() - s.colluders
	for _, c := range s.lineage.Committees() {
		if !s.opened(c) {
			spare = min(spare, c.Faults()-s.colludersIn(c))
		}
	}
	for _, r := range s.waiting() {
		spare = min(spare, r.spare)
	}
	return spare
}

// running returns the honest machines, with those that wait for a seat and those that are leaving.
func (s *simulation) running() []*machine {
	return where(s.machines, func(m *machine) bool { return m.tactics == nil && !m.left() })
}

func (s *simulation) awaitReturn(victims []*machine) {
	const toPoll = 3 * time.Second
	// Only a member with a seat can poll, and each committee is polled anew.
	waitsForSeat := func(m *machine) bool { return s.seats[m.seat] == m && !slices.Contains(s.honest, m) }
	s.await(func() bool { return !slices.ContainsFunc(victims, waitsForSeat) })
	var underWay uint64
	for polled := (*spec.Committee)(nil); polled != s.deciding; {
		polled = s.deciding
		s.runFor(toPoll)
		underWay = s.noted
		s.awaitHeight(underWay)
		s.runFor(max(toPoll, returnWithin-time.Since(s.mendedAt)))
	}
	for _, m := range where(victims, func(m *machine) bool { return slices.Contains(s.honest, m) }) {
		if !m.process.services.Condition().Votes {
			s.complain(slowReturn, "%v does not vote, though it came back during height %d", m, underWay)
		}
		for _, k := range m.keys {
			if first, _ := s.roundsOf(k); first == 0 && !m.hasRecord(k) {
				s.complain(slowReturn, "%v has no record for the keys in %s, so their seat will find it faulty", m, k.folder)
			}
		}
	}
	s.scrub()
}

// wildFaults strikes any number of members, again and again, before they have recovered.
func (s *simulation) wildFaults() {
	harms := s.pickHarms(anyHarm)
	faults := []func(){
		func() { s.strikeAndRestart(oneOf(s.random, harms...), s.crowd()) },
		func() { s.strike(oneOf(s.random, harms...), s.crowd()) },
		func() { s.pause(s.crowd()) },
		func() { s.split(s.crowd()); s.placeTwins(1, 2) },
		func() { s.moveQuorum(oneOf(s.random, harms...)) },
		func() { s.deafen(s.crowd()) },
		func() { s.setClocks(s.crowd()) },
		s.changeWeather,
		s.startAll,
		s.mend,
		s.callOperators,
	}
	// Each schedule has its own rates, and many of them are zero.
	rated := slices.Clone(faults[:1])
	for _, fault := range faults {
		rated = append(rated, slices.Repeat([]func(){fault}, oneOf(s.random, 0, 0, 1, 1, 4))...)
	}
	if s.long {
		s.maybeRequest()
		s.split(someOf(s.random, 1, s.honest))
		s.runFor(100 * time.Second) // so far behind that it will skip rounds
	}
	for range 3 + s.random.IntN(6) {
		if s.chance(0.6) {
			s.awaitMoment()
		}
		oneOf(s.random, rated...)()
		s.runFor(s.someTime())
	}
}

// crowd returns some honest members, most often a number at which the rules change.
func (s *simulation) crowd() []*machine {
	count := oneOf(s.random, 1, s.faults(), s.faults()+1, 1+s.random.IntN(s.Size()), s.Size())
	return someOf(s.random, count, s.running())
}

func (s *simulation) strikeAndRestart(h harm, victims []*machine) {
	s.strike(h, victims)
	for _, m := range victims {
		s.start(m)
	}
}

// pause holds back all that members send and are sent. Unlike in a real pause, their timers go on.
func (s *simulation) pause(victims []*machine) {
	for _, m := range victims {
		s.note("pause", m)
		m.paused = m.process != nil
	}
}

// split puts some machines on side 1 of a partition, and all others on side 0.
func (s *simulation) split(apart []*machine) {
	s.note("partition", apart)
	for _, m := range s.originals() {
		side := 0
		if slices.Contains(apart, m) {
			side = 1
		}
		if m.side != side {
			m.side, m.joinedAt = side, time.Now()
		}
	}
}

// moveQuorum attacks what every quorum system rests on. A few members are cut off
// while the rest go on. Then just enough of the rest are harmed and join them, with the
// colluders' twins, to make a second quorum. Only the harmed were in both, and are honest.
func (s *simulation) moveQuorum(h harm) {
	s.mend()
	quorum, twins := s.Quorum(), len(where(s.twins(), func(m *machine) bool { return m.original.keysIn(s.deciding) != nil }))
	members := someOf(s.random, len(s.honest), s.honest)
	cutOff, rest := members[:s.faults()], members[s.faults():]
	s.split(cutOff)
	s.maybeRequest()
	from, ahead := s.certified, oneOf[uint64](s.random, 0, 0, 1, 1, 2, 3, 4, 5)
	if s.script == lockAlone {
		ahead = 1 // so that the moved members' last votes are at the height where the others stand
	}
	s.runUntil(time.Duration(ahead+1)*s.span(), func() bool { return s.certified >= from+ahead })
	if s.chance(0.3) {
		s.deafen(someOf(s.random, len(rest)-1, rest))
	}
	s.awaitMoment()
	moved := rest[:min(len(rest), max(0, quorum-len(cutOff)-twins))]
	s.strike(h, moved)
	s.split(slices.Concat(cutOff, moved))
	s.placeTwins(1, int(s.certified-from)+1)
	for _, m := range moved {
		m.deafTo = nil
		s.start(m)
	}
	s.runFor(10 * time.Second)
}

// twoQuorumFaults moves the quorum once or twice, with the harms that make a member forget the most.
func (s *simulation) twoQuorumFaults() {
	harms := s.pickHarms(func(h harm) bool { return h.data != kept && h.pending != kept })
	s.runFor(s.upTo(s.span()))
	for range oneOf(s.random, 1, 1, 2) {
		s.moveQuorum(oneOf(s.random, harms...))
	}
}

// lockAloneFaults moves members that have forgotten a decision, and all else but their signing records.
// Two quorum schedules do so too, but so seldom that a thousand may miss a broken lock.
func (s *simulation) lockAloneFaults() {
	s.runFor(s.upTo(s.span()))
	s.moveQuorum(harm{name: "lost store and pending", data: lost, pending: lost})
	s.runFor(20 * time.Second) // since they prevote only after the turns that their records had leased
}

// midHeightFaults keeps changing who misses what, so that a height drags on over
// several turns, and strikes members while they stand at different steps of it.
func (s *simulation) midHeightFaults() {
	harms := s.pickHarms(func(h harm) bool { return h.pending != kept || h.losesLogs || h.name == "crash" })
	s.runFor(s.upTo(2 * s.span()))
	if s.chance(0.5) {
		s.placeTwins(0, 0)
	}
	for range 2 + s.random.IntN(5) {
		for _, m := range s.machines {
			m.deafTo = nil
		}
		for range 1 + s.random.IntN(2) {
			s.deafen(someOf(s.random, s.faults()+s.random.IntN(s.Quorum()+1), s.honest))
		}
		s.awaitMoment()
		s.runFor(s.upTo(oneOf(s.random, time.Second, 4*time.Second)))
		if s.chance(0.6) {
			s.strikeAndRestart(oneOf(s.random, harms...), s.crowd())
		}
	}
}

// deafen has members miss some kinds of message, from all or from some, so
// that others get ahead of them within a height.
func (s *simulation) deafen(victims []*machine) {
	kinds := oneOf(s.random,
		[]string{"Precommit", "Quorum"},
		[]string{"Prevote", "Quorum"},
		[]string{"Prevote", "Precommit", "Quorum"},
		[]string{"Proposal"},
		[]string{"Signatures", "History"},
		[]string{"Value", "Proposal", "Quorum"},
		[]string{"Candidate", "Block"},
		someOf(s.random, 2, withholdable),
	)
	senders := someOf(s.random, oneOf(s.random, s.faults(), s.faults()+1, len(s.machines)), s.machines)
	for _, m := range victims {
		s.note("deaf", m, "to", kinds, "from", senders)
		m.deafTo = append(m.deafTo, deafness{kinds, senders})
	}
}

func (s *simulation) setClocks(victims []*machine) {
	most := oneOf(s.random, time.Second, s.span(), 3*s.span())
	for _, m := range victims {
		skew := s.upTo(2*most) - most
		s.note("wrong clock", m, skew)
		m.skew.Store(int64(skew))
	}
}

func (s *simulation) changeWeather() {
	s.weather = weather{
		trip: oneOf[time.Duration](s.random, 30, 300, 1500) * time.Millisecond,
		loss: oneOf(s.random, 0, 0.1, 0.4), stragglers: oneOf(s.random, 0, 0.1),
	}
	s.note("weather", s.weather)
}
