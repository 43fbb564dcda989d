package reveal

import (
	"fmt"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

// mayLeave is the whole rule for when this member's share of a round may leave.
// Secrecy rests on it alone: everything else in this file only holds shares back.
//
// release asserts it where a share first leaves. There are two other senders: resend repeats
// shares that have left already, and lostRounds.ownShares gives only those of opened rounds.
func (m *Machine) mayLeave(round uint64, now time.Time) bool {
	if round < m.next {
		return true // its value is out
	}
	return round <= m.sealed && round < m.next+Pipeline && !now.Before(m.earliest(round))
}

// earliest returns a round's due time or, if a majority has released it, a period before.
// So a few slow clocks delay nothing, and a few fast ones cannot open the whole lookahead.
func (m *Machine) earliest(round uint64) time.Time {
	if m.majorityReleased(round) {
		return m.committee.Due(round).Add(-m.committee.Period())
	}
	return m.committee.Due(round)
}

func (m *Machine) majorityReleased(round uint64) bool {
	p := m.shares[round]
	return p != nil && p.senders > m.committee.Size()/2
}

// release sends this member's shares before any work that could delay them.
func (m *Machine) release(now time.Time) {
	for r, low := m.released+1, m.pipelineHasRoom(now); low && r < m.next+Pipeline; r++ {
		if e, _ := m.round(r); e == nil || now.Before(m.releaseAt(r, now)) {
			break
		}
		m.releaseNext()
		m.sharesOf(r).releasedAt = now
	}
	if last := m.shares[m.released]; last != nil && last.senders >= m.committee.Quorum() && last.quorumAt.IsZero() {
		last.quorumAt = now
	}
	if len(m.unsent.Points) == 0 {
		return
	}
	for r := m.unsent.First; r <= m.released; r++ {
		if !m.mayLeave(r, now) {
			panic(fmt.Sprintf("reveal: the share of round %d was about to leave early", r))
		}
	}
	shares := m.unsent
	m.net.Send(&shares, m.recipients()...)
	m.unsent = wire.RevealedShares{}
	if now.Before(m.committee.Due(m.released)) {
		m.stayActive(slowClockRounds) // its clock is slow, so it must go on hearing the majority
	}
}

// resend repeats, from a round on, the shares that have already left.
func (m *Machine) resend(first uint64, to ...int) {
	if len(to) == 0 {
		return
	}
	again := &wire.RevealedShares{First: max(first, m.next)}
	for r := again.First; r <= m.released; r++ {
		e, j := m.round(r)
		again.Points = appendShare(again.Points, e.Own(j))
	}
	if len(again.Points) > 0 {
		m.net.Send(again, to...)
	}
}

// pipelineHasRoom reports whether the pipeline takes more shares: when it is half empty or, if
// it is empty, once all overdue epochs that fit in it are prepared. So a backlog's
// shares travel many to a message, which costs as much as one.
func (m *Machine) pipelineHasRoom(now time.Time) bool {
	if m.released >= m.next {
		return m.released < m.next+Pipeline/2
	}
	unprepared, _ := m.Wants()
	return m.blocked || m.committee.FirstRound(unprepared) > min(m.sealed, m.committee.RoundAt(now), m.next+Pipeline-1)
}

// releaseAt returns when the share of a sealed round is to leave.
func (m *Machine) releaseAt(round uint64, now time.Time) time.Time {
	at := m.earliest(round)
	if paced := m.pacedUntil(round, now); paced.After(at) {
		return paced
	}
	return at
}

// pacedUntil returns until when a round is held back, so that the sealed rounds outlast
// slow agreement. That is the zero time, unless it is overdue and eats into the reserve.
func (m *Machine) pacedUntil(round uint64, now time.Time) time.Time {
	// The oldest unopened round decides, since one that falls due during a halt will be overdue when it opens.
	overdue := now.Sub(m.committee.Due(m.next)) > m.paceAfter
	inReserve := m.sealed < round+m.reserve
	if !overdue || !inReserve || m.majorityReleased(round) {
		return time.Time{}
	}
	// The pace counts from when the round before could be opened. Counting from when this member
	// did open it would add its own work, which after a backlog can be seconds more than the first member's.
	last, from := m.lastOpened, m.openedAt
	if round > m.next {
		last, from = m.sharesOf(round-1), now
	}
	// False shares can fake a quorum, so it counts only while rounds are opening. Else a halt would spend the reserve.
	if !last.quorumAt.IsZero() && !m.openedAt.Before(last.releasedAt) {
		from = last.quorumAt
	}
	if !last.releasedAt.IsZero() {
		from = from.Add(-min(max(0, from.Sub(last.releasedAt)), m.schedule.Pace()/2))
	}
	return from.Add(m.schedule.Pace())
}

// releaseNext adds the next round's share to those that release will send, and counts it as received.
func (m *Machine) releaseNext() {
	m.released++
	m.onLeaving(m.released)
	if len(m.unsent.Points) == 0 {
		m.unsent.First = m.released
	} else if len(m.unsent.Points) == Pipeline*curve.WideG1Size {
		m.unsent = wire.RevealedShares{First: m.unsent.First + 1, Points: m.unsent.Points[curve.WideG1Size:]}
	}
	e, j := m.round(m.released)
	m.unsent.Points = appendShare(m.unsent.Points, e.Own(j))
	m.sharesOf(m.released).add(pvss.Share{Member: m.self, S: e.Own(j)})
}

// appendShare uses the wide, uncompressed encoding, which spares each receiver a square root.
func appendShare(b []byte, share curve.G1) []byte {
	wide := share.RawBytes()
	return append(b, wide[:]...)
}
