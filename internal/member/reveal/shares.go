package reveal

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/spec"
)

// roundShares holds the shares of one round: the first from each member.
type roundShares struct {
	round      uint64
	shares     []pvss.Share // in order of arrival, without those found wrong
	state      []shareState // by member
	senders    int
	releasedAt time.Time
	quorumAt   time.Time // when, after that, q members had sent theirs

	order   []int  // see [Machine.order]
	heard   []bool // by member: it has sent a share, even if only after the round opened
	opening spec.Opening
	hurried bool // the quiet members have had it ahead of its announcement

	earlyShares
}

type shareState uint8

const (
	absent shareState = iota
	unchecked
	checked
)

func (m *Machine) sharesOf(round uint64) *roundShares {
	if m.shares[round] == nil {
		n := m.committee.Size()
		m.shares[round] = &roundShares{round: round, state: make([]shareState, n), heard: make([]bool, n)}
	}
	return m.shares[round]
}

func (p *roundShares) add(s pvss.Share) {
	if p.state[s.Member] == absent {
		if len(p.shares) == 2 { // a quiet member has no more, and any other gets them all
			p.shares = slices.Grow(p.shares, len(p.state))
		}
		p.state[s.Member], p.shares = unchecked, append(p.shares, s)
		p.senders++
	}
}

// usable sets apart the shares of known liars, unless they have been checked.
func (m *Machine) usable(p *roundShares) (usable, doubtful []pvss.Share) {
	usable = make([]pvss.Share, 0, len(p.shares))
	for _, s := range p.shares {
		if m.liarUntil[s.Member] > m.next && p.state[s.Member] != checked {
			doubtful = append(doubtful, s)
		} else {
			usable = append(usable, s)
		}
	}
	return usable, doubtful
}

// interpolateBacklog opens several of the oldest unopened rounds with one check,
// or returns nil. If that check fails, those rounds are left to be opened singly.
func (m *Machine) interpolateBacklog() []curve.G1 {
	e, j := m.round(m.next)
	if e == nil || m.next < m.singlyUntil {
		return nil
	}
	var rounds [][]pvss.Share
	end := min(m.next+roundsPerCheck, m.committee.FirstRound(m.committee.EpochOf(m.next)+1))
	for r := m.next; r < end && m.shares[r] != nil; r++ {
		if len(m.shares[r].shares) < m.committee.Quorum() {
			break // this runs for every share, and the copy below was a third of a member's garbage
		}
		usable, _ := m.usable(m.shares[r])
		if len(usable) < m.committee.Quorum() {
			break
		}
		// Neighbours have small Lagrange coefficients, which take half as long as those of the first to arrive.
		slices.SortFunc(usable, func(a, b pvss.Share) int { return a.Member - b.Member })
		rounds = append(rounds, usable[:m.committee.Quorum()])
	}
	if len(rounds) < 2 {
		return nil
	}
	secrets, ok := e.Open(j, rounds...)
	if !ok {
		m.singlyUntil = m.next + uint64(len(rounds))
		return nil
	}
	return secrets
}

// interpolate tries to open the oldest unopened round. It checks the result,
// and single shares only if that fails.
func (m *Machine) interpolate(now time.Time) (curve.G1, bool) {
	p, q := m.shares[m.next], m.committee.Quorum()
	e, j := m.round(m.next)
	for p != nil && e != nil && len(p.shares) >= q {
		usable, doubtful := m.usable(p)
		if len(usable) >= q {
			if secrets, ok := e.Open(j, usable[:q]); ok {
				return secrets[0], true
			}
			doubtful = usable[:q]
		} else if within(now, p.releasedAt, askAllAfter) && within(now, m.openedAt, m.committee.Period()+askAllAfter) {
			// A known liar gets a hearing only if the others stay silent, or
			// if waiting for them could make the gap between rounds too long.
			break
		}
		if !m.checkShares(p, doubtful) {
			break
		}
	}
	return curve.G1{}, false
}

// checkShares checks shares of the oldest unopened round, and remembers the liars.
// It reports whether it learned anything.
func (m *Machine) checkShares(p *roundShares, shares []pvss.Share) (learned bool) {
	e, j := m.round(m.next)
	shares = slices.DeleteFunc(shares, func(s pvss.Share) bool { return p.state[s.Member] == checked })
	for _, s := range shares {
		p.state[s.Member] = checked
	}
	learned = len(shares) > 0
	// Halving pays only where most shares are right.
	if slices.ContainsFunc(shares, func(s pvss.Share) bool { return m.liarUntil[s.Member] <= m.next }) {
		shares = e.Suspects(j, shares)
	}
	for _, s := range shares {
		if !e.Decrypts(j, s) {
			m.blame(s.Member)
			p.shares = slices.DeleteFunc(p.shares, func(o pvss.Share) bool { return o.Member == s.Member })
		}
	}
	return learned
}

func (m *Machine) blame(member int) {
	m.liarUntil[member] = m.next + LiarPenaltyRounds
	if m.onWrongShare != nil {
		m.onWrongShare(member)
	}
}
