package fetch

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/history"
)

// A block beyond the head is no hole, so the store does not show that it is missing. Peers
// tell each other their heights, and whoever follows servers sees it in their seals.

const (
	pollEvery = time.Second
	// A member that hears of the next height is probably about to finish it by itself.
	claimGrace = 500 * time.Millisecond
	// A large committee's members finish further apart, and all the later ones would ask the first for a large block.
	// So the grace grows with that. It is about 2 s at 300 members, and 20 s at 1,000.
	gracePerByte = 2400 * time.Nanosecond
)

// offersBlock reports whether a source should have a block that we lack.
func (m *machine) offersBlock(s *source) bool {
	if s.server != nil {
		return max(1, m.proved, m.view.certified) >= m.view.wantedHeight()
	}
	return s.certified >= m.view.wantedHeight()
}

// expect takes a height that a seal has shown to be certified.
func (m *machine) expect(height uint64, now time.Time) {
	if height <= m.proved {
		return
	}
	m.proved = height
	for _, s := range m.servers {
		s.claimedAt, s.brokeClaim = now, false
	}
}

// receiveHeight takes a peer's word about its newest certified height.
func (m *machine) receiveHeight(from int, certified uint64, asks bool, now time.Time) {
	p := m.peer(from)
	if certified != p.certified {
		p.certified, p.claimedAt = certified, now
	}
	p.awaited = p.awaited || (!p.heard && !m.heardQuorum)
	p.heard, p.heardOnLink = true, true
	if asks || certified+1 < m.view.certified {
		m.member.Tell(m.view.certified, false, from)
	}
}

// inGrace reports whether a peer's claim is too fresh to act on. A member that is not ready tests
// every claim at once, or a peer that kept renewing one could keep it from ever being ready.
// But nobody is ready before a chain's first block.
func (m *machine) inGrace(s *source, now time.Time) bool {
	if (!m.ready && m.view.certified > 0) || s.certified != m.view.certified+1 {
		return false
	}
	return now.Sub(s.claimedAt) < m.grace()
}

func (m *machine) grace() time.Duration {
	sets := m.chain.EpochsPerBlock * m.chain.SetSize(m.chain.Newest().Size())
	return max(claimGrace, time.Duration(sets)*gracePerByte)
}

// followLinks gives up the requests to a peer whose link has ended, and starts afresh when it has a new one.
func (m *machine) followLinks(now time.Time) {
	m.linked = slices.Clone(m.servers)
	var fresh []int
	for _, number := range m.member.Peers() {
		p := m.peer(number)
		if !p.linked {
			fresh = append(fresh, number)
			p.heardOnLink, p.claimedAt, p.passed = false, now, [history.Parts]spans{}
		}
		m.linked = append(m.linked, p)
	}
	for _, p := range m.peers {
		p.linked = false
	}
	room := max(minWindow, m.member.Room())
	for _, p := range m.linked[len(m.servers):] {
		p.linked, p.window.most = true, room
	}
	for number, p := range m.peers {
		if p.linked {
			continue
		}
		for _, r := range p.requests {
			if r.state != saving {
				r.state = lost
			}
		}
		if m.member.Superseded(number) { // every renewal adds a peer, so old ones must go
			delete(m.peers, number)
		}
	}
	m.member.Tell(m.view.certified, true, fresh...)
}

// tellHeight announces each new height, so that a member which missed it learns at
// once. In case that is lost, it also compares heights with one peer a second.
func (m *machine) tellHeight(now time.Time) {
	peers := m.linked[len(m.servers):]
	tell := func(asks bool, whom func(*source) bool) {
		var numbers []int
		for _, p := range peers {
			if whom(p) {
				numbers = append(numbers, p.peer)
			}
		}
		m.member.Tell(m.view.certified, asks, numbers...)
	}
	if m.view.certified != m.announced {
		m.announced = m.view.certified
		tell(false, func(*source) bool { return true })
	}
	if len(peers) > 0 && now.Sub(m.polledAt) >= pollEvery {
		m.polledAt = now
		picked := peers[m.random.IntN(len(peers))]
		tell(true, func(p *source) bool { return p == picked || !p.heardOnLink })
	}
}

// seated reports whether a source speaks for a seat. A colluder that has renewed must count once, and not once a link.
func (m *machine) seated(s *source) bool { return s.server == nil && !m.member.Superseded(s.peer) }

// computeReady takes one member's word for a newer block at a start, because all the others may have lost theirs.
// After that it takes more than f, or colluders who took turns at false claims could keep every member unready.
func (m *machine) computeReady(now time.Time) bool {
	heard, ahead, awaited := 1, 0, false
	for _, p := range m.peers {
		if !m.heardQuorum && p.heard && m.seated(p) {
			heard++
		}
		offers := p.linked && m.offersBlock(p) && !m.inGrace(p, now)
		if offers && m.seated(p) {
			ahead++
		}
		p.awaited = p.awaited && offers && !p.brokeClaim
		awaited = awaited || p.awaited
	}
	c := m.chain.Newest()
	m.heardQuorum = m.heardQuorum || heard >= c.Quorum()
	return m.heardQuorum && !awaited && ahead <= c.Faults() && m.view.holdsFrom(m.chain, m.view.next, opening)
}
