package reveal

import (
	"encoding/binary"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/schedule"
)

// This file decides who gets a share, and never when one may leave.
//
// An active member gets every share at the due time. A quiet one has no readers, and has told the others
// to keep their shares. It takes the opening from the round's openers, a few members who get every share
// whether or not they are quiet. On any sign of trouble a member turns active, which is always safe.

const (
	// announceAfter is how long an opener waits before it tells everybody. By then readers have
	// been served, so the quiet members' work delays none, and the slower shares have come.
	announceAfter = 200 * time.Millisecond
	// announcedBy is how long after the due time an announcement may take: two trips and that wait, with slack.
	// At a period of 2 s that moment is a beat of [offpeak.UntilBeat], so it costs no wake-up of its own.
	announcedBy = 750 * time.Millisecond

	// missedAfter is how long after a quorum's shares an opener takes an active member for silent.
	missedAfter = 40 * time.Millisecond
	// chosenUpstreams is how many members one mirror keeps active.
	chosenUpstreams = 3

	// For how long each reason keeps a member active.
	readerTime      = 2 * time.Minute // longer than a request can be held
	troubleRounds   = 16
	slowClockRounds = 2000

	// passTo is how many active members get an opening at once, in case a share to them was lost.
	// With eight, one of those who pass it to a member is nearly always close to it.
	passTo = 8
)

// peerState is what this member and another have asked of each other.
type peerState struct {
	quiet        bool   // it has said that it wants no shares
	doubtedUntil uint64 // an opener missed its share, so we want its shares through this round
	askedFrom    uint64 // the round from which we last asked for them
}

// Openers returns the members that open a round for the quiet ones, if all are linked.
func Openers(s schedule.Schedule, round uint64) []int {
	return orderOf(s, round)[:openerCount(s.Members)]
}

// openerCount is 5 from 120 members on. A third of the members then hold all the places in 1 round of 300.
func openerCount(members int) int { return min(5, 2+members/40) }

func orderOf(s schedule.Schedule, round uint64) []int {
	return s.Order(binary.BigEndian.AppendUint64(nil, round))
}

// shuffle is orderOf. It remembers one round, so that the next can be worked out before its due time.
func (m *Machine) shuffle(round uint64) []int {
	if m.shuffled == nil || m.shuffledFor != round {
		m.shuffled, m.shuffledFor = orderOf(m.schedule, round), round
	}
	return m.shuffled
}

// order returns a round's order, without the members that were out of reach when it was first needed.
// Members may differ on those, but whoever is among [Openers] is an opener for all who reach it.
func (m *Machine) order(p *roundShares) []int {
	if p.order == nil {
		linked := make([]bool, m.committee.Size())
		for _, member := range append(m.net.Peers(), m.self) {
			linked[member] = true
		}
		p.order = slices.DeleteFunc(slices.Clone(m.shuffle(p.round)), func(member int) bool { return !linked[member] })
	}
	return p.order
}

func (m *Machine) isOpener(p *roundShares, member int) bool {
	order := m.order(p)
	return slices.Contains(order[:min(len(order), openerCount(m.committee.Size()))], member)
}

// recipients returns who gets the shares that are about to leave. Active members come first.
func (m *Machine) recipients() []int {
	p := m.recent(m.unsent.First)
	if p == nil || m.released > p.round {
		return m.others // in a backlog, all are active or soon will be
	}
	var active, openers []int
	for _, member := range m.others {
		if !m.peers[member].quiet {
			active = append(active, member)
		} else if m.isOpener(p, member) {
			openers = append(openers, member)
		}
	}
	return append(active, openers...)
}

// recent returns the shares of the oldest unopened round or of the one before it, and otherwise nil.
func (m *Machine) recent(round uint64) *roundShares {
	switch {
	case round == m.next:
		return m.sharesOf(round)
	case round+1 == m.next && round == m.lastOpened.round && round > 0:
		return m.lastOpened
	}
	return nil
}

// Active reports whether this member wants every share.
func (m *Machine) Active() bool { return m.active }

// NoteReader tells that somebody waits for this member's next round, or has asked for its newest.
func (m *Machine) NoteReader() { m.stayActive(uint64(readerTime/m.committee.Period()) + 2) }

// NoteFarPeers tells how many peers are at other sites. If that is more than colluders could feign, an opener is
// likely to be far too. A quiet member would then be a second long trip late, just when a mirror's chosen ones fail.
func (m *Machine) NoteFarPeers(count int) {
	if count > m.committee.Faults() {
		m.stayActive(troubleRounds)
	}
}

func (m *Machine) stayActive(rounds uint64) { m.activeUntil = max(m.activeUntil, m.next+rounds) }

func (m *Machine) wantsSharesOf(member int) bool {
	return m.active || m.next <= m.peers[member].doubtedUntil
}

// askForShares asks members for their shares from the oldest unopened round on.
func (m *Machine) askForShares(members []int) {
	for _, member := range members {
		m.peers[member].askedFrom = m.next
	}
	m.net.Send(&wire.WantShares{First: m.next}, members...)
}

func (m *Machine) othersWhere(test func(member int) bool) []int {
	return slices.DeleteFunc(slices.Clone(m.others), func(member int) bool { return !test(member) })
}

func (m *Machine) receiveWantShares(from int, first uint64) {
	wasQuiet := m.peers[from].quiet
	m.peers[from].quiet = first == 0
	if first == 0 || !wasQuiet {
		return
	}
	if p := m.recent(first); p != nil && first < m.next {
		m.net.Send(&wire.Opened{Round: first, Opening: p.opening}, from)
	}
	m.resend(first, from)
}

// callOnEverybody is for a round that is late. The quiet members get this one's shares
// too, since one with a slow clock releases its own only when it hears the majority.
func (m *Machine) callOnEverybody() {
	m.stayActive(troubleRounds)
	quiet := m.othersWhere(m.isQuiet)
	for _, member := range quiet {
		m.peers[member].quiet = false
	}
	m.resend(m.next, quiet...)
}

// passOn sends the round just opened to the active members that follow this one in its order. With a bare
// quorum every share is needed, and this arrives long before TCP would send a lost one again.
func (m *Machine) passOn() {
	p := m.lastOpened
	order := m.order(p)
	place := slices.Index(order, m.self)
	next := slices.Concat(order[place+1:], order[:place])
	next = slices.DeleteFunc(next, func(member int) bool { return m.peers[member].quiet })
	m.net.Send(&wire.Opened{Round: p.round, Opening: p.opening}, next[:min(len(next), passTo)]...)
}

func (m *Machine) receiveOpened(from int, message *wire.Opened) {
	if m.liarUntil[from] > m.next {
		return
	}
	if e, j := m.round(m.next); e != nil && message.Round == m.next {
		s, err := curve.Decompress(message.Opening[:])
		if err != nil || !e.Opens(j, s) {
			m.blame(from)
			return
		}
		m.open(s)
	}
	p := m.recent(message.Round)
	if p != nil && p.round < m.next && len(message.Heard) == (m.committee.Size()+7)/8 && m.isOpener(p, from) {
		m.takeAnnouncement(p.round, message.Heard)
	}
}

// takeAnnouncement believes an opener that a member has sent its share, but only until any opener says
// that one has not. This member then sees for itself, so a lie can neither hide a failure nor invent one.
func (m *Machine) takeAnnouncement(round uint64, heard []byte) {
	var newlyDoubted []int
	for _, member := range m.others {
		switch wanted := m.wantsSharesOf(member); {
		case heard[member/8]>>(member%8)&1 == 0:
			m.peers[member].doubtedUntil = round + troubleRounds
			if !wanted {
				newlyDoubted = append(newlyDoubted, member)
			}
		case !wanted && round > m.announced && m.onShareHeardOf != nil:
			m.onShareHeardOf(member, round)
		}
	}
	m.announced = round
	m.askForShares(newlyDoubted)
}

// announce tells everybody of the newest round, if this member is one of its openers. It returns
// when to look again. Active members are told too, since that shows them whether they could be quiet.
func (m *Machine) announce(now, wake time.Time) time.Time {
	if !m.toAnnounce {
		return wake
	}
	from, known := m.quorumHeardAt(now)
	if !known {
		return earlier(wake, m.openedAt.Add(announceAfter))
	}
	if missed := m.missedActive(); missed && within(now, from, missedAfter) {
		return earlier(wake, from.Add(missedAfter))
	} else if p := m.lastOpened; missed && !p.hurried {
		p.hurried = true
		m.net.Send(&wire.Opened{Round: p.round, Opening: p.opening}, m.othersWhere(m.isQuiet)...)
	}
	if within(now, from, announceAfter) {
		return earlier(wake, from.Add(announceAfter))
	}
	m.toAnnounce = false
	p, heard := m.lastOpened, make([]byte, (m.committee.Size()+7)/8)
	for member := range m.committee.Size() {
		if p.heard[member] || member == m.self {
			heard[member/8] |= 1 << (member % 8)
		}
	}
	m.net.Send(&wire.Opened{Round: p.round, Opening: p.opening, Heard: heard}, m.others...)
	m.takeAnnouncement(p.round, heard)
	return wake
}

// missedActive reports whether so many active members have just fallen silent that a mirror may have no other.
// Its readers then wait for a quiet member, so the round must not wait for its announcement.
func (m *Machine) missedActive() bool {
	missed := 0
	for _, member := range m.others {
		if peer := m.peers[member]; !peer.quiet && !m.lastOpened.heard[member] && peer.doubtedUntil < m.lastOpened.round {
			missed++
		}
	}
	return missed >= chosenUpstreams
}

func (m *Machine) isQuiet(member int) bool { return m.peers[member].quiet }

// review looks back on each round once, when its announcement should have come. It returns when to look again.
func (m *Machine) review(now time.Time) time.Time {
	round := m.committee.RoundAt(now.Add(-announcedBy))
	if round != m.reviewed {
		m.reviewed = round
		if m.announced < round {
			m.stayActive(troubleRounds)
		}
		m.updateActive()
		if !m.halted(now) { // else it asks for the oldest round, which brings shares too
			m.correctSenders(min(round, m.released))
		}
		m.shuffle(m.next)
	}
	return m.committee.Due(round + 1).Add(announcedBy)
}

// correctSenders stops the shares that came unwanted, and asks again for those that did not come.
// So no lost request or restart can leave two members at odds for long.
func (m *Machine) correctSenders(owed uint64) {
	m.askForShares(m.othersWhere(func(member int) bool {
		return m.wantsSharesOf(member) && m.peers[member].askedFrom <= owed && m.latest[member] < owed
	}))
	if p := m.recent(m.next - 1); p != nil && !m.isOpener(p, m.self) {
		unwanted := m.othersWhere(func(member int) bool { return p.heard[member] && !m.wantsSharesOf(member) })
		m.net.Send(&wire.WantShares{}, unwanted...)
	}
}

// updateActive turns this member active or quiet. Only the first needs a message at once.
func (m *Machine) updateActive() {
	active := m.next <= m.activeUntil
	if active && !m.active {
		m.askForShares(m.othersWhere(func(member int) bool { return !m.wantsSharesOf(member) }))
	}
	m.active = active
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
