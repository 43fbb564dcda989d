package agree

import (
	"crypto/sha3"
	"fmt"
	"maps"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/background"
	"tallyglass.example/tallyglass/internal/curve"
	"tallyglass.example/tallyglass/internal/dealing"
	"tallyglass.example/tallyglass/internal/wire"
)

const askDealingsEvery = 500 * time.Millisecond

// A dealer deals once for each height, when first asked, and gives the same
// dealings to all who ask. After a restart it deals anew, which is harmless.
type dealer struct {
	dealt  map[uint64][]byte
	askers map[uint64]map[int]bool
}

func (m *Machine) receiveWantDealings(from int, want *wire.WantDealings) {
	switch {
	case m.dealer.dealt[want.Height] != nil:
		m.Net.Send(&wire.Dealings{Height: want.Height, Dealings: m.dealer.dealt[want.Height]}, from)
	case m.near(want.Height):
		if m.dealer.askers[want.Height] == nil {
			m.dealer.askers[want.Height] = map[int]bool{}
		}
		m.dealer.askers[want.Height][from] = true
	}
}

// answerAskers answers those who asked before there was anything to give.
func (m *Machine) answerAskers() {
	for _, height := range []uint64{m.height, m.height + 1} {
		if askers := m.dealer.askers[height]; askers != nil {
			m.dealer.dealt[height] = m.deal(height)
			m.Net.Send(&wire.Dealings{Height: height, Dealings: m.dealer.dealt[height]}, slices.Sorted(maps.Keys(askers))...)
			delete(m.dealer.askers, height)
		}
	}
}

// deal returns a new dealing for each epoch of a height.
func (m *Machine) deal(height uint64) []byte {
	dealings := make([][]byte, m.Chain.Cap)
	seed := curve.RandomScalar(m.Secrets)
	_ = background.Each(m.Chain.Cap, func(i int) error {
		secrets := sha3.NewCSHAKE256(nil, fmt.Append(nil, curve.Domain, "deal/", i)) // a stream for each thread
		secrets.Write(seed.Marshal())
		dealings[i] = m.Chain.Scheme().Deal(m.epoch(height, i), m.Self, m.Keys.Dealing, secrets)
		return nil
	})
	return slices.Concat(dealings...)
}

// A proposal is a block being gathered.
type proposal struct {
	heard    []bool             // by member; only its first answer counts
	dealings [][]byte           // each member's, in order of arrival, without those found invalid
	choosers []*dealing.Chooser // by epoch
	sets     []*dealing.Set     // by epoch, once chosen
	offered  bool
	ask      pacer
}

// Wanted tells that this member's turn to propose at a height is near.
func (m *Machine) Wanted(height uint64) {
	if height == m.height && m.proposal == nil && m.decided == nil {
		m.proposal = &proposal{heard: make([]bool, m.Chain.Size()), sets: make([]*dealing.Set, m.Chain.Cap)}
		for i := range m.Chain.Cap {
			m.proposal.choosers = append(m.proposal.choosers, m.Chain.Scheme().NewChooser(m.epoch(height, i)))
		}
	}
}

func (m *Machine) receiveDealings(from int, d *wire.Dealings) {
	p, size := m.proposal, m.Chain.Scheme().Size()
	if p == nil || p.offered || d.Height != m.height || p.heard[from] || len(d.Dealings) != m.Chain.Cap*size {
		return
	}
	p.heard[from] = true
	for one := range slices.Chunk(d.Dealings, size) {
		if dealing.Dealer(one) != from {
			return
		}
	}
	p.dealings = append(p.dealings, d.Dealings)
}

func (m *Machine) propose(now time.Time) {
	p := m.proposal
	if p == nil || p.offered {
		return
	}
	if p.ask.ready(now, askDealingsEvery) {
		silent := slices.DeleteFunc(m.Net.Peers(), func(member int) bool { return p.heard[member] })
		m.Net.Send(&wire.WantDealings{Height: m.height}, silent...)
	}
	if !p.heard[m.Self] {
		// These go first, and nobody else sees them. A dealer that knew all the rest of a
		// set could make one of its mixed shares the identity, and so the block invalid.
		p.heard[m.Self], p.dealings = true, slices.Insert(p.dealings, 0, m.deal(m.height))
	}
	if len(p.dealings) < m.Chain.Quorum() || !m.choose(p) {
		return
	}
	var b Block
	for _, e := range m.tip {
		b.Certificates = append(b.Certificates, e.Certificate)
	}
	for _, set := range p.sets {
		b.Sets = append(b.Sets, *set)
	}
	m.Ordering.Offer(m.height, b.Bytes())
	*p = proposal{offered: true}
}

// choose fills in the missing dealer sets, and reports whether it has them all.
func (m *Machine) choose(p *proposal) bool {
	var usual, cheats [][]byte
	for _, all := range p.dealings {
		if m.cheats[dealing.Dealer(all)] {
			cheats = append(cheats, all)
		} else {
			usual = append(usual, all)
		}
	}
	order, size := append(usual, cheats...), m.Chain.Scheme().Size()
	invalid := make([][]int, m.Chain.Cap)
	_ = background.Each(m.Chain.Cap, func(i int) error {
		if p.sets[i] == nil {
			dealings := make([][]byte, len(order))
			for k, all := range order {
				dealings[k] = all[i*size:][:size]
			}
			p.sets[i], invalid[i] = p.choosers[i].Choose(dealings)
			for _, d := range dealings {
				if m.Rejected != nil && slices.Contains(invalid[i], dealing.Dealer(d)) {
					m.Rejected(m.epoch(m.height, i), d)
				}
			}
		}
		return nil
	})
	for _, member := range slices.Concat(invalid...) {
		m.cheats[member] = true
		p.dealings = slices.DeleteFunc(p.dealings, func(all []byte) bool { return dealing.Dealer(all) == member })
	}
	return !slices.Contains(p.sets, nil)
}
