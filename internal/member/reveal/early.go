package reveal

import (
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/mask"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
)

// This file gives shares a head start. Masked ones cross the network before the due time, and the nearest
// t plain ones then open the round. No other rule counts an early share, so they can only make a round earlier.

// earlyKeptFor is how long after its due time a round may be opened with early shares.
const earlyKeptFor = time.Second

// HeadStart returns how long before the due time an early share may leave.
func HeadStart(p spec.Params) time.Duration { return min(200*time.Millisecond, p.Period()/2) }

// earlyShares is what a round has of its head start.
type earlyShares struct {
	early     map[int]*wire.EarlyShare // by member: the first from each
	heardAny  bool                     // from another member
	sentEarly bool
	checking  bool // or it is done
	masked    *mask.Masked
	fullAt    time.Time // see [Machine.quorumHeardAt]
}

// A verdict is the outcome of checking a round's early shares.
type verdict struct {
	round  uint64
	masked *mask.Masked // nil if too few were right
	liars  []int
}

// earlyTimes returns when early shares leave, when they are checked, and when work on them must make way for the round.
func (m *Machine) earlyTimes() (leave, check, stop time.Time) {
	due, ahead := m.committee.Due(m.next), HeadStart(m.committee.Params)
	return due.Add(-ahead), due.Add(-ahead / 2), due.Add(-ahead / 8)
}

// releaseEarly is the whole rule for when an early share leaves: in the head start of the oldest unopened round,
// if that is sealed, and by this member's clock alone. It returns when to look again.
func (m *Machine) releaseEarly(now, wake time.Time) time.Time {
	leave, check, stop := m.earlyTimes()
	e, j := m.round(m.next)
	if m.maskKey == nil || e == nil || m.next > m.sealed || !now.Before(stop) {
		return wake
	}
	if now.Before(leave) {
		return earlier(wake, leave)
	}
	if p := m.sharesOf(m.next); !p.sentEarly {
		p.sentEarly = true
		m.onLeaving(m.next)
		// A quiet opener gets none, since it must wait for a quorum of plain shares before it announces.
		if to := m.othersWhere(func(member int) bool { return !m.isQuiet(member) }); len(to) > 0 || m.active {
			point := m.maskKey.Mask(e.Own(j), m.maskKey.Base(m.next, e.R(j)))
			own := &wire.EarlyShare{Round: m.next, Key: m.maskKey.ID, Point: point.RawBytes()}
			m.net.Send(own, to...)
			m.receiveEarly(m.self, own)
		}
	}
	if m.active && now.Before(check) {
		return earlier(wake, check)
	}
	return wake
}

func (m *Machine) receiveEarly(from int, message *wire.EarlyShare) {
	if message.Round != m.next && message.Round != m.next+1 {
		return
	}
	p := m.sharesOf(message.Round)
	p.heardAny = p.heardAny || from != m.self
	if p.early == nil {
		p.early = map[int]*wire.EarlyShare{}
	}
	if p.early[from] == nil && m.liarUntil[from] <= m.next {
		p.early[from] = message
	}
}

// earlyCheck returns the work of checking the oldest unopened round's early shares, once, or else nil.
// That may run on any goroutine, and calls pause between its steps. Its verdict is for takeVerdict.
func (m *Machine) earlyCheck(now time.Time) func(pause func()) verdict {
	round, key, p := m.next, m.maskKey, m.shares[m.next]
	_, check, stop := m.earlyTimes()
	e, j := m.round(round)
	if !m.active || key == nil || e == nil || p == nil || p.checking || now.Before(check) || !now.Before(stop) {
		return nil
	}
	var shares []pvss.Share
	for member := range m.committee.Size() {
		if early := p.early[member]; early != nil && early.Key == key.ID {
			if s, err := curve.ParseWideG1(early.Point[:]); err == nil {
				shares = append(shares, pvss.Share{Member: member, S: s})
			}
		}
	}
	if len(shares) < m.committee.Quorum() {
		return nil
	}
	p.checking = true
	return func(pause func()) verdict {
		var claims []mask.Claim
		for _, s := range shares {
			pause()
			encrypted, err := e.Encrypted(j, s.Member)
			if err != nil {
				return verdict{}
			}
			claims = append(claims, mask.Claim{Share: s, Encrypted: encrypted})
		}
		masked, liars := key.Check(key.Base(round, e.R(j)), e.R(j), claims, pause)
		return verdict{round, masked, liars}
	}
}

func (m *Machine) takeVerdict(v verdict) {
	for _, member := range v.liars {
		m.blame(member)
	}
	if v.round == m.next {
		m.sharesOf(m.next).masked = v.masked
	}
}

// unmask tries to open the oldest unopened round with its early shares, and t plain ones.
func (m *Machine) unmask(now time.Time) (curve.G1, bool) {
	p := m.shares[m.next]
	if p == nil || p.masked == nil || now.After(m.committee.Due(m.next).Add(earlyKeptFor)) {
		return curve.G1{}, false
	}
	e, j := m.round(m.next)
	for e != nil && len(p.shares) >= 2*m.committee.Quorum()-m.committee.Size() {
		usable, _ := m.usable(p)
		picked := p.masked.Pick(usable)
		if picked == nil {
			break
		}
		if s := p.masked.Open(picked); e.Opens(j, s) {
			m.unmasked = m.next
			return s, true
		}
		// A wrong plain share is found now, and not when there are q, so that its sender cannot do this every round.
		if !m.checkShares(p, picked) {
			p.masked = nil
			break
		}
	}
	return curve.G1{}, false
}

// quorumHeardAt returns the moment from which an opener counts its waits. With a head start the round opens
// before the far members' shares have come, and they would seem silent. So it waits for q, but not for ever.
func (m *Machine) quorumHeardAt(now time.Time) (at time.Time, known bool) {
	p := m.lastOpened
	if !p.heardAny {
		return m.openedAt, true
	}
	heard := len(m.othersWhere(func(member int) bool { return p.heard[member] }))
	if p.fullAt.IsZero() && (heard+1 >= m.committee.Quorum() || !within(now, m.openedAt, announceAfter)) {
		p.fullAt = now
	}
	return p.fullAt, !p.fullAt.IsZero()
}
