package mesh

import (
	"cmp"
	"slices"
)

// Asked tells that a peer has been sent a question whose answer may be large.
func (m *Mesh) Asked(peer int) {
	if l := m.link(peer, Bulk); l != nil {
		l.asked.Store(m.questions.Add(1))
	}
}

// makeCommonRoom bounds what all links together hold unfinished beyond their own room, which in a large committee is
// less than a block. Colluders could otherwise make a member hold two blocks each. The links that were
// asked last keep their messages, and those for which nothing is left are closed.
func (m *Mesh) makeCommonRoom(own, common int64) {
	var over []*link
	for _, p := range m.table.Load().peers {
		if l := p.links[Bulk].Load(); l != nil && !l.closed.Load() && l.unfinished.Load() > own {
			over = append(over, l)
		}
	}
	slices.SortFunc(over, func(a, b *link) int { return cmp.Compare(b.asked.Load(), a.asked.Load()) })
	for _, l := range over {
		if excess := l.unfinished.Load() - own; excess > common {
			l.close()
		} else {
			common -= max(0, excess)
		}
	}
}
