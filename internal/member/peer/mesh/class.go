package mesh

import "tallyglass.example/tallyglass/internal/member/peer/account"

// DefaultUplinkMbit is the speed of a member's network link, unless it says otherwise.
const DefaultUplinkMbit = 100

// speed returns the bytes a second that the network link carries each way.
func (c Config) speed() float64 { return float64(c.UplinkMbit) * 1e6 / 8 }

// A Class says how urgent a message is. All but the first are paced: they travel
// on the bulk lane, and share the upload budget in this order.
type Class int

const (
	// Unpaced messages leave at once. They must be small, and few unless a peer asks.
	Unpaced Class = iota
	// CatchUp is for small answers that a member needs to rejoin the present.
	CatchUp
	// OwnBlock is for the block that this member made. Peers get it one after another.
	OwnBlock
	// ThisHeight is for dealings and others' blocks of the height being decided.
	ThisHeight
	// History is for the past. Peers share equally what the other classes leave.
	History
	classes
)

// allowance returns what a paced class may send before it ranks as history, or nil if it has no such limit.
func (c Class) allowance(a *account.Account) *account.Bucket {
	switch c {
	case CatchUp:
		return &a.CatchUp
	case ThisHeight:
		return &a.ThisHeight
	}
	return nil
}

// HasRoom reports whether a peer should be given an answer of some class now.
// If not, its question is best dropped before any work is done for it.
func (m *Mesh) HasRoom(class Class, peer int) bool {
	if class == Unpaced {
		l := m.link(peer, Fast)
		return l != nil && !l.backedUp() && l.peer.account.AtOnce.Overdrawn() == 0
	}
	l := m.link(peer, Bulk)
	return l != nil && m.uplink.hasRoom(l, class)
}

// Refund pays a peer back for the bytes of an answer that this member wanted, and has verified. So true answers
// are read at full speed. Asking earns a peer nothing, since a false claim is enough to get it asked.
func (m *Mesh) Refund(peer, size int) {
	if p := m.peer(peer); p != nil {
		p.account.Bulk.Bytes.Spend(-float64(size + size/100 + packetOverhead)) // with its frames and TLS
	}
}
